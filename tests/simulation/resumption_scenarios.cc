// Scenarios in which gateways and servers restart without the monitors (rules R14 and R15).

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/messages/block_messages.h"
#include "protocol/messages/monitor_methods.h"
#include "protocol/messages/repair_methods.h"
#include "protocol/messages/server_methods.h"
#include "simulation/exported_guest.h"
#include "simulation/resumption_steps.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"
#include "simulation/snapshot_operator.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr OperationKind kRead = OperationKind::kRead;
constexpr OperationKind kWrite = OperationKind::kWrite;

void stop_server(Simulation& simulation, ServerNode& server) {
  server.stop_cleanly();
  simulation.cluster.wait_until("the server has stopped", [&] { return !server.is_running(); });
}

bool try_resume(Simulation& simulation, ServerNode& server) {
  restart_process(server);
  simulation.scheduler.run_for(kResumptionTimeout);
  return server.find_context() != nullptr;
}

/// Ends the outage, after which the gateway must have a generation from the monitors.
void require_new_generation(Simulation& simulation, ExportedGuest& guest, Generation generation) {
  simulation.require_convergence();
  guest.get_fleet().start_gateway(guest.get_gateway());
  simulation.cluster.wait_until("the gateway has attached again", [&] {
    guest.require_cover(kRead);
    const proto::VolumeInfo volume = guest.get_fleet().fetch_volume();
    return volume.generation() > generation && volume.is_attached();
  });
  guest.require_cover(kWrite);
  guest.require_cover(kRead);
}

/// Each crash leaves writes on one replica, which the successor's first reads do not reach.
void restart_gateway_without_monitors(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_resumption_parameters(scheduler));
  ExportedGuest guest(simulation);
  GatewayNode& gateway = guest.get_gateway();
  const auto [stray, second, third] = shuffle_replicas(simulation);
  guest.require_cover(kWrite);
  guest.create_snapshot();
  simulation.cluster.wait_until("the snapshot is ready", [&] {
    return !guest.get_fleet().fetch_volume().has_pending_snapshot();
  });
  const Generation generation = guest.get_fleet().fetch_volume().generation();
  crash_monitors(simulation);
  for (int round = 0; round < 3; ++round) {
    guest.require_cover(kWrite);
    guest.require_cover(kWrite);
    scheduler.run_for(100ms);
    lose_requests(simulation.cluster.get_servers(), kGetPartitionDigests.id);
    second->set_loss_probability(kWriteBlocks, 1);
    third->set_loss_probability(kWriteBlocks, 1);
    guest.start_operations(kWrite);
    scheduler.run_for(50ms);
    gateway.crash_process();
    scheduler.run_for(50ms);
    second->set_loss_probability(kWriteBlocks, 0);
    third->set_loss_probability(kWriteBlocks, 0);
    set_separated(simulation, gateway, *stray, true);
    gateway.start_process();
    guest.require_cover(kRead);
    set_separated(simulation, gateway, *stray, false);
    set_separated(simulation, gateway, *second, true);
    guest.require_cover(kRead);
    set_separated(simulation, gateway, *second, false);
    guest.require_cover(kWrite);
    guest.require_cover(kRead);
  }
  require_new_generation(simulation, guest, generation);
}

/// The predecessor's writes arrive after its successor has found that all replicas agree.
void delay_writes_of_crashed_gateway(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_resumption_parameters(scheduler));
  ExportedGuest guest(simulation);
  GatewayNode& gateway = guest.get_gateway();
  guest.require_cover(kWrite);
  crash_monitors(simulation);
  scheduler.run_for(100ms);
  SimulatedNetwork& network = simulation.environment.network;
  network.set_host_impairment(gateway.get_host(), {.delay = 3s});
  guest.start_operations(kWrite);
  scheduler.run_for(5ms);
  network.set_host_powered_off(gateway.get_host(), true);
  gateway.crash_process();
  network.set_host_powered_off(gateway.get_host(), false);
  network.set_host_impairment(gateway.get_host(), {});
  gateway.start_process();
  guest.require_cover(kRead);
  scheduler.run_for(5s);
  guest.require_cover(kRead);
  require_new_generation(simulation, guest, 1);
}

