// Scenarios in which a write has reached only one replica (rules R6 to R8).
#include <algorithm>

#include "protocol/messages/block_messages.h"
#include "protocol/messages/chunk_listing_methods.h"
#include "protocol/messages/forwarding_methods.h"
#include "protocol/messages/monitor_methods.h"
#include "protocol/messages/repair_methods.h"
#include "protocol/messages/server_methods.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

using Replicas = std::array<ServerNode*, kReplicaCount>;

Parameters generate_interruption_parameters(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, kReplicaCount);
  parameters.monitor.lease_duration = 200ms;
  parameters.workload.region_count = 1;
  parameters.workload.queue_depth = 4;
  return parameters;
}

Replicas interrupt_write(Simulation& simulation) {
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const Replicas replicas = write_to_one_replica(simulation);
  get_first_volume(simulation).current_node->crash_process();
  simulation.scheduler.run_for(10ms);
  return replicas;
}

/// Gives the current guest a second to read without `excluded`. The read may stall.
void read_without_server(Simulation& simulation, const ServerNode& excluded) {
  const ClientNode& node = *get_first_volume(simulation).current_node;
  set_separated(simulation, node, excluded, true);
  enqueue_cover(simulation, OperationKind::kRead);
  simulation.scheduler.run_for(1s);
  simulation.environment.network.reset_connections(node.get_host());
  set_separated(simulation, node, excluded, false);
}

/// A late detach of a fenced client must neither end the next attachment nor mark the volume clean.
void detach_earlier_generation(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_interruption_parameters(scheduler));
  interrupt_write(simulation);
  OperatorNode& sender = simulation.cluster.get_operator();
  const Workload::VolumeSlot& slot = get_first_volume(simulation);
  const auto fetch_volume = [&] { return sender.fetch_volume(slot.volume.get_name()); };
  proto::DetachVolumeRequest request;
  request.set_volume_id(slot.volume_id);
  request.set_generation(fetch_volume().generation());
  request.set_is_clean(true);
  move_attachment(simulation);
  simulation.cluster.wait_until("the next generation is issued",
                                [&] { return fetch_volume().generation() > request.generation(); });
  sender.execute_request(kDetachVolume, request);
  require_condition(!fetch_volume().holder().empty(), "the next generation stays attached");
  simulation.require_convergence();
}

void detach_without_reconciling(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_interruption_parameters(scheduler));
  const Replicas replicas = interrupt_write(simulation);
  const ClientNode& node = move_attachment(simulation);
  for (const ServerNode* server : replicas) {
    set_separated(simulation, node, *server, true);
  }
  simulation.workload.detach_volume(get_first_volume(simulation));
  move_attachment(simulation);
  read_without_server(simulation, *replicas[0]);
  simulation.require_convergence();
}

void seal_one_replica(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_interruption_parameters(scheduler));
  const auto [holder, sealed, unsealed] = interrupt_write(simulation);
  unsealed->set_loss_probability(kSealChunk.id, 1);
  unsealed->set_loss_probability(kSealChunks.id, 1);
  ClientNode& node = move_attachment(simulation);
  read_without_server(simulation, *holder);
  node.crash_process();
  unsealed->set_loss_probability(kSealChunk.id, 0);
  unsealed->set_loss_probability(kSealChunks.id, 0);
  move_attachment(simulation);
  read_without_server(simulation, *sealed);
  simulation.require_convergence();
}

void repair_during_seal(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_interruption_parameters(scheduler));
  const auto [holder, second, third] = interrupt_write(simulation);
  // The other replicas start to fetch the interrupted write, and receive it after their seal.
  slow_down_disks(simulation, *holder, 1500ms);
  holder->clear_loss_probabilities();
  simulation.cluster.get_operator().execute_request(kStartCheck);
  scheduler.run_for(simulation.random.generate_duration(300ms, 600ms));
  move_attachment(simulation);
  read_without_server(simulation, *holder);
  simulation.require_convergence();
}

void read_unacknowledged_write(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_interruption_parameters(scheduler));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto [holder, second, third] = write_to_one_replica(simulation);
  read_without_server(simulation, *second);
  get_first_volume(simulation).current_node->crash_process();
  move_attachment(simulation);
  read_without_server(simulation, *holder);
  simulation.require_convergence();
}

