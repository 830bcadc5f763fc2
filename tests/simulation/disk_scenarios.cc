// Scenarios in which single disks are late, hang, die, drain or are copied.

#include "protocol/messages/repair_methods.h"
#include "server/disk/partition_bitmap.h"
#include "simulation/disk_damage.h"
#include "simulation/disk_inspector.h"
#include "simulation/disk_steps.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// The only two holders of the latest writes start without one disk each, for longer than the
/// rebuild delay. The disks then appear, perhaps under each other's names.
void start_holders_before_their_disks(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_two_disk_parameters(scheduler, kReplicaCount));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto [first, second, stale] = shuffle_replicas(simulation);
  stale->crash_process();
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const std::size_t late_index = simulation.random.generate_below(2);
  for (ServerNode* server : {first, second}) {
    server->lose_power();
    server->set_disk_missing(late_index, true);
  }
  std::ranges::for_each(simulation.cluster.get_servers(), &Node::start_process);
  enqueue_cover(simulation, OperationKind::kRead);
  scheduler.run_for(simulation.environment.parameters.monitor.rebuild_delay + 8s);
  if (simulation.random.generate_bool(0.5)) {
    first->lose_power();
    first->rename_disks();
  }
  simulation.require_convergence();
}

/// A server with one partition loses both disks for a long time, while another replica is down.
void lose_both_disks_of_last_holder(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, 6);
  parameters.disk_count = 2;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto [holder, destroyed, stale] = shuffle_replicas(simulation);
  stale->crash_process();
  simulation.workload.cover_volumes(OperationKind::kWrite);
  destroyed->retire_node();
  holder->set_disk_conditions({.read_error_probability = 1, .write_error_probability = 1});
  stale->start_process();
  scheduler.run_for(parameters.monitor.rebuild_delay + 10s);
  simulation.require_convergence();
}

/// A hung disk holds up no other, and returns with its operations completing late.
void hang_one_disk(Scheduler& scheduler) {
  Parameters parameters = generate_two_disk_parameters(scheduler, kReplicaCount);
  parameters.monitor.rebuild_delay = 1h;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& server = *shuffle_replicas(simulation)[0];
  const std::uint64_t disk_id = fetch_disk(simulation, server, 0).report().disk_id();
  server.get_disks()[0].get_conditions().is_hung = true;
  simulation.workload.cover_volumes(OperationKind::kWrite);
  wait_for_disk_state(simulation, server, 0, proto::DISK_STATE_OFFLINE);
  require_condition(fetch_disk(simulation, server, 1).state() == proto::DISK_STATE_UP,
                    "the other disk serves");
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.require_convergence();
  require_condition(fetch_disk(simulation, server, 0).report().disk_id() == disk_id,
                    "the disk is not formatted");
}

/// A controller reset drops the disk's flushed writes. Only the running server knows of them.
void lose_cache_of_offline_disk(Scheduler& scheduler) {
  Parameters trusting_parameters = generate_one_partition_parameters(scheduler, kReplicaCount);
  trusting_parameters.server.trusts_flushes = true;
  Simulation simulation(scheduler, trusting_parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto [holder, reset, stale] = shuffle_replicas(simulation);
  stale->crash_process();
  set_separated_from_monitors(simulation, *reset, true);
  scheduler.run_for(1s);
  SimulatedDisk& disk = reset->get_disks().front();
  const SimulatedDisk::Image image = disk.take_snapshot();
  simulation.workload.cover_volumes(OperationKind::kWrite);
  disk.get_conditions().is_hung = true;
  reset->set_disk_missing(0, true);
  scheduler.run_for(simulation.environment.parameters.server.disk_timeout + 4s);
  disk.get_conditions().is_hung = false;
  scheduler.run_for(2s);
  disk.restore_snapshot(image);
  reset->set_disk_missing(0, false);
  scheduler.run_for(6s);
  holder->lose_power();
  simulation.environment.network.reset_connections(reset->get_host());
  std::ranges::for_each(simulation.workload.get_clients(), &Node::crash_process);
  lose_requests(simulation.cluster.get_monitors(), kHeartbeat.id);
  simulation.environment.network.unblock_all_links();
  stale->start_process();
  move_attachment(simulation);
  enqueue_cover(simulation, OperationKind::kRead);
  require_stall(simulation, 25s);
  simulation.require_convergence();
}

void kill_disk(Simulation& simulation, ServerNode& server) {
  simulation.workload.cover_volumes(OperationKind::kWrite);
  server.get_disks()[0].get_conditions().is_hung = true;
  simulation.workload.start_load();
  simulation.cluster.wait_until("the disk is released", [&] {
    const proto::ListedDisk disk = fetch_disk(simulation, server, 0);
    return disk.has_report() && !disk.report().is_registered();
  });
  simulation.workload.stop_load();
  simulation.cluster.wait_until_healthy();
}

void rebuild_dead_disk_on_other_servers(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_two_disk_parameters(scheduler, 5));
  ServerNode& server = *shuffle_replicas(simulation)[0];
  const std::uint32_t own_count = fetch_disk(simulation, server, 1).report().partition_count();
  kill_disk(simulation, server);
  require_condition(fetch_disk(simulation, server, 1).report().partition_count() <= own_count + 2,
                    "the server's other disk keeps its share");
  simulation.require_convergence();
}