/// The successor's first requests for the map get no reply, as after the loss of a site.
void restart_gateway_beside_silent_servers(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_resumption_parameters(scheduler, 24));
  ExportedGuest guest(simulation);
  const auto replicas = shuffle_replicas(simulation);
  guest.require_cover(kWrite);
  crash_monitors(simulation);
  for (const ServerNode& server : simulation.cluster.get_servers()) {
    set_separated(simulation, guest.get_gateway(), server,
                  std::ranges::count(replicas, &server) == 0);
  }
  for (int round = 0; round < 4; ++round) {
    restart_process(guest.get_gateway());
    require_condition(guest.try_cover(kRead, 5s), "silent servers do not delay the successor");
  }
  require_new_generation(simulation, guest, 1);
}

/// The monitors return, and fail again before they grant the continued attachment's replacement.
/// The grant then arrives at a random point among the guest's requests.
void fail_monitors_during_replacement(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_resumption_parameters(scheduler));
  ExportedGuest guest(simulation);
  auto& monitors = simulation.cluster.get_monitors();
  guest.require_cover(kWrite);
  const Generation generation = guest.get_fleet().fetch_volume().generation();
  crash_monitors(simulation);
  restart_process(guest.get_gateway());
  guest.require_cover(kWrite);

  lose_requests(monitors, kAttachVolume.id);
  std::ranges::for_each(monitors, &Node::start_process);
  scheduler.run_for(20s);
  require_condition(guest.try_cover(kRead, 1s), "the volume serves while its attach is pending");
  crash_monitors(simulation);
  require_condition(guest.try_cover(kWrite, 1s), "it serves after the monitors have failed again");

  std::ranges::for_each(monitors, &Node::clear_loss_probabilities);
  std::ranges::for_each(monitors, &Node::start_process);
  simulation.cluster.wait_until("the replacement is granted", [&] {
    guest.start_operations(kWrite);
    guest.require_cover(kRead);
    return guest.get_fleet().fetch_volume().generation() > generation;
  });
  require_new_generation(simulation, guest, generation);
}

void stop_gateway_around_monitor_outage(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_resumption_parameters(scheduler));
  ExportedGuest guest(simulation);
  GatewayNode& gateway = guest.get_gateway();
  guest.require_cover(kWrite);
  crash_monitors(simulation);
  gateway.stop_cleanly();
  gateway.start_process();
  guest.require_cover(kRead);
  require_new_generation(simulation, guest, 1);

  gateway.stop_cleanly();
  const proto::VolumeInfo volume = guest.get_fleet().fetch_volume();
  require_condition(volume.is_clean(), "the monitors record the stop");
  set_separated_from_monitors(simulation, gateway, true);
  gateway.start_process();
  require_condition(!guest.try_cover(kWrite, kResumptionTimeout),
                    "nothing is written to a volume that the catalog has as clean");
  require_new_generation(simulation, guest, volume.generation());
}

void restart_fenced_gateway_without_monitors(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_resumption_parameters(scheduler));
  ExportedGuest guest(simulation);
  guest.require_cover(kWrite);
  guest.get_gateway().crash_process();
  // One replica may hear of the forced attach neither from the monitors nor from the new holder.
  ServerNode& uninformed = *shuffle_replicas(simulation).front();
  simulation.environment.network.set_host_isolated(uninformed.get_host(), true);
  const ReconnectingClient fenced = guest.move_by_force();
  set_separated(simulation, guest.get_gateway(), uninformed, true);
  guest.require_cover(kWrite);
  crash_monitors(simulation);
  set_separated(simulation, *fenced.node, uninformed, false);
  for (ServerNode& server : simulation.cluster.get_servers()) {
    restart_process(server);
  }
  fenced.node->start_process();
  for (Duration elapsed{}; elapsed < kResumptionTimeout; elapsed += 200ms) {
    if (const auto endpoint = fenced.node->connect_client(fenced.address, fenced.id).lock()) {
      const auto require_failure = [](const auto& result) {
        require_condition(!result, "no operation of a fenced gateway succeeds");
      };
      endpoint->volume.read_data(0, kBlockBytes, require_failure);
      endpoint->volume.write_data(0, Buffer::allocate_zeroed(kBlockBytes), require_failure);
    }
    scheduler.run_for(200ms);
  }
  guest.require_cover(kRead);
  simulation.require_convergence();
  guest.get_fleet().start_gateway(*fenced.node);
  scheduler.run_for(1s);
  require_condition(!fenced.node->has_exports(), "a restart does not take the volume back");
  guest.require_cover(kRead);
}

