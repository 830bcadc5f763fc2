// Scenarios in which a replica has wrong content or has lost index entries (rules R6, R10, R11).
#include <algorithm>

#include "protocol/messages/block_messages.h"
#include "protocol/messages/repair_methods.h"
#include "protocol/messages/server_methods.h"
#include "server/repair/chunk_image.h"
#include "simulation/disk_damage.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// The cache is so small that the entries of each write move to an index page at once.
Parameters generate_paged_parameters(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, kReplicaCount);
  parameters.server.store.index_cache_bytes = 1 << 10;
  parameters.server.scrub_interval = 24h;
  parameters.workload.region_count = 1;
  parameters.workload.region_blocks = 64;
  parameters.workload.queue_depth = 4;
  return parameters;
}

void damage_index_pages(Simulation& simulation, ServerNode& server) {
  simulation.scheduler.run_for(200ms);
  require_condition(flip_bits(server.get_disks().front(), simulation.environment.parameters,
                              simulation.random, FlipTarget::kIndexPage, 1) > 0,
                    "an index page is damaged");
}

void start_scrub(Simulation& simulation) {
  simulation.cluster.get_operator().execute_request(kStartScrub);
}

/// In disk format 1, only a comparison of the replicas finds these blocks.
void alter_blocks_within_checksum(Scheduler& scheduler) {
  Parameters parameters = generate_paged_parameters(scheduler);
  parameters.server.keeps_first_disk_format = true;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  scheduler.run_for(1s);
  const auto [altered, second, third] = shuffle_replicas(simulation);
  for (ServerNode* server : {altered, second, third}) {
    server->crash_process();
  }
  alter_guest_data(altered->get_disks().front());
  simulation.cluster.remove_faults();
  scheduler.run_for(3s);
  simulation.cluster.wait_until_healthy();
  const proto::ScrubStatus status = simulation.cluster.run_scrub();
  require_condition(status.mismatched_blocks() > 0 && status.corrupt_blocks() == 0 &&
                        status.findings(0).server_ids(0) == altered->get_server_id(),
                    "the scrub reports the altered replica");
  second->crash_process();
  establish_current_replicas(simulation);
  simulation.require_convergence();
}

/// One volume has more outvoted blocks than a server lists. The other's snapshot is marked too.
void alter_more_blocks_than_findings(Scheduler& scheduler) {
  Parameters parameters = generate_paged_parameters(scheduler);
  parameters.server.keeps_first_disk_format = true;
  parameters.workload.region_blocks = 512;
  Simulation simulation(scheduler, parameters);
  parameters.workload.region_blocks = 2;
  for (int index = 0; index < 4; ++index) {
    simulation.workload.create_volume(parameters.workload);
  }
  OperatorNode& operator_node = simulation.cluster.get_operator();
  for (Workload::VolumeSlot& slot : simulation.workload.get_volumes()) {
    simulation.workload.cover_volume(slot, OperationKind::kWrite);
    GuestOperation write = slot.volume.cover_regions(OperationKind::kWrite).front();
    write.common_value.reset();
    slot.current_guest.lock()->enqueue_operation(write);
    simulation.workload.wait_until_idle();
    simulation.workload.detach_volume(slot);
    proto::SnapshotRequest request;
    request.set_name(slot.volume.get_name() + "@first");
    operator_node.execute_request(kCreateSnapshot, request);
  }
  scheduler.run_for(1s);
  ServerNode& altered = *shuffle_replicas(simulation).front();
  altered.crash_process();
  alter_guest_data(altered.get_disks().front());
  simulation.cluster.remove_faults();
  scheduler.run_for(3s);
  simulation.cluster.wait_until_healthy();
  simulation.cluster.run_scrub();
  scheduler.run_for(3s);
  for (const Workload::VolumeSlot& slot : simulation.workload.get_volumes()) {
    proto::GetVolumeRequest request;
    request.set_name(slot.volume.get_name());
    require_condition(
        operator_node.execute_request(kListSnapshots, request).snapshots(0).is_altered(),
        "each snapshot with an outvoted block is marked as altered");
  }
}

/// One intact member whose entries complete the digest is enough for both.
void lose_index_pages_on_two_servers(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_paged_parameters(scheduler));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto replicas = shuffle_replicas(simulation);
  const Epoch epoch = simulation.cluster.fetch_map().epoch;
  damage_index_pages(simulation, *replicas[0]);
  damage_index_pages(simulation, *replicas[1]);
  simulation.workload.cover_volumes(OperationKind::kRead);
  simulation.cluster.run_scrub();
  simulation.require_convergence();
  require_condition(simulation.cluster.fetch_map().epoch == epoch, "the epoch is unchanged");
}

