#pragma once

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
  void save_deletions() const;
  void collect_volume(DiskStore& store, VolumeId volume_id) const;

  const ReplicaContext& context_;
  CopyList listed_copies_;
};

}  // namespace kobalt
