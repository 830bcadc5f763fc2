#include "placement/map_simulation.h"

#include <algorithm>
#include <limits>
#include <ranges>
#include <vector>

#include "placement/assignment_statistics.h"
#include "placement/map_codec.h"
#include "placement/planner.h"
#include "placement/topology.h"

namespace kobalt {
namespace {

constexpr std::uint32_t kSimulatedWeight = 38'146'972;
constexpr std::uint32_t kMaxSimulatedPartitionCount = 1U << 20;
constexpr std::uint32_t kMaxSimulatedSiteCount = 100;

Result<void> validate_options(const MapSimulationOptions& options) {
  const std::uint64_t total_count = std::uint64_t{options.server_count} + options.added_count;
  if (total_count > std::numeric_limits<ServerId>::max()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} servers including the added ones exceed the limit of {}", total_count,
                      std::numeric_limits<ServerId>::max());
  }
  if (options.server_count < kReplicaCount || options.removed_count > options.server_count ||
      total_count - options.removed_count < kReplicaCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a cluster needs at least {} servers before and after the change, but has "
                      "server_count={} added_count={} removed_count={}",
                      kReplicaCount, options.server_count, options.added_count,
                      options.removed_count);
  }
  if (options.partition_count == 0 || options.partition_count > kMaxSimulatedPartitionCount) {
    return make_error(ErrorCode::kInvalidArgument, "partition_count={} is not between 1 and {}",
                      options.partition_count, kMaxSimulatedPartitionCount);
  }
  if (options.site_count > kMaxSimulatedSiteCount) {
    return make_error(ErrorCode::kInvalidArgument, "site_count={} exceeds the limit of {}",
                      options.site_count, kMaxSimulatedSiteCount);
  }
  return validate_rotation(options.site_count, options.rack_count);
}

/// Returns a delta with the added servers, and the removed servers at weight 0.
MapDelta make_membership_delta(const MapSimulationOptions& options, const ClusterMap& map) {
  MapDelta delta{.epoch = map.epoch + 1};
  for (std::uint32_t index = 0; index < options.added_count; ++index) {
    const auto server_id = static_cast<ServerId>(options.server_count + index + 1);
    delta.changed_servers[server_id] =
        make_simulated_server(server_id, options.rack_count, options.site_count);
  }
  for (std::uint32_t index = 0; index < options.removed_count; ++index) {
    const auto server_id = static_cast<ServerId>(index + 1);
    delta.changed_servers[server_id] = map.servers.at(server_id);
    delta.changed_servers[server_id].weight = 0;
  }
  return delta;
}

double compute_minimum_moved_fraction(const MapSimulationOptions& options) {
  const double final_count = options.server_count + options.added_count - options.removed_count;
  return std::max(options.added_count / final_count,
                  static_cast<double>(options.removed_count) / options.server_count);
}

std::size_t find_max_replica_count(std::span<const ServerSet> assignment) {
  return std::ranges::max(count_replicas(assignment) | std::views::values);
}

}  // namespace

ServerEntry make_simulated_server(ServerId server_id, std::uint32_t rack_count,
                                  std::uint32_t site_count) {
  const Location location = assign_location_in_rotation(server_id, site_count, rack_count);
  return {
      .address = fmt::format("10.20.{}.{}:7400", server_id / 256, server_id % 256),
      .host = fmt::format("storage-{:04}", server_id),
      .rack = rack_count == 0 ? "" : fmt::format("rack-{}", location.rack),
      .site = site_count == 0 ? "" : fmt::format("site-{}", location.site),
      .weight = kSimulatedWeight,
      .incarnation = 1,
  };
}

Result<MapSimulationReport> simulate_map_change(const MapSimulationOptions& options) {
  if (const auto result = validate_options(options); !result) {
    return forward_error(result);
  }
  ClusterMap map{.epoch = 1};
  for (std::uint32_t index = 0; index < options.server_count; ++index) {
    const auto server_id = static_cast<ServerId>(index + 1);
    map.servers[server_id] =
        make_simulated_server(server_id, options.rack_count, options.site_count);
  }
  const std::vector<ServerSet> before =
      plan_assignment(map.servers, std::vector<ServerSet>(options.partition_count)).assignment;

  MapDelta delta = make_membership_delta(options, map);
  for (const auto& [server_id, server] : delta.changed_servers) {
    map.servers[server_id] = server;
  }
  const std::vector<ServerSet> after = plan_assignment(map.servers, before).assignment;
  absl::erase_if(map.servers, [](const auto& entry) { return entry.second.weight == 0; });
  for (PartitionId partition_id = 0; partition_id < after.size(); ++partition_id) {
    map.rows.push_back({.replicas = after[partition_id]});
    if (after[partition_id] != before[partition_id]) {
      delta.changed_rows.emplace_back(
          partition_id, PartitionRow{before[partition_id], after[partition_id], delta.epoch});
    }
  }

  const double total_replica_count = static_cast<double>(kReplicaCount) * options.partition_count;
  return MapSimulationReport{
      .moved_fraction =
          static_cast<double>(count_moved_replicas(before, after)) / total_replica_count,
      .minimum_moved_fraction = compute_minimum_moved_fraction(options),
      .max_over_mean = static_cast<double>(find_max_replica_count(after) * map.servers.size()) /
                       total_replica_count,
      .min_peer_count = find_min_peer_count(after),
      .map_bytes = encode_map(map).size(),
      .delta_bytes = encode_delta(delta).size(),
  };
}

}  // namespace kobalt
