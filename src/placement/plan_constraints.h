#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <compare>

#include "placement/cluster_map.h"

namespace kobalt {

/// One server's copy of one partition.
struct ReplicaKey {
  ServerId server_id = 0;
  PartitionId partition_id = 0;

  friend auto operator<=>(const ReplicaKey&, const ReplicaKey&) = default;
};

struct PlanConstraints {
  /// Servers that get no additional partition, for example because they are full or unreachable.
  /// No partition leaves them for that reason.
  absl::btree_set<ServerId> non_receiving_servers;
  /// Replicas that must not be created yet, because the server has an old copy of the partition.
  absl::btree_set<ReplicaKey> blocked_replicas;
  /// Partitions whose servers must not change.
  absl::btree_set<PartitionId> frozen_partitions;
  /// Replicas that move if any other host can take them, such as those of a lost disk.
  absl::btree_set<ReplicaKey> vacated_replicas;
  /// The number of replicas that a server has room for. A replica that must move rather shares a
  /// rack than exceeds it, and exceeds it only if no host has room.
  absl::btree_map<ServerId, std::uint32_t> replica_limits;
  /// Servers that get no replica beyond their limit for any reason.
  absl::btree_set<ServerId> strictly_limited_servers;
};

}  // namespace kobalt
