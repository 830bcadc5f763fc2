// Scenarios in which a client holds an old map or an old generation.
#include <algorithm>

#include "protocol/messages/gateway_methods.h"
#include "protocol/messages/monitor_methods.h"
#include "simulation/gateway_scenarios.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// Attaches the first volume on another node, by force, and overwrites it.
void take_over_volume(Simulation& simulation) {
  move_attachment(simulation);
  simulation.workload.cover_volume(get_first_volume(simulation), OperationKind::kWrite);
}

void enqueue_operations(Simulation& simulation, Guest& guest, double write_probability) {
  for (int index = 0; index < 4; ++index) {
    guest.enqueue_operation(
        guest.get_test_volume().generate_operation(simulation.random, write_probability));
  }
}

void resume_fenced_client(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_low_latency_parameters(scheduler, 4));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const Workload::VolumeSlot& slot = get_first_volume(simulation);
  const std::shared_ptr<Guest> old_guest = slot.current_guest.lock();
  ClientNode& old_node = *slot.current_node;
  enqueue_operations(simulation, *old_guest, 1);
  scheduler.run_for(simulation.random.generate_duration({}, 2ms));
  old_node.set_paused(true);
  take_over_volume(simulation);
  enqueue_operations(simulation, *old_guest, 0.5);
  old_node.set_paused(false);
  simulation.cluster.wait_until("the old guest is fenced", [&] { return old_guest->has_ended(); });
  simulation.require_convergence();
}

void isolate_client_with_deposed_server(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, 4));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.workload.cover_volumes(OperationKind::kRead);
  const std::shared_ptr<Guest> old_guest = get_first_volume(simulation).current_guest.lock();
  const ClientNode& old_node = *get_first_volume(simulation).current_node;
  const ServerNode& deposed = *shuffle_replicas(simulation)[0];
  simulation.environment.network.set_host_isolated(old_node.get_host(), true);
  simulation.environment.network.set_host_isolated(deposed.get_host(), true);
  set_separated(simulation, old_node, deposed, false);
  wait_until_replaced(simulation, deposed);
  if (simulation.random.generate_bool(0.5)) {
    take_over_volume(simulation);
  }
  enqueue_operations(simulation, *old_guest, 0.5);
  require_stall(simulation, 10s);
  simulation.require_convergence();
}

void refuse_writes_on_deposed_server(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, 4);
  parameters.monitor.rebuild_delay = parameters.server.rebuild_delay = 20s;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const ClientNode& client = *get_first_volume(simulation).current_node;
  const ServerNode& deposed = *shuffle_replicas(simulation)[0];
  simulation.environment.network.set_host_isolated(client.get_host(), true);
  simulation.environment.network.set_host_isolated(deposed.get_host(), true);
  set_separated(simulation, client, deposed, false);
  wait_until_replaced(simulation, deposed);
  const std::uint64_t write_count = deposed.find_context()->counters.write_count();
  enqueue_cover(simulation, OperationKind::kWrite);
  require_stall(simulation, 10s);
  require_condition(deposed.find_context()->counters.write_count() == write_count,
                    "a deposed server stores no write");
  simulation.require_convergence();
}

/// Two replicas that reach each other need neither the third one nor the monitors.
void write_without_monitors_and_one_replica(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, 4);
  parameters.monitor.rebuild_delay = parameters.server.rebuild_delay = 4s;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& server = *shuffle_replicas(simulation)[0];
  std::ranges::for_each(simulation.cluster.get_monitors(), &Node::crash_process);
  server.crash_process();
  scheduler.run_for(20s);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.require_convergence();
}

/// The client's whole row is replaced while it hears nothing, and the old replicas keep running.
void write_with_outdated_map(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, 6));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ClientNode& node = *get_first_volume(simulation).current_node;
  node.set_paused(true);
  const auto replicas = shuffle_replicas(simulation);
  for (const ServerNode* server : replicas) {
    simulation.cluster.request_membership(server->get_server_id(), proto::MEMBERSHIP_DRAINING);
  }
  for (const ServerNode* server : replicas) {
    wait_until_replaced(simulation, *server);
  }
  enqueue_cover(simulation, OperationKind::kWrite);
  simulation.require_convergence();
}