/// Until a server reports a later commit, the monitors list no volume for the gateway.
void restore_etcd_under_continued_attachment(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_resumption_parameters(scheduler));
  Cluster& cluster = simulation.cluster;
  const auto backup = cluster.get_etcd().get_entries();
  ExportedGuest guest(simulation);
  guest.require_cover(kWrite);
  crash_monitors(simulation);
  scheduler.run_for(1s);
  const auto current = cluster.get_etcd().get_entries();
  restart_process(guest.get_gateway());
  guest.require_cover(kWrite);

  for (ServerNode& server : cluster.get_servers()) {
    set_separated_from_monitors(simulation, server, true);
  }
  cluster.get_etcd().restore_entries(backup);
  std::ranges::for_each(cluster.get_monitors(), &Node::start_process);
  scheduler.run_for(2 * kResumptionTimeout);
  require_condition(guest.try_cover(kRead, 1s), "the continued attachment keeps serving");
  restart_process(guest.get_gateway());
  require_condition(guest.try_cover(kWrite, kResumptionTimeout), "the next process serves too");

  crash_monitors(simulation);
  scheduler.run_for(1s);
  cluster.get_etcd().restore_entries(current);
  require_new_generation(simulation, guest, 1);
}

/// Only the predecessor knew that the rolled-back disk had acknowledged the write.
void restart_gateway_beside_unverified_copy(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_resumption_parameters(scheduler));
  ExportedGuest guest(simulation);
  GatewayNode& gateway = guest.get_gateway();
  const auto [rolled_back, holder, stale] = shuffle_replicas(simulation);
  guest.require_cover(kWrite);
  scheduler.run_for(5s);
  stale->crash_process();
  set_separated_from_monitors(simulation, *rolled_back, true);
  scheduler.run_for(1s);
  const SimulatedDisk::Image image = rolled_back->get_disks().front().take_snapshot();
  guest.require_cover(kWrite);
  gateway.crash_process();
  holder->crash_process();
  rolled_back->lose_power();
  rolled_back->get_disks().front().restore_snapshot(image);
  simulation.environment.network.reset_connections(rolled_back->get_host());
  set_separated_from_monitors(simulation, *rolled_back, false);
  set_separated_from_monitors(simulation, gateway, true);
  rolled_back->start_process();
  stale->start_process();
  gateway.start_process();
  require_condition(!guest.try_cover(kRead, 2 * kResumptionTimeout), "reads wait for the holder");
  require_condition(rolled_back->find_context() != nullptr, "the rollback is not detected");
  require_new_generation(simulation, guest, 1);
}

void restart_servers_without_monitors(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_resumption_parameters(scheduler));
  const auto [first, second, third] = shuffle_replicas(simulation);
  establish_current_replicas(simulation);
  require_condition(try_resume(simulation, *third), "a registration adds an epoch");
  // The first server learns the next generation only from its requests.
  set_separated_from_monitors(simulation, *first, true);
  move_attachment(simulation);
  simulation.workload.cover_volumes(kWrite);
  scheduler.run_for(1s);
  const VolumeId volume_id = get_first_volume(simulation).volume_id;
  const Generation generation = second->find_context()->view.get_issued_generation(volume_id);
  const Epoch epoch = first->find_context()->view.get_epoch();
  crash_monitors(simulation);

  require_condition(try_resume(simulation, *first), "a server resumes after a crash");
  ClusterView& view = first->find_context()->view;
  require_condition(view.get_epoch() == epoch, "the server keeps its epoch");
  require_condition(!view.admit_generation(volume_id, generation - 1),
                    "the server keeps refusing a fenced generation");
  stop_server(simulation, *second);
  second->start_process();
  third->crash_process();
  simulation.workload.cover_volumes(kRead);
  simulation.workload.cover_volumes(kWrite);
  std::ranges::for_each(simulation.cluster.get_servers(), restart_process);
  simulation.workload.cover_volumes(kRead);
  simulation.require_convergence();
}