void check_refill_in_place(Scheduler& scheduler, bool is_removed) {
  Simulation simulation(scheduler, generate_two_disk_parameters(scheduler, kReplicaCount));
  ServerNode& server = *shuffle_replicas(simulation)[0];
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const std::uint32_t partition_count =
      fetch_disk(simulation, server, 0).report().partition_count();
  server.get_disks()[0].get_conditions().is_hung = true;
  wait_for_disk_state(simulation, server, 0, proto::DISK_STATE_OFFLINE);
  scheduler.run_for(simulation.environment.parameters.monitor.rebuild_delay + 10s);
  require_condition(fetch_disk(simulation, server, 0).report().partition_count() == partition_count,
                    "an offline disk keeps the partitions that no other server can take");
  if (is_removed) {
    set_disk_goal(simulation, server, 0, proto::DISK_GOAL_REMOVE);
  } else {
    // The load starts shortly before the refill.
    scheduler.run_for(44s);
  }
  simulation.workload.start_load();
  simulation.cluster.wait_until("the disk is released", [&] {
    return !fetch_disk(simulation, server, 0).report().is_registered();
  });
  simulation.workload.stop_load();
  // Otherwise the server formats and uses the disk when its fault ends.
  if (is_removed) {
    server.retire_disk(0);
  }
  simulation.require_convergence();
}

void refill_dead_disk_in_place(Scheduler& scheduler) {
  check_refill_in_place(scheduler, /*is_removed=*/true);
}

void refill_dead_disk_without_operator(Scheduler& scheduler) {
  check_refill_in_place(scheduler, /*is_removed=*/false);
}

std::size_t fetch_min_replica_count(Simulation& simulation) {
  return std::ranges::min(simulation.cluster.fetch_map().rows, {},
                          [](const PartitionRow& row) { return row.replicas.size(); })
      .replicas.size();
}

bool has_moving_row(Simulation& simulation) {
  return std::ranges::any_of(simulation.cluster.fetch_map().rows, &PartitionRow::is_moving);
}

void hang_disk(Simulation& simulation, ServerNode& server, std::size_t index) {
  server.get_disks()[index].get_conditions().is_hung = true;
  wait_for_disk_state(simulation, server, index, proto::DISK_STATE_OFFLINE);
}

/// A server crashes after it has left its rows for a refill. A second one then loses a disk.
void lose_disk_in_row_of_two(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_two_disk_parameters(scheduler, kReplicaCount));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto [first, second, third] = shuffle_replicas(simulation);
  scheduler.run_for(5s);
  // The survivors cannot merge, so the refill cannot end before the crash.
  lose_requests(simulation.cluster.get_servers(), kGetPartitionDigests.id);
  lose_requests(simulation.cluster.get_servers(), kComparePartition.id);
  hang_disk(simulation, *first, 0);
  simulation.cluster.wait_until("the refill starts", [&] { return has_moving_row(simulation); });
  first->crash_process();
  std::ranges::for_each(simulation.cluster.get_servers(), &Node::clear_loss_probabilities);
  simulation.cluster.wait_until("a row has two replicas",
                                [&] { return fetch_min_replica_count(simulation) == 2; });
  hang_disk(simulation, *second, 0);
  scheduler.run_for(simulation.environment.parameters.monitor.rebuild_delay + 70s);
  require_condition(fetch_min_replica_count(simulation) == 2, "no row has a single replica");
  simulation.require_convergence();
}

/// One partition of an offline disk has a lost block, so the disk cannot be released.
void postpone_refill_beside_lost_block(Scheduler& scheduler) {
  Parameters parameters = generate_two_disk_parameters(scheduler, kReplicaCount);
  parameters.workload.region_count = 1;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.workload.detach_volume(get_first_volume(simulation));
  simulation.cluster.run_scrub();
  scheduler.run_for(5s);
  simulation.workload.get_statistics().is_corruption_possible = true;
  ServerNode& server = *shuffle_replicas(simulation)[0];
  std::size_t damaged_index = 0;
  for (ServerNode& node : simulation.cluster.get_servers()) {
    for (std::size_t index = 0; index < parameters.disk_count; ++index) {
      if (flip_bits(node.get_disks()[index], parameters, simulation.random, FlipTarget::kGuestData,
                    1) > 0 &&
          &node == &server) {
        damaged_index = index;
      }
    }
  }
  require_condition(simulation.cluster.run_scrub().unrepaired_blocks() > 0, "blocks are lost");
  hang_disk(simulation, server, damaged_index);
  scheduler.run_for(parameters.monitor.rebuild_delay + 70s);
  require_condition(fetch_min_replica_count(simulation) == kReplicaCount,
                    "the server leaves no row while it could not join again");
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.require_convergence();
}

