#pragma once

#include <array>
#include <optional>
#include <span>

#include "base/lifetime.h"
#include "server/cluster_view.h"
#include "server/disk/disk_assignment.h"
#include "server/replica_record_table.h"

namespace kobalt {

/// Keeps the server's ReplicaRecords in the record of each of its disks. A recovery from an
/// outdated archive finds the lost moves in them. See docs/internals/row-recovery.md.
class RowStore {
 public:
  /// `save_handler` runs whenever a disk has made the records durable.
  RowStore(ServerId server_id, const ClusterView& view, DiskAssignment& assignment,
           Task save_handler);

  /// Follows the view's map and the assignment's disks. Must precede the creation or deletion of a
  /// copy in that map, and DiskAssignment::assign_partitions must follow, which saves the changes.
  /// `changed_partitions` includes those whose row has changed since the last call.
  void follow_map(std::span<const PartitionId> changed_partitions);

  /// Whether the disk of the partition's copy durably holds the rows of `epoch`, or need not.
  [[nodiscard]] bool is_stored(PartitionId partition_id, Epoch epoch) const;
  /// Whether a member's copy has served after an accepted loss that a recovery has forgotten.
  [[nodiscard]] bool is_forked(PartitionId partition_id) const { return is_forked_[partition_id]; }

  /// Returns nothing until every disk durably holds the rows of `min_epoch`, and starts to save
  /// them. Monitors with an earlier state then refuse the server, also after its restart.
  std::optional<proto::ReplicaInventory> build_inventory(Epoch min_epoch);

 private:
  struct DiskProgress {
    Epoch saved_epoch = 0;
    bool is_saving = false;
    /// The disk's record has changed since its last save began.
    bool is_modified = false;
  };

  /// Merges the records of the disks that have opened, and returns whether there was one.
  bool load_disks();
  void merge_rows(const proto::StoredRows& rows);
  /// Returns whether the first epoch has advanced.
  bool detect_lost_records();
  /// Returns whether the record has changed.
  bool update_record(PartitionId partition_id);
  void publish_records();
  /// Marks the disk as saving and returns the callback of that save, or null if none is due.
  Callback<void> begin_save(Disk& disk);
  void save_disk(Disk& disk);
  void check_invariants() const;

  ServerId server_id_;
  const ClusterView& view_;
  DiskAssignment& assignment_;
  Task save_handler_;
  ReplicaRecordTable records_;
  /// The encoding of `records_`.
  proto::StoredRows stored_rows_;
  /// This process has seen all disks at once, so the loss of a disk loses no record.
  bool has_loaded_all_disks_ = false;
  /// Indexed by partition id.
  std::vector<bool> is_forked_;
  /// Indexed by Disk::get_index.
  std::array<DiskProgress, kMaxDiskCount> disk_progress_{};
  Lifetime lifetime_;
};

}  // namespace kobalt
