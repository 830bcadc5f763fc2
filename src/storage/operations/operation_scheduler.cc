#include "storage/operations/operation_scheduler.h"

#include <absl/container/flat_hash_set.h>

namespace kobalt::storage {
namespace {

bool is_mutation(const ResourceDemand& demand) { return demand.log_bytes > 0; }

}  // namespace

OperationScheduler::OperationScheduler(StoreContext& context, Task progress_handler)
    : context_(context),
      progress_handler_(std::move(progress_handler)),
      device_queue_(context.loop, context.device.has_queue()),
      sequencer_(context,
                 [this](const ChunkOperation& operation) { finish_operation(operation); }) {}

void OperationScheduler::submit_operation(ChunkOperation operation) {
  if (context_.pipeline.get_failure()) {
    operation.execute(nullptr);
    return;
  }
  const std::uint64_t sequence = operation.sequence = next_sequence_++;
  const ChunkKey key = operation.key;
  const ResourceDemand demand = operation.demand;
  if (device_queue_.admit_or_hold(operation)) {
    start_or_enqueue(std::move(operation));
  } else {
    note_waiting(key, demand, sequence);
  }
}

void OperationScheduler::finish_transfer(const ChunkKey& key, const DeviceShare& share,
                                         std::optional<LatencySample> sample) {
  if (!context_.pipeline.get_failure() && device_queue_.finish_request(key, share, sample)) {
    progress_handler_();
  }
}

void OperationScheduler::finish_transfer_when_durable(const ChunkKey& key, BlockRange range,
                                                      const DeviceShare& share,
                                                      bool has_written_data) {
  context_.pipeline.wait_for_range(
      key, range, [=, this, start_time = context_.loop.get_time()](Result<void>) {
        const LatencySample sample{.is_write = true,
                                   .latency = context_.loop.get_time() - start_time};
        finish_transfer(key, share, has_written_data ? std::optional(sample) : std::nullopt);
      });
}

void OperationScheduler::end_read(CommitId open_commit_id) {
  if (context_.reclaimer.end_read(open_commit_id)) {
    progress_handler_();
  }
}

void OperationScheduler::start_or_enqueue(ChunkOperation&& operation) {
  const bool can_start = admission_queue_.empty() ? can_admit(operation.demand)
                                                  : !is_mutation(operation.demand) &&
                                                        !queued_counts_.contains(operation.key);
  if (can_start) {
    start_operation(std::move(operation));
    return;
  }
  note_waiting(operation.key, operation.demand, operation.sequence);
  ++queued_counts_[operation.key];
  admission_queue_.push_back(std::move(operation));
  if (admission_queue_.size() == 1) {
    // Maintenance may have to make room for it.
    progress_handler_();
  }
}

bool OperationScheduler::has_capacity(const ResourceDemand& demand) {
  CommitPipeline& pipeline = context_.pipeline;
  if (context_.policy.is_log_low() ||
      context_.policy.is_commit_full(
          pipeline.get_open_log_bytes() + reserved_.log_bytes,
          pipeline.get_open_data_bytes() + reserved_.data_blocks * kBlockBytes)) {
    return false;
  }
  if (reserved_.data_blocks + demand.data_blocks <= context_.policy.get_available_blocks()) {
    return true;
  }
  pipeline.request_confirmation();
  // With nothing to wait for, the operation runs: it may need less than its demand, or it fails.
  return reserved_.data_blocks == 0 && context_.reclaimer.get_retired_blocks() == 0;
}

void OperationScheduler::submit_maintenance(ChunkOperation operation) {
  operation.sequence = next_sequence_++;
  start_operation(std::move(operation));
}

void OperationScheduler::note_waiting(const ChunkKey& key, const ResourceDemand& demand,
                                      std::uint64_t sequence) {
  if (is_mutation(demand)) {
    waiting_mutations_.emplace(sequence, key);
  }
}

void OperationScheduler::run_after_mutations(absl::FunctionRef<bool(const ChunkKey&)> is_selected,
                                             Task task) {
  std::vector<std::uint64_t> sequences;
  for (const auto& [sequence, key] : waiting_mutations_) {
    if (is_selected(key)) {
      sequences.push_back(sequence);
    }
  }
  if (sequences.empty()) {
    task();
  } else {
    barriers_.push_back({std::move(sequences), std::move(task)});
  }
}

void OperationScheduler::run_after_mutations(VolumeId volume_id, Task task) {
  run_after_mutations([&](const ChunkKey& key) { return key.volume_id == volume_id; },
                      std::move(task));
}

void OperationScheduler::run_after_mutations(std::span<const PartitionId> partition_ids,
                                             Task task) {
  const absl::flat_hash_set<PartitionId> id_set(partition_ids.begin(), partition_ids.end());
  const auto may_be_selected = [&](const ChunkKey& key) {
    const Chunk* chunk = context_.state.chunks.find_chunk(key);
    return chunk == nullptr || id_set.contains(chunk->attributes.partition_id);
  };
  // Only repair queries partitions, and it must not wait for the turns of backlogged volumes.
  for (const auto& [sequence, key] : waiting_mutations_) {
    if (may_be_selected(key)) {
      device_queue_.promote_request(
          key, sequence, partition_ids.size() > 1 ? Promotion::kBulk : Promotion::kSingle);
    }
  }
  run_after_mutations(may_be_selected, std::move(task));
}

void OperationScheduler::run_after_mutations(std::span<const ChunkKey> keys, Task task) {
  const absl::flat_hash_set<ChunkKey> key_set(keys.begin(), keys.end());
  run_after_mutations([&](const ChunkKey& key) { return key_set.contains(key); }, std::move(task));
}

void OperationScheduler::run_ready_barriers() {
  for (auto barrier = barriers_.begin(); barrier != barriers_.end();) {
    std::vector<std::uint64_t>& sequences = barrier->sequences;
    while (!sequences.empty() && !waiting_mutations_.contains(sequences.back())) {
      sequences.pop_back();
    }
    if (sequences.empty()) {
      Task task = std::move(barrier->task);
      barrier = barriers_.erase(barrier);
      task();
    } else {
      ++barrier;
    }
  }
}

void OperationScheduler::resume_operations() {
  while (!admission_queue_.empty() && can_admit(admission_queue_.front().demand)) {
    ChunkOperation operation = std::move(admission_queue_.front());
    admission_queue_.pop_front();
    if (--queued_counts_.at(operation.key) == 0) {
      queued_counts_.erase(operation.key);
    }
    waiting_mutations_.erase(operation.sequence);
    start_operation(std::move(operation));
    progress_handler_();
  }
  // With half of the window in each commit, the device writes one while it flushes the other.
  const CommitPipeline& pipeline = context_.pipeline;
  while (!pipeline.is_commit_scheduled() ||
         !device_queue_.fills_half_window(pipeline.get_open_data_bytes())) {
    std::optional<ChunkOperation> operation = device_queue_.take_ready_request();
    if (!operation) {
      break;
    }
    waiting_mutations_.erase(operation->sequence);
    start_or_enqueue(std::move(*operation));
  }
  run_ready_barriers();
}

void OperationScheduler::fail_operations() {
  sequencer_.fail_operations();
  for (ChunkOperation& operation : std::exchange(admission_queue_, {})) {
    operation.execute(nullptr);
  }
  while (std::optional<ChunkOperation> operation = device_queue_.take_held_request()) {
    operation->execute(nullptr);
  }
  waiting_mutations_.clear();
  resume_operations();
}

bool OperationScheduler::can_admit(const ResourceDemand& demand) {
  return !is_mutation(demand) || context_.state.is_read_only ||
         (!(is_overlay_shrinking_ && context_.policy.is_overlay_full()) &&
          !needs_unresolved_space(demand) && has_capacity(demand));
}

bool OperationScheduler::needs_unresolved_space(const ResourceDemand& demand) const {
  return demand.data_blocks > 0 && context_.state.chunks.get_unresolved_blocks().total > 0 &&
         !context_.policy.can_add_blocks(reserved_.data_blocks + demand.data_blocks,
                                         SpacePurpose::kData);
}

void OperationScheduler::start_operation(ChunkOperation&& operation) {
  if (const Chunk* chunk = operation.resolution == Resolution::kRequired
                               ? context_.state.chunks.find_chunk(operation.key)
                               : nullptr) {
    operation.demand.log_bytes += estimate_log_bytes(chunk->count_unresolved_blocks());
  }
  const ResourceDemand demand = operation.demand;
  const ChunkKey key = operation.key;
  const std::uint64_t sequence = operation.sequence;
  if (!sequencer_.run_or_enqueue(std::move(operation))) {
    reserved_.log_bytes += demand.log_bytes;
    reserved_.data_blocks += demand.data_blocks;
    note_waiting(key, demand, sequence);
  }
}

void OperationScheduler::finish_operation(const ChunkOperation& operation) {
  reserved_.log_bytes -= operation.demand.log_bytes;
  reserved_.data_blocks -= operation.demand.data_blocks;
  waiting_mutations_.erase(operation.sequence);
  progress_handler_();
}

}  // namespace kobalt::storage
