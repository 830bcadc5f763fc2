#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>

#include "simulation/disk_encryption.h"
#include "simulation/duplicate_gateways.h"
#include "simulation/fault_schedule.h"
#include "simulation/loss_steps.h"
#include "simulation/outage_schedules.h"
#include "simulation/recovery_steps.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"
#include "simulation/snapshot_operator.h"
#include "simulation/stall_checker.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr double kAnotherRoundProbability = 0.15;
constexpr double kGatewayProbability = 0.15;

using Sites = std::vector<std::string>;

/// In most of these layouts, one site has so many voters that a majority does not count them all.
Sites choose_sites(Random& random) {
  Sites sites;
  for (const char letter : random.choose_value<std::string_view>(
           {"abcaaaaaa", "aaabcaaaa", "abcabcaaa", "abcdaaaaa", "abc", "ab"})) {
    sites.emplace_back(1, letter);
  }
  return sites;
}

void run_faults(Simulation& simulation, DamageLimit damage_limit) {
  // Each server that restarts takes its site from the new layout.
  if (Sites& sites = simulation.environment.parameters.server_sites;
      !sites.empty() && simulation.random.generate_bool(0.3)) {
    sites = choose_sites(simulation.random);
  }
  simulation.workload.start_load();
  const FaultSchedule schedule(simulation, damage_limit);
  simulation.scheduler.run_for(simulation.random.generate_duration(2s, 10s));
}

void run_recoverable_faults(Scheduler& scheduler, const Sites& sites) {
  Random& random = scheduler.get_random();
  Parameters parameters = choose_initial_release(random, generate_parameters(random));
  parameters.server_sites = sites;
  // A copy of `random` decides, so that the other draws do not depend on it.
  const bool has_gateways = parameters.initial_release == kCurrentVersion &&
                            Random(random).generate_bool(kGatewayProbability);
  if (has_gateways) {
    // The monitors take a gateway for down if a shortened lease ends between two of its polls.
    parameters.monitor.lease_duration = MonitorOptions().lease_duration;
  }
  Simulation simulation(scheduler, choose_encryption(random, parameters));
  StallChecker stall_checker(simulation);
  simulation.workload.cover_volumes(
      random.choose_value({OperationKind::kRead, OperationKind::kWrite}));
  simulation.may_reuse_name = true;
  std::optional<DuplicateGateways> gateways;
  if (has_gateways) {
    gateways.emplace(simulation);
  }
  do {
    run_faults(simulation, DamageLimit::kOneServer);
    simulation.require_convergence();
    if (gateways) {
      gateways->verify_exports();
    }
  } while (random.generate_bool(kAnotherRoundProbability));
}

void run_accepted_losses(Scheduler& scheduler, const Sites& sites) {
  Parameters parameters = generate_one_partition_parameters(scheduler, 8);
  parameters.server_sites = sites;
  Simulation simulation(scheduler, choose_encryption(scheduler.get_random(), parameters));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  run_faults(simulation, DamageLimit::kOneServer);
  simulation.require_convergence();
  accept_loss_beside_live_majority(simulation);
  run_faults(simulation, DamageLimit::kOneServer);
  simulation.require_convergence();
}

void run_unlimited_damage(Scheduler& scheduler) {
  const Parameters parameters = generate_parameters(scheduler.get_random());
  Simulation simulation(scheduler, choose_encryption(scheduler.get_random(), parameters));
  StallChecker stall_checker(simulation);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  run_faults(simulation, DamageLimit::kNone);
  simulation.cluster.remove_faults();
  simulation.workload.remove_faults();
  scheduler.run_for(8s);
}

void run_faults_on_full_disks(Scheduler& scheduler) {
  Parameters parameters = generate_parameters(scheduler.get_random());
  use_smallest_disks(parameters, scheduler.get_random().choose_value({3, 4}));
  Simulation simulation(scheduler, parameters);
  StallChecker stall_checker(simulation);
  Workload::VolumeSlot& filler = fill_disks(simulation, 1.05);
  run_faults(simulation, DamageLimit::kOneServer);
  // A replica that is full may be unable to recover, so operations may wait for the deletion.
  std::ranges::for_each(simulation.workload.get_clients(), &Node::crash_process);
  simulation.remove_faults();
  simulation.workload.delete_volume(filler);
  simulation.require_convergence();
}

