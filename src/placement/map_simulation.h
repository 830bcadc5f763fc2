#pragma once

#include <cstddef>
#include <cstdint>

#include "base/result.h"
#include "placement/cluster_map.h"

namespace kobalt {

/// A cluster of equal servers, each on its own host, and one change to it.
struct MapSimulationOptions {
  std::uint32_t server_count = 0;
  /// Servers are assigned to racks in rotation. 0 leaves them without rack labels.
  std::uint32_t rack_count = 0;
  std::uint32_t added_count = 0;
  std::uint32_t removed_count = 0;
  std::uint32_t partition_count = kDefaultPartitionCount;
  /// Like `rack_count`. A rack lies in one site.
  std::uint32_t site_count = 0;
};

/// Describes the map after the change.
struct MapSimulationReport {
  /// The fraction of all replicas that moved.
  double moved_fraction = 0;
  /// The fraction that a perfectly balanced placement must move.
  double minimum_moved_fraction = 0;
  /// The replica count of the fullest server divided by the mean.
  double max_over_mean = 0;
  /// The lowest number of other servers with which one server shares a partition.
  std::size_t min_peer_count = 0;
  std::size_t map_bytes = 0;
  /// The size of the delta that begins the moves.
  std::size_t delta_bytes = 0;
};

/// Returns the entry of a simulated 40 TB server. See MapSimulationOptions for the counts.
ServerEntry make_simulated_server(ServerId server_id, std::uint32_t rack_count,
                                  std::uint32_t site_count = 0);

/// Plans the cluster, applies the change and plans again. Fails with kInvalidArgument if the
/// cluster has fewer than three servers before or after the change, or exceeds a limit.
Result<MapSimulationReport> simulate_map_change(const MapSimulationOptions& options);

}  // namespace kobalt
