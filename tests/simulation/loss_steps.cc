#include "simulation/loss_steps.h"

#include <spdlog/spdlog.h>

#include "simulation/dead_server_operator.h"
#include "simulation/disk_steps.h"
#include "simulation/recovery_steps.h"
#include "simulation/replica_comparison.h"
#include "simulation/scenario_steps.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// Separates `side` from the other running servers and the monitors, and returns those.
std::vector<Node*> cut_off_nodes(Simulation& simulation, const std::vector<Node*>& side) {
  std::vector<Node*> others;
  const auto separate_node = [&](Node& node) {
    if (std::ranges::count(side, &node) == 0 && node.is_running()) {
      others.push_back(&node);
      for (const Node* isolated : side) {
        set_separated(simulation, *isolated, node, true);
      }
    }
  };
  std::ranges::for_each(simulation.cluster.get_servers(), separate_node);
  std::ranges::for_each(simulation.cluster.get_monitors(), separate_node);
  return others;
}

}  // namespace

void accept_loss_beside_live_majority(Simulation& simulation) {
  Random& random = simulation.random;
  Workload::VolumeSlot& slot = get_first_volume(simulation);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.cluster.wait_until_healthy();
  // A write is acknowledged after two replicas, so the survivor's may still be in transit.
  simulation.cluster.wait_until("every replica has the acknowledged writes", [&] {
    const Result<void> comparison =
        compare_replicas(simulation.cluster, simulation.environment.parameters, {slot.volume_id});
    if (!comparison) {
      spdlog::info("the replicas differ: {}", comparison.error().message);
    }
    return comparison.has_value();
  });
  const auto [first, second, survivor] = shuffle_replicas(simulation);
  const std::vector<Node*> others = cut_off_nodes(simulation, {first, second, slot.current_node});
  simulation.scheduler.run_for(random.generate_duration(8s, 20s));
  require_condition(start_loss_acceptance(simulation).unreadable_server_ids_size() >= 2,
                    "both replicas are given up");
  while (random.generate_bool(0.7)) {
    simulation.scheduler.run_for(random.generate_duration(1ms, 1s));
    Node& node = *others[random.generate_between(0, others.size() - 1)];
    node.crash_process();
    simulation.scheduler.run_for(random.generate_duration(1ms, 5s));
    node.start_process();
  }
  simulation.cluster.wait_until("the salvage has ended",
                                [&] { return read_etcd_state(simulation).get_salvages().empty(); });
  const bool has_fork = random.generate_bool(0.5);
  if (has_fork) {
    enqueue_cover(simulation, OperationKind::kWrite);
    simulation.scheduler.run_for(10s);
  }
  simulation.remove_faults();
  simulation.scheduler.run_for(20s);
  const ClusterState state = read_etcd_state(simulation);
  require_condition(state.get_volumes().at(slot.volume_id).holder().empty(),
                    "the silent holder is fenced");
  require_condition(state.is_abandoned({first->get_server_id(), 0}) &&
                        state.is_abandoned({second->get_server_id(), 0}),
                    "the copies that were given up are kept");
  // Writes need a second member, and a server with an abandoned copy cannot be that.
  if (std::ranges::none_of(state.get_map().servers,
                           [&, id = survivor->get_server_id()](auto& entry) {
                             return entry.first != id && entry.second.weight > 0 &&
                                    !simulation.cluster.get_server(entry.first).is_retired() &&
                                    !state.is_abandoned({entry.first, 0});
                           })) {
    require_condition(
        has_finding(simulation.cluster.get_operator().execute_request(kGetStatus), "single_member"),
        "the status says that writes wait for a second member");
    discard_abandoned_copies(simulation);
  }
  // Only writes that the cut-off side has acknowledged may be lost.
  simulation.workload.cover_volumes(has_fork ? OperationKind::kWrite : OperationKind::kRead);
  discard_abandoned_copies(simulation);
  simulation.require_convergence();
}

}  // namespace kobalt
