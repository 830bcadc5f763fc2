// Scenarios with servers in several sites.
#include <algorithm>

#include "placement/topology.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

void fail_machine(Simulation& simulation, Node& node, std::uint64_t fault_index) {
  if (fault_index == 0) {
    node.lose_power();
  } else if (fault_index == 1) {
    node.set_paused(true);
  } else {
    simulation.environment.network.set_host_isolated(node.get_host(), true);
  }
}

bool are_sites_separated(const ClusterMap& map) {
  const Topology topology(map.servers);
  return std::ranges::all_of(map.rows, [&](const PartitionRow& row) {
    return topology.count_shared_domains(row.replicas, &Location::site) == 0;
  });
}

/// The site with the leader and most of the servers fails for longer than the rebuild delay.
void serve_through_site_loss(Scheduler& scheduler) {
  Parameters parameters = generate_low_latency_parameters(scheduler, 9);
  parameters.server_sites = {"a", "b", "c", "a", "b", "c", "a", "a", "a"};
  // So that the site's loss is also that of one rack, which alone would be rebuilt.
  parameters.rack_count = 1;
  parameters.monitor_count = 3;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const ClusterMap map = simulation.cluster.fetch_map();
  require_condition(are_sites_separated(map), "each partition is in three sites");

  const std::uint64_t fault_index = simulation.random.generate_below(3);
  fail_machine(simulation, find_leader(simulation), fault_index);
  for (ServerNode& server : simulation.cluster.get_servers()) {
    if (map.servers.at(server.get_server_id()).site == "a") {
      fail_machine(simulation, server, fault_index);
    }
  }
  require_service(simulation, 2 * parameters.monitor.rebuild_delay + 10s, 100ms);
  Workload::VolumeSlot& slot = simulation.workload.create_volume(parameters.workload);
  require_condition(simulation.workload.cover_volume(slot, OperationKind::kWrite) == 0,
                    "a new volume is attached and written");
  require_condition(simulation.cluster.fetch_map().rows == map.rows, "no partition moves");
  simulation.require_convergence();
  require_condition(simulation.cluster.fetch_map().rows == map.rows, "the site keeps its copies");
}

/// The servers get their sites in a rolling restart, during which a monitor may crash.
void label_sites_under_load(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_low_latency_parameters(scheduler, 6));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const ClusterMap unlabelled = simulation.cluster.fetch_map();
  simulation.workload.start_load();
  simulation.environment.parameters.server_sites = {"a", "b", "c", "a", "b", "c"};
  for (ServerNode& server : simulation.cluster.get_servers()) {
    require_condition(simulation.cluster.fetch_map().rows == unlabelled.rows,
                      "no partition moves before every server has a site");
    server.crash_process();
    server.start_process();
    simulation.cluster.wait_until("the server has its site", [&] {
      return !simulation.cluster.fetch_map().servers.at(server.get_server_id()).site.empty();
    });
    if (simulation.random.generate_bool(0.3)) {
      MonitorNode& leader = find_leader(simulation);
      leader.crash_process();
      leader.start_process();
    }
  }
  simulation.require_convergence();
  require_condition(are_sites_separated(simulation.cluster.fetch_map()),
                    "each partition is in three sites");
}

}  // namespace

std::vector<Scenario> list_site_scenarios() {
  return {{"serve_through_site_loss", serve_through_site_loss},
          {"label_sites_under_load", label_sites_under_load}};
}

}  // namespace kobalt