/// The damaged replica and a dead one hold the latest writes and their seal.
void lose_index_pages_of_last_holder(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_paged_parameters(scheduler));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto [damaged, holder, stale] = shuffle_replicas(simulation);
  stale->crash_process();
  simulation.workload.cover_volumes(OperationKind::kWrite);
  get_first_volume(simulation).current_node->crash_process();
  move_attachment(simulation);
  simulation.workload.cover_volumes(OperationKind::kRead);
  holder->crash_process();
  damage_index_pages(simulation, *damaged);
  start_scrub(simulation);
  scheduler.run_for(2s);
  stale->start_process();
  enqueue_cover(simulation, OperationKind::kRead);
  scheduler.run_for(10s);
  simulation.require_convergence();
}

/// A replica acknowledges a write and loses it, before the write reaches any other.
void lose_index_pages_of_pending_write(Scheduler& scheduler) {
  Parameters parameters = generate_paged_parameters(scheduler);
  parameters.client.tuning.request_timeout = 30s;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto [damaged, late, stale] = shuffle_replicas(simulation);
  scheduler.run_for(100ms);
  lose_requests(simulation.cluster.get_servers(), kComparePartition.id);
  late->set_loss_probability(kWriteBlocks, 1);
  stale->set_loss_probability(kWriteBlocks, 1);
  enqueue_cover(simulation, OperationKind::kWrite);
  damage_index_pages(simulation, *damaged);
  start_scrub(simulation);
  scheduler.run_for(3s);
  late->set_loss_probability(kWriteBlocks, 0);
  simulation.workload.wait_until_idle();
  late->crash_process();
  enqueue_cover(simulation, OperationKind::kRead);
  scheduler.run_for(3s);
  simulation.workload.get_statistics().is_corruption_possible = true;
  simulation.require_convergence();
}

/// Every copy of the guest's blocks is damaged, and then each original replica leaves.
void rebuild_with_lost_blocks(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, 7);
  parameters.workload.region_count = 1;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.workload.detach_volume(get_first_volume(simulation));
  simulation.cluster.run_scrub();
  scheduler.run_for(5s);
  const auto replicas = shuffle_replicas(simulation);
  simulation.workload.get_statistics().is_corruption_possible = true;
  for (ServerNode* server : replicas) {
    flip_bits(server->get_disks().front(), parameters, simulation.random, FlipTarget::kGuestData,
              1);
  }
  require_condition(simulation.cluster.run_scrub().unrepaired_blocks() > 0, "blocks are lost");
  for (ServerNode* server : replicas) {
    if (simulation.random.generate_bool(0.5)) {
      simulation.cluster.request_membership(server->get_server_id(), proto::MEMBERSHIP_DRAINING);
    } else {
      server->retire_node();
    }
    wait_until_replaced(simulation, *server);
    scheduler.run_for(10s);
  }
  require_condition(
      simulation.workload.cover_volume(get_first_volume(simulation), OperationKind::kRead) > 0,
      "the lost blocks stay unreadable");
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.require_convergence();
}

/// A clean stop begins while the store reads damaged blocks for a peer. The read ends before the
/// process does, and AddressSanitizer detects an access to the destroyed services.
void stop_during_fetch_of_damaged_blocks(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, kReplicaCount);
  parameters.workload.region_count = 1;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  scheduler.run_for(5s);
  simulation.workload.get_statistics().is_corruption_possible = true;
  for (ServerNode* server : shuffle_replicas(simulation)) {
    flip_bits(server->get_disks().front(), parameters, simulation.random, FlipTarget::kGuestData,
              1);
  }
  ServerNode& source = *shuffle_replicas(simulation).front();
  slow_down_disks(simulation, source, 20ms);
  simulation.environment.message_observer = [&](Node& node, MethodId method_id, bool is_reply) {
    if (&node == &source && method_id == kFetchBlocks.id && !is_reply) {
      scheduler.schedule_event(1ms, [&] {
        set_separated_from_monitors(simulation, source, true);
        source.stop_cleanly();
      });
    }
  };
  start_scrub(simulation);
  simulation.cluster.wait_until("the source has exited", [&] { return !source.is_running(); });
  simulation.environment.message_observer = nullptr;
  simulation.cluster.remove_faults();
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.require_convergence();
}

Result<Buffer> read_first_region(Simulation& simulation, Volume& volume) {
  const GuestOperation read =
      get_first_volume(simulation).volume.cover_regions(OperationKind::kRead).front();
  return run_until_result<Buffer>(simulation.scheduler, [&](auto callback) {
    volume.read_data(read.offset_bytes, read.size_bytes, callback);
  });
}