/// Every write moves to an index page at once, and the replicas read without those pages.
Parameters generate_read_index_parameters(Scheduler& scheduler) {
  Parameters parameters = generate_interruption_parameters(scheduler);
  parameters.monitor.lease_duration = 3s;
  parameters.monitor.rebuild_delay = 300s;
  parameters.server.store.index_cache_bytes = 0;
  parameters.workload.region_blocks = 8;
  parameters.workload.discard_probability = 0;
  return parameters;
}

void lose_writes(ServerNode& server) {
  for (const MethodId method_id : {kWriteBlocks, kRelayWrite, kAwaitWrite}) {
    server.set_loss_probability(method_id, 1);
  }
}

/// A current replica would answer with an unacknowledged write, and without its version.
void read_unacknowledged_write_from_read_index(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_read_index_parameters(scheduler));
  establish_current_replicas(simulation);
  const auto [holder, second, third] = shuffle_replicas(simulation);
  lose_requests(simulation.cluster.get_servers(), kGetPartitionDigests.id);
  for (ServerNode* server : {second, third}) {
    lose_writes(*server);
    server->set_loss_probability(kReadBlocks, 1);
  }
  Guest& guest = *get_first_volume(simulation).current_guest.lock();
  GuestOperation operation = guest.get_test_volume().cover_regions(OperationKind::kWrite).front();
  guest.enqueue_operation(operation);
  scheduler.run_for(50ms);
  operation.kind = OperationKind::kRead;
  guest.enqueue_operation(operation);
  scheduler.run_for(500ms);
  get_first_volume(simulation).current_node->crash_process();
  holder->set_paused(true);
  for (ServerNode* server : {second, third}) {
    server->set_loss_probability(kReadBlocks, 0);
  }
  move_attachment(simulation);
  enqueue_cover(simulation, OperationKind::kRead);
  scheduler.run_for(10s);
  simulation.require_convergence();
}

/// The lease ends while a current replica reads without versions. The only other replica that
/// answers has missed the last writes.
void end_lease_during_read_from_read_index(Scheduler& scheduler) {
  Parameters parameters = generate_read_index_parameters(scheduler);
  parameters.monitor.lease_duration = 600ms;
  Simulation simulation(scheduler, parameters);
  establish_current_replicas(simulation);
  const auto [current, stale, silent] = shuffle_replicas(simulation);
  const ClientNode& node = *get_first_volume(simulation).current_node;
  lose_requests(simulation.cluster.get_servers(), kGetPartitionDigests.id);
  lose_writes(*stale);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  silent->set_loss_probability(kReadBlocks, 1);
  silent->set_loss_probability(kReadVersions, 1);
  scheduler.run_for(20ms);
  current->set_paused(true);
  set_separated_from_monitors(simulation, node, true);
  enqueue_cover(simulation, OperationKind::kRead);
  scheduler.run_for(650ms);
  current->set_paused(false);
  scheduler.run_for(1s);
  simulation.require_convergence();
}

/// A read sees a write on its only replica with space, and waits. Then the write is abandoned.
void read_abandoned_write(Scheduler& scheduler) {
  Parameters parameters = generate_interruption_parameters(scheduler);
  use_smallest_disks(parameters, kReplicaCount);
  parameters.monitor.rebuild_delay = 300s;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kRead);
  const auto [holder, full, paused] = shuffle_replicas(simulation);
  lose_requests(simulation.cluster.get_servers(), kGetPartitionDigests.id);
  holder->set_loss_probability(kWriteBlocks, 1);
  Workload::VolumeSlot& filler = fill_disks(simulation, 1.05);
  holder->set_loss_probability(kWriteBlocks, 0);
  scheduler.run_for(1s);
  paused->set_paused(true);
  for (const OperationKind kind : {OperationKind::kWrite, OperationKind::kRead}) {
    enqueue_cover(simulation, kind);
    scheduler.run_for(50ms);
  }
  paused->set_paused(false);
  scheduler.run_for(100ms);
  read_without_server(simulation, *holder);
  simulation.remove_faults();
  simulation.workload.delete_volume(filler);
  simulation.require_convergence();
}