/// Two outages of one server's disks overlap. Only together do they exceed the delay of a refill.
void overlap_short_disk_outages(Scheduler& scheduler) {
  Parameters parameters = generate_two_disk_parameters(scheduler, kReplicaCount);
  parameters.disk_count = 3;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& server = *shuffle_replicas(simulation)[0];
  const std::uint64_t disk_id = fetch_disk(simulation, server, 1).report().disk_id();
  const Duration start_time = scheduler.get_time();
  const auto run_until = [&](Duration elapsed) {
    scheduler.run_for(start_time + elapsed - scheduler.get_time());
  };
  server.get_disks()[0].get_conditions().is_hung = true;
  run_until(35s);
  server.get_disks()[1].get_conditions().is_hung = true;
  run_until(52s);
  server.get_disks()[0].get_conditions().is_hung = false;
  run_until(87s);
  simulation.require_convergence();
  require_condition(fetch_disk(simulation, server, 1).report().disk_id() == disk_id,
                    "the disk is not formatted");
}

/// Both survivors report complete copies, but cannot compare them, so either may lack a write.
void refill_before_survivors_merge(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, kReplicaCount));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  scheduler.run_for(1s);
  lose_requests(simulation.cluster.get_servers(), kGetPartitionDigests.id);
  lose_requests(simulation.cluster.get_servers(), kComparePartition.id);
  ServerNode* wiped = shuffle_replicas(simulation)[0];
  wiped->lose_power();
  wiped->wipe_disks();
  wiped->start_process();
  scheduler.run_for(10s);
  require_condition(simulation.cluster.fetch_map().rows[0].replicas.size() == kReplicaCount,
                    "the lost replica stays until the survivors have merged");
  simulation.require_convergence();
}

/// Accepting the loss of partition 0 makes server 1 give up its disks, so it starts an empty copy
/// of partition 1 as well. That copy must not vote before it has merged from both other replicas.
void accept_loss_beside_failed_replica(Scheduler& scheduler) {
  Parameters parameters = generate_two_disk_parameters(scheduler, kReplicaCount);
  parameters.monitor.partition_count = 2;
  parameters.workload.region_count = 8;
  Simulation simulation(scheduler, parameters);
  Cluster& cluster = simulation.cluster;
  simulation.workload.cover_volumes(OperationKind::kRead);
  scheduler.run_for(1s);
  const auto wipe_partition = [&](ServerNode& server, PartitionId partition_id) {
    server.lose_power();
    for (SimulatedDisk& disk : server.get_disks()) {
      const DiskInspector inspector(parameters, disk.take_snapshot());
      proto::DiskRecord record;
      record.ParseFromString(std::string(inspector.get_store().get_owner_record()));
      if (contains_partition(record.partitions(), partition_id)) {
        disk.wipe_contents();
      }
    }
    server.start_process();
  };
  for (ServerNode& server : cluster.get_servers()) {
    wipe_partition(server, 0);
  }
  scheduler.run_for(5s);
  lose_requests(cluster.get_servers(), kFetchBlocks.id);
  cluster.get_server(3).set_loss_probability(kWriteBlocks, 1);
  enqueue_cover(simulation, OperationKind::kWrite);
  scheduler.run_for(2s);
  wipe_partition(cluster.get_server(1), 1);
  scheduler.run_for(5s);
  accept_loss(simulation);
  discard_abandoned_copies(simulation);
  scheduler.run_for(5s);
  cluster.get_server(2).crash_process();
  enqueue_cover(simulation, OperationKind::kRead);
  scheduler.run_for(10s);
  simulation.require_convergence();
}

/// Runs until `bitmap` of the disk's durable record has a partition.
void run_until_record(Simulation& simulation, const SimulatedDisk& disk,
                      const std::string& (proto::DiskRecord::*bitmap)() const) {
  const Duration deadline = simulation.scheduler.get_time() + 30s;
  proto::DiskRecord record;
  std::uint64_t flush_count = 0;
  Duration flush_end_time{};
  while (!has_any_partition((record.*bitmap)())) {
    simulation.scheduler.run_for(50us);
    const Duration now = simulation.scheduler.get_time();
    require_condition(now < deadline, "partitions move between disks");
    if (disk.get_counters().flush_count != flush_count) {
      flush_count = disk.get_counters().flush_count;
      flush_end_time = now + simulation.environment.parameters.disk.maximum_latency;
    }
    if (now <= flush_end_time) {
      const DiskInspector inspector(simulation.environment.parameters, disk.take_snapshot());
      record.ParseFromString(std::string(inspector.get_store().get_owner_record()));
    }
  }
}

