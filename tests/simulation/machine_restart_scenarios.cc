// Scenarios in which a machine restarts beside a dead server, and no write is at risk (rule R10).

#include <algorithm>

#include "protocol/messages/repair_methods.h"
#include "protocol/messages/server_methods.h"
#include "simulation/disk_steps.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"
#include "simulation/wait_judge.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// Lets the WaitJudge take two samples.
constexpr Duration kSettlingTime = 3 * WaitJudge::kSettlingTime;
/// Leaves a commit quorum without two of the servers.
constexpr std::size_t kServerCount = 5;

/// No rebuild ends a wait.
Parameters disable_rebuilds(Parameters parameters) {
  parameters.monitor.rebuild_delay = 24h;
  return parameters;
}

/// Writes the first volume in its second attachment, since a first holder verifies every disk.
std::array<ServerNode*, kReplicaCount> write_and_settle(Simulation& simulation) {
  simulation.workload.cover_volumes(OperationKind::kWrite);
  move_attachment(simulation);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.scheduler.run_for(kSettlingTime);
  return shuffle_replicas(simulation);
}

void restart_machine(Simulation& simulation, ServerNode& server) {
  server.lose_power();
  server.start_process();
  simulation.cluster.wait_until("the server has registered",
                                [&] { return server.find_context() != nullptr; });
}

void shut_down_machine(Simulation& simulation, ServerNode& server) {
  server.stop_cleanly();
  simulation.cluster.wait_until("the server has stopped", [&] { return !server.is_running(); });
  server.lose_power();
}

void crash_clients(Simulation& simulation) {
  std::ranges::for_each(simulation.workload.get_clients(), &Node::lose_power);
  simulation.workload.remove_faults();
}

bool has_unverified_copy(const ServerNode& server) {
  const PartitionTable& partitions = server.find_context()->partitions;
  return std::ranges::any_of(partitions.get_partitions(), [&](PartitionId partition_id) {
    return partitions.get_recovery(partition_id) == RecoveryState::kUnverified;
  });
}

void verify_volume_after_snapshot_during_reboot(Scheduler& scheduler) {
  Simulation simulation(
      scheduler, disable_rebuilds(generate_one_partition_parameters(scheduler, kServerCount)));
  const auto [restarted, dead, third] = write_and_settle(simulation);
  proto::SnapshotRequest request;
  request.set_name(get_first_volume(simulation).volume.get_name() + "@first");
  request.set_request_token(1);
  simulation.cluster.get_operator().execute_request(kCreateSnapshot, request);
  scheduler.run_for(kSettlingTime);
  dead->crash_process();
  restarted->lose_power();
  request.set_request_token(2);
  simulation.cluster.get_operator().execute_request(kDeleteSnapshot, request);
  restarted->start_process();
  simulation.workload.cover_volumes(OperationKind::kRead);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.require_convergence();
}

/// A server gets one page of the table. It skips a fence, because that entry has changed again.
void settle_no_partial_table(Scheduler& scheduler) {
  Parameters parameters =
      disable_rebuilds(generate_one_partition_parameters(scheduler, kServerCount));
  parameters.monitor.generation_page_size = 1;
  Simulation simulation(scheduler, parameters);
  Cluster& cluster = simulation.cluster;
  ServerNode& server = *write_and_settle(simulation)[0];
  const ReplicaContext& context = *server.find_context();
  const std::uint64_t revision = context.view.get_generation_revision();
  // Only the reply to a heartbeat gives the server an update.
  server.set_loss_probability(kStageUpdate.id, 1);
  for (ServerNode& peer : cluster.get_servers()) {
    set_separated(simulation, server, peer, &peer != &server);
  }
  set_separated_from_monitors(simulation, server, true);
  move_attachment(simulation);
  scheduler.run_for(5s);
  simulation.workload.cover_volume(simulation.workload.create_volume(parameters.workload),
                                   OperationKind::kRead);
  Workload::VolumeSlot& slot = get_first_volume(simulation);
  proto::SnapshotRequest request;
  request.set_name(slot.volume.get_name() + "@first");
  cluster.get_operator().execute_request(kCreateSnapshot, request);
  scheduler.run_for(5s);
  // The next leader has no log of the single changes.
  std::ranges::for_each(cluster.get_monitors(), &Node::crash_process);
  std::ranges::for_each(cluster.get_monitors(), &Node::start_process);
  const Generation generation =
      cluster.get_operator().fetch_volume(slot.volume.get_name()).generation();
  scheduler.run_for(5s);
  require_condition(context.view.get_generation_revision() == revision, "the server is behind");
  set_separated_from_monitors(simulation, server, false);
  scheduler.run_until([&] { return context.view.get_generation_revision() > revision; });
  set_separated_from_monitors(simulation, server, true);
  scheduler.run_for(2s);
  require_condition(
      context.view.get_issued_generation(slot.volume_id) == generation ||
          context.partitions.get_disk(0).get_record().settled_generation_revision() == revision,
      "the disk settles no revision whose fence the server lacks");
  simulation.require_convergence();
}

