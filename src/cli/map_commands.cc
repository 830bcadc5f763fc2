#include <fmt/format.h>

#include "base/units.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session_action.h"
#include "placement/map_simulation.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

struct LocateOptions {
  std::string volume_name;
  std::uint64_t offset_bytes = 0;
};

Json convert_to_json(const ServerSet& servers) {
  return std::vector<ServerId>(servers.begin(), servers.end());
}

Json convert_to_json(const ClusterMap& map) {
  Json servers = Json::array();
  for (const auto& [server_id, server] : map.servers) {
    servers.push_back({{"id", server_id},
                       {"address", server.address},
                       {"host", server.host},
                       {"rack", server.rack},
                       {"site", server.site},
                       {"weight", server.weight},
                       {"incarnation", server.incarnation}});
  }
  Json partitions = Json::array();
  Json moves = Json::array();
  for (const PartitionRow& row : map.rows) {
    if (row.is_moving()) {
      moves.push_back({{"partition", partitions.size()}, {"target", convert_to_json(row.target)}});
    }
    partitions.push_back(convert_to_json(row.replicas));
  }
  return {{"epoch", map.epoch}, {"servers", servers}, {"partitions", partitions}, {"moves", moves}};
}

void print_map(const ClusterMap& map) {
  absl::btree_map<ServerId, std::size_t> replica_counts;
  for (const PartitionRow& row : map.rows) {
    for (const ServerId server_id : row.replicas) {
      ++replica_counts[server_id];
    }
  }
  fmt::print("Epoch {}: {} partitions, {} moving\n\n", map.epoch, map.rows.size(),
             std::ranges::count_if(map.rows, &PartitionRow::is_moving));
  std::vector<TableRow> rows{{"ID", "ADDRESS", "HOST", "RACK", "SITE", "WEIGHT", "REPLICAS"}};
  for (const auto& [server_id, server] : map.servers) {
    rows.push_back({std::to_string(server_id), server.address, server.host, server.rack,
                    server.site, std::to_string(server.weight),
                    std::to_string(replica_counts[server_id])});
  }
  print_table(rows);
}

Result<void> show_map(Session& session, const GlobalOptions& global) {
  return session.fetch_map().and_then([&](const ClusterMap& map) {
    // The monitors send an empty map also from an erased etcd, on which this query fails.
    return (map.servers.empty() ? session.call_monitor(kListServers, {}).map(kIgnoreReply)
                                : Result<void>())
        .map([&] { global.is_json ? print_json(convert_to_json(map)) : print_map(map); });
  });
}

Result<void> locate_offset(Session& session, const GlobalOptions& global,
                           const LocateOptions& options) {
  const Result<proto::VolumeInfo> volume = session.fetch_volume(options.volume_name);
  if (!volume) {
    return forward_error(volume);
  }
  if (options.offset_bytes >= volume->size_bytes()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "offset {} is outside volume {}, which has {} bytes", options.offset_bytes,
                      volume->name(), volume->size_bytes());
  }
  const Result<ClusterMap> map = session.fetch_map();
  if (!map) {
    return forward_error(map);
  }
  if (map->rows.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the cluster has no map yet; start servers on three hosts");
  }
  const PartitionId partition_id = map->locate_chunk(
      volume->volume_id(), static_cast<ChunkIndex>(options.offset_bytes / kChunkBytes));
  const PartitionRow& row = map->rows[partition_id];
  if (global.is_json) {
    print_json({{"partition", partition_id},
                {"replicas", convert_to_json(row.replicas)},
                {"target", convert_to_json(row.target)}});
  } else {
    print_table({{"PARTITION", "REPLICAS", "TARGET"},
                 {std::to_string(partition_id), fmt::to_string(fmt::join(row.replicas, ",")),
                  fmt::to_string(fmt::join(row.target, ","))}});
  }
  return {};
}

void print_simulation(const MapSimulationReport& report, bool is_json) {
  if (is_json) {
    print_json({{"moved_fraction", report.moved_fraction},
                {"minimum_moved_fraction", report.minimum_moved_fraction},
                {"max_over_mean", report.max_over_mean},
                {"min_peer_count", report.min_peer_count},
                {"map_bytes", report.map_bytes},
                {"delta_bytes", report.delta_bytes}});
    return;
  }
  print_table({{"Data moved", fmt::format("{:.2f}% (minimum {:.2f}%)", 100 * report.moved_fraction,
                                          100 * report.minimum_moved_fraction)},
               {"Fullest server", fmt::format("{:.4f} times the mean", report.max_over_mean)},
               {"Fewest peers", std::to_string(report.min_peer_count)},
               {"Map size", format_size(report.map_bytes)},
               {"Delta size", format_size(report.delta_bytes)}});
}

void add_simulate_command(const CommandGroup& group) {
  auto options = std::make_shared<MapSimulationOptions>();
  CLI::App& parser = group.add_command(
      {"simulate", "Compute the effect of a membership change, without a cluster",
       "kobalt map simulate --servers 400 --racks 20 --add 20"},
      [options](const GlobalOptions& global) {
        return simulate_map_change(*options).map(
            [&](const MapSimulationReport& report) { print_simulation(report, global.is_json); });
      });
  parser.add_option("--servers", options->server_count, "Servers before the change")->required();
  parser.add_option("--racks", options->rack_count, "Racks, filled in rotation (default: none)");
  parser.add_option("--sites", options->site_count, "Sites, filled in rotation (default: none)");
  parser.add_option("--add", options->added_count, "Servers to add");
  parser.add_option("--remove", options->removed_count, "Servers to remove");
  parser.add_option("--partitions", options->partition_count, "Partitions")->capture_default_str();
}

}  // namespace

void add_map_commands(const CommandGroup& root) {
  const CommandGroup group =
      root.add_group({"map", "Inspect and simulate the placement of data", "kobalt map show"});
  group.add_command(
      {"show", "Show the cluster map; --json includes every partition", "kobalt map show --json"},
      make_session_action(show_map));

  auto options = std::make_shared<LocateOptions>();
  CLI::App& locate = group.add_command(
      {"locate", "Show the servers that hold one offset of a volume", "kobalt map locate vm-1 5G"},
      make_session_action(locate_offset, options));
  locate.add_option("NAME", options->volume_name, "The volume's name")->required();
  add_size_option(locate, "OFFSET", options->offset_bytes, "In bytes, or with a unit")->required();

  add_simulate_command(group);
}

}  // namespace kobalt