/// The server that moves partitions between its disks is the only one that keeps every write.
void drain_disk_under_writes(Scheduler& scheduler) {
  Parameters parameters = generate_two_disk_parameters(scheduler, kReplicaCount);
  parameters.workload.region_blocks = 128;
  parameters.workload.write_probability = 1;
  Simulation simulation(scheduler, parameters);
  const auto [mover, holder, stale] = shuffle_replicas(simulation);
  simulation.workload.cover_volumes(OperationKind::kRead);
  lose_requests(simulation.cluster.get_servers(), kFetchBlocks.id);
  stale->set_loss_probability(kWriteBlocks, 1);
  set_disk_goal(simulation, *mover, 0, proto::DISK_GOAL_DRAIN);
  const SimulatedDisk& target = mover->get_disks()[1];
  run_until_record(simulation, target, &proto::DiskRecord::garbage_partitions);
  for (int step = 0; step < 20; ++step) {
    simulation.workload.enqueue_bursts();
    scheduler.run_for(1ms);
  }
  simulation.workload.wait_until_idle();
  holder->crash_process();
  simulation.workload.cover_volumes(OperationKind::kRead);
  simulation.require_convergence();
}

/// Writes arrive after the last comparison of the two disks, while the source stores its record.
void write_while_local_move_commits(Scheduler& scheduler) {
  Parameters parameters = generate_two_disk_parameters(scheduler, kReplicaCount);
  parameters.monitor.partition_count = 1;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto [mover, holder, stale] = shuffle_replicas(simulation);
  scheduler.run_for(1s);
  lose_requests(simulation.cluster.get_servers(), kFetchBlocks.id);
  stale->set_loss_probability(kWriteBlocks, 1);
  const Disk& source = mover->find_context()->partitions.get_disk(0);
  slow_down_disks(simulation, *mover, 15ms);
  set_disk_goal(simulation, *mover, source.get_index(), proto::DISK_GOAL_DRAIN);
  require_condition(scheduler.run_until([&] {
    return has_any_partition(source.get_record().outgoing_partitions());
  }),
                    "the partition moves between disks");
  set_separated(simulation, *stale, *get_first_volume(simulation).current_node, true);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  holder->crash_process();
  simulation.environment.network.reset_connections(stale->get_host());
  simulation.environment.network.unblock_all_links();
  simulation.workload.cover_volumes(OperationKind::kRead);
  simulation.require_convergence();
}

/// Returns parameters with one partition, and too few blocks for read errors to close a disk.
Parameters generate_unreadable_move_parameters(Scheduler& scheduler) {
  Parameters parameters = generate_two_disk_parameters(scheduler, kReplicaCount);
  parameters.monitor.partition_count = 1;
  parameters.workload.region_count = 1;
  parameters.workload.region_blocks = 4;
  return parameters;
}

/// Makes all guest data on the disk of the only partition unreadable. Returns that disk's index.
std::size_t make_data_unreadable(Simulation& simulation, ServerNode& server) {
  const std::size_t index = server.find_context()->partitions.get_disk(0).get_index();
  SimulatedDisk& disk = server.get_disks()[index];
  simulation.workload.get_statistics().is_corruption_possible = true;
  disk.get_conditions().is_unreadable = [&disk](std::uint64_t offset_bytes) {
    const SimulatedDisk::Image image = disk.take_snapshot();
    const auto block = image.find(offset_bytes);
    return block != image.end() && !block->second.visible.empty() &&
           VolumeChecker::is_payload(block->second.visible.get_span());
  };
  return index;
}

std::size_t drain_unreadable_disk(Simulation& simulation, ServerNode& server) {
  const std::size_t index = make_data_unreadable(simulation, server);
  set_disk_goal(simulation, server, index, proto::DISK_GOAL_DRAIN);
  return index;
}

/// Writes the volume, and restarts the servers so that they have no block in memory.
void write_and_empty_caches(Simulation& simulation) {
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.scheduler.run_for(1s);
  for (ServerNode& server : simulation.cluster.get_servers()) {
    server.crash_process();
    server.start_process();
  }
  simulation.scheduler.run_for(5s);
}

