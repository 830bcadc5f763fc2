#include "monitor/commit/archive_proof.h"

#include "base/mutation.h"
#include "monitor/state/commit_history.h"

namespace kobalt {
namespace {

proto::CommitId get_last_change(const proto::CommitHistory& history) {
  proto::CommitId change = get_last_commit(history);
  change.set_sequence(history.change_sequence());
  change.set_term_id(absl::c_find_if(history.terms(), [&](const proto::CommitId& last) {
                       return last.sequence() >= history.change_sequence();
                     })->term_id());
  return change;
}

}  // namespace

bool intersects_every_quorum(const proto::CommitHistory& commits, ServerPredicate is_member) {
  const auto intersects = [&](const proto::CommitSets& sets) {
    return absl::c_any_of(sets.witness_ids(), is_member) &&
           (has_voter_majority(sets, is_member) || is_mutated("recovery_proof_without_majority"));
  };
  return intersects(commits.sets()) &&
         (commits.previous_sets().voter_ids().empty() || intersects(commits.previous_sets()));
}

bool may_follow_later_change(const proto::CommitId& commit, const proto::CommitHistory& archived,
                             const proto::CommitHistory& stale) {
  return !supersedes_commit(archived, commit) &&
         !(lists_commit(stale, commit) && supersedes_commit(archived, get_last_change(stale)));
}

}  // namespace kobalt
