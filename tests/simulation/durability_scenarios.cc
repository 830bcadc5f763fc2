#include <absl/strings/match.h>
// Scenarios in which a replica is stale, empty, rolled back or corrupt.
#include <algorithm>
#include <utility>
#include <vector>

#include "protocol/messages/monitor_methods.h"
#include "protocol/messages/repair_methods.h"
#include "simulation/disk_damage.h"
#include "simulation/disk_steps.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

Parameters generate_three_server_parameters(Scheduler& scheduler) {
  Parameters parameters = generate_low_latency_parameters(scheduler, kReplicaCount);
  parameters.workload.volume_count = 1;
  return parameters;
}

/// Returns the replicas, of which the last is down and has missed the latest write of every block.
std::array<ServerNode*, kReplicaCount> write_to_two_replicas(Simulation& simulation) {
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto replicas = shuffle_replicas(simulation);
  replicas[2]->crash_process();
  simulation.workload.cover_volumes(OperationKind::kWrite);
  return replicas;
}

void start_stale_replica_alone(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_three_server_parameters(scheduler));
  const auto [first, second, stale] = write_to_two_replicas(simulation);
  first->crash_process();
  second->crash_process();
  stale->start_process();
  enqueue_cover(simulation, OperationKind::kRead);
  require_stall(simulation, 8s);
  first->start_process();
  simulation.workload.wait_until_idle();
  simulation.require_convergence();
}

void start_wiped_replica_with_stale_one(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_three_server_parameters(scheduler));
  const auto [holder, wiped, stale] = write_to_two_replicas(simulation);
  holder->crash_process();
  wiped->crash_process();
  wiped->wipe_disks();
  wiped->start_process();
  stale->start_process();
  enqueue_cover(simulation, OperationKind::kRead);
  require_stall(simulation, 5s);
  // The failure must be remembered across a restart.
  wiped->lose_power();
  wiped->start_process();
  require_stall(simulation, 5s);
  simulation.require_convergence();
}

/// Wipes the two replicas that hold the latest writes, and requires that reads stall.
void wipe_holders(Simulation& simulation) {
  const auto [first, second, stale] = write_to_two_replicas(simulation);
  for (ServerNode* server : {first, second}) {
    server->crash_process();
    server->wipe_disks();
  }
  simulation.cluster.remove_faults();
  enqueue_cover(simulation, OperationKind::kRead);
  require_stall(simulation, 10s);
}

void accept_loss_and_converge(Simulation& simulation) {
  // After an operator has accepted the loss, only blocks that were written again are checked.
  std::ranges::for_each(simulation.workload.get_clients(), &Node::crash_process);
  accept_loss(simulation);
  discard_abandoned_copies(simulation);
  simulation.remove_faults();
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.require_convergence();
}

void wipe_both_holders(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_three_server_parameters(scheduler));
  wipe_holders(simulation);
  require_condition(absl::StrContains(simulation.cluster.list_problems(), "quorum"),
                    "the status explains the stall");
  accept_loss_and_converge(simulation);
}

/// The other three servers are a commit quorum, so the wiped ones register their new disks.
void wipe_both_holders_of_five_servers(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, 5));
  wipe_holders(simulation);
  const proto::ClusterStatus status = simulation.cluster.get_operator().execute_request(kGetStatus);
  require_condition(!absl::StrContains(simulation.cluster.list_problems(), "no commit quorum") &&
                        status.stalled_partitions_size() == 1 &&
                        absl::StrContains(status.stalled_partitions(0).reason(), "lost its copy"),
                    "the status names the lost copies");
  accept_loss_and_converge(simulation);
}

/// Rolls one holder of the latest writes back to before them, while the other is down. `prepare`
/// decides who has heard of the writes.
void roll_back_replica(Simulation& simulation, absl::FunctionRef<void(ServerNode&)> prepare) {
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto [holder, rolled_back, stale] = shuffle_replicas(simulation);
  stale->crash_process();
  simulation.scheduler.run_for(1s);
  SimulatedDisk& disk = rolled_back->get_disks().front();
  const SimulatedDisk::Image image = disk.take_snapshot();
  prepare(*rolled_back);
  holder->lose_power();
  rolled_back->lose_power();
  disk.restore_snapshot(image);
  simulation.environment.network.unblock_all_links();
  rolled_back->start_process();
  stale->start_process();
}