/// Every replica should move blocks to its other disk while none can read them.
void move_blocks_during_read_errors(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_unreadable_move_parameters(scheduler));
  write_and_empty_caches(simulation);
  for (ServerNode& server : simulation.cluster.get_servers()) {
    drain_unreadable_disk(simulation, server);
  }
  scheduler.run_for(20s);
  for (ServerNode& server : simulation.cluster.get_servers()) {
    server.set_disk_conditions(simulation.environment.parameters.disk);
  }
  scheduler.run_for(20s);
  simulation.workload.cover_volumes(OperationKind::kRead);
  simulation.require_convergence();
}

/// No repair lasts on the source, so the move takes the blocks from another replica.
void drain_disk_that_returns_no_data(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_unreadable_move_parameters(scheduler));
  write_and_empty_caches(simulation);
  ServerNode& server = *shuffle_replicas(simulation)[0];
  const std::size_t source_index = drain_unreadable_disk(simulation, server);
  simulation.cluster.wait_until("the partition has moved", [&] {
    const Disk* disk = server.find_context()->assignment.find_disk(0);
    return disk != nullptr && disk->get_index() != source_index;
  });
  simulation.require_convergence();
}

/// The blocks that no running member can read must not prolong the pass in which the copy does not
/// vote.
void move_unreadable_blocks_beside_silent_member(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_unreadable_move_parameters(scheduler));
  write_and_empty_caches(simulation);
  const auto [mover, holder, silent] = shuffle_replicas(simulation);
  const DiskAssignment& assignment = mover->find_context()->assignment;
  make_data_unreadable(simulation, *holder);
  drain_unreadable_disk(simulation, *mover);
  require_condition(scheduler.run_until([&] { return !assignment.can_begin_move(); }),
                    "the move begins");
  silent->set_paused(true);
  require_condition(scheduler.run_until([&] { return !assignment.is_writable(0); }, 10min),
                    "the partition stops voting");
  require_condition(scheduler.run_until([&] { return assignment.is_writable(0); }, 500ms),
                    "the partition accepts writes again");
  silent->set_paused(false);
  for (ServerNode* server : {mover, holder}) {
    server->set_disk_conditions(simulation.environment.parameters.disk);
  }
  simulation.require_convergence();
}

/// The target hangs in the last pass, while the moving copy is needed for the only quorum.
void hang_target_of_locked_local_move(Scheduler& scheduler) {
  Parameters parameters = generate_two_disk_parameters(scheduler, kReplicaCount);
  parameters.monitor.partition_count = 1;
  parameters.server.disk_timeout = 15s;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto [mover, holder, absent] = shuffle_replicas(simulation);
  scheduler.run_for(1s);
  const ReplicaContext& context = *mover->find_context();
  const std::size_t source_index = context.partitions.get_disk(0).get_index();
  slow_down_disks(simulation, *mover, 5ms);
  set_disk_goal(simulation, *mover, source_index, proto::DISK_GOAL_DRAIN);
  const auto is_locked = [&] { return !context.assignment.is_writable(0); };
  DiskConditions& conditions = mover->get_disks()[1 - source_index].get_conditions();
  // Writes during the earlier passes leave work for the last one.
  simulation.workload.start_load();
  require_condition(scheduler.run_until(is_locked), "the partition stops voting");
  simulation.workload.stop_load();
  conditions.is_hung = true;
  absent->crash_process();
  scheduler.run_for(1500ms);
  require_condition(!is_locked(), "the partition accepts writes again");
  conditions.is_hung = false;
  simulation.require_convergence();
}

/// Cuts the power while the source has given up partitions that the target may not list yet.
void cut_power_during_local_move(Scheduler& scheduler) {
  Parameters parameters = generate_two_disk_parameters(scheduler, kReplicaCount);
  // A draining disk that is absent for longer is rebuilt from the other replicas.
  parameters.monitor.failure_timeout = 10s;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  scheduler.run_for(1s);
  simulation.cluster.run_scrub();
  ServerNode& server = *shuffle_replicas(simulation)[0];
  const std::size_t source_index = simulation.random.generate_below(2);
  set_disk_goal(simulation, server, source_index, proto::DISK_GOAL_DRAIN);
  run_until_record(simulation, server.get_disks()[source_index],
                   &proto::DiskRecord::outgoing_partitions);
  scheduler.run_for(simulation.random.choose_value<Duration>({0ms, 0ms, 1ms, 5ms}));
  server.lose_power();
  lose_requests(simulation.cluster.get_servers(), kFetchBlocks.id);
  const std::size_t late_index = simulation.random.generate_below(2);
  server.set_disk_missing(late_index, simulation.random.generate_bool(0.5));
  server.start_process();
  scheduler.run_for(500ms);
  server.set_disk_missing(late_index, false);
  // No block can be fetched, so this requires that none was lost.
  wait_for_disk_state(simulation, server, source_index, proto::DISK_STATE_DRAINED);
  simulation.cluster.wait_until_healthy();
  set_disk_goal(simulation, server, source_index, proto::DISK_GOAL_USE);
  simulation.cluster.wait_until("the disk has its share again", [&] {
    return fetch_disk(simulation, server, source_index).report().partition_count() >= 6;
  });
  simulation.require_convergence();
}