/// The client learns an epoch from the only replica that has it, which then dies (rules R2 and R3).
void return_to_epoch_of_servers(Scheduler& scheduler) {
  // The servers without a replica must be a commit quorum.
  Parameters parameters = generate_one_partition_parameters(scheduler, 9);
  parameters.monitor.rebuild_delay = 300s;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  // The servers learn this generation, so that only the epoch stalls the next attachment.
  scheduler.run_for(2s);
  const auto [first, second, ahead] = advance_epoch_of_one_replica(simulation);
  KOBALT_CHECK(ahead->find_context()->view.get_epoch() > first->find_context()->view.get_epoch());
  enqueue_cover(simulation, OperationKind::kWrite);
  scheduler.run_for(20ms);
  ahead->crash_process();
  simulation.workload.cover_volumes(OperationKind::kWrite);
  require_service(simulation, 1s, 100ms);

  // An attachment that began in the new epoch must not follow. A forced one would not begin,
  // because no replica hears of it.
  Workload::VolumeSlot& slot = get_first_volume(simulation);
  ClientNode& node = *slot.current_node;
  node.crash_process();
  node.start_process();
  set_separated_from_monitors(simulation, node, false);
  simulation.workload.start_guest(slot, node, proto::ATTACH_RESUME);
  simulation.cluster.wait_until("the attach completes",
                                [&] { return slot.current_guest.lock()->is_attached(); });
  set_separated(simulation, node, *first, false);
  set_separated(simulation, node, *second, false);
  enqueue_cover(simulation, OperationKind::kWrite);
  require_stall(simulation, 10s);
  simulation.require_convergence();
}

/// The servers forget the generations that requests told them, so they must learn them otherwise.
void restart_servers_under_fenced_client(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, 3));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const std::shared_ptr<Guest> old_guest = get_first_volume(simulation).current_guest.lock();
  const ClientNode& old_node = *get_first_volume(simulation).current_node;
  simulation.environment.network.set_host_isolated(old_node.get_host(), true);
  ClientNode& new_node = move_attachment(simulation);
  simulation.workload.cover_volumes(OperationKind::kRead);
  new_node.crash_process();
  for (ServerNode& server : simulation.cluster.get_servers()) {
    server.crash_process();
    server.start_process();
    set_separated(simulation, old_node, server, false);
  }
  enqueue_operations(simulation, *old_guest, 1);
  simulation.cluster.wait_until("the old guest is fenced", [&] { return old_guest->has_ended(); });
  simulation.require_convergence();
}

/// A client with a lease reads from a replica that cannot learn of the next attachment (rule R8).
void read_under_old_lease(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, 3);
  parameters.monitor_count = 2;
  parameters.monitor.lease_duration = 6s;
  parameters.monitor.rebuild_delay = 300s;
  Simulation simulation(scheduler, parameters);
  establish_current_replicas(simulation);
  const std::shared_ptr<Guest> old_guest = get_first_volume(simulation).current_guest.lock();
  const ClientNode& old_node = *get_first_volume(simulation).current_node;
  const ServerNode& server = *shuffle_replicas(simulation)[0];
  MonitorNode& leader = find_leader(simulation);
  SimulatedNetwork& network = simulation.environment.network;
  network.set_host_isolated(old_node.get_host(), true);
  network.set_host_isolated(server.get_host(), true);
  set_separated(simulation, old_node, server, false);
  // The client may keep renewing with the leader, which may be deposed without knowing it.
  set_separated(simulation, old_node, leader, simulation.random.generate_bool(0.3));
  leader.set_paused(simulation.random.generate_bool(0.6));
  take_over_volume(simulation);
  leader.set_paused(false);
  for (int round = 0; round < 3; ++round) {
    scheduler.run_for(5ms);
    enqueue_operations(simulation, *old_guest, 0);
  }
  require_stall(simulation, 3s);
  simulation.require_convergence();
}