/// A write that is delayed past a seal must not be acknowledged and then hidden by the seal.
void write_while_reconciling(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_interruption_parameters(scheduler));
  const auto [holder, second, third] = interrupt_write(simulation);
  set_separated(simulation, move_attachment(simulation), *holder, true);
  lose_requests(simulation.cluster.get_servers(), kGetChunkDigests.id);
  scheduler.run_for(500ms);
  std::array kinds{OperationKind::kRead, OperationKind::kWrite};
  simulation.random.shuffle_elements(kinds);
  for (const OperationKind kind : kinds) {
    enqueue_cover(simulation, kind);
    scheduler.run_for(10ms);
  }
  second->set_loss_probability(kGetChunkDigests.id, 0);
  third->set_loss_probability(kGetChunkDigests.id, 0);
  scheduler.run_for(3s);
  simulation.require_convergence();
}

/// A replica with a newer epoch refuses a write that the others acknowledge, yet still serves
/// reads.
void read_behind_refused_write(Scheduler& scheduler) {
  Parameters parameters = generate_interruption_parameters(scheduler);
  parameters.server_count = 4;
  parameters.monitor.lease_duration = 3s;
  parameters.workload.queue_depth = 8;
  Simulation simulation(scheduler, parameters);
  establish_current_replicas(simulation);
  const auto [first, second, ahead] = advance_epoch_of_one_replica(simulation);
  ahead->set_paused(true);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  first->set_paused(true);
  second->set_paused(true);
  for (std::size_t index = 0; index < parameters.workload.queue_depth; ++index) {
    enqueue_cover(simulation, OperationKind::kRead);
  }
  scheduler.run_for(simulation.random.generate_duration({}, 3ms));
  ahead->set_paused(false);
  scheduler.run_for(10ms);
  simulation.require_convergence();
}

/// The write begins while a reconciliation awaits a digest.
void write_while_comparing_digests(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_interruption_parameters(scheduler));
  const auto [holder, paused, responsive] = interrupt_write(simulation);
  set_separated(simulation, move_attachment(simulation), *holder, true);
  paused->set_loss_probability(kWriteBlocks, 0);
  responsive->set_loss_probability(kWriteBlocks, 0);
  scheduler.run_for(1s);
  paused->set_paused(true);
  for (const OperationKind kind : {OperationKind::kRead, OperationKind::kWrite}) {
    enqueue_cover(simulation, kind);
    scheduler.run_for(1ms);
  }
  paused->set_paused(false);
  scheduler.run_for(1s);
  simulation.require_convergence();
}

/// Replicas miss single writes while the client reads from one replica at a time.
void lose_writes_under_lease(Scheduler& scheduler) {
  Parameters parameters = generate_interruption_parameters(scheduler);
  parameters.monitor.lease_duration = 3s;
  parameters.workload.write_probability = 0.15;
  parameters.workload.region_blocks = 2;
  parameters.network.stall_probability = 0.03;
  parameters.network.maximum_stall = 20ms;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  for (int round = 0; round < 150; ++round) {
    ServerNode& server = simulation.random.choose_element(simulation.cluster.get_servers());
    server.set_loss_probability(kWriteBlocks, simulation.random.choose_value({0.0, 0.0, 0.0, 0.5}));
    simulation.workload.enqueue_bursts();
    scheduler.run_for(simulation.random.generate_duration({}, 30ms));
  }
  simulation.require_convergence();
}

}  // namespace

std::vector<Scenario> list_interruption_scenarios() {
  return {{"detach_without_reconciling", detach_without_reconciling},
          {"detach_earlier_generation", detach_earlier_generation},
          {"seal_one_replica", seal_one_replica},
          {"repair_during_seal", repair_during_seal},
          {"read_unacknowledged_write", read_unacknowledged_write},
          {"read_unacknowledged_write_from_read_index", read_unacknowledged_write_from_read_index},
          {"end_lease_during_read_from_read_index", end_lease_during_read_from_read_index},
          {"read_abandoned_write", read_abandoned_write},
          {"write_while_reconciling", write_while_reconciling},
          {"write_while_comparing_digests", write_while_comparing_digests},
          {"read_behind_refused_write", read_behind_refused_write},
          {"lose_writes_under_lease", lose_writes_under_lease}};
}

}  // namespace kobalt
