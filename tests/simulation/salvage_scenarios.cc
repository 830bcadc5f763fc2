// Scenarios in which an operator accepts a loss, and every readable copy must be used.

#include "protocol/messages/monitor_methods.h"
#include "simulation/disk_inspector.h"
#include "simulation/disk_steps.h"
#include "simulation/loss_steps.h"
#include "simulation/recovery_steps.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// Every disk loses its last seconds of flushed writes, during which one volume was idle.
void lose_every_write_cache(Scheduler& scheduler) {
  Parameters parameters =
      generate_two_disk_parameters(scheduler, scheduler.get_random().generate_between(3, 4));
  parameters.workload.volume_count = 2;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  std::vector<std::pair<SimulatedDisk*, SimulatedDisk::Image>> images;
  for (ServerNode& server : simulation.cluster.get_servers()) {
    for (SimulatedDisk& disk : server.get_disks()) {
      images.emplace_back(&disk, disk.take_snapshot());
    }
    if (simulation.random.generate_bool(0.7)) {
      // A new incarnation advances the positions of all the server's disks.
      server.crash_process();
      server.start_process();
    }
  }
  Workload::VolumeSlot& busy = simulation.workload.get_volumes().back();
  simulation.workload.cover_volume(busy, OperationKind::kWrite);
  scheduler.run_for(parameters.monitor.position_interval + 3s);
  std::ranges::for_each(simulation.workload.get_clients(), &Node::crash_process);
  std::ranges::for_each(simulation.cluster.get_servers(), &Node::lose_power);
  for (const auto& [disk, image] : images) {
    disk->restore_snapshot(image);
  }
  simulation.remove_faults();
  scheduler.run_for(parameters.monitor.rebuild_delay + 5s);
  require_condition(accept_loss(simulation).emptied_partition_count() == 0, "no data is given up");
  simulation.workload.cover_volume(busy, OperationKind::kWrite);
  simulation.require_convergence();
}

void replace_without_filling(Simulation& simulation, ServerNode& server) {
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.cluster.run_scrub();
  simulation.workload.detach_volume(get_first_volume(simulation));
  lose_requests(simulation.cluster.get_servers(), kFetchBlocks.id);
  server.lose_power();
  wait_until_replaced(simulation, server);
}

/// Accepts the loss of the only partition after `delay`, and requires that nothing is lost.
void require_salvage(Simulation& simulation, Duration delay) {
  simulation.remove_faults();
  simulation.scheduler.run_for(delay);
  require_condition(accept_loss(simulation).salvaged_partition_count() == 1,
                    "the report names the salvage");
  simulation.require_convergence();
}

/// A replaced server returns with the only copy, because its replacement was never filled.
void salvage_retained_copy(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, 5));
  const auto [replaced, second, third] = shuffle_replicas(simulation);
  replace_without_filling(simulation, *replaced);
  second->retire_node();
  third->retire_node();
  require_salvage(simulation, simulation.environment.parameters.monitor.rebuild_delay + 5s);
}

/// As above, but the other two get images from before the writes, so there are four copies. Returns
/// one of those two.
ServerNode& leave_four_copies(Simulation& simulation) {
  const auto [replaced, second, third] = shuffle_replicas(simulation);
  const std::array images{std::pair(second, second->get_disks().front().take_snapshot()),
                          std::pair(third, third->get_disks().front().take_snapshot())};
  replace_without_filling(simulation, *replaced);
  for (const auto& [server, image] : images) {
    server->lose_power();
    server->get_disks().front().restore_snapshot(image);
  }
  return *third;
}

void salvage_fourth_copy(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, 6));
  leave_four_copies(simulation);
  require_salvage(simulation, simulation.environment.parameters.monitor.rebuild_delay + 5s);
}