/// The disk returns to a state without the writes that it has merged, on which single-replica reads
/// rely (rule R8). No reply has carried their log position.
void roll_back_disk_without_monitors(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_resumption_parameters(scheduler));
  const auto [rolled_back, second, third] = shuffle_replicas(simulation);
  simulation.workload.cover_volumes(kWrite);
  scheduler.run_for(2s);
  set_separated_from_monitors(simulation, *rolled_back, true);
  const SimulatedDisk::Image image = rolled_back->get_disks().front().take_snapshot();
  rolled_back->set_loss_probability(kWriteBlocks, 1);
  rolled_back->set_loss_probability(kReadBlocks, 1);
  rolled_back->set_loss_probability(kReadVersions, 1);
  simulation.workload.cover_volumes(kWrite);
  scheduler.run_for(5s);
  rolled_back->crash_process();
  rolled_back->get_disks().front().restore_snapshot(image);
  rolled_back->clear_loss_probabilities();
  for (int start_count = 0; start_count < 2; ++start_count) {
    require_condition(!try_resume(simulation, *rolled_back), "a rolled-back disk does not serve");
  }
  simulation.workload.cover_volumes(kRead);
  simulation.require_convergence();
}

/// A client's position fails the disk, and the monitors are down before they learn of it.
void restart_with_failed_disk_without_monitors(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_resumption_parameters(scheduler));
  ServerNode& server = *shuffle_replicas(simulation).front();
  simulation.workload.cover_volumes(kWrite);
  const Node& client = *get_first_volume(simulation).current_node;
  set_separated_from_monitors(simulation, server, true);
  scheduler.run_for(1s);
  const SimulatedDisk::Image image = server.get_disks().front().take_snapshot();
  simulation.workload.cover_volumes(kWrite);
  scheduler.run_for(100ms);
  server.lose_power();
  server.get_disks().front().restore_snapshot(image);
  simulation.environment.network.reset_connections(server.get_host());
  set_separated(simulation, server, client, true);
  set_separated_from_monitors(simulation, server, false);
  require_condition(try_resume(simulation, server), "the disk passes the monitors' check");
  crash_monitors(simulation);
  set_separated(simulation, server, client, false);
  simulation.cluster.wait_until("the client's position fails the disk", [&] {
    simulation.workload.cover_volumes(kWrite);
    return server.find_context()->assignment.has_absent_disk();
  });
  require_condition(!try_resume(simulation, server), "a failed disk does not serve");
  simulation.require_convergence();
}

void stop_server_before_outage(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_resumption_parameters(scheduler, 5));
  const auto [restarted, running, third] = shuffle_replicas(simulation);
  simulation.workload.cover_volumes(kWrite);
  stop_server(simulation, *restarted);
  crash_monitors(simulation);
  require_condition(!try_resume(simulation, *restarted),
                    "a server does not serve while the monitors have its clean stop");
  simulation.require_convergence();

  // Monitors without a commit quorum accept the retraction of the stop.
  for (ServerNode& server : simulation.cluster.get_servers()) {
    if (&server != restarted && &server != running) {
      server.crash_process();
    }
  }
  stop_server(simulation, *restarted);
  require_condition(try_resume(simulation, *restarted), "the server resumes without a quorum");
  simulation.workload.cover_volumes(kWrite);
  simulation.require_convergence();
}

/// Restarts gateways and servers while the monitors are down, unreachable or returning.
class OutageSchedule {
 public:
  explicit OutageSchedule(Simulation& simulation)
      : simulation_(simulation),
        random_(simulation.random),
        guest_(simulation),
        snapshots_(simulation) {}

  void run_outage() {
    // Otherwise the monitors may record a stop, or a registration whose reply is lost.
    const bool is_total = random_.generate_bool(0.6);
    if (random_.generate_bool(0.5)) {
      guest_.create_snapshot();
    }
    snapshots_.start_action();
    simulation_.workload.start_load();
    run_guest(1500ms);
    if (is_total) {
      crash_monitors(simulation_);
      simulation_.scheduler.run_for(1s);
    }
    may_damage_disk_ = !is_total;
    for (std::uint64_t count = random_.generate_between(3, 16); count > 0; --count) {
      if (!is_total && random_.generate_bool(0.4)) {
        toggle_monitors();
      }
      random_.generate_bool(0.4) ? restart_gateway() : restart_server();
      run_guest(random_.choose_value<Duration>({20ms, 1500ms, 5s}));
    }
    std::ranges::for_each(simulation_.cluster.get_servers(), &Node::start_process);
    if (is_total) {
      guest_.require_cover(kRead);
      guest_.require_cover(kWrite);
    }
    simulation_.require_convergence();
    guest_.get_fleet().start_gateway(guest_.get_gateway());
    guest_.require_cover(kRead);
    snapshots_.verify_snapshots();
    // The gateway replaces a continued attachment.
    simulation_.scheduler.run_for(3s);
  }