/// The holder and two replicas do not hear of a forced attach, which must therefore wait.
void force_attach_without_fenced_quorum(Scheduler& scheduler) {
  // The other three servers are the commit quorum.
  Parameters parameters = generate_one_partition_parameters(scheduler, 5);
  parameters.monitor.rebuild_delay = 1h;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const Workload::VolumeSlot& slot = get_first_volume(simulation);
  const ClientNode& old_node = *slot.current_node;
  const auto [first, second, third] = shuffle_replicas(simulation);
  for (const Node* node : std::array<const Node*, 3>{&old_node, first, second}) {
    set_separated_from_monitors(simulation, *node, true);
    set_separated(simulation, *node, *third, true);
  }
  scheduler.run_for(simulation.random.choose_value<Duration>({0s, 10s}));
  move_attachment(simulation);
  scheduler.run_for(15s);
  require_condition(slot.current_guest.lock()->is_attaching(), "the forced attach waits");
  set_separated_from_monitors(simulation, *first, false);
  simulation.cluster.wait_until("the forced attach completes",
                                [&] { return slot.current_guest.lock()->is_attached(); });
  simulation.require_convergence();
}

/// The same for a forced detach, and for the plain attach that follows it.
void force_detach_without_fenced_quorum(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, 5);
  parameters.monitor.rebuild_delay = 1h;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  Workload::VolumeSlot& slot = get_first_volume(simulation);
  const ClientNode& old_node = *slot.current_node;
  const auto [first, second, third] = shuffle_replicas(simulation);
  for (const Node* node : std::array<const Node*, 3>{&old_node, first, second}) {
    set_separated_from_monitors(simulation, *node, true);
    set_separated(simulation, *node, *third, true);
  }
  scheduler.run_for(10s);
  proto::SharingRequest request;
  request.set_name(slot.volume.get_name());
  request.set_holder(old_node.get_host());
  OperatorNode& operator_node = simulation.cluster.get_operator();
  require_condition(!operator_node.try_request(kReleaseVolume, request), "the forced detach fails");
  require_condition(operator_node.fetch_volume(request.name()).holder().empty(),
                    "the volume has no holder");
  auto& clients = simulation.workload.get_clients();
  simulation.workload.start_guest(slot, clients[&old_node == &clients[0] ? 1 : 0],
                                  proto::ATTACH_EXCLUSIVE);
  scheduler.run_for(15s);
  require_condition(slot.current_guest.lock()->is_attaching(), "the plain attach waits");
  if (simulation.random.generate_bool(0.5)) {
    set_separated_from_monitors(simulation, *first, false);
  } else {
    clients[&old_node == &clients[0] ? 0 : 1].lose_power();
    operator_node.execute_request(kReleaseEndedHolder, request);
  }
  simulation.cluster.wait_until("the plain attach completes",
                                [&] { return slot.current_guest.lock()->is_attached(); });
  simulation.require_convergence();
}

/// Two replicas do not hear that a snapshot was deleted, and compare themselves with the third,
/// which has folded newer blocks into the snapshot's layer. Then only those two can be reached.
void read_snapshot_during_partial_deletion(Scheduler& scheduler) {
  // The other two servers complete the commit quorum.
  Parameters parameters = generate_one_partition_parameters(scheduler, 5);
  parameters.monitor.rebuild_delay = 1h;
  Simulation simulation(scheduler, parameters);
  OperatorNode& operator_node = simulation.cluster.get_operator();
  Workload::VolumeSlot& slot = get_first_volume(simulation);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.workload.detach_volume(slot);
  proto::SnapshotRequest request;
  request.set_name(slot.volume.get_name() + "@old");
  operator_node.execute_request(kCreateSnapshot, request);
  ClientNode reader(simulation.environment, "reader");
  reader.start_process();
  std::unique_ptr<Volume> snapshot;
  reader.get_client().attach_volume(request.name(), proto::ATTACH_EXCLUSIVE,
                                    [&](auto volume) { snapshot = std::move(volume).value(); });
  simulation.cluster.wait_until("the snapshot is attached", [&] { return snapshot != nullptr; });
  const auto read_snapshot = [&] {
    const GuestOperation read = slot.volume.cover_regions(OperationKind::kRead).front();
    std::optional<Result<Buffer>> data;
    snapshot->read_data(read.offset_bytes, read.size_bytes, [&](auto result) { data = result; });
    simulation.cluster.wait_until("the read completes", [&] { return data.has_value(); });
    return data->map([&](const Buffer& blocks) {
      return slot.volume.get_checker().identify_blocks(read.offset_bytes, blocks.get_span());
    });
  };
  const VolumeContents expected = read_snapshot().value();

  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto [informed, second, third] = shuffle_replicas(simulation);
  set_separated_from_monitors(simulation, *second, true);
  set_separated_from_monitors(simulation, *third, true);
  set_separated(simulation, reader, *informed, true);
  operator_node.execute_request(kDeleteSnapshot, request);
  scheduler.run_for(simulation.random.generate_duration({}, 30s));
  const Result<VolumeContents> contents = read_snapshot();
  require_condition(contents ? *contents == expected : snapshot->is_fenced(),
                    "a deleted snapshot returns its own blocks or none");
  simulation.require_convergence();
}