/// With `trusts_flushes`, only the rollback check keeps a disk that rolled back from voting.
Parameters generate_rollback_parameters(Scheduler& scheduler, bool trusts_flushes) {
  Parameters parameters = generate_one_partition_parameters(scheduler, kReplicaCount);
  parameters.server.trusts_flushes = trusts_flushes;
  return parameters;
}

template <bool kTrustsFlushes>
void roll_back_behind_heartbeats(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_rollback_parameters(scheduler, kTrustsFlushes));
  roll_back_replica(simulation, [&](ServerNode& /*server*/) {
    simulation.workload.cover_volumes(OperationKind::kWrite);
    std::ranges::for_each(simulation.workload.get_clients(), &Node::crash_process);
    scheduler.run_for(simulation.environment.parameters.monitor.position_interval + 2s);
    std::ranges::for_each(simulation.cluster.get_monitors(), &Node::crash_process);
    std::ranges::for_each(simulation.cluster.get_monitors(), &Node::start_process);
  });
  simulation.workload.remove_faults();
  move_attachment(simulation);
  enqueue_cover(simulation, OperationKind::kRead);
  require_stall(simulation, 12s);
  simulation.require_convergence();
}

template <bool kTrustsFlushes>
void roll_back_behind_client(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_rollback_parameters(scheduler, kTrustsFlushes));
  roll_back_replica(simulation, [&](ServerNode& server) {
    set_separated_from_monitors(simulation, server, true);
    simulation.workload.cover_volumes(OperationKind::kWrite);
  });
  enqueue_cover(simulation, OperationKind::kRead);
  require_stall(simulation, 10s);
  simulation.require_convergence();
}

/// A mistake that every server shares, such as a restore of the wrong images, must be reversible.
void roll_back_and_restore_servers(Simulation& simulation, Duration downtime) {
  Scheduler& scheduler = simulation.scheduler;
  std::vector<std::pair<SimulatedDisk*, SimulatedDisk::Image>> images;
  simulation.workload.cover_volumes(OperationKind::kWrite);
  for (ServerNode& server : simulation.cluster.get_servers()) {
    for (SimulatedDisk& disk : server.get_disks()) {
      images.emplace_back(&disk, disk.take_snapshot());
    }
  }
  simulation.workload.cover_volumes(OperationKind::kWrite);
  scheduler.run_for(simulation.environment.parameters.monitor.position_interval + 2s);
  const auto exchange_images = [&] {
    std::ranges::for_each(simulation.cluster.get_servers(), &Node::lose_power);
    scheduler.run_for(downtime);
    for (auto& [disk, image] : images) {
      const SimulatedDisk::Image replaced = disk->take_snapshot();
      disk->restore_snapshot(image);
      image = replaced;
    }
    std::ranges::for_each(simulation.cluster.get_servers(), &Node::start_process);
  };
  exchange_images();
  enqueue_cover(simulation, OperationKind::kRead);
  require_stall(simulation, 5s);
  exchange_images();
  simulation.require_convergence();
}

void roll_back_every_replica(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, kReplicaCount));
  roll_back_and_restore_servers(simulation,
                                simulation.environment.parameters.monitor.failure_timeout + 1s);
}

/// At the first server's rollback check, the monitors still count the other copies as complete.
void roll_back_within_failure_timeout(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, kReplicaCount));
  roll_back_and_restore_servers(simulation, simulation.random.generate_duration({}, 500ms));
}

/// After a power cut, one disk of every server becomes readable only after the server has started.
void start_every_server_before_its_disk(Scheduler& scheduler) {
  Parameters parameters = generate_three_server_parameters(scheduler);
  parameters.disk_count = 2;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  std::ranges::for_each(simulation.cluster.get_servers(), &Node::lose_power);
  scheduler.run_for(parameters.monitor.failure_timeout + 1s);
  for (ServerNode& server : simulation.cluster.get_servers()) {
    server.get_disks().front().get_conditions().read_error_probability = 1;
    server.start_process();
  }
  scheduler.run_for(5s);
  simulation.require_convergence();
}

