#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "monitor/servers/plan_cache.h"
#include "monitor/servers/server_tracker.h"
#include "monitor/state/change_draft.h"
#include "placement/topology.h"

namespace kobalt {

/// The row edits of one epoch, which take the map toward the plan under rule R9. All decisions read
/// the committed state, so they precede whatever else the draft holds.
///
/// A *rebuild* restores a row that is short or has a *lost* copy: one on a server that is replaced,
/// or on an absent disk that is not awaited. Every other move is a *rebalance*.
class Reconfiguration {
 public:
  /// Servers and clients serve nothing while they install an epoch, for about 0.1 us per row.
  static constexpr std::size_t kMaxMoveEdits = 4096;
  /// A server needs about 0.7 us more for each of its own rows.
  static constexpr std::size_t kMaxMoveEditsPerServer = 1024;

  using PartitionPredicate = std::function<bool(PartitionId)>;

  /// The references outlive this object. Without `may_request_wait_for`, no request waits.
  Reconfiguration(ChangeDraft& draft, const ServerTracker& tracker, const Assignment& assignment,
                  PartitionPredicate may_request_wait_for = nullptr);

  /// Sets the rows that hold no data, without a move.
  void assign_empty_rows();

  /// Commits and drops running moves, and begins new ones. Rebalances are only dropped unless
  /// `includes_rebalances` is set.
  void advance_moves(bool includes_rebalances);

  /// Whether advance_moves stopped at a limit of edits, and left the rest to the next epoch.
  [[nodiscard]] bool is_truncated() const { return is_truncated_; }
  /// Returns the time until the next epoch, if that should be shorter than `epoch_interval`.
  [[nodiscard]] std::optional<Duration> get_continuation_delay(Duration epoch_interval) const;

  /// If so, the plan must be computed again after the commit.
  [[nodiscard]] bool has_dropped_move() const { return has_dropped_move_; }

  /// Returns the retained copies that their servers should delete. Call it after advance_moves.
  [[nodiscard]] std::vector<ReplicaKey> select_deletable_copies() const;

 private:
  [[nodiscard]] bool is_lost(ServerId server_id, PartitionId partition_id) const {
    return is_lost_[server_id] || tracker_.is_copy_lost(server_id, partition_id);
  }
  [[nodiscard]] ServerSet get_survivors(PartitionId partition_id) const;
  [[nodiscard]] bool must_refill_in_place(PartitionId partition_id) const;
  [[nodiscard]] bool has_usable_majority(const ServerSet& servers, PartitionId partition_id) const;
  [[nodiscard]] bool does_quorum_need_unfilled_target(PartitionId partition_id) const;
  [[nodiscard]] bool is_move_obsolete(PartitionId partition_id) const;
  [[nodiscard]] bool can_commit_move(PartitionId partition_id) const;
  [[nodiscard]] bool can_begin_rebalance(PartitionId partition_id, const ServerSet& target) const;
  [[nodiscard]] ServerSet select_rebalance_target(PartitionId partition_id) const;
  [[nodiscard]] ServerSet select_rebuild_target(PartitionId partition_id) const;
  void remove_lost_replica(PartitionId partition_id);
  void finish_move(PartitionId partition_id, bool includes_rebalances);
  void begin_move(PartitionId partition_id, const ServerSet& target);
  /// Moves rows of one to two hosts, because a single replica acknowledges writes alone.
  void add_second_replicas(const std::vector<PartitionId>& partition_ids);
  void edit_row(PartitionId partition_id, PartitionRow row);
  void count_incoming_moves(const ServerSet& replicas, const ServerSet& target);

  ChangeDraft& draft_;
  const ClusterState& state_;
  const ClusterMap& map_;
  const ServerTracker& tracker_;
  const Assignment& assignment_;
  PartitionPredicate may_request_wait_for_;
  Topology topology_;
  /// Multiplies both limits of edits. Each epoch costs a pass over all rows, so the number of
  /// epochs of a change must not grow with the partition count.
  std::size_t edit_limit_factor_;
  /// All three are indexed by server id.
  std::vector<bool> is_lost_;
  std::vector<std::uint32_t> incoming_move_counts_;
  std::vector<std::uint32_t> edit_counts_;
  /// Retained copies that keep a move from beginning.
  absl::btree_set<ReplicaKey> blocking_copies_;
  std::size_t move_edit_count_ = 0;
  std::size_t rebuild_edit_count_ = 0;
  bool is_truncated_ = false;
  bool has_dropped_move_ = false;
};

}  // namespace kobalt
