// Scenarios in which a disk loses the data of its last commit, or whole commits.

#include <absl/strings/match.h>

#include <algorithm>
#include <set>

#include "protocol/messages/forwarding_methods.h"
#include "protocol/messages/repair_methods.h"
#include "simulation/dead_server_operator.h"
#include "simulation/disk_damage.h"
#include "simulation/disk_inspector.h"
#include "simulation/disk_steps.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"
#include "simulation/upgrade_schedule.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// No background work confirms a commit early, and only dropped writes cause a wait.
Parameters generate_lost_commit_parameters(Scheduler& scheduler,
                                           std::size_t server_count = kReplicaCount) {
  Parameters parameters = generate_one_partition_parameters(scheduler, server_count);
  parameters.server.store.confirmation_delay = 20ms;
  parameters.server.store.checkpoint_interval_bytes = 1 << 20;
  parameters.server.store.index_cache_bytes = 1 << 20;
  parameters.server.scrub_interval = 24h;
  parameters.server.disk_timeout = 1h;
  parameters.server.trusts_flushes = true;
  return parameters;
}

/// Gives the current guest an operation on the first block in use.
void enqueue_block_operation(Simulation& simulation, OperationKind kind) {
  Workload::VolumeSlot& slot = get_first_volume(simulation);
  GuestOperation operation = slot.volume.cover_regions(kind).front();
  operation.size_bytes = kBlockBytes;
  slot.current_guest.lock()->enqueue_operation(operation);
}

/// Overwrites one block until `server` has acknowledged a write whose data its disk has dropped or
/// misdirected, in a commit that is not confirmed. The disk then hangs.
void lose_last_commit(Simulation& simulation, ServerNode& server) {
  SimulatedDisk& disk = server.get_disks().front();
  DiskConditions& conditions = disk.get_conditions();
  conditions.dropped_write_probability = 1;
  conditions.misdirected_write_probability = 0.5;
  conditions.may_lose_block = [](std::uint64_t /*offset_bytes*/, ByteSpan block) {
    return VolumeChecker::is_payload(block);
  };
  simulation.workload.get_statistics().is_corruption_possible = true;
  const std::shared_ptr<Guest> guest = get_first_volume(simulation).current_guest.lock();
  const auto is_rolled_back = [&] {
    const DiskInspector inspector(simulation.environment.parameters, disk.take_snapshot());
    return inspector.get_store().get_log_position() <
           server.find_context()->get_store(0).get_log_position();
  };
  do {
    enqueue_block_operation(simulation, OperationKind::kWrite);
    require_condition(simulation.scheduler.run_until([&] { return guest->is_idle(); }),
                      "the write completes");
  } while (!is_rolled_back());
  conditions.is_hung = true;
}

std::array<ServerNode*, kReplicaCount> write_to_every_replica(Simulation& simulation) {
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.scheduler.run_for(5s);
  return shuffle_replicas(simulation);
}

/// Cuts the power of the clients and servers, and starts all but `absent` again.
void restart_without(Simulation& simulation, const ServerNode& absent, ServerNode& damaged) {
  std::ranges::for_each(simulation.workload.get_clients(), &Node::lose_power);
  std::ranges::for_each(simulation.cluster.get_servers(), &Node::lose_power);
  damaged.set_disk_conditions(simulation.environment.parameters.disk);
  for (ServerNode& server : simulation.cluster.get_servers()) {
    simulation.environment.network.reset_connections(server.get_host());
    if (&server != &absent) {
      server.start_process();
    }
  }
  simulation.environment.network.unblock_all_links();
  simulation.workload.remove_faults();
  simulation.scheduler.run_for(2s);
}

void lose_last_commit_of_replicated_write(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_lost_commit_parameters(scheduler));
  const auto [damaged, absent, holder] = write_to_every_replica(simulation);
  set_separated_from_monitors(simulation, *damaged, true);
  lose_last_commit(simulation, *damaged);
  scheduler.run_for(100ms);
  restart_without(simulation, *absent, *damaged);
  simulation.workload.cover_volumes(OperationKind::kRead);
  simulation.require_convergence();
}

