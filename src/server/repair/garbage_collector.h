#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory>
#include <vector>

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
    absl::btree_map<VolumeId, Pass> passes;
    VolumeId last_volume_id = 0;
    /// Owned by the callback of the running batch, which a closed store may drop.
    std::weak_ptr<std::uint16_t> worker;
  };
  /// Holds the index of the disk.
  using Worker = std::shared_ptr<std::uint16_t>;

  void save_deletions();
  /// Reads only the revisions since its last call, because every deleted snapshot causes one.
  void update_deletions();
  void collect_volume(const Disk& disk, VolumeId volume_id);
  void schedule_batch(const Worker& worker, std::size_t block_count);
  void start_batch(const Worker& worker);
  void finish_batch(const Worker& worker, const Result<CollectionProgress>& progress);

  const ReplicaContext& context_;
  CopyList listed_copies_;
  /// The newest deletions as of `listed_revision_`, as many as a disk's record keeps.
  std::vector<proto::GenerationEntry> deletions_;
  std::uint64_t listed_revision_ = 0;
  /// By the index of the disk.
  std::map<std::uint16_t, DiskQueue> queues_;
};

}  // namespace kobalt