/// The monitors restart during the first round of the salvage, or before the second. A guest reads
/// throughout.
void resume_interrupted_salvage(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, 6));
  Cluster& cluster = simulation.cluster;
  leave_four_copies(simulation);
  simulation.remove_faults();
  scheduler.run_for(simulation.environment.parameters.monitor.rebuild_delay + 5s);
  start_loss_acceptance(simulation);
  move_attachment(simulation);
  enqueue_cover(simulation, OperationKind::kRead);
  const int max_waiting_count = simulation.random.choose_value({0, 1});
  const Duration deadline = scheduler.get_time() + 60s;
  while (read_etcd_state(simulation).get_salvages().at(0).waiting_server_ids_size() >
         max_waiting_count) {
    require_condition(scheduler.get_time() < deadline, "the first round ends");
    scheduler.run_for(20ms);
  }
  std::ranges::for_each(cluster.get_monitors(), &Node::crash_process);
  require_stall(simulation, 5s);
  simulation.remove_faults();
  cluster.wait_until("the new leader merges every copy",
                     [&] { return read_etcd_state(simulation).get_salvages().empty(); });
  simulation.require_convergence();
}

/// A server with an outdated disk restarts, and its first report is late. The only target of a
/// rebuild is the server that retains the intact copy.
void keep_retained_copy_until_salvage(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, 4));
  ServerNode& outdated = leave_four_copies(simulation);
  simulation.remove_faults();
  const Duration delay = simulation.environment.parameters.monitor.rebuild_delay + 5s;
  scheduler.run_for(delay);
  override_commit_quorum(simulation);
  scheduler.run_for(delay);
  outdated.crash_process();
  lose_requests(simulation.cluster.get_monitors(), kHeartbeat.id);
  outdated.start_process();
  scheduler.run_until([&] { return outdated.find_context() != nullptr; });
  outdated.set_paused(true);
  std::ranges::for_each(simulation.cluster.get_monitors(), &Node::clear_loss_probabilities);
  scheduler.run_for(3s);
  require_salvage(simulation, delay);
}

/// Damages one block, after which the disk opens only for salvage.
void damage_log(Simulation& simulation, SimulatedDisk& disk) {
  for (const std::uint64_t offset_bytes : disk.list_written_offsets()) {
    disk.flip_bit(offset_bytes + 40);
    const DiskInspector inspector(simulation.environment.parameters, disk.take_snapshot());
    if (get_error_code(inspector.get_open_result()) == ErrorCode::kCorrupted) {
      return;
    }
    disk.flip_bit(offset_bytes + 40);
  }
  require_condition(false, "some block is essential");
}

/// The only surviving holder of the latest writes has a damaged log.
void salvage_damaged_disk(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, 5);
  parameters.monitor.rebuild_delay = 30s;
  parameters.server.store.checkpoint_interval_bytes = 1 << 20;
  parameters.server.scrub_interval = 24h;
  parameters.workload.region_count = 1;
  parameters.workload.region_blocks = 4;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto [damaged, destroyed, stale] = shuffle_replicas(simulation);
  stale->crash_process();
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.workload.detach_volume(get_first_volume(simulation));
  scheduler.run_for(200ms);
  destroyed->retire_node();
  damaged->lose_power();
  damage_log(simulation, damaged->get_disks().front());
  require_salvage(simulation, 8s);
}

/// The first server that starts after the loss of etcd has only a damaged disk.
void keep_damaged_disk_without_etcd(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, kReplicaCount);
  parameters.server.store.checkpoint_interval_bytes = 1 << 20;
  Simulation simulation(scheduler, parameters);
  Cluster& cluster = simulation.cluster;
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.workload.detach_volume(get_first_volume(simulation));
  scheduler.run_for(200ms);
  std::ranges::for_each(cluster.get_servers(), &Node::lose_power);
  std::ranges::for_each(cluster.get_monitors(), &Node::crash_process);
  cluster.get_etcd().restore_entries({});
  SimulatedDisk& disk = cluster.get_server(1).get_disks().front();
  damage_log(simulation, disk);
  const std::uint64_t write_count = disk.get_counters().write_count;
  std::ranges::for_each(cluster.get_monitors(), &Node::start_process);
  cluster.get_server(1).start_process();
  scheduler.run_for(15s);
  require_condition(disk.get_counters().write_count == write_count, "the disk is not formatted");
  simulation.remove_faults();
  scheduler.run_for(10s);
  recover_cluster(simulation, true);
  simulation.require_convergence();
}