void lose_last_commit_behind_heartbeats(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_lost_commit_parameters(scheduler));
  const auto [damaged, absent, stale] = write_to_every_replica(simulation);
  stale->crash_process();
  lose_last_commit(simulation, *damaged);
  scheduler.run_for(simulation.environment.parameters.monitor.position_interval + 2s);
  restart_without(simulation, *absent, *damaged);
  move_attachment(simulation);
  enqueue_block_operation(simulation, OperationKind::kRead);
  require_stall(simulation, 10s);
  simulation.require_convergence();
}

/// Only the absent server has the acknowledged write, also after a second restart.
void lose_unwitnessed_commit(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_lost_commit_parameters(scheduler));
  const auto [damaged, absent, stale] = write_to_every_replica(simulation);
  stale->crash_process();
  set_separated_from_monitors(simulation, *damaged, true);
  lose_last_commit(simulation, *damaged);
  for (auto count = simulation.random.generate_between(1, 2); count > 0; --count) {
    restart_without(simulation, *absent, *damaged);
  }
  move_attachment(simulation);
  enqueue_block_operation(simulation, OperationKind::kRead);
  require_stall(simulation, 10s);
  simulation.require_convergence();
}

/// Starts a server whose disk fails before any other member has merged from it.
void start_with_offline_disk(Simulation& simulation, ServerNode* holder) {
  // A server does not start without any disk, so this one fails once it has registered.
  for (const ServerNode& server : simulation.cluster.get_servers()) {
    if (&server != holder) {
      set_separated(simulation, *holder, server, true);
    }
  }
  std::ranges::for_each(simulation.workload.get_clients(), &Node::lose_power);
  holder->start_process();
  simulation.cluster.wait_until("the holder serves",
                                [&] { return holder->find_context() != nullptr; });
  DiskConditions& conditions = holder->get_disks().front().get_conditions();
  conditions.read_error_probability = conditions.write_error_probability = 1;
  simulation.cluster.wait_until("its disk is offline",
                                [&] { return holder->find_context()->has_offline_disk(); });
  simulation.environment.network.unblock_all_links();
  simulation.workload.remove_faults();
  simulation.scheduler.run_for(2s);
}

/// The other holder's server runs, but its disk appears late.
void lose_unwitnessed_commit_with_offline_holder(Scheduler& scheduler) {
  const Parameters parameters = generate_lost_commit_parameters(scheduler);
  Simulation simulation(scheduler, parameters);
  const auto [damaged, holder, stale] = write_to_every_replica(simulation);
  stale->crash_process();
  set_separated_from_monitors(simulation, *damaged, true);
  lose_last_commit(simulation, *damaged);
  restart_without(simulation, *holder, *damaged);
  start_with_offline_disk(simulation, holder);
  move_attachment(simulation);
  enqueue_block_operation(simulation, OperationKind::kRead);
  require_stall(simulation, 10s);
  holder->set_disk_conditions(parameters.disk);
  simulation.require_convergence();
}

struct TornCommit {
  /// The replica that stays down after the power cut.
  ServerNode* absent;
  /// The writes that were not acknowledged by then.
  std::vector<GuestOperation> writes;
};

TornCommit tear_last_commit(Simulation& simulation) {
  const auto [torn, absent, stale] = write_to_every_replica(simulation);
  stale->crash_process();
  SimulatedDisk& disk = torn->get_disks().front();
  const std::uint64_t flush_count = disk.get_counters().flush_count;
  enqueue_cover(simulation, OperationKind::kWrite);
  simulation.scheduler.run_until([&] { return disk.get_counters().flush_count > flush_count; });
  TornCommit commit{absent};
  Workload::VolumeSlot& slot = get_first_volume(simulation);
  for (const OperationId operation_id : slot.current_guest.lock()->get_pending_ids()) {
    commit.writes.push_back(slot.volume.get_checker().get_pending_operation(operation_id));
  }
  // Of the unflushed writes, all but the guest's data reach stable storage.
  SimulatedDisk::Image image = disk.take_snapshot();
  for (const auto& [offset_bytes, block] : disk.take_flushed_snapshot()) {
    if (block.visible.empty() || !VolumeChecker::is_payload(block.visible.get_span())) {
      image[offset_bytes] = block;
    }
  }
  torn->lose_power();
  disk.restore_snapshot(std::move(image));
  restart_without(simulation, *absent, *torn);
  move_attachment(simulation);
  return commit;
}

