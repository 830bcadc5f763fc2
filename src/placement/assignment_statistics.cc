#include "placement/assignment_statistics.h"

#include <absl/container/btree_set.h>

#include <algorithm>

#include "placement/topology.h"

namespace kobalt {
namespace {

std::uint32_t count_rows_sharing_domain(const ClusterMap& map, const Topology& topology,
                                        DomainLevel level) {
  return std::ranges::count_if(map.rows, [&](const PartitionRow& row) {
    return !row.is_moving() && row.replicas.size() == kReplicaCount &&
           topology.count_shared_domains(row.replicas, level) > 0;
  });
}

}  // namespace

absl::btree_map<ServerId, std::size_t> count_replicas(std::span<const ServerSet> assignment) {
  absl::btree_map<ServerId, std::size_t> replica_counts;
  for (const ServerSet& servers : assignment) {
    for (const ServerId server_id : servers) {
      ++replica_counts[server_id];
    }
  }
  return replica_counts;
}

std::size_t count_moved_replicas(std::span<const ServerSet> before,
                                 std::span<const ServerSet> after) {
  std::size_t moved_count = 0;
  for (std::size_t index = 0; index < after.size(); ++index) {
    for (const ServerId server_id : after[index]) {
      moved_count += before[index].contains(server_id) ? 0 : 1;
    }
  }
  return moved_count;
}

std::size_t find_min_peer_count(std::span<const ServerSet> assignment) {
  // Each set includes the server itself.
  absl::btree_map<ServerId, absl::btree_set<ServerId>> peers_of_server;
  for (const ServerSet& servers : assignment) {
    for (const ServerId server_id : servers) {
      peers_of_server[server_id].insert(servers.begin(), servers.end());
    }
  }
  std::size_t min_peer_count = peers_of_server.size();
  for (const auto& [server_id, peers] : peers_of_server) {
    min_peer_count = std::min(min_peer_count, peers.size() - 1);
  }
  return min_peer_count;
}

std::uint32_t count_rows_sharing_rack(const ClusterMap& map) {
  const Topology topology(map.servers);
  return topology.get_labelled_rack_count() < kReplicaCount
             ? 0
             : count_rows_sharing_domain(map, topology, &Location::rack);
}

std::uint32_t count_rows_sharing_host(const ClusterMap& map) {
  return count_rows_sharing_domain(map, Topology(map.servers), &Location::host);
}

}  // namespace kobalt
