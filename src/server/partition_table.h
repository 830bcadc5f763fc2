#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <vector>

#include "base/mutation.h"
#include "server/cluster_view.h"
#include "server/disk/disk_assignment.h"
#include "server/partition_map.h"
#include "server/partition_progress.h"
#include "server/row_store.h"

namespace kobalt {

struct RowChange {
  PartitionId partition_id;
  /// The members to merge from. It may include the server itself.
  MemberList source_ids;
};

/// The partitions of which a server is a member, and the state of each.
class PartitionTable {
 public:
  PartitionTable(ServerId server_id, const ClusterView& view, DiskAssignment& assignment,
                 bool trusts_flushes);

  /// Follows the view's current map and the assignment's disks, and returns the server's partitions
  /// whose row or copy changed. Partitions that it joins start with `recovery`, unless their disk
  /// failed. Those whose disk has returned are recovering.
  std::vector<RowChange> follow_map(RecoveryState recovery);

  /// Forgets what those of the partitions that are the server's own have merged. They then have at
  /// least `recovery`.
  std::vector<RowChange> restart_partitions(std::span<const PartitionId> partition_ids,
                                            RecoveryState recovery);
  /// Ends the marks of the unverified copies whose settled revision is at least
  /// `required_revision`.
  void verify_copies(std::uint64_t required_revision);
  /// Replaces the set of *held* partitions, whose copies are sources for the other members even if
  /// they failed, and do not vote.
  void hold_partitions(std::span<const PartitionId> partition_ids);

  /// See RowStore::build_inventory.
  std::optional<proto::ReplicaInventory> build_inventory(Epoch min_epoch) {
    return row_store_.build_inventory(min_epoch);
  }

  /// Returns how many rows of the whole map the last follow_map found changed, or 0 for the first.
  [[nodiscard]] std::uint32_t get_changed_row_count() const { return changed_row_count_; }

  /// Sorted.
  [[nodiscard]] const std::vector<PartitionId>& get_partitions() const { return partitions_; }
  [[nodiscard]] bool is_member(PartitionId partition_id) const {
    return partition_id < is_member_.size() && is_member_[partition_id];
  }
  /// Whether the server is a member and its store accepts changes of the partition at present.
  [[nodiscard]] bool has_copy(PartitionId partition_id) const {
    return is_member(partition_id) && assignment_.is_writable(partition_id) &&
           !is_frozen(partition_id);
  }
  /// Whether the copy must be neither read nor changed, because a recovery has left its row
  /// unconfirmed, or because it is forked.
  [[nodiscard]] bool is_frozen(PartitionId partition_id) const {
    return view_.get_map().rows[partition_id].is_unconfirmed() ||
           row_store_.is_forked(partition_id);
  }
  /// Whether the row's move, if it has one, is durable on the copy's disk.
  [[nodiscard]] bool is_move_stored(PartitionId partition_id) const {
    return row_store_.is_stored(partition_id, view_.get_map().rows[partition_id].begin_epoch);
  }
  /// A replica serves no client before the row's accepted loss is durable on the copy's disk.
  [[nodiscard]] bool may_serve_clients(PartitionId partition_id) const {
    const PartitionRow& row = view_.get_map().rows[partition_id];
    return !is_frozen(partition_id) &&
           (row.forced_epoch == 0 || !row.replicas.contains(server_id_) ||
            row_store_.is_stored(partition_id, row.forced_epoch));
  }
  [[nodiscard]] bool is_held(PartitionId partition_id) const { return is_held_[partition_id]; }
  /// Whether every partition is complete and none moves.
  [[nodiscard]] bool is_settled() const;
  [[nodiscard]] bool has_recovering_partition() const { return recovering_count_ > 0; }

  // The following require membership.

