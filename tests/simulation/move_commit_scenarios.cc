// Scenarios around the commit of a move (rules R5 and R9).
#include <algorithm>

#include "protocol/messages/block_messages.h"
#include "protocol/messages/forwarding_methods.h"
#include "protocol/messages/monitor_methods.h"
#include "protocol/messages/repair_methods.h"
#include "simulation/disk_inspector.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// The monitors keep a silent server's last report for a long time.
Parameters generate_move_parameters(Scheduler& scheduler, std::size_t server_count) {
  Parameters parameters = generate_one_partition_parameters(scheduler, server_count);
  parameters.monitor.failure_timeout = 30s;
  parameters.monitor.rebuild_delay = 60s;
  return parameters;
}

PartitionRow fetch_row(Simulation& simulation) {
  return simulation.cluster.fetch_map().rows.front();
}

void drain_server(Simulation& simulation, const ServerNode& server) {
  simulation.cluster.request_membership(server.get_server_id(), proto::MEMBERSHIP_DRAINING);
}

PartitionRow wait_until_moving(Simulation& simulation) {
  PartitionRow row;
  simulation.cluster.wait_until("the move has begun", [&] {
    row = fetch_row(simulation);
    return row.is_moving();
  });
  return row;
}

/// Requires that reads wait while only `stale` runs, whichever replica the client prefers.
void require_no_read_from(Simulation& simulation, const ServerNode& stale) {
  const auto set_others_paused = [&](bool is_paused) {
    for (ServerNode& server : simulation.cluster.get_servers()) {
      server.set_paused(is_paused && &server != &stale);
    }
  };
  // The writes that `stale` has not answered fail.
  simulation.environment.network.reset_connections(stale.get_host());
  for (int round = 0; round < 12; ++round) {
    for (int count = 0; count < 8; ++count) {
      simulation.workload.cover_volumes(OperationKind::kRead);
    }
    simulation.scheduler.run_for(300ms);
    set_others_paused(true);
    enqueue_cover(simulation, OperationKind::kRead);
    require_stall(simulation, 100ms);
    set_others_paused(false);
  }
}

void lose_writes(ServerNode& server) {
  for (const MethodId method_id : {kWriteBlocks, kRelayWrite, kAwaitWrite}) {
    server.set_loss_probability(method_id, 1);
  }
}

void require_no_commit(Simulation& simulation, const ServerNode& leaving_server) {
  simulation.scheduler.run_for(4s);
  require_condition(fetch_row(simulation).replicas.contains(leaving_server.get_server_id()),
                    "the move is not committed");
}

void write_between_synchronization_and_commit(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_move_parameters(scheduler, 6));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  lose_requests(simulation.cluster.get_monitors(), kHeartbeat.id);
  const auto replicas = shuffle_replicas(simulation);
  for (const ServerNode* server : replicas) {
    drain_server(simulation, *server);
  }
  const PartitionRow row = wait_until_moving(simulation);
  // The target synchronizes. Writes then reach a majority of the replicas, but not of the target.
  scheduler.run_for(1s);
  const auto retained = std::ranges::find_first_of(row.target, row.replicas);
  for (const ServerId server_id : row.target) {
    if (retained == row.target.end() || server_id != *retained) {
      lose_writes(simulation.cluster.get_server(server_id));
    }
  }
  lose_requests(simulation.cluster.get_servers(), kComparePartition.id);
  enqueue_cover(simulation, OperationKind::kWrite);
  require_stall(simulation, 500ms);
  get_first_volume(simulation).current_node->crash_process();
  simulation.environment.network.reset_connections(
      get_first_volume(simulation).current_node->get_host());
  std::ranges::for_each(simulation.cluster.get_monitors(), &Node::clear_loss_probabilities);
  scheduler.run_for(3s);
  simulation.require_convergence();
}

