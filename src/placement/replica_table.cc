#include "placement/replica_table.h"

#include <algorithm>
#include <utility>

#include "base/map_lookup.h"

namespace kobalt {
namespace {

bool has_replica_of(const absl::btree_set<ReplicaKey>& replicas, ServerId server_id) {
  const auto next = replicas.lower_bound({.server_id = server_id});
  return next != replicas.end() && next->server_id == server_id;
}

std::vector<ReplicaTable::Server> index_servers(
    const absl::btree_map<ServerId, ServerEntry>& entries, const Topology& topology,
    const PlanConstraints& constraints) {
  std::vector<ReplicaTable::Server> servers;
  for (const auto& [server_id, entry] : entries) {
    const std::uint32_t* limit = find_value(constraints.replica_limits, server_id);
    servers.push_back({
        .id = server_id,
        .weight = entry.weight,
        .location = topology.get_location(server_id),
        .replica_limit = limit == nullptr ? std::numeric_limits<std::uint32_t>::max() : *limit,
        .has_strict_limit = constraints.strictly_limited_servers.contains(server_id),
        .can_receive = entry.weight > 0 && !constraints.non_receiving_servers.contains(server_id),
        .has_blocked_replicas = has_replica_of(constraints.blocked_replicas, server_id),
        .has_vacated_replicas = has_replica_of(constraints.vacated_replicas, server_id),
    });
  }
  return servers;
}

std::vector<ReplicaTable::Separation> list_separations(const Topology& topology) {
  const std::uint32_t max_per_site = get_max_replicas_per_domain(topology.get_site_count());
  const std::uint32_t max_per_rack = get_max_replicas_per_domain(topology.get_rack_count());
  constexpr std::uint32_t kAllButOne = kReplicaCount - 1;
  std::vector<ReplicaTable::Separation> separations{
      {max_per_site, max_per_rack},
      {std::max(max_per_site, kAllButOne), max_per_rack},
      {std::max(max_per_site, kAllButOne), std::max(max_per_rack, kAllButOne)},
      ReplicaTable::kHostSeparation};
  separations.erase(std::ranges::unique(separations).begin(), separations.end());
  return separations;
}

}  // namespace

ReplicaTable::ReplicaTable(const absl::btree_map<ServerId, ServerEntry>& servers,
                           std::span<const ServerSet> assignment,
                           const PlanConstraints& constraints)
    : constraints_(constraints), rows_(assignment.size(), Row{kNoServer, kNoServer, kNoServer}) {
  const Topology topology(servers);
  servers_ = index_servers(servers, topology, constraints);
  separations_ = list_separations(topology);
  std::vector<ServerIndex> index_of_id(servers_.empty() ? 0 : servers_.back().id + 1U, kNoServer);
  for (ServerIndex index = 0; index < servers_.size(); ++index) {
    index_of_id[servers_[index].id] = index;
  }
  for (PartitionId partition_id = 0; partition_id < rows_.size(); ++partition_id) {
    for (std::size_t slot = 0; slot < assignment[partition_id].size(); ++slot) {
      const ServerId server_id = assignment[partition_id][slot];
      KOBALT_CHECK(server_id < index_of_id.size() && index_of_id[server_id] != kNoServer);
      assign_slot(partition_id, slot, index_of_id[server_id]);
    }
  }
}

bool ReplicaTable::is_frozen(PartitionId partition_id) const {
  return constraints_.frozen_partitions.contains(partition_id);
}

std::uint32_t ReplicaTable::get_failure_domain(ServerIndex server) const {
  const Location& location = servers_[server].location;
  if (separations_.front().max_per_site == 1) {
    return location.site;
  }
  return separations_.front().max_per_rack == 1 ? location.rack : location.host;
}

bool ReplicaTable::is_site_full(const Row& row, std::size_t slot, std::uint32_t site,
                                Separation separation) const {
  std::uint32_t replica_count = 0;
  for (std::size_t other_slot = 0; other_slot < kReplicaCount; ++other_slot) {
    if (other_slot != slot && row[other_slot] != kNoServer) {
      replica_count += servers_[row[other_slot]].location.site == site ? 1 : 0;
    }
  }
  return replica_count >= separation.max_per_site;
}

bool ReplicaTable::has_conflict(const Row& row, std::size_t slot, ServerIndex server,
                                Separation separation) const {
  const Location& location = servers_[server].location;
  std::uint32_t rack_replica_count = 0;
  for (std::size_t other_slot = 0; other_slot < kReplicaCount; ++other_slot) {
    if (other_slot == slot || row[other_slot] == kNoServer) {
      continue;
    }
    const Location& other = servers_[row[other_slot]].location;
    if (other.rack == location.rack &&
        (other.host == location.host || ++rack_replica_count >= separation.max_per_rack)) {
      return true;
    }
  }
  return separation.max_per_site < kReplicaCount &&
         is_site_full(row, slot, location.site, separation);
}

bool ReplicaTable::is_slot_valid(PartitionId partition_id, std::size_t slot,
                                 Separation separation) const {
  const Row& row = rows_[partition_id];
  if (row[slot] == kNoServer) {
    return false;
  }
  const Server& server = servers_[row[slot]];
  return server.weight > 0 && !has_conflict(row, slot, row[slot], separation) &&
         !is_vacated(server, partition_id);
}

bool ReplicaTable::is_vacated(const Server& server, PartitionId partition_id) const {
  return server.has_vacated_replicas &&
         constraints_.vacated_replicas.contains({server.id, partition_id});
}

bool ReplicaTable::can_assign(PartitionId partition_id, std::size_t slot, ServerIndex server,
                              Separation separation) const {
  return !servers_[server].is_at_strict_limit() &&
         !has_conflict(rows_[partition_id], slot, server, separation) &&
         !is_vacated(servers_[server], partition_id) &&
         !(servers_[server].has_blocked_replicas &&
           constraints_.blocked_replicas.contains({servers_[server].id, partition_id}));
}

void ReplicaTable::assign_slot(PartitionId partition_id, std::size_t slot, ServerIndex server) {
  const ServerIndex previous = std::exchange(rows_[partition_id][slot], server);
  if (previous != kNoServer) {
    --servers_[previous].replica_count;
  }
  if (server != kNoServer) {
    ++servers_[server].replica_count;
  }
}

}  // namespace kobalt
