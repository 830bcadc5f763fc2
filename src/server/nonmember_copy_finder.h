#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <utility>
#include <vector>

#include "server/replica_context.h"

namespace kobalt {

/// Finds the copies with data in partitions of which the server is not a member. A recovery may
/// have lost the move that created such a copy, and the monitors then have no record of it.
class NonmemberCopyFinder {
 public:
  explicit NonmemberCopyFinder(const ReplicaContext& context) : context_(context) {}

  /// Adds nothing unless the cluster has been recovered. Starts to check each new copy for data,
  /// and invalidates the report when that has ended.
  void add_to_report(proto::PartitionReport& report);

 private:
  enum class Content : std::uint8_t { kUnchecked, kEmpty, kData };

  void check_copies(Disk& disk, const std::vector<PartitionId>& partition_ids);

  const ReplicaContext& context_;
  absl::btree_map<PartitionId, Content> contents_;
  /// By disk index. A deletion that leaves chunks on a damaged disk delays the check only once.
  absl::btree_set<std::pair<std::uint16_t, VolumeId>> ended_deletions_;
};

}  // namespace kobalt