void run_faults_with_snapshots(Scheduler& scheduler) {
  Random& random = scheduler.get_random();
  const Parameters parameters = choose_initial_release(random, generate_parameters(random));
  Simulation simulation(scheduler, choose_encryption(random, parameters));
  StallChecker stall_checker(simulation);
  SnapshotOperator snapshots(simulation);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  do {
    simulation.workload.start_load();
    {
      const FaultSchedule schedule(simulation, DamageLimit::kOneServer);
      for (std::uint64_t count = random.generate_between(10, 50); count > 0; --count) {
        snapshots.start_action();
        scheduler.run_for(random.generate_duration(0ms, 500ms));
      }
    }
    simulation.require_convergence();
    snapshots.verify_snapshots();
    snapshots.roll_back_volume();
  } while (random.generate_bool(2 * kAnotherRoundProbability));
  simulation.workload.cover_volumes(OperationKind::kRead);
}

/// Changes the catalog while servers and monitors are down, and then restores or erases etcd. No
/// disk is damaged after the backup, so the recovery must lose nothing.
void run_etcd_losses(Scheduler& scheduler, const Sites& sites) {
  Random& random = scheduler.get_random();
  Parameters parameters = generate_parameters(random);
  parameters.server_count = random.choose_value({3, 4, 6, 9});
  parameters.server_sites = sites;
  parameters.monitor.generation_page_size = random.choose_value({1, 2});
  Simulation simulation(scheduler, choose_encryption(random, parameters));
  StallChecker stall_checker(simulation);
  Cluster& cluster = simulation.cluster;
  SnapshotOperator snapshots(simulation);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  std::vector<SimulatedEtcd::Entries> backups{{}};
  const auto run_outages = [&] {
    for (std::uint64_t count = random.generate_between(5, 25); count > 0; --count) {
      Node& node = random.generate_bool(0.8)
                       ? static_cast<Node&>(random.choose_element(cluster.get_servers()))
                       : random.choose_element(cluster.get_monitors());
      if (random.generate_bool(0.4)) {
        node.is_running() ? node.lose_power() : node.start_process();
      }
      backups.push_back(cluster.get_etcd().get_entries());
      snapshots.start_action();
      scheduler.run_for(random.generate_duration(0ms, random.choose_value<Duration>({10ms, 1s})));
    }
  };
  do {
    simulation.workload.start_load();
    run_outages();
    spdlog::info("etcd is restored");
    cluster.get_etcd().restore_entries(random.generate_bool(0.2) ? backups.front()
                                                                 : random.choose_element(backups));
    run_outages();
    simulation.remove_faults();
    // A server that knows a commit which never took effect may report only now.
    scheduler.run_for(10s);
    recover_cluster(simulation);
    simulation.require_convergence();
    snapshots.verify_snapshots();
  } while (random.generate_bool(2 * kAnotherRoundProbability));
}

void run_any_faults(Scheduler& scheduler) {
  const double fraction = scheduler.get_random().generate_fraction();
  if (fraction < 0.02) {
    run_faults_on_full_disks(scheduler);
  } else if (fraction < 0.07) {
    run_unlimited_damage(scheduler);
  } else if (fraction < 0.22) {
    run_faults_with_snapshots(scheduler);
  } else if (fraction < 0.27) {
    run_etcd_losses(scheduler, {});
  } else if (fraction >= 0.97) {
    run_long_wait(scheduler);
  } else {
    run_recoverable_faults(scheduler, {});
  }
}

void run_faults_with_sites(Scheduler& scheduler) {
  Random& random = scheduler.get_random();
  const Sites sites = choose_sites(random);
  random.choose_value({run_recoverable_faults, run_etcd_losses, run_accepted_losses})(scheduler,
                                                                                      sites);
}

}  // namespace

std::vector<Scenario> list_random_scenarios() {
  return {
      {"random", run_any_faults},
      {"random_unlimited_damage", run_unlimited_damage},
      {"random_snapshots", run_faults_with_snapshots},
      {"random_etcd_losses", [](Scheduler& scheduler) { run_etcd_losses(scheduler, {}); }},
      {"random_accepted_losses", [](Scheduler& scheduler) { run_accepted_losses(scheduler, {}); }},
      {"random_sites", run_faults_with_sites},
      {"random_outdated_archives", run_outdated_archives},
      {"random_awaited_members", run_long_wait},
      {"random_long_power_cuts", run_long_power_cuts},
      {"random_conversions", run_conversion_with_faults},
      {"random_full_disks", run_faults_on_full_disks}};
}

}  // namespace kobalt
