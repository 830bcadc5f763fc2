// Scenarios in which a recovery uses an archive that lacks later rows.

#include <algorithm>

#include "monitor/commit/commit_sets.h"
#include "protocol/messages/commit_methods.h"
#include "protocol/messages/repair_methods.h"
#include "simulation/disk_steps.h"
#include "simulation/recovery_steps.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kServerCount = 8;

PartitionRow read_row(Simulation& simulation) {
  return read_etcd_state(simulation).get_map().rows.at(0);
}

/// Writes the volume, and stops a witness that is no replica. Its archive lacks all later changes.
ServerNode& stop_witness(Simulation& simulation) {
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.cluster.wait_until_healthy();
  simulation.scheduler.run_for(5s);
  const ClusterState state = read_etcd_state(simulation);
  const auto& witness_ids = state.get_commits().sets().witness_ids();
  ServerNode& witness =
      simulation.cluster.get_server(*std::ranges::find_if(witness_ids, [&](ServerId server_id) {
        return !state.get_map().rows.at(0).has_member(server_id);
      }));
  witness.crash_process();
  return witness;
}

void replace_server(Simulation& simulation, ServerNode& server) {
  server.crash_process();
  wait_until_replaced(simulation, server);
  simulation.scheduler.run_for(10s);
}

/// Erases etcd, and recovers from the archive of `witness`, which is then the only running server.
void recover_from_witness(Simulation& simulation, ServerNode& witness) {
  Cluster& cluster = simulation.cluster;
  simulation.workload.end_guests(get_first_volume(simulation));
  std::ranges::for_each(cluster.get_servers(), &Node::crash_process);
  std::ranges::for_each(cluster.get_monitors(), &Node::crash_process);
  cluster.get_etcd().restore_entries({});
  std::ranges::for_each(cluster.get_monitors(), &Node::start_process);
  witness.start_process();
  require_condition(confirm_recovery(simulation, true).was_recovered(), "the archive is used");
  accept_unverified_volumes(simulation);
}

void start_servers(Simulation& simulation, std::initializer_list<ServerNode*> servers) {
  for (ServerNode* server : servers) {
    server->start_process();
    simulation.scheduler.run_for(10s);
  }
}

/// Requires that the row stays unconfirmed beyond `rebuild_delay`, and that no read completes.
void require_unconfirmed_row(Simulation& simulation) {
  move_attachment(simulation);
  enqueue_cover(simulation, OperationKind::kRead);
  require_stall(simulation, simulation.environment.parameters.monitor.rebuild_delay + 10s);
  require_condition(read_row(simulation).is_unconfirmed(), "the row waits for its members");
}

void require_abandoned_copy(Simulation& simulation, const ServerNode& server) {
  simulation.remove_faults();
  simulation.scheduler.run_for(30s);
  require_condition(read_etcd_state(simulation).is_abandoned({server.get_server_id(), 0}),
                    "the divergent copy is abandoned");
  simulation.workload.cover_volumes(OperationKind::kRead);
  discard_abandoned_copies(simulation);
  simulation.require_convergence();
}

/// The archive's row has a majority of outdated copies, of which one was a source of a move.
void find_lost_moves(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, kServerCount));
  ServerNode& witness = stop_witness(simulation);
  const auto [first, second, third] = shuffle_replicas(simulation);
  replace_server(simulation, *first);
  replace_server(simulation, *second);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  recover_from_witness(simulation, witness);
  start_servers(simulation, {first, second});
  require_unconfirmed_row(simulation);
  simulation.require_convergence();
}

/// A source of the lost move has lost its stored rows with its disk.
void ignore_inventory_of_wiped_server(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, kServerCount));
  ServerNode& witness = stop_witness(simulation);
  const auto [replaced, wiped, third] = shuffle_replicas(simulation);
  replace_server(simulation, *replaced);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  recover_from_witness(simulation, witness);
  wiped->wipe_disks();
  start_servers(simulation, {replaced, wiped});
  require_unconfirmed_row(simulation);
  simulation.require_convergence();
}