/// A requester with an earlier layer map would take the folded blocks for those of other layers.
void require_old_layer_map_refused(Simulation& simulation, const ServerNode& requester,
                                   const ServerNode& source) {
  proto::CompareChunkRequest request;
  request.mutable_chunk()->set_volume_id(get_first_volume(simulation).volume_id);
  request.set_layer_map_revision(0);
  request.mutable_range_digests()->Resize(kRangesPerChunk, 0);
  const auto reply =
      run_until_result<std::vector<ChunkFragment>>(simulation.scheduler, [&](auto callback) {
        requester.find_context()->peers.call_peer(source.get_server_id(), kCompareChunk, request,
                                                  2s, callback);
      });
  require_condition(get_error_code(reply) == ErrorCode::kStaleSenderEpoch,
                    "a server refuses a comparison with layer_map_revision=0 after a deletion");
}

/// One replica has folded a deleted snapshot, and so has the same stored digest as another that
/// missed the snapshot's blocks and has not heard of the deletion.
template <bool kIsRepaired>
void compare_folded_and_incomplete_copies(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, 7);
  parameters.monitor.rebuild_delay = 300s;
  parameters.workload.region_count = 1;
  Simulation simulation(scheduler, parameters);
  OperatorNode& operator_node = simulation.cluster.get_operator();
  const auto [folded, incomplete, complete] = shuffle_replicas(simulation);
  lose_requests(simulation.cluster.get_servers(), kComparePartition.id);
  incomplete->set_loss_probability(kWriteBlocks, 1);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.workload.end_guests(get_first_volume(simulation));
  std::ranges::for_each(simulation.workload.get_clients(), &Node::crash_process);
  scheduler.run_for(100ms);
  incomplete->set_loss_probability(kWriteBlocks, 0);
  proto::SnapshotRequest request;
  request.set_name(get_first_volume(simulation).volume.get_name() + "@deleted");
  request.set_request_token(1);
  operator_node.execute_request(kCreateSnapshot, request);
  ClientNode& writer = move_attachment(simulation);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  scheduler.run_for(100ms);
  writer.crash_process();

  ClientNode reader(simulation.environment, "snapshot-reader");
  reader.start_process();
  const auto snapshot = run_until_result<std::unique_ptr<Volume>>(scheduler, [&](auto callback) {
    reader.get_client().attach_volume(request.name(), proto::ATTACH_EXCLUSIVE, callback);
  });
  const Buffer expected = read_first_region(simulation, *snapshot.value()).value();

  set_separated_from_monitors(simulation, *incomplete, true);
  set_separated_from_monitors(simulation, *complete, true);
  request.set_request_token(2);
  operator_node.execute_request(kDeleteSnapshot, request);
  scheduler.run_for(1s);
  if (kIsRepaired) {
    const ReplicaContext& context = *incomplete->find_context();
    const VolumeId volume_id = get_first_volume(simulation).volume_id;
    simulation.cluster.wait_until("a comparison of digests spreads the deletion", [&] {
      return !context.view.get_layer_map(volume_id).rules.empty();
    });
  } else {
    // A forced attach would wait for one of those two replicas.
    writer.start_process();
    simulation.workload.start_guest(get_first_volume(simulation), writer, proto::ATTACH_RESUME);
    set_separated(simulation, writer, *complete, true);
    simulation.workload.cover_volumes(OperationKind::kRead);
  }
  set_separated(simulation, reader, *folded, true);
  const Result<Buffer> data = read_first_region(simulation, **snapshot);
  require_condition(!data || std::ranges::equal(data->get_span(), expected.get_span()),
                    "a deleted snapshot returns its content or an error");
  require_old_layer_map_refused(simulation, *incomplete, *folded);
  simulation.require_convergence();
}

}  // namespace

std::vector<Scenario> list_damage_scenarios() {
  return {{"alter_blocks_within_checksum", alter_blocks_within_checksum},
          {"alter_more_blocks_than_findings", alter_more_blocks_than_findings},
          {"lose_index_pages_on_two_servers", lose_index_pages_on_two_servers},
          {"lose_index_pages_of_last_holder", lose_index_pages_of_last_holder},
          {"lose_index_pages_of_pending_write", lose_index_pages_of_pending_write},
          {"seal_folded_and_incomplete_copies", compare_folded_and_incomplete_copies<false>},
          {"merge_folded_and_incomplete_copies", compare_folded_and_incomplete_copies<true>},
          {"stop_during_fetch_of_damaged_blocks", stop_during_fetch_of_damaged_blocks},
          {"rebuild_with_lost_blocks", rebuild_with_lost_blocks}};
}

}  // namespace kobalt