/// The first servers list the empty partitions that they gave away before any volume existed.
void drain_after_past_power_cut(Scheduler& scheduler) {
  Parameters parameters = generate_two_disk_parameters(scheduler, kReplicaCount);
  parameters.workload.volume_count = 0;
  Simulation simulation(scheduler, parameters);
  Cluster& cluster = simulation.cluster;
  const ServerNode& drained = cluster.add_server();
  cluster.wait_until("the added server has partitions", [&] {
    return drained.find_context() != nullptr &&
           !drained.find_context()->partitions.get_partitions().empty();
  });
  simulation.workload.create_volume(parameters.workload);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  for (ServerNode& server : cluster.get_servers()) {
    restart_machine(simulation, server);
  }
  cluster.wait_until_healthy();
  scheduler.run_for(kSettlingTime);
  // The new copies finish no merge, so the WaitJudge sees the state in which they start.
  lose_requests(cluster.get_servers(), kGetPartitionDigests.id);
  cluster.request_membership(drained.get_server_id(), proto::MEMBERSHIP_DRAINING);
  scheduler.run_for(5s);
  simulation.require_convergence();
}

/// The partitions of a dead server stay unverified. A later holder verifies all others.
void verify_volume_beside_older_marks(Scheduler& scheduler) {
  Simulation simulation(scheduler,
                        disable_rebuilds(generate_two_disk_parameters(scheduler, kServerCount)));
  const auto [restarted, dead, third] = write_and_settle(simulation);
  dead->crash_process();
  crash_clients(simulation);
  restart_machine(simulation, *restarted);
  move_attachment(simulation);
  enqueue_cover(simulation, OperationKind::kRead);
  scheduler.run_for(2 * kSettlingTime);
  lose_requests(simulation.cluster.get_servers(), kGetPartitionDigests.id);
  restart_machine(simulation, *restarted);
  scheduler.run_for(5s);
  simulation.require_convergence();
}

/// Only the volume whose holder is lost waits, and neither a detached nor a new one.
void serve_idle_volumes_after_power_cut(Scheduler& scheduler) {
  const Parameters parameters =
      disable_rebuilds(generate_one_partition_parameters(scheduler, kServerCount));
  Simulation simulation(scheduler, parameters);
  Workload& workload = simulation.workload;
  Workload::VolumeSlot& detached = workload.create_volume(parameters.workload);
  const auto [restarted, dead, third] = write_and_settle(simulation);
  workload.detach_volume(detached);
  scheduler.run_for(kSettlingTime);
  dead->crash_process();
  crash_clients(simulation);
  restart_machine(simulation, *restarted);
  for (Workload::VolumeSlot* slot : {&detached, &workload.create_volume(parameters.workload)}) {
    for (const OperationKind kind : {OperationKind::kRead, OperationKind::kWrite}) {
      require_condition(workload.cover_volume(*slot, kind) == 0, "no operation fails");
      workload.detach_volume(*slot);
    }
  }
  move_attachment(simulation);
  enqueue_cover(simulation, OperationKind::kRead);
  require_stall(simulation, 10s);
  simulation.require_convergence();
}