/// An ordinary power cut leaves the two running servers in the same state as the lost write above.
/// Without the third, they must serve every chunk that had no write in flight, accept those writes
/// again, and then serve everything.
void tear_last_commit_without_other_holder(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_lost_commit_parameters(scheduler));
  const TornCommit commit = tear_last_commit(simulation);
  std::set<std::uint64_t> written_chunks;
  for (const GuestOperation& write : commit.writes) {
    written_chunks.insert(write.offset_bytes / kChunkBytes);
    written_chunks.insert((write.offset_bytes + write.size_bytes - 1) / kChunkBytes);
  }
  Workload::VolumeSlot& slot = get_first_volume(simulation);
  const std::shared_ptr<Guest> guest = slot.current_guest.lock();
  const auto require_completion = [&](std::string_view description) {
    simulation.cluster.wait_until(description, [&] { return guest->is_idle(); });
    require_condition(simulation.workload.get_statistics().failure_count == 0, description);
  };
  for (const GuestOperation& read : slot.volume.cover_regions(OperationKind::kRead)) {
    for (std::uint64_t offset_bytes = read.offset_bytes;
         offset_bytes < read.offset_bytes + read.size_bytes; offset_bytes += kBlockBytes) {
      if (!written_chunks.contains(offset_bytes / kChunkBytes)) {
        guest->enqueue_operation({OperationKind::kRead, offset_bytes, kBlockBytes});
      }
    }
  }
  require_completion("the other chunks are readable");
  std::ranges::for_each(commit.writes, std::bind_front(&Guest::enqueue_operation, guest));
  require_completion("the torn blocks are writable");
  simulation.workload.cover_volumes(OperationKind::kRead);
  require_condition(!commit.absent->is_running(), "the third replica is still down");
  simulation.require_convergence();
}

void tear_last_commit_and_replace_other_holder(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_lost_commit_parameters(scheduler, kReplicaCount + 1));
  ServerNode& absent = *tear_last_commit(simulation).absent;
  absent.retire_node();
  scheduler.run_for(simulation.environment.parameters.monitor.rebuild_delay);
  give_up_server(simulation, absent);
  wait_until_replaced(simulation, absent);
  simulation.workload.cover_volumes(OperationKind::kRead);
  simulation.require_convergence();
}

enum class CommitLoss : std::uint8_t { kData, kWholeCommits };

Parameters generate_waiting_parameters(Scheduler& scheduler, CommitLoss loss) {
  Parameters parameters = generate_lost_commit_parameters(scheduler, kReplicaCount + 2);
  parameters.server.trusts_flushes = loss == CommitLoss::kData;
  return parameters;
}

/// Returns the replicas, of which only the second has the last acknowledged write. The first has
/// lost it without a monitor's knowledge, and the third is down.
std::array<ServerNode*, kReplicaCount> lose_acknowledged_write(Simulation& simulation,
                                                               CommitLoss loss) {
  const auto [damaged, holder, stale] = write_to_every_replica(simulation);
  stale->crash_process();
  set_separated_from_monitors(simulation, *damaged, true);
  if (loss == CommitLoss::kData) {
    lose_last_commit(simulation, *damaged);
  } else {
    const SimulatedDisk::Image image = damaged->get_disks().front().take_snapshot();
    enqueue_block_operation(simulation, OperationKind::kWrite);
    const std::shared_ptr<Guest> guest = get_first_volume(simulation).current_guest.lock();
    require_condition(simulation.scheduler.run_until([&] { return guest->is_idle(); }),
                      "the write completes");
    damaged->lose_power();
    damaged->get_disks().front().restore_snapshot(image);
  }
  return {damaged, holder, stale};
}