/// The file system beneath one sparse disk of every server is full for a while.
void fill_file_systems(Scheduler& scheduler) {
  Parameters parameters = generate_three_server_parameters(scheduler);
  parameters.disk_count = 2;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const double error_probability = simulation.random.choose_value({0.2, 1.0});
  for (ServerNode& server : simulation.cluster.get_servers()) {
    DiskConditions& conditions = server.get_disks().front().get_conditions();
    conditions.write_error_probability = error_probability;
    conditions.error_code = ErrorCode::kNoSpace;
  }
  enqueue_cover(simulation, OperationKind::kWrite);
  scheduler.run_for(10s);
  simulation.require_convergence();
}

/// Nobody can detect this rollback, so the restarted replica must merge from the others to vote.
template <bool kIsDiskLate, bool kTrustsFlushes = true>
void roll_back_undetectably(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_rollback_parameters(scheduler, kTrustsFlushes));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto [holder, rolled_back, stale] = shuffle_replicas(simulation);
  if (simulation.random.generate_bool(0.5)) {
    // An earlier clean stop must not count for a later start.
    rolled_back->stop_cleanly();
    scheduler.run_for(100ms);
    simulation.require_convergence();
  }
  const Node& writer = *get_first_volume(simulation).current_node;
  const SimulatedDisk::Image image = rolled_back->get_disks().front().take_snapshot();
  set_separated_from_monitors(simulation, *rolled_back, true);
  set_separated(simulation, *stale, writer, true);
  set_separated(simulation, *stale, *holder, true);
  set_separated(simulation, *stale, *rolled_back, true);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  std::ranges::for_each(simulation.workload.get_clients(), &Node::crash_process);
  rolled_back->lose_power();
  rolled_back->get_disks().front().restore_snapshot(image);
  simulation.environment.network.reset_connections(writer.get_host());
  simulation.environment.network.reset_connections(rolled_back->get_host());

  // The next client reaches only the two replicas that lack the writes.
  simulation.environment.network.unblock_all_links();
  set_separated(simulation, *stale, *holder, true);
  for (ClientNode& client : simulation.workload.get_clients()) {
    set_separated(simulation, client, *holder, true);
    client.start_process();
  }
  // The holder stays reachable, which keeps this inside the fault model, but delivers no data yet.
  holder->set_loss_probability(kFetchBlocks.id, 1);
  move_attachment(simulation);
  enqueue_cover(simulation, OperationKind::kRead);
  rolled_back->start_process();
  if (kIsDiskLate) {
    rolled_back->get_disks().front().get_conditions().read_error_probability = 1;
    require_stall(simulation, 1500ms);
    rolled_back->set_disk_conditions(simulation.environment.parameters.disk);
  }
  require_stall(simulation, 6s);
  simulation.require_convergence();
}

void cut_all_power_under_hot_writes(Scheduler& scheduler) {
  Parameters parameters = generate_three_server_parameters(scheduler);
  parameters.workload.region_count = 1;
  parameters.workload.region_blocks = 4;
  parameters.workload.write_probability = 1;
  Simulation simulation(scheduler, parameters);
  for (int round = 0; round < 5; ++round) {
    simulation.workload.cover_volumes(OperationKind::kRead);
    simulation.workload.enqueue_bursts();
    simulation.workload.enqueue_bursts();
    scheduler.run_for(simulation.random.generate_duration({}, 10ms));
    std::ranges::for_each(simulation.cluster.get_servers(), &Node::lose_power);
    std::ranges::for_each(simulation.workload.get_clients(), &Node::lose_power);
    simulation.remove_faults();
  }
  simulation.require_convergence();
}

void use_large_offsets(Scheduler& scheduler) {
  Parameters parameters = generate_three_server_parameters(scheduler);
  parameters.disk_size_bytes = std::uint64_t{5} << 30;
  parameters.server.store.max_log_bytes = 16 << 20;
  // The regions are about 1 TiB apart, and coincide if an offset or sector number is truncated.
  parameters.workload.region_count = 4;
  parameters.workload.region_stride_chunks = (std::uint64_t{1} << 40) / kChunkBytes;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.workload.detach_volume(get_first_volume(simulation));
  std::ranges::for_each(simulation.cluster.get_servers(), &Node::lose_power);
  simulation.require_convergence();
}

