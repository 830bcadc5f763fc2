// Upgrades from the previous release. See docs/operate/upgrading.md.
#include <algorithm>

#include "protocol/messages/upgrade_methods.h"
#include "simulation/previous_formats.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"
#include "simulation/upgrade_schedule.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFinalizationDelay = 20s;

Parameters generate_upgrade_parameters(Scheduler& scheduler) {
  Parameters parameters = generate_low_latency_parameters(scheduler, 4);
  parameters.initial_release = choose_previous_release(scheduler.get_random());
  parameters.monitor_count = 2;
  parameters.monitor.rebuild_delay = 1h;
  parameters.monitor.finalization_delay = kFinalizationDelay;
  return parameters;
}

/// Upgrades every monitor and server but `exception`, and waits until the leader has seen them.
void upgrade_others(Simulation& simulation, const Node& exception) {
  upgrade_unsupported_clients(simulation);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto upgrade_nodes = [&](auto& nodes) {
    for (Node& node : nodes) {
      switch_release(node, &node == &exception ? node.get_release() : kCurrentVersion);
    }
  };
  upgrade_nodes(simulation.cluster.get_monitors());
  upgrade_nodes(simulation.cluster.get_servers());
  simulation.scheduler.run_for(3s);
  simulation.cluster.wait_until_healthy();
}

bool try_finalization(Simulation& simulation, bool ignores_down_processes) {
  proto::FinalizeUpgradeRequest request;
  request.set_ignores_down_processes(ignores_down_processes);
  return simulation.cluster.get_operator().try_request(kFinalizeUpgrade, request).has_value();
}

/// Requires that a process that is down prevents the finalization unless that is forced.
void finalize_without_absent_process(Simulation& simulation) {
  simulation.scheduler.run_for(8s);
  require_condition(!try_finalization(simulation, false), "an absent process prevents finalizing");
  require_condition(try_finalization(simulation, true), "a forced finalization succeeds");
}

void run_automatic_finalization(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_upgrade_parameters(scheduler));
  Cluster& cluster = simulation.cluster;
  Node& last = simulation.random.generate_bool(0.5) ? static_cast<Node&>(cluster.get_server(1))
                                                    : cluster.get_monitors().front();
  upgrade_others(simulation, last);
  scheduler.run_for(kFinalizationDelay + 5s);
  require_condition(!try_finalization(simulation, true), "an outdated process prevents finalizing");

  switch_release(last, kCurrentVersion);
  // The leader's clock may be 10% fast.
  scheduler.run_for(kFinalizationDelay * 85 / 100);
  require_condition(!is_schema_raised(cluster.get_etcd()), "the delay starts at the last upgrade");
  require_previous_schema(simulation.environment.parameters.initial_release, cluster.get_etcd());
  for (ServerNode& server : cluster.get_servers()) {
    require_previous_disk_format(simulation.environment.parameters, server);
  }
  cluster.wait_until("the upgrade is finalized", [&] {
    return cluster.get_operator().execute_request(kGetUpgradeStatus).is_finalized();
  });
  simulation.require_convergence();
}

void run_outdated_server_returns(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_upgrade_parameters(scheduler));
  ServerNode& server = simulation.random.choose_element(simulation.cluster.get_servers());
  upgrade_others(simulation, server);
  // A paused server returns without registering.
  simulation.random.generate_bool(0.5) ? server.set_paused(true) : server.crash_process();
  finalize_without_absent_process(simulation);

  server.set_paused(false);
  server.start_process();
  scheduler.run_for(10s);
  require_condition(server.get_release() == kCurrentVersion, "the outdated server exits");
  simulation.require_convergence();
}

void run_outdated_monitor_returns(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_upgrade_parameters(scheduler));
  auto& monitors = simulation.cluster.get_monitors();
  upgrade_others(simulation, monitors[0]);
  monitors[0].set_paused(true);
  finalize_without_absent_process(simulation);

  monitors[1].crash_process();
  monitors[0].set_paused(false);
  scheduler.run_for(10s);
  require_condition(!monitors[0].is_leader(), "an outdated monitor cannot lead");
  simulation.require_convergence();
}

}  // namespace

std::vector<Scenario> list_upgrade_scenarios() {
  return {{"automatic_finalization", run_automatic_finalization},
          {"outdated_server_returns", run_outdated_server_returns},
          {"outdated_monitor_returns", run_outdated_monitor_returns}};
}

}  // namespace kobalt