/// The only holder of a write stays absent for many rebuild delays, while the others restart and
/// any replica is drained.
template <CommitLoss kLoss, bool kIsDiskOffline>
void await_last_holder(Scheduler& scheduler) {
  const Parameters parameters = generate_waiting_parameters(scheduler, kLoss);
  Simulation simulation(scheduler, parameters);
  const auto replicas = lose_acknowledged_write(simulation, kLoss);
  const auto [damaged, holder, stale] = replicas;
  restart_without(simulation, *holder, *damaged);
  if (kIsDiskOffline) {
    start_with_offline_disk(simulation, holder);
  }
  scheduler.run_for(simulation.random.generate_duration(1s, 2 * parameters.monitor.rebuild_delay));
  damaged->crash_process();
  damaged->start_process();
  simulation.cluster.request_membership(
      simulation.random.choose_element(replicas)->get_server_id(),
      simulation.random.choose_value({proto::MEMBERSHIP_ACTIVE, proto::MEMBERSHIP_DRAINING}));
  for (auto count = simulation.random.generate_between(1, 3); count > 0; --count) {
    scheduler.run_for(
        simulation.random.generate_duration({}, 2 * parameters.monitor.rebuild_delay));
    ServerNode& server = *simulation.random.choose_value({damaged, stale});
    simulation.random.generate_bool(0.5) ? server.lose_power() : server.stop_cleanly();
    scheduler.run_for(500ms);
    server.crash_process();
    server.start_process();
  }
  move_attachment(simulation);
  enqueue_block_operation(simulation, OperationKind::kRead);
  require_stall(simulation, 10s);
  // The holder has now run since before a restart, but not since before the loss.
  damaged->lose_power();
  damaged->start_process();
  require_stall(simulation, 5 * parameters.monitor.rebuild_delay + 10s);
  const std::string subject =
      kIsDiskOffline
          ? fmt::format("disk {:016x}", fetch_disk(simulation, *holder, 0).report().disk_id())
          : fmt::format("server {}", holder->get_server_id());
  require_condition(
      is_awaited(simulation.cluster.get_operator().execute_request(kGetStatus), subject),
      "the status names the awaited member");
  holder->set_disk_conditions(parameters.disk);
  simulation.require_convergence();
}

/// Every process runs the present release, on a cluster with the formats of release 0.2.0.
void await_server_before_finalization(Scheduler& scheduler) {
  Parameters parameters = generate_waiting_parameters(scheduler, CommitLoss::kWholeCommits);
  parameters.initial_release = ClusterVersion::kVersion2;
  parameters.monitor.finalization_delay = 24h;
  Simulation simulation(scheduler, parameters);
  const auto upgrade_node = [](Node& node) { switch_release(node, kCurrentVersion); };
  std::ranges::for_each(simulation.cluster.get_monitors(), upgrade_node);
  std::ranges::for_each(simulation.cluster.get_servers(), upgrade_node);
  simulation.cluster.wait_until_healthy();
  const auto [damaged, holder, stale] =
      lose_acknowledged_write(simulation, CommitLoss::kWholeCommits);
  restart_without(simulation, *holder, *damaged);
  // No client reads, so only the VoteChecker can notice a copy that votes too early.
  scheduler.run_for(20s);
  move_attachment(simulation);
  enqueue_block_operation(simulation, OperationKind::kRead);
  require_stall(simulation, 10s);
  simulation.require_convergence();
}

enum class FalseProof : std::uint8_t { kEarlierStop, kLaterStop, kLaterDetach, kLaterRestart };

/// No stop, detach or holder shows that the disk has a write which it has lost at another time.
template <FalseProof kProof>
void await_server_despite_clean_end(Scheduler& scheduler) {
  Simulation simulation(scheduler,
                        generate_waiting_parameters(scheduler, CommitLoss::kWholeCommits));
  const auto restart_cleanly = [&](ServerNode& server) {
    server.stop_cleanly();
    simulation.cluster.wait_until("the server has stopped", [&] { return !server.is_running(); });
    server.lose_power();
    server.start_process();
    simulation.cluster.wait_until("the server has registered",
                                  [&] { return server.find_context() != nullptr; });
  };
  if (kProof == FalseProof::kEarlierStop) {
    std::ranges::for_each(simulation.cluster.get_servers(), restart_cleanly);
  }
  const auto [damaged, holder, stale] =
      lose_acknowledged_write(simulation, CommitLoss::kWholeCommits);
  if (kProof == FalseProof::kLaterDetach) {
    simulation.workload.detach_volume(get_first_volume(simulation));
  }
  restart_without(simulation, *holder, *damaged);
  if (kProof == FalseProof::kLaterStop) {
    scheduler.run_for(3s);
    restart_cleanly(*damaged);
    restart_cleanly(*stale);
  }
  move_attachment(simulation);
  if (kProof == FalseProof::kLaterRestart) {
    scheduler.run_for(10s);
    for (ServerNode* server : {damaged, stale}) {
      server->lose_power();
      server->start_process();
    }
  }
  enqueue_block_operation(simulation, OperationKind::kRead);
  require_stall(simulation, 10s);
  simulation.require_convergence();
}