/// The new replica has missed a write, and has the member index of one that was current (rule R8).
void read_from_stale_target_after_commit(Scheduler& scheduler) {
  Parameters parameters = generate_move_parameters(scheduler, 4);
  parameters.monitor.lease_duration = 3s;
  parameters.workload.queue_depth = 8;
  Simulation simulation(scheduler, parameters);
  establish_current_replicas(simulation);
  lose_requests(simulation.cluster.get_monitors(), kHeartbeat.id);
  const ServerNode& leaving = *shuffle_replicas(simulation)[0];
  drain_server(simulation, leaving);
  const PartitionRow row = wait_until_moving(simulation);
  scheduler.run_for(1s);
  lose_writes(simulation.cluster.get_server(row.get_members().back()));
  lose_requests(simulation.cluster.get_servers(), kFetchBlocks.id);
  // A target that knows of the missed write would hold the commit back.
  lose_requests(simulation.cluster.get_servers(), kHintRepair.id);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  std::ranges::for_each(simulation.cluster.get_monitors(), &Node::clear_loss_probabilities);
  wait_until_replaced(simulation, leaving);
  for (int round = 0; round < 64; ++round) {
    enqueue_cover(simulation, OperationKind::kRead);
  }
  simulation.workload.wait_until_idle();
  require_no_read_from(simulation, simulation.cluster.get_server(row.get_members().back()));
  simulation.require_convergence();
}

/// Neither a comparison of digests nor the return of a chunk to a thread makes it current (rule
/// R8).
template <std::size_t kHelperThreadCount>
void read_from_replica_that_missed_writes(Scheduler& scheduler) {
  Parameters parameters = generate_move_parameters(scheduler, 3);
  parameters.monitor.lease_duration = 3s;
  parameters.helper_thread_count = kHelperThreadCount;
  Simulation simulation(scheduler, parameters);
  for (int round = 0; round < 8; ++round) {
    establish_current_replicas(simulation);
  }
  ServerNode& stale = *shuffle_replicas(simulation)[0];
  lose_requests(simulation.cluster.get_servers(), kFetchBlocks.id);
  lose_writes(stale);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  require_no_read_from(simulation, stale);
  simulation.require_convergence();
}

/// The survivors stay current across the begin and the commit of a rebuild (rule R8).
void read_from_one_survivor_after_rebuild(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, 4);
  parameters.monitor.lease_duration = 3s;
  Simulation simulation(scheduler, parameters);
  establish_current_replicas(simulation);
  // A check ends without a late third digest, and the next one follows 64 reads later.
  for (int round = 0; round < 256; ++round) {
    simulation.workload.cover_volumes(OperationKind::kRead);
  }
  const auto [lost, survivor, other_survivor] = shuffle_replicas(simulation);
  lost->crash_process();
  wait_until_replaced(simulation, *lost);
  scheduler.run_for(1s);
  // The refusal of the first read makes the client fetch the new map, and no quorum is left.
  for (ServerNode& server : simulation.cluster.get_servers()) {
    if (&server != survivor && &server != lost) {
      server.set_paused(true);
    }
  }
  const std::uint64_t success_count = simulation.workload.get_statistics().success_count;
  enqueue_cover(simulation, OperationKind::kRead);
  scheduler.run_for(1s);
  require_condition(simulation.workload.get_statistics().success_count > success_count,
                    "one survivor serves reads");
  simulation.require_convergence();
}

void move_without_repair(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_move_parameters(scheduler, 4));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  lose_requests(simulation.cluster.get_servers(), kFetchBlocks.id);
  const ServerNode& leaving = *shuffle_replicas(simulation)[0];
  drain_server(simulation, leaving);
  require_no_commit(simulation, leaving);
  simulation.require_convergence();
}

void move_with_reports_of_earlier_move(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_move_parameters(scheduler, 5));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto [drained, stopped, remaining] = shuffle_replicas(simulation);
  drain_server(simulation, *drained);
  wait_until_replaced(simulation, *drained);
  lose_requests(simulation.cluster.get_monitors(), kHeartbeat.id);
  stopped->stop_cleanly();
  scheduler.run_for(100ms);
  stopped->retire_node();
  simulation.cluster.request_membership(stopped->get_server_id(), proto::MEMBERSHIP_REMOVING);
  require_no_commit(simulation, *stopped);
  simulation.require_convergence();
}

void wipe_synchronized_target(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_move_parameters(scheduler, 4));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto [leaving, silent, remaining] = shuffle_replicas(simulation);
  set_separated_from_monitors(simulation, *silent, true);
  drain_server(simulation, *leaving);
  const PartitionRow row = wait_until_moving(simulation);
  ServerNode& target = simulation.cluster.get_server(row.get_members().back());
  scheduler.run_for(2s);
  // The target registers again, and cannot report that its copy is gone.
  lose_requests(simulation.cluster.get_monitors(), kHeartbeat.id);
  target.lose_power();
  target.get_disks().front().wipe_contents();
  target.start_process();
  scheduler.run_for(1s);
  target.set_paused(true);
  simulation.environment.network.reset_connections(target.get_host());
  std::ranges::for_each(simulation.cluster.get_monitors(), &Node::clear_loss_probabilities);
  set_separated_from_monitors(simulation, *silent, false);
  require_no_commit(simulation, *leaving);
  simulation.require_convergence();
}

