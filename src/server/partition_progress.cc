#include "server/partition_progress.h"

#include <array>

#include "base/check.h"
#include "base/mutation.h"

namespace kobalt {
namespace {

std::uint8_t get_bit(std::size_t member_index) { return 1U << member_index; }

bool is_merged(MergeOutcome outcome) {
  return outcome == MergeOutcome::kMergedFromVoter ||
         outcome == MergeOutcome::kMergedFromRecovering ||
         outcome == MergeOutcome::kMergedFromAwaiting;
}

}  // namespace

bool satisfies_recovery(RecoveryState recovery, MergeOutcome outcome) {
  if (recovery == RecoveryState::kDiskFailed && !is_mutated("r10_failed_disk_skips")) {
    // Otherwise this copy would end that member's wait, with the member's own older content.
    return is_merged(outcome) && outcome != MergeOutcome::kMergedFromAwaiting;
  }
  const bool may_skip =
      recovery != RecoveryState::kUnverified || is_mutated("r10_unverified_skips");
  if (outcome == MergeOutcome::kSourceDelayed) {
    return may_skip && (recovery != RecoveryState::kTrusted || is_mutated("r10_trusted_skips"));
  }
  return is_merged(outcome) || outcome == MergeOutcome::kSourceLost ||
         (may_skip && outcome == MergeOutcome::kSourceUnusable);
}

bool is_dispensable_member(const PartitionRow& row, ServerId member_id) {
  // A pinned move may have committed, and a salvage merges copies of other rows.
  return row.is_moving() && row.is_serving() && !row.is_pinned && row.replicas.size() > 1 &&
         !is_mutated("r10_await_target_write") &&
         (!row.replicas.contains(member_id) || is_mutated("r10_move_skips_replica"));
}

bool satisfies_recovery(RecoveryState recovery, MergeOutcome outcome, bool is_dispensable) {
  const bool may_skip = is_dispensable && recovery == RecoveryState::kUnverified;
  return satisfies_recovery(may_skip ? RecoveryState::kDiskPassed : recovery, outcome);
}

bool PartitionProgress::is_satisfied(std::size_t member_index, MergeOutcome outcome) const {
  return satisfies_recovery(recovery_, outcome, (dispensable_ & get_bit(member_index)) != 0);
}

MemberList PartitionProgress::select_sources(const PartitionRow& previous_row,
                                             const PartitionRow& row) const {
  const MemberList previous_members = previous_row.get_members();
  bool awaits_target = false;
  for (std::size_t index = 0; index < previous_members.size(); ++index) {
    awaits_target |= previous_row.target.contains(previous_members[index]) &&
                     ((requested_ | running_) & get_bit(index)) != 0;
  }
  if (recovery_ != RecoveryState::kNone || awaits_target) {
    return row.get_members();
  }
  // A majority of `replicas` holds every acknowledged write, so the other members add nothing.
  if (row.is_moving()) {
    return {row.replicas.begin(), row.replicas.end()};
  }
  const bool is_commit = row.replicas == previous_row.target;
  return is_commit && is_complete_ ? MemberList() : row.get_members();
}

void PartitionProgress::set_row(const PartitionRow& row, ServerId own_id) {
  const MemberList members = row.get_members();
  self_ = get_bit(std::ranges::find(members, own_id) - members.begin());
  replicas_ = get_bit(row.replicas.size()) - 1;
  awaited_ = (get_bit(members.size()) - 1) & ~self_;
  dispensable_ = 0;
  for (std::size_t index = 0; row.is_moving() && index < members.size(); ++index) {
    dispensable_ |= is_dispensable_member(row, members[index]) ? get_bit(index) : 0;
  }
  requested_ = running_ = partially_merged_ = merged_voters_ = 0;
  update_state();
}

bool PartitionProgress::request_merge(std::size_t member_index) {
  const bool is_idle = ((requested_ | running_) & get_bit(member_index)) == 0;
  requested_ |= get_bit(member_index);
  return is_idle;
}

bool PartitionProgress::start_merge(std::size_t member_index) {
  const MemberMask member = get_bit(member_index);
  if ((requested_ & ~running_ & member) == 0) {
    return false;
  }
  requested_ &= ~member;
  running_ |= member;
  return true;
}

bool PartitionProgress::finish_merge(std::size_t member_index, MergeOutcome outcome) {
  const MemberMask member = get_bit(member_index);
  running_ &= ~member;
  if (is_satisfied(member_index, outcome)) {
    awaited_ &= ~member;
  }
  if (outcome == MergeOutcome::kMergedFromVoter ||
      (is_merged(outcome) && is_mutated("r9_count_recovering_source"))) {
    merged_voters_ |= member;
  } else {
    // A recovering source is merged again, since it may yet receive writes that it had lost.
    requested_ |= member;
  }
  update_state();
  return (requested_ & member) != 0;
}

void PartitionProgress::record_partial_merge(std::size_t member_index, MergeOutcome outcome) {
  if (recovery_ == RecoveryState::kUnverified && satisfies_recovery(recovery_, outcome)) {
    partially_merged_ |= get_bit(member_index);
  }
}

void PartitionProgress::skip_member(std::size_t member_index, MergeOutcome outcome) {
  if (is_satisfied(member_index, outcome)) {
    awaited_ &= ~get_bit(member_index);
    update_state();
  }
}

bool PartitionProgress::is_synchronized(bool has_dropped_writes) const {
  const MemberMask sources = merged_voters_ | (has_dropped_writes ? 0 : self_);
  return (recovery_ == RecoveryState::kNone && is_replica_majority(sources)) ||
         is_mutated("r9_always_synchronized");
}

bool PartitionProgress::is_replica_majority(MemberMask members) const {
  return is_majority(members, replicas_);
}

void PartitionProgress::update_state() {
  if (awaited_ == 0) {
    recovery_ = RecoveryState::kNone;
  }
  is_partially_recovered_ = recovery_ != RecoveryState::kNone &&
                            (is_partially_recovered_ || (awaited_ & ~partially_merged_) == 0);
  // A member with an outstanding merge was last merged before the server may have missed a write.
  const MemberMask recent_voters = merged_voters_ & ~(requested_ | running_);
  is_complete_ |= recovery_ == RecoveryState::kNone && is_replica_majority(self_ | recent_voters);
  check_invariants();
}

void PartitionProgress::check_invariants() const {
  KOBALT_CHECK((self_ & (awaited_ | merged_voters_)) == 0);
  KOBALT_CHECK((awaited_ & merged_voters_) == 0);
  KOBALT_CHECK(recovery_ == RecoveryState::kNone || (awaited_ != 0 && !is_complete_));
}

}  // namespace kobalt