void start_server_from_copied_disks(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_two_disk_parameters(scheduler, kReplicaCount));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& original = *shuffle_replicas(simulation)[0];
  scheduler.run_for(5s);
  const auto require_original_address = [&] {
    scheduler.run_for(5s);
    require_condition(simulation.cluster.fetch_map().servers.at(original.get_server_id()).address ==
                          original.get_address(),
                      "the copy does not register");
  };
  {
    const std::unique_ptr<ServerNode> clone = original.clone_machine();
    clone->start_process();
    require_original_address();
    // The disks might be the original's, through a second port.
    require_condition(clone->get_disks()[0].get_counters().write_count == 0,
                      "no disk is written while the original runs");
    original.lose_power();
    require_original_address();
  }
  simulation.require_convergence();
}

void take_over_disks(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, kReplicaCount));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& original = *shuffle_replicas(simulation)[0];
  const Incarnation incarnation = original.find_context()->incarnation;
  const bool is_clean_stop = simulation.random.generate_bool(0.3);
  is_clean_stop ? original.stop_cleanly() : original.set_paused(true);
  scheduler.run_for(20s);
  const std::unique_ptr<ServerNode> successor = original.clone_machine();
  successor->set_takeover_incarnation(incarnation - 1);
  if (!is_clean_stop) {
    successor->start_process();
    scheduler.run_for(20s);
    require_condition(
        !successor->is_running() && successor->get_disks()[0].get_counters().write_count == 0,
        "an unconfirmed takeover writes nothing");
    successor->set_takeover_incarnation(incarnation);
  }
  original.retire_node();
  successor->start_process();
  simulation.cluster.wait_until("the successor serves",
                                [&] { return successor->find_context() != nullptr; });
  simulation.workload.cover_volumes(OperationKind::kRead);
}

/// After its clean stop the server opens its disks again, and hangs before it registers. The
/// successor asks a new leader.
void refuse_takeover_of_reopened_disks(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, kReplicaCount));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& original = *shuffle_replicas(simulation)[0];
  const Incarnation incarnation = original.find_context()->incarnation;
  original.stop_cleanly();
  scheduler.run_for(20s);
  const DiskCounters& counters = original.get_disks()[0].get_counters();
  const std::uint64_t write_count = counters.write_count;
  original.start_process();
  require_condition(scheduler.run_until([&] { return counters.write_count > write_count; }),
                    "the original writes to its disk again");
  original.set_paused(true);
  std::ranges::for_each(simulation.cluster.get_monitors(), &Node::crash_process);
  std::ranges::for_each(simulation.cluster.get_monitors(), &Node::start_process);
  const std::unique_ptr<ServerNode> successor = original.clone_machine();
  successor->set_takeover_incarnation(0);
  successor->start_process();
  scheduler.run_for(30s);
  require_condition(
      !successor->is_running() && successor->get_disks()[0].get_counters().write_count == 0,
      "a new leader allows no unconfirmed takeover");
  original.retire_node();
  successor->set_takeover_incarnation(incarnation);
  successor->start_process();
  simulation.cluster.wait_until("the successor serves",
                                [&] { return successor->find_context() != nullptr; });
  simulation.workload.cover_volumes(OperationKind::kRead);
}

/// The copy's disk has been replaced and released since, and the original is down.
void start_copy_of_released_disk(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, kReplicaCount));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& original = *shuffle_replicas(simulation)[0];
  const std::unique_ptr<ServerNode> copy = original.clone_machine();
  original.lose_power();
  original.wipe_disks();
  simulation.require_convergence();
  original.lose_power();
  copy->start_process();
  scheduler.run_for(15s);
  require_condition(copy->find_context() == nullptr, "the copy does not register");
  copy->retire_node();
  simulation.require_convergence();
}

/// Every server starts from an old image, which is corrected while the server runs.
void restore_corrected_disks(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, kReplicaCount));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto replicas = shuffle_replicas(simulation);
  std::array<SimulatedDisk::Image, kReplicaCount> images;
  const auto swap_images = [&] {
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      SimulatedDisk& disk = replicas.at(index)->get_disks().front();
      disk.restore_snapshot(std::exchange(images.at(index), disk.take_snapshot()));
    }
  };
  std::ranges::transform(replicas, images.begin(), [](ServerNode* server) {
    return server->get_disks().front().take_snapshot();
  });
  simulation.workload.cover_volumes(OperationKind::kWrite);
  scheduler.run_for(5s);
  std::ranges::for_each(replicas, &Node::lose_power);
  swap_images();
  std::ranges::for_each(replicas, &Node::start_process);
  scheduler.run_for(15s);
  // No probe may be writing to the old image.
  for (ServerNode* server : replicas) {
    server->set_disk_missing(0, true);
  }
  scheduler.run_for(1s);
  swap_images();
  simulation.require_convergence();
}

