// Dead connections and exhausted request memory. See docs/reference/wire-protocol.md.
#include "protocol/messages/monitor_methods.h"
#include "simulation/fault_schedule.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"
#include "simulation/stall_checker.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

void run_firewall_forgets_connections(Scheduler& scheduler) {
  Parameters parameters = generate_low_latency_parameters(scheduler, 3);
  parameters.max_clock_drift_parts_per_million = 0;
  parameters.workload.volume_count = 1;
  Simulation simulation(scheduler, parameters);
  establish_current_replicas(simulation);
  for (const ServerNode& server : simulation.cluster.get_servers()) {
    simulation.environment.network.forget_connections(server.get_host());
  }
  require_service(simulation, 3s, 500ms);
}

/// The only quorum must merge an interrupted write, and the idle connection between its members is
/// dead.
void merge_over_forgotten_connection(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, kReplicaCount);
  parameters.max_clock_drift_parts_per_million = 0;
  parameters.monitor.lease_duration = 200ms;
  parameters.workload.region_count = 1;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  // The check opens the connections between the servers.
  simulation.cluster.get_operator().execute_request(kStartCheck);
  scheduler.run_for(1s);
  const auto [holder, second, third] = write_to_one_replica(simulation);
  get_first_volume(simulation).current_node->crash_process();
  third->crash_process();
  move_attachment(simulation);
  simulation.cluster.wait_until("the volume is attached", [&] {
    return get_first_volume(simulation).current_guest.lock()->is_attached();
  });
  holder->clear_loss_probabilities();
  second->clear_loss_probabilities();
  simulation.environment.network.forget_connections(holder->get_host());
  scheduler.run_for(StallChecker::kReconnectionTime);
  {
    const StallChecker stall_checker(simulation);
    GuestStatistics& statistics = simulation.workload.get_statistics();
    statistics.max_latency = {};
    simulation.workload.cover_volumes(OperationKind::kRead);
    require_condition(statistics.max_latency <= StallChecker::kReconnectionTime,
                      fmt::format("max_latency_ms={} is within the reconnection time",
                                  statistics.max_latency / 1ms));
  }
  simulation.require_convergence();
}

/// The budget holds a few requests, so that servers keep answering as busy.
void run_servers_lack_request_memory(Scheduler& scheduler) {
  Parameters parameters = generate_low_latency_parameters(scheduler, 4);
  parameters.request_memory_bytes =
      scheduler.get_random().choose_value({16 << 10, 64 << 10, 1 << 20});
  parameters.workload.queue_depth = 4;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  require_service(simulation, 2s, 1s);
  simulation.workload.start_load();
  {
    const FaultSchedule schedule(simulation, DamageLimit::kOneServer);
    scheduler.run_for(5s);
  }
  simulation.require_convergence();
}

/// The relay of a write dies, pauses or cannot reach its peers, with the data not yet passed on.
void lose_relay_of_forwarded_writes(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, 3);
  parameters.client.tuning = {.forwards_every_write = true};
  parameters.monitor.rebuild_delay = 300s;
  parameters.workload.write_probability = 0.8;
  parameters.workload.sub_block_probability = 0;
  Simulation simulation(scheduler, parameters);
  establish_current_replicas(simulation);
  const auto [relay, second, third] = shuffle_replicas(simulation);
  set_separated(simulation, *relay, *second, true);
  set_separated(simulation, *relay, *third, true);
  for (std::uint32_t index = 0; index < kReplicaCount; ++index) {
    enqueue_cover(simulation, OperationKind::kWrite);
  }
  scheduler.run_for(simulation.random.generate_duration({}, 1ms));
  if (simulation.random.generate_bool(0.3)) {
    relay->crash_process();
  } else {
    relay->set_paused(simulation.random.generate_bool(0.5));
  }
  require_service(simulation, 1s, 100ms);
  simulation.require_convergence();
}

}  // namespace

std::vector<Scenario> list_connection_scenarios() {
  return {{"firewall_forgets_connections", run_firewall_forgets_connections},
          {"merge_over_forgotten_connection", merge_over_forgotten_connection},
          {"lose_relay_of_forwarded_writes", lose_relay_of_forwarded_writes},
          {"servers_lack_request_memory", run_servers_lack_request_memory}};
}

}  // namespace kobalt