void corrupt_server(Simulation& simulation, ServerNode& server, FlipTarget target,
                    double probability) {
  simulation.workload.get_statistics().is_corruption_possible = true;
  for (SimulatedDisk& disk : server.get_disks()) {
    flip_bits(disk, simulation.environment.parameters, simulation.random, target, probability);
  }
}

void corrupt_one_replica(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_three_server_parameters(scheduler));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  for (const FlipTarget target : {FlipTarget::kGuestData, FlipTarget::kAnyBlock}) {
    scheduler.run_for(100ms);
    ServerNode& server = *shuffle_replicas(simulation)[0];
    corrupt_server(simulation, server, target, simulation.random.choose_value({0.1, 0.5, 1.0}));
    if (simulation.random.generate_bool(0.5)) {
      simulation.workload.cover_volumes(OperationKind::kRead);
    }
    simulation.require_convergence();
  }
}

void scrub_without_peers(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_three_server_parameters(scheduler));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  scheduler.run_for(1s);
  const auto [corrupt, second, third] = shuffle_replicas(simulation);
  corrupt_server(simulation, *corrupt, FlipTarget::kGuestData, 1);
  set_separated(simulation, *corrupt, *second, true);
  set_separated(simulation, *corrupt, *third, true);
  require_condition(simulation.cluster.run_scrub().unrepaired_blocks() > 0,
                    "the scrub reports unrepaired blocks");
  // The blocks must be repaired without the scrub that convergence would otherwise run.
  simulation.workload.get_statistics().is_corruption_possible = false;
  simulation.require_convergence();
}

void corrupt_only_reachable_copy(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_three_server_parameters(scheduler));
  const auto [holder, corrupt, stale] = write_to_two_replicas(simulation);
  scheduler.run_for(100ms);
  holder->crash_process();
  corrupt_server(simulation, *corrupt, FlipTarget::kGuestData, 1);
  stale->start_process();
  enqueue_cover(simulation, OperationKind::kRead);
  require_stall(simulation, 8s);
  simulation.require_convergence();
}

void corrupt_every_replica(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_three_server_parameters(scheduler));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  scheduler.run_for(1s);
  for (ServerNode& server : simulation.cluster.get_servers()) {
    corrupt_server(simulation, server, FlipTarget::kGuestData, 1);
  }
  Workload::VolumeSlot& slot = get_first_volume(simulation);
  require_condition(simulation.workload.cover_volume(slot, OperationKind::kRead) ==
                        slot.volume.cover_regions(OperationKind::kRead).size(),
                    "every read fails");
  require_condition(simulation.cluster.run_scrub().unrepaired_blocks() > 0,
                    "the scrub reports unrepaired blocks");
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.require_convergence();
}

}  // namespace

std::vector<Scenario> list_durability_scenarios() {
  return {{"start_stale_replica_alone", start_stale_replica_alone},
          {"start_wiped_replica_with_stale_one", start_wiped_replica_with_stale_one},
          {"wipe_both_holders", wipe_both_holders},
          {"wipe_both_holders_of_five_servers", wipe_both_holders_of_five_servers},
          {"roll_back_behind_heartbeats", roll_back_behind_heartbeats<true>},
          {"roll_back_unverified_behind_heartbeats", roll_back_behind_heartbeats<false>},
          {"roll_back_behind_client", roll_back_behind_client<true>},
          {"roll_back_unverified_behind_client", roll_back_behind_client<false>},
          {"roll_back_every_replica", roll_back_every_replica},
          {"roll_back_within_failure_timeout", roll_back_within_failure_timeout},
          {"start_every_server_before_its_disk", start_every_server_before_its_disk},
          {"fill_file_systems", fill_file_systems},
          {"roll_back_undetectably", roll_back_undetectably<false>},
          {"roll_back_late_disk_undetectably", roll_back_undetectably<true>},
          {"roll_back_unverified_undetectably", roll_back_undetectably<false, false>},
          {"roll_back_unverified_late_disk", roll_back_undetectably<true, false>},
          {"cut_all_power_under_hot_writes", cut_all_power_under_hot_writes},
          {"use_large_offsets", use_large_offsets},
          {"corrupt_one_replica", corrupt_one_replica},
          {"scrub_without_peers", scrub_without_peers},
          {"corrupt_only_reachable_copy", corrupt_only_reachable_copy},
          {"corrupt_every_replica", corrupt_every_replica}};
}

}  // namespace kobalt