/// `trust_flushes` lets a copy vote without an unreachable member, but not without a slow one.
void await_slow_holder_with_trusted_flushes(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_lost_commit_parameters(scheduler, kReplicaCount + 2));
  const auto [damaged, holder, stale] =
      lose_acknowledged_write(simulation, CommitLoss::kWholeCommits);
  slow_down_disks(simulation, *holder, 20s);
  std::ranges::for_each(simulation.workload.get_clients(), &Node::lose_power);
  simulation.environment.network.unblock_all_links();
  for (ServerNode* server : {damaged, stale}) {
    simulation.environment.network.reset_connections(server->get_host());
    server->start_process();
  }
  move_attachment(simulation);
  enqueue_block_operation(simulation, OperationKind::kRead);
  scheduler.run_for(30s);
  simulation.require_convergence();
}

/// Requires that a read of the lost write waits until an operator has followed a finding of `kind`.
void require_wait_for_operator(Simulation& simulation, std::string_view kind) {
  const Duration rebuild_delay = simulation.environment.parameters.monitor.rebuild_delay;
  simulation.scheduler.run_for(simulation.random.generate_duration(1s, 2 * rebuild_delay));
  move_attachment(simulation);
  enqueue_block_operation(simulation, OperationKind::kRead);
  require_stall(simulation, 5 * rebuild_delay + 10s);
  require_condition(
      has_finding(simulation.cluster.get_operator().execute_request(kGetStatus), kind),
      "the status names the command that ends the wait");
  // The operator gives the write up, so only blocks that are written again can be checked.
  std::ranges::for_each(simulation.workload.get_clients(), &Node::crash_process);
  DeadServerOperator dead_server_operator(simulation);
  simulation.cluster.wait_until_healthy();
  simulation.remove_faults();
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.require_convergence();
}

template <CommitLoss kLoss>
void await_wiped_holder(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_waiting_parameters(scheduler, kLoss));
  const auto [damaged, holder, stale] = lose_acknowledged_write(simulation, kLoss);
  restart_without(simulation, *holder, *damaged);
  holder->wipe_disks();
  holder->start_process();
  require_wait_for_operator(simulation, "awaited");
}

/// Both holders lose the write. The one whose machine keeps running knows that, and must not end
/// the other's wait by refilling its copy from it.
void await_refilling_holder(Scheduler& scheduler) {
  Simulation simulation(scheduler,
                        generate_waiting_parameters(scheduler, CommitLoss::kWholeCommits));
  const auto [restarted, crashed, stale] = write_to_every_replica(simulation);
  stale->crash_process();
  std::vector<std::pair<SimulatedDisk*, SimulatedDisk::Image>> images;
  for (ServerNode* holder : {restarted, crashed}) {
    set_separated_from_monitors(simulation, *holder, true);
    SimulatedDisk& disk = holder->get_disks().front();
    images.emplace_back(&disk, disk.take_snapshot());
  }
  enqueue_block_operation(simulation, OperationKind::kWrite);
  simulation.workload.wait_until_idle();
  std::ranges::for_each(simulation.workload.get_clients(), &Node::lose_power);
  restarted->lose_power();
  crashed->crash_process();
  for (auto& [disk, image] : images) {
    disk->restore_snapshot(std::move(image));
  }
  for (ServerNode* server : {restarted, crashed, stale}) {
    simulation.environment.network.reset_connections(server->get_host());
    server->start_process();
  }
  simulation.environment.network.unblock_all_links();
  simulation.workload.remove_faults();
  require_wait_for_operator(simulation, "lost_copy");
}

void damage_guest_data(Simulation& simulation, ServerNode& server) {
  simulation.workload.get_statistics().is_corruption_possible = true;
  require_condition(flip_bits(server.get_disks().front(), simulation.environment.parameters,
                              simulation.random, FlipTarget::kGuestData, 1) > 0,
                    "guest data is damaged");
}

