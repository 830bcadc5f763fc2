// Scenarios in which the disks of many servers fail together, and no stored write may be lost.

#include <spdlog/spdlog.h>

#include "simulation/disk_steps.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"
#include "simulation/snapshot_operator.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// Makes some disks of `server` unusable, without a change of their durable contents.
void interrupt_disks(Random& random, ServerNode& server) {
  const double probability = random.choose_value({0.4, 1.0});
  for (std::size_t index = 0; index < server.get_disks().size(); ++index) {
    if (!random.generate_bool(probability)) {
      continue;
    }
    spdlog::info("disk {} of {} stops working", index, server.get_host());
    DiskConditions& conditions = server.get_disks()[index].get_conditions();
    if (random.generate_bool(0.25)) {
      conditions.is_hung = true;
    } else {
      conditions.read_error_probability = conditions.write_error_probability = 1;
      // A server refuses to start if all its paths are missing.
      server.set_disk_missing(index, random.generate_bool(0.5) && index > 0);
    }
  }
}

/// Any number of disks and servers stay away for longer than the rebuild delay. All return intact,
/// so the cluster must recover without an operator.
void interrupt_many_disks(Scheduler& scheduler) {
  Random& random = scheduler.get_random();
  Parameters parameters = generate_parameters(random);
  parameters.disk_count = random.generate_between(2, 4);
  Simulation simulation(scheduler, parameters);
  SnapshotOperator snapshots(simulation);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.workload.start_load();
  if (random.generate_bool(0.5)) {
    // The outages then interrupt moves between servers and between disks.
    set_disk_goal(simulation, simulation.cluster.get_servers().front(), 0, proto::DISK_GOAL_DRAIN);
    scheduler.run_for(random.generate_duration({}, 3s));
  }
  for (std::uint64_t count = random.generate_between(3, 15); count > 0; --count) {
    ServerNode& server = random.choose_element(simulation.cluster.get_servers());
    if (const double fraction = random.generate_fraction(); fraction < 0.4) {
      interrupt_disks(random, server);
    } else if (fraction < 0.55) {
      server.lose_power();
      server.rename_disks();
    } else {
      spdlog::info("the disks of {} work", server.get_host());
      server.set_disk_conditions(parameters.disk);
      server.restore_missing_disks();
      server.start_process();
    }
    snapshots.start_action();
    const auto max_delay =
        random.choose_value<Duration>({100ms, 2s, 3 * parameters.monitor.rebuild_delay});
    scheduler.run_for(random.generate_duration({}, max_delay));
  }
  simulation.require_convergence();
  snapshots.verify_snapshots();
}

/// Every disk returns to a state after the last write, so the salvage must preserve every snapshot
/// and clone. The lost seconds may include a drain.
void salvage_snapshots(Scheduler& scheduler) {
  Random& random = scheduler.get_random();
  const Parameters parameters = generate_two_disk_parameters(scheduler, 4);
  Simulation simulation(scheduler, parameters);
  SnapshotOperator snapshots(simulation);
  simulation.workload.start_load();
  for (std::uint64_t count = random.generate_between(10, 30); count > 0; --count) {
    snapshots.start_action();
    scheduler.run_for(random.generate_duration({}, 300ms));
  }
  simulation.require_convergence();
  snapshots.verify_snapshots();
  scheduler.run_for(1s);

  auto& servers = simulation.cluster.get_servers();
  std::vector<std::pair<SimulatedDisk*, SimulatedDisk::Image>> images;
  for (ServerNode& server : servers) {
    for (SimulatedDisk& disk : server.get_disks()) {
      images.emplace_back(&disk, disk.take_snapshot());
    }
    // A new incarnation makes the rollback detectable.
    server.crash_process();
    server.start_process();
  }
  if (random.generate_bool(0.5)) {
    simulation.cluster.request_membership(servers.front().get_server_id(),
                                          proto::MEMBERSHIP_DRAINING);
  }
  scheduler.run_for(random.generate_duration(3s, 10s));
  std::ranges::for_each(servers, &Node::lose_power);
  for (const auto& [disk, image] : images) {
    disk->restore_snapshot(image);
  }
  simulation.remove_faults();
  scheduler.run_for(parameters.monitor.rebuild_delay + 5s);

  require_condition(accept_loss(simulation).emptied_partition_count() == 0, "no data is given up");
  discard_abandoned_copies(simulation);
  simulation.require_convergence();
  snapshots.verify_snapshots();
}

}  // namespace

std::vector<Scenario> list_outage_scenarios() {
  return {{"interrupt_many_disks", interrupt_many_disks}, {"salvage_snapshots", salvage_snapshots}};
}

}  // namespace kobalt
