// Scenarios in which no quorum has room for the merge that a chunk's seal needs.

#include <algorithm>

#include "protocol/messages/forwarding_methods.h"
#include "protocol/messages/repair_methods.h"
#include "protocol/messages/server_methods.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kIntactBlockCount = 16;
/// Exceeds the reserve of a disk.
constexpr std::uint64_t kStrayBlockCount = 80;

/// `first_block` counts from the start of the first volume's chunk 1.
void enqueue_operation(Simulation& simulation, OperationKind kind, std::uint64_t first_block,
                       std::uint64_t block_count) {
  Workload::VolumeSlot& slot = get_first_volume(simulation);
  GuestOperation operation = slot.volume.cover_regions(kind).front();
  operation.offset_bytes = kChunkBytes + first_block * kBlockBytes;
  operation.size_bytes = block_count * kBlockBytes;
  slot.current_guest.lock()->enqueue_operation(operation);
}

void read_stray_blocks(Simulation& simulation) {
  for (std::uint64_t block = 0; block < kReplicaCount * kStrayBlockCount; block += 8) {
    enqueue_operation(simulation, OperationKind::kRead, kIntactBlockCount + block, 1);
  }
  simulation.workload.wait_until_idle();
}

/// HANG-232: each full replica has an interrupted write of its own. The other blocks are readable.
/// A block that only one replica has is not, because it would change when that one is lost.
void read_chunk_without_room_for_a_seal(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, kReplicaCount);
  use_smallest_disks(parameters, kReplicaCount);
  parameters.workload.region_count = 1;
  // The region is centered on the start of a chunk.
  parameters.workload.region_blocks = 2 * (kIntactBlockCount + kReplicaCount * kStrayBlockCount);
  Simulation simulation(scheduler, parameters);
  auto& servers = simulation.cluster.get_servers();
  const auto set_loss_probability = [&](MethodId method_id, double probability) {
    for (ServerNode& server : servers) {
      server.set_loss_probability(method_id, probability);
    }
  };
  simulation.workload.cover_volumes(OperationKind::kRead);
  enqueue_operation(simulation, OperationKind::kWrite, 0, kIntactBlockCount / 2);
  scheduler.run_for(5s);

  const auto replicas = shuffle_replicas(simulation);
  for (const MethodId method_id : {kGetPartitionDigests.id, kGetChunkDigests.id, kRelayWrite}) {
    set_loss_probability(method_id, 1);
  }
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    set_loss_probability(kWriteBlocks, 1);
    replicas.at(index)->set_loss_probability(kWriteBlocks, 0);
    move_attachment(simulation);
    enqueue_operation(simulation, OperationKind::kWrite,
                      kIntactBlockCount + index * kStrayBlockCount, kStrayBlockCount);
    scheduler.run_for(5s);
    std::ranges::for_each(simulation.workload.get_clients(), &Node::lose_power);
    scheduler.run_for(1s);
  }
  set_loss_probability(kWriteBlocks, 0);
  set_loss_probability(kRelayWrite, 0);
  simulation.workload.remove_faults();
  Workload::VolumeSlot& filler = fill_disks(simulation, 1.05);
  simulation.workload.end_guests(filler);

  set_loss_probability(kGetChunkDigests.id, 0);
  const std::uint64_t failure_count = simulation.workload.get_statistics().failure_count;
  move_attachment(simulation);
  enqueue_operation(simulation, OperationKind::kRead, 0, kIntactBlockCount);
  simulation.workload.wait_until_idle();
  require_condition(simulation.workload.get_statistics().failure_count == failure_count,
                    "the blocks without an interrupted write are readable");
  read_stray_blocks(simulation);
  const bool has_failed_read = simulation.workload.get_statistics().failure_count > failure_count;

  replicas[0]->crash_process();
  simulation.workload.delete_volume(filler);
  read_stray_blocks(simulation);
  require_condition(has_failed_read, "no quorum had room for the merge");
  simulation.require_convergence();
}

}  // namespace

std::vector<Scenario> list_unsealed_read_scenarios() {
  return {{"read_chunk_without_room_for_a_seal", read_chunk_without_room_for_a_seal}};
}

}  // namespace kobalt