  /// Changes when the copy is lost, returns or changes its disk.
  [[nodiscard]] std::uint16_t get_copy_revision(PartitionId partition_id) const {
    return copy_revisions_[partition_id];
  }
  /// Returns kDiskFailed for a copy that cannot be read, and kNone only for one that votes.
  [[nodiscard]] RecoveryState get_recovery(PartitionId partition_id) const {
    if (assignment_.find_disk(partition_id) == nullptr || row_store_.is_forked(partition_id)) {
      return RecoveryState::kDiskFailed;
    }
    return may_vote(partition_id) ? progress_[partition_id].get_recovery()
                                  : RecoveryState::kDiskPassed;
  }
  /// Requires has_copy, or a recovery other than kDiskFailed.
  [[nodiscard]] Disk& get_disk(PartitionId partition_id) const {
    return *assignment_.find_disk(partition_id);
  }
  [[nodiscard]] const PartitionProgress& get_progress(PartitionId partition_id) const {
    return progress_[partition_id];
  }

  /// Calls `update` with the partition's progress, and accounts for what it changed.
  template <typename Function>
  void update_progress(PartitionId partition_id, Function update) {
    const PartitionProgress previous = progress_[partition_id];
    update(progress_[partition_id]);
    account_change(partition_id, previous);
  }

  /// A chunk can finish recovery ahead of its partition, and one with dropped writes after it (rule
  /// R10).
  [[nodiscard]] RecoveryState get_chunk_recovery(PartitionId partition_id,
                                                 const ChunkKey& key) const {
    const RecoveryState recovery = get_recovery(partition_id);
    const bool is_recovered = recovery != RecoveryState::kNone && may_vote(partition_id) &&
                              is_chunk_recovered(partition_id, key);
    if (recovery != RecoveryState::kNone && !is_recovered) {
      return recovery;
    }
    return get_disk(partition_id).get_store().has_dropped_writes(key) ? RecoveryState::kUnverified
                                                                      : RecoveryState::kNone;
  }
  void mark_chunk_recovered(const ChunkKey& key);
  /// Records the chunks that a partial merge of an unverified copy has left out. It precedes
  /// PartitionProgress::record_partial_merge.
  void add_unmerged_chunks(PartitionId partition_id, std::span<const ChunkKey> keys);
  /// Whether a chunk of the copy has dropped writes. No move may then rely on it (rule R9).
  [[nodiscard]] bool has_dropped_writes(PartitionId partition_id) const;

  /// Increases whenever build_report may return something new.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }
  void invalidate_report() { ++change_count_; }
  [[nodiscard]] proto::PartitionReport build_report(const DiskList& all_disks) const;

 private:
  struct Move {
    ServerSet replicas;
    ServerSet target;
  };

  [[nodiscard]] bool may_vote(PartitionId partition_id) const {
    return assignment_.is_writable(partition_id) && !is_held_[partition_id] &&
           !row_store_.is_forked(partition_id) &&
           (view_.get_map().rows[partition_id].is_serving() || is_mutated("salvage_serves_early"));
  }
  [[nodiscard]] bool is_chunk_recovered(PartitionId partition_id, const ChunkKey& key) const;
  /// Both are sorted. `is_member_` is not yet set for the joined ones of `changed`.
  void update_partition_list(std::span<const PartitionId> changed,
                             std::span<const PartitionId> left);
  void reset_progress(PartitionId partition_id, RecoveryState recovery);
  void add_to_report(PartitionId partition_id, proto::PartitionReport& report) const;
  RowChange follow_row(PartitionId partition_id);
  void account_change(PartitionId partition_id, const PartitionProgress& previous);

  ServerId server_id_;
  const ClusterView& view_;
  DiskAssignment& assignment_;
  RowStore row_store_;
  bool trusts_flushes_;
  Epoch followed_epoch_ = 0;
  std::uint32_t changed_row_count_ = 0;
  std::vector<PartitionId> partitions_;
  /// Indexed by partition id.
  std::vector<bool> is_member_;
  std::vector<bool> is_held_;
  std::vector<std::uint16_t> copy_revisions_;
  std::vector<PartitionProgress> progress_;
  /// The server's rows that were moving in `followed_epoch_`.
  PartitionMap<Move> moving_rows_;
  std::size_t recovering_count_ = 0;
  absl::flat_hash_set<ChunkKey> recovered_chunks_;
  absl::flat_hash_map<PartitionId, absl::flat_hash_set<ChunkKey>> unmerged_chunks_;
  std::uint64_t change_count_ = 0;
};

}  // namespace kobalt
