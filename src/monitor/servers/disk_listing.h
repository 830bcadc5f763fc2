#pragma once

#include <vector>

#include "monitor/servers/server_tracker.h"
#include "protocol/finding_kinds.h"

namespace kobalt {

/// Whether every row is confirmed and has three complete replicas. The state does not record which
/// partitions a disk had when it left, so only then is such a disk certainly not needed.
bool is_cluster_fully_replicated(const ClusterState& state, const ServerTracker& tracker);

/// Describes the disks of a server that is in the committed map.
std::vector<proto::ListedDisk> list_server_disks(const ClusterState& state,
                                                 const ServerTracker& tracker, ServerId server_id);

Result<proto::ListDisksReply> list_disks(const ClusterState& state, const ServerTracker& tracker,
                                         const proto::ListDisksRequest& request);

struct DiskProblem {
  FindingName kind;
  /// Does not name the server.
  std::string text;
};

/// Returns what needs an operator's attention among a server's disks.
std::vector<DiskProblem> list_disk_problems(const ClusterState& state, const ServerTracker& tracker,
                                            ServerId server_id);

/// Counts the servers that are up, and balance, drain, erase or remove disks.
std::size_t count_balancing_servers(const ClusterState& state, const ServerTracker& tracker);

}  // namespace kobalt