void require_undecided_write(Simulation& simulation) {
  move_attachment(simulation);
  enqueue_block_operation(simulation, OperationKind::kRead);
  require_stall(simulation, 20s);
  const proto::ClusterStatus status = simulation.cluster.get_operator().execute_request(kGetStatus);
  require_condition(std::ranges::any_of(status.problems(),
                                        [](const std::string& problem) {
                                          return absl::StrContains(problem, "damage accept-loss");
                                        }),
                    "the status names the command that keeps the older content");
}

/// A write reaches one replica, is never acknowledged, and is damaged there. One or both of the
/// others lose power. The old block must survive until the operator chooses it.
void damage_stray_write_beside_power_cut(Scheduler& scheduler) {
  Simulation simulation(scheduler,
                        generate_waiting_parameters(scheduler, CommitLoss::kWholeCommits));
  const auto [holder, restarted, third] = write_to_every_replica(simulation);
  restarted->lose_power();
  simulation.random.generate_bool(0.5) ? third->lose_power() : third->crash_process();
  enqueue_block_operation(simulation, OperationKind::kWrite);
  scheduler.run_for(500ms);
  std::ranges::for_each(simulation.workload.get_clients(), &Node::lose_power);
  holder->crash_process();
  damage_guest_data(simulation, *holder);
  simulation.remove_faults();
  require_undecided_write(simulation);
  simulation.require_convergence();
}

/// Two such writes delay neither the overwrite of one, nor another chunk after a further failure.
void serve_beside_undecided_writes(Scheduler& scheduler) {
  Parameters parameters = generate_waiting_parameters(scheduler, CommitLoss::kWholeCommits);
  parameters.monitor.rebuild_delay = 24h;
  parameters.workload.region_blocks = 8;
  Simulation simulation(scheduler, parameters);
  const auto [holder, restarted, third] = write_to_every_replica(simulation);
  Workload::VolumeSlot& slot = get_first_volume(simulation);
  const std::uint64_t offset_bytes =
      slot.volume.cover_regions(OperationKind::kRead)[0].offset_bytes;
  const auto require_completion = [&](const GuestOperation& operation) {
    const std::shared_ptr<Guest> guest = slot.current_guest.lock();
    guest->enqueue_operation(operation);
    simulation.cluster.wait_until("the operation completes", [&] { return guest->is_idle(); });
  };
  restarted->lose_power();
  third->lose_power();
  slot.current_guest.lock()->enqueue_operation(
      {OperationKind::kWrite, offset_bytes, 2 * kBlockBytes});
  scheduler.run_for(500ms);
  std::ranges::for_each(simulation.workload.get_clients(), &Node::lose_power);
  holder->crash_process();
  damage_guest_data(simulation, *holder);
  simulation.remove_faults();
  scheduler.run_for(15s);
  third->crash_process();
  move_attachment(simulation);
  require_completion({OperationKind::kRead, kChunkBytes, kBlockBytes});
  third->start_process();
  require_completion({OperationKind::kWrite, offset_bytes, kBlockBytes});
  require_completion({OperationKind::kWrite, offset_bytes + kBlockBytes, kBlockBytes});
  require_condition(simulation.workload.get_statistics().failure_count == 0, "no operation fails");
  simulation.require_convergence();
}

/// The same write reaches only the target of a move. It cannot have been acknowledged, so the chunk
/// needs no operator.
void damage_stray_write_on_target(Scheduler& scheduler) {
  Simulation simulation(scheduler,
                        generate_waiting_parameters(scheduler, CommitLoss::kWholeCommits));
  const auto replicas = write_to_every_replica(simulation);
  lose_requests(simulation.cluster.get_servers(), kGetPartitionDigests.id);
  simulation.cluster.request_membership(replicas[0]->get_server_id(), proto::MEMBERSHIP_DRAINING);
  simulation.cluster.wait_until("the partition moves",
                                [&] { return simulation.cluster.fetch_map().rows[0].is_moving(); });
  ServerNode& target =
      simulation.cluster.get_server(simulation.cluster.fetch_map().rows[0].get_members().back());
  simulation.workload.cover_volumes(OperationKind::kRead);
  std::ranges::for_each(replicas, &Node::lose_power);
  enqueue_block_operation(simulation, OperationKind::kWrite);
  scheduler.run_for(2s);
  std::ranges::for_each(simulation.workload.get_clients(), &Node::lose_power);
  target.crash_process();
  damage_guest_data(simulation, target);
  simulation.remove_faults();
  move_attachment(simulation);
  simulation.workload.cover_volumes(OperationKind::kRead);
  simulation.require_convergence();
}