/// The pending write's chunk belongs to another thread in each round.
void create_snapshot_during_write_on_helper(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, 3);
  parameters.helper_thread_count = 2;
  Simulation simulation(scheduler, parameters);
  OperatorNode& operator_node = simulation.cluster.get_operator();
  const Workload::VolumeSlot& slot = get_first_volume(simulation);
  const auto are_snapshots_ready = [&] {
    proto::GetVolumeRequest request;
    request.set_name(slot.volume.get_name());
    return std::ranges::all_of(operator_node.execute_request(kListSnapshots, request).snapshots(),
                               &proto::SnapshotInfo::is_ready);
  };
  for (int round = 0; round < 4; ++round) {
    simulation.workload.cover_volumes(OperationKind::kWrite);
    scheduler.run_for(1s);
    const auto replicas = shuffle_replicas(simulation);
    const auto set_quorum_separated = [&](bool is_separated) {
      set_separated(simulation, *slot.current_node, *replicas[0], is_separated);
      set_separated(simulation, *slot.current_node, *replicas[1], is_separated);
    };
    set_quorum_separated(true);
    enqueue_cover(simulation, OperationKind::kWrite);
    scheduler.run_for(100ms);
    proto::SnapshotRequest request;
    request.set_name(fmt::format("{}@{}", slot.volume.get_name(), round));
    operator_node.execute_request(kCreateSnapshot, request);
    require_stall(simulation, 3s);
    require_condition(!are_snapshots_ready(), "a snapshot waits for the writes to its layer");
    set_quorum_separated(false);
    simulation.cluster.wait_until("the snapshot is ready", are_snapshots_ready);
  }
  simulation.require_convergence();
}

}  // namespace

std::vector<Scenario> list_fencing_scenarios() {
  return {{"resume_fenced_client", resume_fenced_client},
          {"isolate_client_with_deposed_server", isolate_client_with_deposed_server},
          {"refuse_writes_on_deposed_server", refuse_writes_on_deposed_server},
          {"write_without_monitors_and_one_replica", write_without_monitors_and_one_replica},
          {"restart_servers_under_fenced_client", restart_servers_under_fenced_client},
          {"reconnect_stale_clients", reconnect_stale_clients},
          {"converge_on_attachment_records", converge_on_attachment_records},
          {"start_gateway_under_used_name", start_gateway_under_used_name},
          {"force_attach_without_fenced_quorum", force_attach_without_fenced_quorum},
          {"force_detach_without_fenced_quorum", force_detach_without_fenced_quorum},
          {"read_under_old_lease", read_under_old_lease},
          {"read_snapshot_during_partial_deletion", read_snapshot_during_partial_deletion},
          {"create_snapshot_during_write_on_helper", create_snapshot_during_write_on_helper},
          {"return_to_epoch_of_servers", return_to_epoch_of_servers},
          {"write_with_outdated_map", write_with_outdated_map}};
}

}  // namespace kobalt
