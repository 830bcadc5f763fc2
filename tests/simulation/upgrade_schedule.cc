#include "simulation/upgrade_schedule.h"

#include <algorithm>

#include "protocol/messages/upgrade_methods.h"
#include "simulation/previous_formats.h"

namespace kobalt {

using namespace std::chrono_literals;

ClusterVersion choose_previous_release(Random random) {
  return random.choose_value({ClusterVersion::kVersion2, ClusterVersion::kVersion3});
}

void upgrade_unsupported_clients(Simulation& simulation) {
  for (ClientNode& client : simulation.workload.get_clients()) {
    switch_release(client, std::max(client.get_release(), kMinFinalizedClientVersion));
  }
}

Parameters choose_initial_release(Random& random, Parameters parameters) {
  if (random.generate_bool(0.2)) {
    parameters.initial_release = choose_previous_release(random);
    parameters.monitor.finalization_delay = random.choose_value<Duration>({500ms, 24h});
  }
  return parameters;
}

void switch_release(Node& node, ClusterVersion release) {
  if (node.get_release() == release) {
    return;
  }
  const bool was_running = node.is_running();
  node.crash_process();
  node.install_release(release);
  if (was_running) {
    node.start_process();
  }
}

UpgradeSchedule::UpgradeSchedule(Simulation& simulation)
    : simulation_(simulation), random_(simulation.random) {
  if (simulation.environment.parameters.initial_release < kCurrentVersion) {
    max_interval_ = random_.choose_value<Duration>({50ms, 200ms, 600ms});
    schedule_step();
  }
}

void UpgradeSchedule::schedule_step() {
  simulation_.scheduler.schedule_event(random_.generate_duration({}, max_interval_),
                                       lifetime_.guard([this] {
                                         run_step();
                                         schedule_step();
                                       }));
}

void UpgradeSchedule::run_step() {
  Cluster& cluster = simulation_.cluster;
  const bool is_finalized = is_schema_raised(cluster.get_etcd());
  const ClusterVersion previous_release = simulation_.environment.parameters.initial_release;
  const ClusterVersion release =
      is_finalized || random_.generate_bool(0.9) ? kCurrentVersion : previous_release;
  const double fraction = random_.generate_fraction();
  if (fraction < 0.3) {
    switch_monitor(release);
  } else if (fraction < 0.85) {
    switch_release(random_.choose_element(cluster.get_servers()), release);
  } else if (fraction < 0.9) {
    switch_release(random_.choose_element(simulation_.workload.get_clients()),
                   std::max(release, kMinFinalizedClientVersion));
  } else if (!is_finalized) {
    upgrade_unsupported_clients(simulation_);
    require_previous_schema(previous_release, cluster.get_etcd());
    require_previous_disk_format(simulation_.environment.parameters,
                                 random_.choose_element(cluster.get_servers()));
    proto::FinalizeUpgradeRequest request;
    request.set_ignores_down_processes(random_.generate_bool(0.5));
    cluster.get_operator().send_request(kFinalizeUpgrade, request,
                                        [](const Result<proto::Empty>& /*reply*/) {});
  }
  // The automatic finalization does not wait for a client that is down.
  if (std::ranges::count(cluster.get_servers(), previous_release, &Node::get_release) <= 1) {
    upgrade_unsupported_clients(simulation_);
  }
}

void UpgradeSchedule::switch_monitor(ClusterVersion release) {
  auto& monitors = simulation_.cluster.get_monitors();
  // A finalizing transaction may still be on its way, after which only an upgraded monitor can
  // lead.
  if (release == kCurrentVersion ||
      std::ranges::count(monitors, kCurrentVersion, &Node::get_release) > 1) {
    switch_release(random_.choose_element(monitors), release);
  }
}

}  // namespace kobalt