/// The servers are in the same state, but the write was acknowledged. The old block must not be
/// read. An overwrite ends the wait, and so does an operator, also if no client seals the chunk.
template <CommitLoss kLoss, bool kIsGivenUp = false>
void damage_last_copy_of_lost_write(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_waiting_parameters(scheduler, kLoss));
  const auto [restarted, holder, stale] = lose_acknowledged_write(simulation, kLoss);
  restarted->lose_power();
  std::ranges::for_each(simulation.workload.get_clients(), &Node::lose_power);
  // The holder confirms its commit meanwhile.
  scheduler.run_for(500ms);
  restart_without(simulation, *holder, *restarted);
  damage_guest_data(simulation, *holder);
  holder->start_process();
  require_undecided_write(simulation);
  std::ranges::for_each(simulation.workload.get_clients(), &Node::crash_process);
  if (kIsGivenUp) {
    const DeadServerOperator dead_server_operator(simulation);
    simulation.cluster.wait_until_healthy();
  }
  simulation.workload.remove_faults();
  move_attachment(simulation);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.cluster.wait_until_healthy();
  simulation.require_convergence();
}

/// A write reaches one replica, and the disks fill. Another replica restarts. It must not store the
/// write as unknown, or damage to its only copy would destroy the older block.
template <bool kIsThirdReplicaDown, bool kHasPowerCut = true>
void damage_stray_write_beside_full_replica(Scheduler& scheduler) {
  Parameters parameters = generate_waiting_parameters(scheduler, CommitLoss::kWholeCommits);
  use_smallest_disks(parameters, kReplicaCount);
  // The pending writes exceed the reserve of a disk.
  parameters.workload.region_count = 1;
  parameters.workload.region_blocks = 256;
  parameters.workload.queue_depth = 8;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kRead);
  lose_requests(simulation.cluster.get_servers(), kRelayWrite);
  const auto [holder, restarted, third] = write_to_one_replica(simulation);
  scheduler.run_for(5s);
  std::ranges::for_each(simulation.workload.get_clients(), &Node::lose_power);
  for (ServerNode* server : {holder, restarted, third}) {
    server->set_loss_probability(kWriteBlocks, 0);
    server->set_loss_probability(kRelayWrite, 0);
  }
  simulation.workload.remove_faults();
  Workload::VolumeSlot& filler = fill_disks(simulation, 1.05);
  std::ranges::for_each(simulation.workload.get_clients(), &Node::lose_power);
  kHasPowerCut ? restarted->lose_power() : restarted->crash_process();
  simulation.remove_faults();
  if (kIsThirdReplicaDown) {
    third->crash_process();
  }
  scheduler.run_for(5s);
  move_attachment(simulation);
  enqueue_cover(simulation, OperationKind::kRead);
  scheduler.run_for(10s);
  for (const ListedChunk& chunk : restarted->find_context()->get_store(0).list_damaged_chunks()) {
    require_condition(chunk.key.volume_id == filler.volume_id,
                      "the full replica stores no stray write as unknown");
  }
  std::ranges::for_each(simulation.workload.get_clients(), &Node::crash_process);
  damage_guest_data(simulation, *holder);
  simulation.remove_faults();
  simulation.workload.delete_volume(filler);
  simulation.require_convergence();
}

/// A holder that outlives a power cut of all servers needs no operator, although one stays dead.
void verify_volume_through_its_holder(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, kReplicaCount));
  const auto replicas = write_to_every_replica(simulation);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    std::ranges::for_each(replicas, &Node::lose_power);
    replicas[0]->start_process();
    replicas[1]->start_process();
    simulation.workload.cover_volumes(OperationKind::kRead);
    simulation.workload.cover_volumes(OperationKind::kWrite);
  }
  require_condition(simulation.workload.get_statistics().failure_count == 0, "no operation fails");
  simulation.require_convergence();
}

