#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "server/archive/deletion_log.h"
#include "server/replica_context.h"

namespace kobalt {

/// Deletes the data of deleted volumes and snapshots, and the copies of partitions that the server
/// has left when the monitors say so (rule R9).
class GarbageCollector {
 public:
  using CopyList = google::protobuf::RepeatedPtrField<proto::RetainedCopy>;

  explicit GarbageCollector(const ReplicaContext& context) : context_(context) {}

  /// Deletes the volumes that have a tombstone, and folds the others.
  void collect_all_volumes();
  void collect_volumes(const std::vector<VolumeId>& volume_ids);

  /// `copies` is the monitors' complete list, which replaces the previous one.
  void delete_copies(const CopyList& copies);
  /// Returns the listed copies that are gone. Their deletion is durable once the assignment is.
  [[nodiscard]] CopyList get_deleted_copies() const;

 private:
  struct Pass {
    ChunkIndex next_chunk_index = 0;
    /// The volume was requested again, so another pass follows.
    bool is_repeated = false;
  };

  /// The volumes of one disk take turns, with one batch at a time.
  struct DiskQueue {
    /// Every server learns of every deleted snapshot, and most leave no garbage on this disk. So
    /// one operation of the store selects, among many volumes, those that get a pass.
    absl::btree_set<VolumeId> candidate_ids;
    absl::btree_map<VolumeId, Pass> passes;
    VolumeId last_volume_id = 0;
    /// Owned by the callback of the running batch, which a closed store may drop.
    std::weak_ptr<std::uint16_t> worker;

    void add_passes(const std::vector<VolumeId>& volume_ids);
  };
  /// Holds the index of the disk.
  using Worker = std::shared_ptr<std::uint16_t>;

  void save_deletions();
  /// Calls request_collection once the disk has logged the deletions.
  void collect_after_logging(const Disk& disk, std::vector<VolumeId> volume_ids);
  void request_collection(const Disk& disk, std::vector<VolumeId> volume_ids);
  /// Returns nothing for a deleted volume.
  [[nodiscard]] std::optional<LayerMap> copy_layer_map(VolumeId volume_id) const;
  void select_candidates(const Worker& worker, DiskStore& store);
  void schedule_batch(const Worker& worker, std::size_t block_count);
  void start_batch(const Worker& worker);
  void finish_batch(const Worker& worker, const Result<CollectionProgress>& progress);

  const ReplicaContext& context_;
  DeletionLog deletion_log_{context_};
  CopyList listed_copies_;
  /// By the index of the disk.
  std::map<std::uint16_t, DiskQueue> queues_;
};

}  // namespace kobalt
