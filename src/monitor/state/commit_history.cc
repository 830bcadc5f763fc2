#include "monitor/state/commit_history.h"

#include <algorithm>

#include "base/mutation.h"

namespace kobalt {
namespace {

constexpr int kMaxTermCount = 256;

}  // namespace

bool is_same_commit(const proto::CommitId& left, const proto::CommitId& right) {
  return left.term_id() == right.term_id() && left.sequence() == right.sequence();
}

proto::CommitId get_last_commit(const proto::CommitHistory& history) {
  proto::CommitId commit = history.terms().empty() ? proto::CommitId() : *history.terms().rbegin();
  if (history.has_history_id()) {
    *commit.mutable_history_id() = history.history_id();
  }
  return commit;
}

bool lists_commit(const proto::CommitHistory& history, const proto::CommitId& commit) {
  const auto term = std::ranges::find_if(history.terms(), [&](const proto::CommitId& last) {
    return last.sequence() >= commit.sequence();
  });
  return commit.sequence() >= history.first_sequence() && term != history.terms().end() &&
         (term->term_id() == commit.term_id() || is_mutated("commit_ignore_term_id"));
}

bool supersedes_commit(const proto::CommitHistory& history, const proto::CommitId& commit) {
  return commit.sequence() == 0 ||
         (commit.history_id().founding_id() >= history.history_id().founding_id() &&
          (commit.sequence() < history.first_sequence() || lists_commit(history, commit)));
}

void append_commit(proto::CommitHistory& history, const proto::StateChange& change,
                   const std::vector<std::uint64_t>& new_disk_ids) {
  auto& terms = *history.mutable_terms();
  const bool is_first = terms.empty();
  if (is_first) {
    history.set_first_sequence(change.sequence());
  }
  if (is_first || change.term_id() != 0) {
    terms.Add()->set_term_id(change.term_id());
  }
  terms.rbegin()->set_sequence(change.sequence());
  if (change.is_empty_commit()) {
    return;
  }
  history.set_change_sequence(change.sequence());
  if (change.has_history_id()) {
    *history.mutable_history_id() = change.history_id();
  }
  if (change.has_lost_changes()) {
    *history.mutable_lost_changes() = change.lost_changes();
  }
  history.mutable_new_disk_ids()->Assign(new_disk_ids.begin(), new_disk_ids.end());
  // A leader on a state of version 1 asks a majority, which the migrating commit must intersect.
  *history.mutable_previous_sets() = is_first ? change.commit_sets() : history.sets();
  history.mutable_previous_sets()->set_needs_majority(is_first);
  if (change.has_commit_sets()) {
    *history.mutable_sets() = change.commit_sets();
  }
  // A change follows only commits that have taken effect, so no other branch can be that old.
  if (const int excess_count = terms.size() - kMaxTermCount; excess_count > 0) {
    history.set_first_sequence(terms[excess_count - 1].sequence() + 1);
    terms.DeleteSubrange(0, excess_count);
  }
}

}  // namespace kobalt