/// A blank machine is started with a server's id, and again while that server is down.
void start_blank_machine_with_used_id(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, kReplicaCount));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& original = *shuffle_replicas(simulation)[0];
  const std::unique_ptr<ServerNode> duplicate = original.clone_machine();
  duplicate->wipe_disks();
  duplicate->start_process();
  scheduler.run_for(5s);
  original.lose_power();
  scheduler.run_for(5s);
  duplicate->start_process();
  scheduler.run_for(5s);
  require_condition(!duplicate->is_running(), "the blank machine is refused");
  duplicate->retire_node();
  simulation.require_convergence();
}

/// The path of a dead disk leads to a disk of another server, and then to the server's other one.
void keep_refused_disk_unchanged(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_two_disk_parameters(scheduler, kReplicaCount));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto replicas = shuffle_replicas(simulation);
  ServerNode& server = *replicas[0];
  SimulatedDisk& disk = server.get_disks()[0];
  server.lose_power();
  server.set_disk_missing(0, true);
  server.start_process();
  simulation.cluster.wait_until("the server serves",
                                [&] { return server.find_context() != nullptr; });
  server.set_disk_missing(0, false);
  const SimulatedDisk::Image original = disk.take_snapshot();
  const std::uint64_t write_count = disk.get_counters().write_count;
  for (ServerNode* owner : {replicas[1], &server}) {
    disk.restore_snapshot(owner->get_disks()[1].take_snapshot());
    scheduler.run_for(6s);
    require_condition(disk.get_counters().write_count == write_count, "the disk is not written");
  }
  disk.restore_snapshot(original);
  simulation.require_convergence();
}

/// A device has size 0 for longer than the failure timeout.
void start_before_device_has_size(Scheduler& scheduler) {
  Parameters parameters = generate_two_disk_parameters(scheduler, kReplicaCount);
  parameters.monitor.rebuild_delay = 1h;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& server = *shuffle_replicas(simulation)[0];
  const std::uint64_t disk_id = fetch_disk(simulation, server, 0).report().disk_id();
  server.lose_power();
  server.get_disks()[0].set_size_bytes(0);
  server.start_process();
  scheduler.run_for(20s);
  server.get_disks()[0].set_size_bytes(parameters.disk_size_bytes);
  simulation.require_convergence();
  require_condition(fetch_disk(simulation, server, 0).report().disk_id() == disk_id,
                    "the disk is not formatted");
}

void keep_incarnation_with_unwritable_disk(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_two_disk_parameters(scheduler, kReplicaCount));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& server = *shuffle_replicas(simulation)[0];
  SimulatedDisk& disk = server.get_disks()[0];
  server.lose_power();
  disk.wipe_contents();
  disk.get_conditions().write_error_probability = 1;
  server.start_process();
  // A failed write stores some of its sectors.
  const auto keep_blank = [&](Duration duration) {
    for (Duration time{}; time < duration; time += 100ms) {
      scheduler.run_for(100ms);
      disk.wipe_contents();
    }
  };
  const auto fetch_incarnation = [&] {
    return simulation.cluster.fetch_map().servers.at(server.get_server_id()).incarnation;
  };
  keep_blank(30s);
  const Incarnation incarnation = fetch_incarnation();
  keep_blank(20s);
  require_condition(fetch_incarnation() == incarnation, "a failed format starts no incarnation");
  server.lose_power();
  disk.wipe_contents();
  simulation.require_convergence();
}

/// Another program may own a disk that cannot be searched for signatures.
void fail_signature_search(Scheduler& scheduler) {
  Result<DeviceSignatures> signatures;
  Parameters parameters = generate_one_partition_parameters(scheduler, kReplicaCount);
  parameters.server.find_signatures = [&](const std::string& /*path*/) { return signatures; };
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& server = *shuffle_replicas(simulation)[0];
  server.lose_power();
  const DiskCounters& counters = server.get_disks().front().get_counters();
  const std::uint64_t write_count = counters.write_count;
  signatures = make_error(ErrorCode::kIoError, "injected failure of the search");
  server.start_process();
  scheduler.run_for(10s);
  require_condition(counters.write_count == write_count, "the disk is not written");
  signatures = DeviceSignatures();
  simulation.require_convergence();
}