 private:
  void run_guest(Duration max_duration) {
    Scheduler& scheduler = simulation_.scheduler;
    const Duration end_time = scheduler.get_time() + random_.generate_duration({}, max_duration);
    while (scheduler.get_time() < end_time) {
      scheduler.run_for(random_.generate_duration({}, max_duration / 20));
      guest_.start_operations(random_.choose_value({kRead, kWrite}), 0.5);
    }
    scheduler.run_for(random_.generate_duration({}, 3ms));
  }

  void toggle_monitors() {
    const bool is_down = random_.generate_bool(0.6);
    if (const double fraction = random_.generate_fraction(); fraction < 0.4) {
      std::ranges::for_each(simulation_.cluster.get_monitors(),
                            is_down ? &Node::crash_process : &Node::start_process);
    } else if (fraction < 0.7) {
      set_separated_from_monitors(simulation_, guest_.get_gateway(), is_down);
    } else {
      set_separated_from_monitors(
          simulation_, random_.choose_element(simulation_.cluster.get_servers()), is_down);
    }
    snapshots_.start_action();
  }

  void restart_gateway() {
    GatewayNode& gateway = guest_.get_gateway();
    random_.generate_bool(0.3) ? gateway.stop_cleanly() : gateway.crash_process();
    gateway.start_process();
  }

  void restart_server() {
    ServerNode& server = random_.choose_element(simulation_.cluster.get_servers());
    if (may_damage_disk_ && random_.generate_bool(0.15)) {
      may_damage_disk_ = false;
      SimulatedDisk& disk = random_.choose_element(server.get_disks());
      const SimulatedDisk::Image image = disk.take_snapshot();
      run_guest(3s);
      random_.generate_bool(0.3) ? server.lose_power() : server.crash_process();
      spdlog::info("a disk of {} is rolled back", server.get_host());
      disk.restore_snapshot(image);
    } else if (random_.generate_bool(0.3)) {
      server.stop_cleanly();
      run_guest(6s);
    }
    server.crash_process();
    if (random_.generate_bool(0.8)) {
      server.start_process();
    }
  }

  Simulation& simulation_;
  Random& random_;
  ExportedGuest guest_;
  SnapshotOperator snapshots_;
  bool may_damage_disk_ = false;
};

void run_monitor_outages(Scheduler& scheduler) {
  Random& random = scheduler.get_random();
  Simulation simulation(scheduler, enable_resumption(generate_parameters(random)));
  simulation.workload.cover_volumes(kWrite);
  OutageSchedule schedule(simulation);
  do {
    schedule.run_outage();
  } while (random.generate_bool(0.4));
}

}  // namespace

std::vector<Scenario> list_resumption_scenarios() {
  return {{"restart_gateway_without_monitors", restart_gateway_without_monitors},
          {"delay_writes_of_crashed_gateway", delay_writes_of_crashed_gateway},
          {"restart_gateway_beside_silent_servers", restart_gateway_beside_silent_servers},
          {"fail_monitors_during_replacement", fail_monitors_during_replacement},
          {"stop_gateway_around_monitor_outage", stop_gateway_around_monitor_outage},
          {"restart_fenced_gateway_without_monitors", restart_fenced_gateway_without_monitors},
          {"restore_etcd_under_continued_attachment", restore_etcd_under_continued_attachment},
          {"restart_gateway_beside_unverified_copy", restart_gateway_beside_unverified_copy},
          {"restart_servers_without_monitors", restart_servers_without_monitors},
          {"roll_back_disk_without_monitors", roll_back_disk_without_monitors},
          {"restart_with_failed_disk_without_monitors", restart_with_failed_disk_without_monitors},
          {"stop_server_before_outage", stop_server_before_outage},
          {"random_monitor_outages", run_monitor_outages}};
}

}  // namespace kobalt
