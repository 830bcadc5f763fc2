#pragma once

#include <cstddef>
#include <cstdint>

#include "placement/cluster_map.h"

namespace kobalt {

/// Rule R10.
enum class RecoveryState : std::uint8_t {
  kNone,
  /// The server restarted without a clean stop, and the disk passed the rollback check.
  kDiskPassed,
  /// Stands for kUnverified with `trust_flushes`: the copy awaits only the members that answer.
  kTrusted,
  /// Like kDiskPassed, but the copy may lack a write that it has acknowledged.
  kUnverified,
  /// The copy was lost with its disk.
  kDiskFailed,
};

/// How an attempt to merge a partition or chunk from one other member ended. If its parts end
/// differently, the highest value counts.
enum class MergeOutcome : std::uint8_t {
  /// Everything was merged, from a member that was not recovering.
  kMergedFromVoter,
  kMergedFromRecovering,
  /// The member may lack an acknowledged write, and waits for the other members.
  kMergedFromAwaiting,
  /// The member may hold a write that it cannot supply now: it is unreachable, it lacks its copy,
  /// or it holds a needed block only as unknown.
  kSourceUnusable,
  /// The member is connected, but its replies time out, or it holds more than the own disk has room
  /// for.
  kSourceDelayed,
  /// An operator has given up the member or its disk.
  kSourceLost,
  /// Any other error.
  kInterrupted,
};

/// Returns whether `outcome` settles what a recovering replica needs from one member (rule R10).
bool satisfies_recovery(RecoveryState recovery, MergeOutcome outcome);

/// Returns whether a copy of `row` can do without `member_id` although it may lack an acknowledged
/// write, because the member is only a target and another replica has every such write (rule R5).
bool is_dispensable_member(const PartitionRow& row, ServerId member_id);

/// Like satisfies_recovery, for a member of which is_dispensable_member is `is_dispensable`.
bool satisfies_recovery(RecoveryState recovery, MergeOutcome outcome, bool is_dispensable);

/// What one server has merged of one partition from the other members of the present row, and what
/// follows from that under rules R9 and R10. Free of I/O. A member is identified by its index in
/// PartitionRow::get_members.
class PartitionProgress {
 public:
  PartitionProgress() = default;
  /// For a partition that the server has just joined or found at startup.
  explicit PartitionProgress(RecoveryState recovery) : recovery_(recovery) {}

  /// Returns the members of a new `row` from which the server must merge, before set_row installs
  /// it. `previous_row` is the present one if that is moving, and otherwise empty.
  [[nodiscard]] MemberList select_sources(const PartitionRow& previous_row,
                                          const PartitionRow& row) const;
  /// Forgets the merges of the previous row. Must precede every call below.
  void set_row(const PartitionRow& row, ServerId own_id);

  /// Records that the server may have missed a write. Merges must be requested afterwards.
  void mark_incomplete() { is_complete_ = false; }
  /// Records that an unverified copy has lost no write. It still recovers as after a crash.
  void mark_verified() { recovery_ = RecoveryState::kDiskPassed; }
  /// Records whether a chunk has an unknown block or a lost slot.
  void set_damaged(bool is_damaged) { is_damaged_ = is_damaged; }
  /// Records whether a repair has left a chunk with dropped writes, for the status.
  void set_dropped_writes(bool has_dropped_writes) { has_dropped_writes_ = has_dropped_writes; }

  /// Requests a merge that starts after this call. Returns whether the caller must queue one;
  /// otherwise one is queued already, or finish_merge will ask for it.
  [[nodiscard]] bool request_merge(std::size_t member_index);
  /// Returns false if no merge from that member is waiting to start.
  [[nodiscard]] bool start_merge(std::size_t member_index);
  /// Returns whether the caller must queue another merge.
  [[nodiscard]] bool finish_merge(std::size_t member_index, MergeOutcome outcome);
  /// Records that a merge has had `outcome` for all but some damaged chunks. It precedes
  /// finish_merge.
  void record_partial_merge(std::size_t member_index, MergeOutcome outcome);
  /// Records the `outcome` of an unreachable member, without affecting the merges from it.
  void skip_member(std::size_t member_index, MergeOutcome outcome);

  [[nodiscard]] RecoveryState get_recovery() const { return recovery_; }
  /// Whether an unverified copy lacks nothing but the damaged chunks of its partial merges.
  [[nodiscard]] bool is_partially_recovered() const { return is_partially_recovered_; }
  /// Whether the server has merged what a majority of `replicas` held in this row (rule R9). The
  /// own copy is part of no such majority if it `has_dropped_writes`.
  [[nodiscard]] bool is_synchronized(bool has_dropped_writes = false) const;
  /// Whether the server is not known to lack an acknowledged write.
  [[nodiscard]] bool is_complete() const { return is_complete_ && !is_damaged_; }
  [[nodiscard]] bool has_dropped_writes() const { return has_dropped_writes_; }
  [[nodiscard]] bool has_outstanding_merge() const { return (requested_ | running_) != 0; }

 private:
  using MemberMask = std::uint8_t;

  [[nodiscard]] bool is_satisfied(std::size_t member_index, MergeOutcome outcome) const;
  [[nodiscard]] bool is_replica_majority(MemberMask members) const;
  void update_state();
  void check_invariants() const;

  RecoveryState recovery_ = RecoveryState::kNone;
  bool is_complete_ = false;
  bool is_damaged_ = false;
  bool has_dropped_writes_ = false;
  bool is_partially_recovered_ = false;
  MemberMask self_ = 0;
  MemberMask replicas_ = 0;
  MemberMask dispensable_ = 0;
  MemberMask requested_ = 0;
  MemberMask running_ = 0;
  /// The members that recovery still waits for.
  MemberMask awaited_ = 0;
  MemberMask partially_merged_ = 0;
  MemberMask merged_voters_ = 0;
};

}  // namespace kobalt
