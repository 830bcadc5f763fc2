#include "storage/operation_scheduler.h"

namespace kobalt::storage {
namespace {

bool is_mutation(const ResourceDemand& demand) { return demand.log_bytes > 0; }

}  // namespace

OperationScheduler::OperationScheduler(StoreContext& context, Task progress_handler)
    : context_(context),
      progress_handler_(std::move(progress_handler)),
      limiter_(context.loop, context.policy.get_max_volume_blocks()),
      sequencer_(context,
                 [this](const ChunkOperation& operation) { finish_operation(operation); }) {}

void OperationScheduler::submit_operation(ChunkOperation operation) {
  if (context_.pipeline.get_failure()) {
    operation.execute(nullptr);
    return;
  }
  const std::uint64_t sequence = operation.sequence = next_sequence_++;
  if (limiter_.admit_or_hold(operation)) {
    start_or_enqueue(std::move(operation));
  } else {
    waiting_sequences_.insert(sequence);
  }
}

void OperationScheduler::finish_transfer(VolumeId volume_id, std::uint64_t transfer_blocks) {
  if (transfer_blocks > 0 && limiter_.finish_transfer(volume_id, transfer_blocks)) {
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
  waiting_sequences_.insert(operation.sequence);
  ++queued_counts_[operation.key];
  admission_queue_.push_back(std::move(operation));
}

bool OperationScheduler::has_capacity(const ResourceDemand& demand) {
  CommitPipeline& pipeline = context_.pipeline;
  if (context_.policy.is_log_low() ||
      context_.policy.is_commit_full(
          pipeline.get_open_log_bytes() + reserved_.log_bytes,
          pipeline.get_open_data_bytes() + reserved_.data_blocks * kBlockBytes)) {
    return false;
  }
  if (reserved_.data_blocks + demand.data_blocks <= context_.state.allocator.get_free_blocks()) {
    return true;
  }
  pipeline.request_confirmation();
  // With nothing to wait for, the operation runs: it may need less than its demand, or it fails.
  return reserved_.data_blocks == 0 && context_.reclaimer.get_retired_blocks() == 0;
}

void OperationScheduler::submit_index_flush(ChunkOperation operation) {
  operation.sequence = next_sequence_++;
  start_operation(std::move(operation));
}

void OperationScheduler::run_after_operations(Task task) {
  if (waiting_sequences_.empty() && barriers_.empty()) {
    task();
  } else {
    barriers_.push_back({next_sequence_, std::move(task)});
  }
}

void OperationScheduler::resume_operations() {
  while (!admission_queue_.empty() && can_admit(admission_queue_.front().demand)) {
    ChunkOperation operation = std::move(admission_queue_.front());
    admission_queue_.pop_front();
    if (--queued_counts_.at(operation.key) == 0) {
      queued_counts_.erase(operation.key);
    }
    waiting_sequences_.erase(operation.sequence);
    start_operation(std::move(operation));
  }
  while (std::optional<ChunkOperation> operation = limiter_.take_ready_operation()) {
    waiting_sequences_.erase(operation->sequence);
    start_or_enqueue(std::move(*operation));
  }
  while (!barriers_.empty() && (waiting_sequences_.empty() ||
                                *waiting_sequences_.begin() >= barriers_.front().end_sequence)) {
    Task task = std::move(barriers_.front().task);
    barriers_.pop_front();
    task();
  }
}

void OperationScheduler::fail_operations() {
  sequencer_.fail_operations();
  for (ChunkOperation& operation : std::exchange(admission_queue_, {})) {
    operation.execute(nullptr);
  }
  for (ChunkOperation& operation : limiter_.take_held_operations()) {
    operation.execute(nullptr);
  }
  waiting_sequences_.clear();
  resume_operations();
}

bool OperationScheduler::can_admit(const ResourceDemand& demand) {
  return !is_mutation(demand) ||
         (!(is_overlay_shrinking_ && context_.policy.is_overlay_full()) && has_capacity(demand));
}

void OperationScheduler::start_operation(ChunkOperation&& operation) {
  const ResourceDemand demand = operation.demand;
  const std::uint64_t sequence = operation.sequence;
  if (!sequencer_.run_or_enqueue(std::move(operation))) {
    reserved_.log_bytes += demand.log_bytes;
    reserved_.data_blocks += demand.data_blocks;
    waiting_sequences_.insert(sequence);
  }
}

void OperationScheduler::finish_operation(const ChunkOperation& operation) {
  reserved_.log_bytes -= operation.demand.log_bytes;
  reserved_.data_blocks -= operation.demand.data_blocks;
  waiting_sequences_.erase(operation.sequence);
  progress_handler_();
}

}  // namespace kobalt::storage