/// The replicas have every acknowledged write, so no copy waits for the new target of a move.
void restart_machine_beside_dead_target(Scheduler& scheduler) {
  Simulation simulation(
      scheduler, disable_rebuilds(generate_one_partition_parameters(scheduler, kServerCount)));
  Cluster& cluster = simulation.cluster;
  const auto [restarted, drained, third] = write_and_settle(simulation);
  lose_requests(cluster.get_servers(), kGetPartitionDigests.id);
  cluster.request_membership(drained->get_server_id(), proto::MEMBERSHIP_DRAINING);
  cluster.wait_until("the partition moves",
                     [&] { return cluster.fetch_map().rows[0].is_moving(); });
  cluster.get_server(cluster.fetch_map().rows[0].get_members().back()).crash_process();
  crash_clients(simulation);
  restart_machine(simulation, *restarted);
  std::ranges::for_each(cluster.get_servers(), &Node::clear_loss_probabilities);
  simulation.workload.cover_volumes(OperationKind::kRead);
  cluster.wait_until("the copy is verified",
                     [node = restarted] { return !has_unverified_copy(*node); });
  simulation.require_convergence();
}

void shut_down_servers_after_monitors(Scheduler& scheduler) {
  Simulation simulation(
      scheduler, disable_rebuilds(generate_one_partition_parameters(scheduler, kServerCount)));
  Cluster& cluster = simulation.cluster;
  const auto [first, dead, second] = write_and_settle(simulation);
  simulation.workload.detach_volume(get_first_volume(simulation));
  scheduler.run_for(2s);
  std::ranges::for_each(cluster.get_monitors(), &Node::lose_power);
  for (ServerNode& server : cluster.get_servers()) {
    shut_down_machine(simulation, server);
  }
  cluster.remove_faults();
  dead->lose_power();
  simulation.workload.cover_volumes(OperationKind::kRead);
  for (const ServerNode* server : {first, second}) {
    cluster.wait_until("no copy waits for the dead server",
                       [&] { return !has_unverified_copy(*server); });
  }
  simulation.require_convergence();
}

enum class DiskAbsence : std::uint8_t { kBeforeShutdown, kAfterShutdown, kAfterPowerCut };

/// One disk is absent across a restart. Neither disk waits for a server that has died meanwhile.
template <DiskAbsence kAbsence>
void restart_with_absent_disk(Scheduler& scheduler) {
  Simulation simulation(scheduler,
                        disable_rebuilds(generate_two_disk_parameters(scheduler, kServerCount)));
  const auto [server, dead, third] = write_and_settle(simulation);
  kAbsence == DiskAbsence::kAfterPowerCut ? server->lose_power()
                                          : shut_down_machine(simulation, *server);
  server->set_disk_missing(0, true);
  if (kAbsence != DiskAbsence::kAfterShutdown) {
    server->start_process();
    scheduler.run_for(kSettlingTime);
    kAbsence == DiskAbsence::kAfterPowerCut ? server->crash_process()
                                            : shut_down_machine(simulation, *server);
  }
  dead->crash_process();
  crash_clients(simulation);
  server->start_process();
  simulation.cluster.wait_until("the server has registered",
                                [node = server] { return node->find_context() != nullptr; });
  require_condition(!has_unverified_copy(*server), "the present disk waits for no member");
  if (kAbsence != DiskAbsence::kAfterPowerCut) {
    server->set_disk_missing(0, false);
    simulation.workload.cover_volumes(OperationKind::kRead);
    wait_for_disk_state(simulation, *server, 0, proto::DISK_STATE_UP);
    require_condition(!has_unverified_copy(*server), "the late disk waits for no member");
  }
  simulation.require_convergence();
}

}  // namespace

std::vector<Scenario> list_machine_restart_scenarios() {
  return {
      {"verify_volume_after_snapshot_during_reboot", verify_volume_after_snapshot_during_reboot},
      {"settle_no_partial_table", settle_no_partial_table},
      {"drain_after_past_power_cut", drain_after_past_power_cut},
      {"verify_volume_beside_older_marks", verify_volume_beside_older_marks},
      {"serve_idle_volumes_after_power_cut", serve_idle_volumes_after_power_cut},
      {"restart_machine_beside_dead_target", restart_machine_beside_dead_target},
      {"shut_down_servers_after_monitors", shut_down_servers_after_monitors},
      {"shut_down_with_absent_disk", restart_with_absent_disk<DiskAbsence::kBeforeShutdown>},
      {"boot_with_late_disk", restart_with_absent_disk<DiskAbsence::kAfterShutdown>},
      {"crash_process_with_absent_disk", restart_with_absent_disk<DiskAbsence::kAfterPowerCut>}};
}

}  // namespace kobalt