void give_up_live_majority(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, 7));
  accept_loss_beside_live_majority(simulation);
}

/// Cuts the power of `count` complete replicas, and accepts their loss.
proto::AcceptLossReply give_up_replicas(Simulation& simulation, std::size_t count) {
  simulation.cluster.wait_until("the partition has three complete replicas", [&] {
    const auto counts = simulation.cluster.get_operator().execute_request(kGetStatus).partitions();
    return counts.healthy() == 1 && counts.moving() + counts.waiting_to_move() == 0;
  });
  simulation.scheduler.run_for(5s);
  const std::array replicas = shuffle_replicas(simulation);
  std::ranges::for_each(std::span(replicas).first(count), &Node::lose_power);
  simulation.scheduler.run_for(8s);
  return accept_loss(simulation);
}

void keep_abandoned_copies_unmerged(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, 7));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  give_up_replicas(simulation, 2);
  simulation.remove_faults();
  simulation.workload.cover_volumes(OperationKind::kRead);
  require_condition(give_up_replicas(simulation, 3).emptied_partition_count() == 1,
                    "a second accepted loss merges no abandoned copy");
}

void refuse_writes_to_single_member(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, kReplicaCount));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  give_up_replicas(simulation, 2);
  simulation.workload.cover_volumes(OperationKind::kRead);
  enqueue_cover(simulation, OperationKind::kWrite);
  require_stall(simulation, 10s);
  discard_abandoned_copies(simulation);
  simulation.require_convergence();
}

/// A replaced server retains a write that no quorum stored, and a guest has read the older blocks.
void ignore_superseded_copy(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, 7));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& deposed = *write_to_one_replica(simulation)[0];
  std::ranges::for_each(simulation.workload.get_clients(), &Node::crash_process);
  deposed.crash_process();
  scheduler.run_for(5s);
  std::ranges::for_each(simulation.cluster.get_servers(), &Node::clear_loss_probabilities);
  simulation.environment.network.unblock_all_links();
  wait_until_replaced(simulation, deposed);
  scheduler.run_for(20s);
  simulation.workload.remove_faults();
  simulation.workload.cover_volumes(OperationKind::kRead);
  const auto [first, second, survivor] = shuffle_replicas(simulation);
  first->retire_node();
  second->retire_node();
  survivor->crash_process();
  simulation.remove_faults();
  scheduler.run_for(8s);
  require_condition(accept_loss(simulation).salvaged_partition_count() == 0,
                    "the superseded copy is not merged");
  simulation.workload.cover_volumes(OperationKind::kRead);
}

}  // namespace

std::vector<Scenario> list_salvage_scenarios() {
  return {{"lose_every_write_cache", lose_every_write_cache},
          {"salvage_retained_copy", salvage_retained_copy},
          {"salvage_fourth_copy", salvage_fourth_copy},
          {"resume_interrupted_salvage", resume_interrupted_salvage},
          {"keep_retained_copy_until_salvage", keep_retained_copy_until_salvage},
          {"keep_damaged_disk_without_etcd", keep_damaged_disk_without_etcd},
          {"give_up_live_majority", give_up_live_majority},
          {"keep_abandoned_copies_unmerged", keep_abandoned_copies_unmerged},
          {"refuse_writes_to_single_member", refuse_writes_to_single_member},
          {"ignore_superseded_copy", ignore_superseded_copy},
          {"salvage_damaged_disk", salvage_damaged_disk}};
}

}  // namespace kobalt