void drain_slow_disk(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_two_disk_parameters(scheduler, 5));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto set_slow = [&](ServerNode& server, bool is_slow) {
    server.get_disks()[0].get_conditions().time_per_operation = is_slow ? 50ms : 0ms;
  };
  const auto replicas = shuffle_replicas(simulation);
  for (ServerNode* server : replicas) {
    set_slow(*server, true);
  }
  scheduler.run_for(25s);
  for (ServerNode* server : replicas) {
    require_condition(fetch_disk(simulation, *server, 0).state() == proto::DISK_STATE_SLOW,
                      "many slow disks are named, and none is drained");
  }
  set_slow(*replicas[1], false);
  set_slow(*replicas[2], false);
  wait_for_disk_state(simulation, *replicas[0], 0, proto::DISK_STATE_DRAINED);
  wait_for_disk_state(simulation, *replicas[1], 0, proto::DISK_STATE_UP);
  simulation.require_convergence();
}

/// As on busy cores, the disk appears slow every few seconds, but not for most of the time.
void keep_occasionally_slow_disk(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_two_disk_parameters(scheduler, 5));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& server = *shuffle_replicas(simulation)[0];
  for (int period = 0; period < 8; ++period) {
    server.get_disks()[0].get_conditions().time_per_operation = 50ms;
    scheduler.run_for(1s);
    server.get_disks()[0].get_conditions().time_per_operation = 0ms;
    scheduler.run_for(4s);
    require_condition(fetch_disk(simulation, server, 0).state() == proto::DISK_STATE_UP,
                      "the disk is neither called slow nor drained");
  }
  simulation.require_convergence();
}

/// The link is down for 80% of the time, and never for as long as the rebuild delay.
void replace_flapping_server(Scheduler& scheduler) {
  Parameters parameters = generate_two_disk_parameters(scheduler, 4);
  parameters.monitor.rebuild_delay = 10s;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& server = *shuffle_replicas(simulation)[0];
  for (int period = 0; period < 14; ++period) {
    set_separated_from_monitors(simulation, server, true);
    scheduler.run_for(4s);
    set_separated_from_monitors(simulation, server, false);
    scheduler.run_for(1s);
  }
  require_condition(simulation.cluster.fetch_map().servers.at(server.get_server_id()).weight == 0,
                    "the server is replaced, and has not rejoined");
  simulation.require_convergence();
}

}  // namespace

std::vector<Scenario> list_disk_scenarios() {
  return {
      {"start_holders_before_their_disks", start_holders_before_their_disks},
      {"lose_both_disks_of_last_holder", lose_both_disks_of_last_holder},
      {"hang_one_disk", hang_one_disk},
      {"lose_cache_of_offline_disk", lose_cache_of_offline_disk},
      {"rebuild_dead_disk_on_other_servers", rebuild_dead_disk_on_other_servers},
      {"refill_dead_disk_in_place", refill_dead_disk_in_place},
      {"refill_dead_disk_without_operator", refill_dead_disk_without_operator},
      {"lose_disk_in_row_of_two", lose_disk_in_row_of_two},
      {"postpone_refill_beside_lost_block", postpone_refill_beside_lost_block},
      {"overlap_short_disk_outages", overlap_short_disk_outages},
      {"refill_before_survivors_merge", refill_before_survivors_merge},
      {"accept_loss_beside_failed_replica", accept_loss_beside_failed_replica},
      {"drain_disk_under_writes", drain_disk_under_writes},
      {"write_while_local_move_commits", write_while_local_move_commits},
      {"move_unreadable_blocks_beside_silent_member", move_unreadable_blocks_beside_silent_member},
      {"hang_target_of_locked_local_move", hang_target_of_locked_local_move},
      {"move_blocks_during_read_errors", move_blocks_during_read_errors},
      {"drain_disk_that_returns_no_data", drain_disk_that_returns_no_data},
      {"cut_power_during_local_move", cut_power_during_local_move},
      {"start_server_from_copied_disks", start_server_from_copied_disks},
      {"take_over_disks", take_over_disks},
      {"refuse_takeover_of_reopened_disks", refuse_takeover_of_reopened_disks},
      {"start_copy_of_released_disk", start_copy_of_released_disk},
      {"restore_corrected_disks", restore_corrected_disks},
      {"start_blank_machine_with_used_id", start_blank_machine_with_used_id},
      {"keep_refused_disk_unchanged", keep_refused_disk_unchanged},
      {"start_before_device_has_size", start_before_device_has_size},
      {"keep_incarnation_with_unwritable_disk", keep_incarnation_with_unwritable_disk},
      {"fail_signature_search", fail_signature_search},
      {"drain_slow_disk", drain_slow_disk},
      {"keep_occasionally_slow_disk", keep_occasionally_slow_disk},
      {"replace_flapping_server", replace_flapping_server}};
}

}  // namespace kobalt