/// Recovers while the first of the returned replicas is being replaced. No move can commit.
std::array<ServerNode*, kReplicaCount> recover_during_move(Simulation& simulation) {
  ServerNode& witness = stop_witness(simulation);
  const std::array replicas = shuffle_replicas(simulation);
  lose_requests(simulation.cluster.get_servers(), kGetPartitionDigests.id);
  replicas[0]->crash_process();
  simulation.cluster.wait_until("a move has begun",
                                [&] { return read_row(simulation).is_moving(); });
  simulation.scheduler.run_for(5s);
  recover_from_witness(simulation, witness);
  return replicas;
}

/// The new member of a recovered move is drained.
void keep_recovered_move(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, kServerCount));
  Cluster& cluster = simulation.cluster;
  const auto [replaced, second, third] = recover_during_move(simulation);
  start_servers(simulation, {second, third});
  const ServerSet target = read_row(simulation).target;
  for (const ServerId server_id : target) {
    if (!read_row(simulation).replicas.contains(server_id)) {
      cluster.request_membership(server_id, proto::MEMBERSHIP_DRAINING);
    }
  }
  scheduler.run_for(10s);
  const PartitionRow row = read_row(simulation);
  require_condition(row.is_serving() && row.is_pinned && row.target == target,
                    "a move that may have committed is not dropped");
  simulation.require_convergence();
}

/// A recovered move loses the majority of its target, but not that of its replicas.
void give_up_target_of_recovered_move(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, kServerCount));
  const auto [replaced, second, third] = recover_during_move(simulation);
  start_servers(simulation, {replaced, second, third});
  third->crash_process();
  scheduler.run_for(8s);
  std::ranges::for_each(simulation.cluster.get_servers(), &Node::clear_loss_probabilities);
  require_condition(accept_loss(simulation).partition_ids_size() == 1, "the partition qualifies");
  simulation.workload.cover_volumes(OperationKind::kRead);
}

/// The archive lacks an accepted loss, and the two replicas that it gave up confirm their row.
void abandon_copy_of_lost_salvage(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, kServerCount));
  ServerNode& witness = stop_witness(simulation);
  const auto [first, second, survivor] = shuffle_replicas(simulation);
  first->crash_process();
  second->crash_process();
  scheduler.run_for(8s);
  accept_loss(simulation);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  recover_from_witness(simulation, witness);
  lose_requests(simulation.cluster.get_servers(), kFetchBlocks.id);
  start_servers(simulation, {first, second});
  std::ranges::for_each(simulation.cluster.get_servers(), &Node::clear_loss_probabilities);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  require_abandoned_copy(simulation, *survivor);
}

/// An operator gives up an unconfirmed row, and a member of a later one returns at a random time.
void abandon_copy_of_lost_move(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, kServerCount));
  ServerNode& witness = stop_witness(simulation);
  ServerNode& replaced = *shuffle_replicas(simulation)[0];
  const PartitionRow archived_row = read_row(simulation);
  replace_server(simulation, replaced);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const ServerSet replicas = read_row(simulation).replicas;
  ServerNode& successor = simulation.cluster.get_server(*std::ranges::find_if(
      replicas, [&](ServerId server_id) { return !archived_row.has_member(server_id); }));
  recover_from_witness(simulation, witness);
  start_servers(simulation, {&replaced});
  start_loss_acceptance(simulation);
  scheduler.run_for(simulation.random.generate_duration(1ms, 5s));
  successor.start_process();
  simulation.cluster.wait_until("the salvage has ended",
                                [&] { return read_etcd_state(simulation).get_salvages().empty(); });
  simulation.workload.cover_volumes(OperationKind::kWrite);
  require_abandoned_copy(simulation, successor);
}

}  // namespace

std::vector<Scenario> list_row_recovery_scenarios() {
  return {{"find_lost_moves", find_lost_moves},
          {"ignore_inventory_of_wiped_server", ignore_inventory_of_wiped_server},
          {"keep_recovered_move", keep_recovered_move},
          {"give_up_target_of_recovered_move", give_up_target_of_recovered_move},
          {"abandon_copy_of_lost_salvage", abandon_copy_of_lost_salvage},
          {"abandon_copy_of_lost_move", abandon_copy_of_lost_move}};
}

}  // namespace kobalt
