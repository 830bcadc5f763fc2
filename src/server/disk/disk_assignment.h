#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/lifetime.h"
#include "io/timer.h"
#include "server/disk/disk.h"
#include "server/disk/disk_load.h"

namespace kobalt {

/// Which disk holds each partition. Each disk's record lists its own, and no partition is ever
/// listed on two. An absent disk may list any partition that the others do not, so until it returns
/// or is released such a partition is *missing*, and no new copy is created.
class DiskAssignment {
 public:
  /// `deletion_handler` runs when a deletion has ended, after which assign_partitions may place
  /// more.
  DiskAssignment(EventLoop& loop, std::size_t partition_count, Task deletion_handler);

  /// Follows a change of the disks. Requires that no move is running.
  void set_disks(const DiskList& all_disks, bool has_absent_disk);
  /// Returns the disks that serve. The list may be empty, and changes between events.
  [[nodiscard]] const DiskList& get_disks() const { return disks_; }
  [[nodiscard]] bool has_absent_disk() const { return has_absent_disk_; }

  /// Returns the disk from which the partition can be read, or null.
  [[nodiscard]] Disk* find_disk(PartitionId partition_id) const {
    return disks_by_index_[disk_indexes_[partition_id]];
  }
  [[nodiscard]] bool is_writable(PartitionId partition_id) const {
    const Disk* disk = find_disk(partition_id);
    return disk != nullptr && disk->is_serving() && !is_locked_[partition_id];
  }
  /// Whether it is certain that no disk holds a copy.
  [[nodiscard]] bool is_deleted(PartitionId partition_id) const {
    return find_disk(partition_id) == nullptr && !is_locked_[partition_id] && !has_absent_disk_;
  }
  /// Indexed like get_disks. It suspends each disk's loop to read its usage.
  [[nodiscard]] std::vector<DiskLoad> compute_loads(
      std::span<const PartitionId> member_partitions) const;

  /// Places those of the server's sorted `member_partitions` that have no disk on the least loaded
  /// ones, as failed if a disk was released. The assignment is durable before any later write to
  /// those partitions is. Unless `is_list_complete`, a released disk may have held further ones.
  void assign_partitions(std::span<const PartitionId> member_partitions, bool is_list_complete);
  /// Makes assign_partitions place the members that have no copy as failed.
  void mark_unassigned_failure();
  /// Returns the partitions that have lost or gained a copy since the last call.
  std::vector<PartitionId> take_changed_partitions() { return std::exchange(changed_, {}); }
  /// Starts to delete the copies, except those that are being moved or deleted.
  void delete_copies(std::span<const PartitionId> partition_ids);

  /// A failed copy may lack writes that the server acknowledged. All require a disk that serves.
  [[nodiscard]] bool is_failed(PartitionId partition_id) const;
  void mark_failures(std::span<const PartitionId> partition_ids);
  /// An unverified copy may lack its last commits, but is a source for the other members.
  [[nodiscard]] bool is_unverified(PartitionId partition_id) const;
  /// The copy is neither failed nor unverified afterwards.
  void clear_failure(PartitionId partition_id);

  /// Makes the next assign_partitions save the record of `disk`, together with its own changes.
  void request_save(const Disk& disk, Callback<void> callback);
  /// Whether every change so far is durable.
  [[nodiscard]] bool is_saved() const;

  // The steps of a move between two disks. A crash at any point leaves one complete copy listed,
  // or restorable from the source.

  /// Whether no disk is absent and nothing remains of earlier moves.
  [[nodiscard]] bool can_begin_move() const;
  /// Allows copying the sorted `partition_ids`, which are on `source`, to `target`.
  void begin_move(std::vector<PartitionId> partition_ids, Disk& source, Disk& target);
  /// Makes the moving partitions read-only.
  void lock_move();
  /// Hands `copied_partitions` over to the target, and unlocks all.
  void commit_move(std::vector<PartitionId> copied_partitions, Task done);
  /// Ends the move at any step, and deletes the copies that are not listed.
  void end_move();

 private:
  static constexpr std::uint8_t kNoDisk = kMaxDiskCount;

  struct Move {
    std::vector<PartitionId> partition_ids;
    Disk* source = nullptr;
    Disk* target = nullptr;
    /// The source no longer lists these, and the target does not yet.
    std::vector<PartitionId> unlisted_partitions;
    Lifetime lifetime;
  };

  /// Like compute_loads, with the space that its last call found.
  [[nodiscard]] std::vector<DiskLoad> estimate_loads(
      std::span<const PartitionId> member_partitions) const;
  void add_listed_copy(Disk& disk, PartitionId partition_id);
  void list_partition(Disk& disk, PartitionId partition_id);
  void unmark_left_copies(std::span<const PartitionId> member_partitions);
  void resolve_outgoing_copies(std::span<const PartitionId> member_partitions, bool are_lost);
  void finish_deletion(Disk& disk, std::span<const PartitionId> partition_ids, bool is_deleted);
  void delete_garbage();
  void set_locked(std::span<const PartitionId> partition_ids, bool is_locked);
  proto::DiskRecord& edit_record(Disk& disk);
  void save_records();
  void handle_saved();

  Task deletion_handler_;
  DiskList disks_;
  /// Indexed like `disks_`, or empty before compute_loads has seen them. Each heartbeat updates it.
  mutable std::vector<SpaceUsage> recent_spaces_;
  bool has_absent_disk_ = false;
  /// Indexed by Disk::get_index. Null for a disk that cannot be read, and for kNoDisk.
  std::array<Disk*, kMaxDiskCount + 1> disks_by_index_{};
  /// Both are indexed by partition id. A copy is locked while it is deleted or handed over.
  std::vector<std::uint8_t> disk_indexes_;
  std::vector<bool> is_locked_;
  std::vector<PartitionId> changed_;
  std::unique_ptr<Move> move_;
  /// The indexes of the disks whose record is to be saved, and of those that delete garbage.
  absl::btree_set<std::uint16_t> modified_disks_;
  absl::btree_set<std::uint16_t> collecting_disks_;
  /// Those of request_save, by disk index.
  absl::btree_map<std::uint16_t, Callback<void>> save_callbacks_;
  /// Every member has a disk, so the marks of single partitions replace the server-wide one.
  bool is_failure_assigned_ = false;
  std::size_t outstanding_save_count_ = 0;
  Timer save_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