/// Two replicas stay intact, so the partition must converge without an operator.
void wipe_replica_and_target(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_move_parameters(scheduler, 5));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  lose_requests(simulation.cluster.get_servers(), kFetchBlocks.id);
  auto replicas = shuffle_replicas(simulation);
  drain_server(simulation, *replicas[0]);
  if (simulation.random.generate_bool(0.5)) {
    drain_server(simulation, *replicas[1]);
    simulation.random.shuffle_elements(replicas);
  }
  const auto [wiped, stale, holder] = replicas;
  const PartitionRow row = wait_until_moving(simulation);
  ServerNode* target = &simulation.cluster.get_server(row.get_members().back());
  // Of the replicas, only `holder` will retain these writes.
  ClientNode& writer = *get_first_volume(simulation).current_node;
  set_separated(simulation, writer, *stale, true);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  writer.crash_process();
  simulation.environment.network.reset_connections(writer.get_host());
  for (ServerNode* server : {wiped, target}) {
    server->lose_power();
    server->get_disks().front().wipe_contents();
    server->start_process();
  }
  simulation.require_convergence();
}

void rebuild_from_recovering_source(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, 4));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto [lost, recovering, remaining] = shuffle_replicas(simulation);
  // `recovering` reaches `lost`, so it may not finish without it, but the merge never succeeds.
  simulation.environment.network.set_host_isolated(lost->get_host(), true);
  set_separated(simulation, *lost, *recovering, false);
  lost->set_loss_probability(kComparePartition.id, 1);
  recovering->set_loss_probability(kComparePartition.id, 1);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  recovering->crash_process();
  recovering->start_process();
  wait_until_moving(simulation);
  require_no_commit(simulation, *lost);
  simulation.require_convergence();
}

std::vector<Digest> read_chunk_digests(const Parameters& parameters, ServerNode& server) {
  DiskInspector inspector(parameters, server.get_disks().front().take_snapshot());
  const auto lists = inspector.get_open_result().and_then([&] { return inspector.list_chunks(); });
  require_condition(lists.has_value(), "the disk can be listed");
  std::vector<Digest> digests;
  std::ranges::transform(lists->front(), std::back_inserter(digests), &ChunkSummary::digest);
  return digests;
}

/// The merges from both sources divide the chunks, but must still take all that the fresh one has.
void merge_from_fresh_and_stale_source(Scheduler& scheduler) {
  Parameters parameters = generate_move_parameters(scheduler, 3);
  parameters.server.comparison_interval = 1h;
  parameters.workload.queue_depth = 64;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto [fresh, stale, restarted] = shuffle_replicas(simulation);
  restarted->crash_process();
  simulation.workload.cover_volumes(OperationKind::kWrite);
  set_separated(simulation, *fresh, *stale, true);
  lose_writes(*stale);
  enqueue_cover(simulation, OperationKind::kWrite);
  scheduler.run_for(500ms);
  get_first_volume(simulation).current_node->crash_process();
  restarted->start_process();
  scheduler.run_for(1s);
  require_condition(
      read_chunk_digests(parameters, *restarted) == read_chunk_digests(parameters, *fresh),
      "the restarted server has merged every chunk of the fresh one");
  for (ServerNode& server : simulation.cluster.get_servers()) {
    server.crash_process();
  }
  simulation.require_convergence();
}

}  // namespace

std::vector<Scenario> list_move_commit_scenarios() {
  return {{"write_between_synchronization_and_commit", write_between_synchronization_and_commit},
          {"read_from_stale_target_after_commit", read_from_stale_target_after_commit},
          {"read_from_one_survivor_after_rebuild", read_from_one_survivor_after_rebuild},
          {"read_from_replica_that_missed_writes", read_from_replica_that_missed_writes<0>},
          {"read_on_helpers_after_missed_writes", read_from_replica_that_missed_writes<2>},
          {"move_without_repair", move_without_repair},
          {"move_with_reports_of_earlier_move", move_with_reports_of_earlier_move},
          {"wipe_synchronized_target", wipe_synchronized_target},
          {"wipe_replica_and_target", wipe_replica_and_target},
          {"rebuild_from_recovering_source", rebuild_from_recovering_source},
          {"merge_from_fresh_and_stale_source", merge_from_fresh_and_stale_source}};
}

}  // namespace kobalt
