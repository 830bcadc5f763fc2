#pragma once

#include <vector>

#include "monitor/servers/server_tracker.h"

namespace kobalt {

/// Describes the disks of a server that is in the committed map.
std::vector<proto::ListedDisk> list_server_disks(const ClusterState& state,
                                                 const ServerTracker& tracker, ServerId server_id);

Result<proto::ListDisksReply> list_disks(const ClusterState& state, const ServerTracker& tracker,
                                         const proto::ListDisksRequest& request);

/// Returns one sentence for each of a server's disks that needs an operator's attention.
std::vector<std::string> list_disk_problems(const ClusterState& state, const ServerTracker& tracker,
                                            ServerId server_id);

/// What the disks of the servers that are up mean for the cluster's health.
struct DiskHealth {
  /// A disk is absent, or partitions are moving between a server's disks.
  bool has_pending_work = false;
  /// A disk that holds partitions is slow, or one is over 85% full.
  bool needs_attention = false;
  /// Of the servers that balance, drain or remove disks.
  std::size_t balancing_server_count = 0;
};

DiskHealth assess_disk_health(const ClusterState& state, const ServerTracker& tracker);

}  // namespace kobalt