void give_up_server_after_power_cut(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_low_latency_parameters(
                                       scheduler, scheduler.get_random().choose_value({3, 5})));
  const auto [first, dead, second] = write_to_every_replica(simulation);
  restart_without(simulation, *dead, *first);
  move_attachment(simulation);
  scheduler.run_for(3 * simulation.environment.parameters.monitor.rebuild_delay + 5s);
  require_condition(is_awaited(simulation.cluster.get_operator().execute_request(kGetStatus),
                               fmt::format("server {}", dead->get_server_id())),
                    "the status names the dead server");
  give_up_server(simulation, *dead);
  const Duration start_time = scheduler.get_time();
  simulation.workload.cover_volumes(OperationKind::kRead);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  require_condition(scheduler.get_time() - start_time < 60s, "every volume serves within 60 s");
}

}  // namespace

void run_long_wait(Scheduler& scheduler) {
  scheduler.get_random().choose_value<void (*)(Scheduler&)>(
      {await_last_holder<CommitLoss::kData, false>, await_last_holder<CommitLoss::kData, true>,
       await_last_holder<CommitLoss::kWholeCommits, false>,
       await_last_holder<CommitLoss::kWholeCommits, true>})(scheduler);
}

std::vector<Scenario> list_lost_commit_scenarios() {
  return {
      {"await_server_with_dropped_write", await_last_holder<CommitLoss::kData, false>},
      {"await_disk_with_dropped_write", await_last_holder<CommitLoss::kData, true>},
      {"await_server_with_lost_commit", await_last_holder<CommitLoss::kWholeCommits, false>},
      {"await_disk_with_lost_commit", await_last_holder<CommitLoss::kWholeCommits, true>},
      {"await_wiped_holder_of_dropped_write", await_wiped_holder<CommitLoss::kData>},
      {"await_wiped_holder_of_lost_commit", await_wiped_holder<CommitLoss::kWholeCommits>},
      {"await_refilling_holder", await_refilling_holder},
      {"damage_stray_write_beside_power_cut", damage_stray_write_beside_power_cut},
      {"serve_beside_undecided_writes", serve_beside_undecided_writes},
      {"await_server_after_earlier_stop", await_server_despite_clean_end<FalseProof::kEarlierStop>},
      {"await_server_after_later_stop", await_server_despite_clean_end<FalseProof::kLaterStop>},
      {"await_server_after_later_restart",
       await_server_despite_clean_end<FalseProof::kLaterRestart>},
      {"await_server_after_later_detach", await_server_despite_clean_end<FalseProof::kLaterDetach>},
      {"damage_stray_write_on_target", damage_stray_write_on_target},
      {"damage_last_copy_of_dropped_write", damage_last_copy_of_lost_write<CommitLoss::kData>},
      {"damage_last_copy_of_lost_commit",
       damage_last_copy_of_lost_write<CommitLoss::kWholeCommits>},
      {"give_up_last_copy_of_dropped_write",
       damage_last_copy_of_lost_write<CommitLoss::kData, true>},
      {"give_up_last_copy_of_lost_commit",
       damage_last_copy_of_lost_write<CommitLoss::kWholeCommits, true>},
      {"damage_stray_write_beside_full_replica", damage_stray_write_beside_full_replica<true>},
      {"damage_stray_write_beside_two_full_replicas",
       damage_stray_write_beside_full_replica<false>},
      {"damage_stray_write_beside_absent_replica",
       damage_stray_write_beside_full_replica<true, false>},
      {"await_server_before_finalization", await_server_before_finalization},
      {"await_slow_holder_with_trusted_flushes", await_slow_holder_with_trusted_flushes},
      {"verify_volume_through_its_holder", verify_volume_through_its_holder},
      {"give_up_server_after_power_cut", give_up_server_after_power_cut},
      {"lose_last_commit_of_replicated_write", lose_last_commit_of_replicated_write},
      {"lose_last_commit_behind_heartbeats", lose_last_commit_behind_heartbeats},
      {"tear_last_commit_and_replace_other_holder", tear_last_commit_and_replace_other_holder},
      {"lose_unwitnessed_commit", lose_unwitnessed_commit},
      {"lose_unwitnessed_commit_with_offline_holder", lose_unwitnessed_commit_with_offline_holder},
      {"tear_last_commit_without_other_holder", tear_last_commit_without_other_holder}};
}

}  // namespace kobalt
