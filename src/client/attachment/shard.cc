#include "client/attachment/shard.h"

#include <algorithm>
#include <utility>

namespace kobalt {

Shard::Shard(OperationDriver::Pools& pools, ServerPool& servers, AttachmentState attachment,
             absl::AnyInvocable<void(ShardResults)> send_results)
    : servers_(servers),
      attachment_(std::move(attachment)),
      chunks_(servers.get_cluster(), attachment_, 0),
      driver_(pools, servers, chunks_, *this),
      send_results_(std::move(send_results)) {}

void Shard::run_batch(ShardBatch batch) {
  batch.attachment.is_fenced |= attachment_.is_fenced;
  if (is_mutated("threads_keep_old_layers")) {
    batch.attachment.layers = attachment_.layers;
  }
  attachment_ = std::move(batch.attachment);
  if (!is_mutated("threads_ignore_sequence")) {
    chunks_.last_sequence = std::max(chunks_.last_sequence, batch.last_sequence);
  }
  if (!batch.map_update.empty()) {
    // If this thread has the map of an earlier founding, its servers fence the attachment.
    const Result<void> applied = servers_.apply_map_update(batch.map_update, batch.founding_id);
    KOBALT_CHECK(applied || applied.error().code == ErrorCode::kConflict);
  }
  for (ShardOperation& operation : batch.operations) {
    start_operation(operation);
  }
}

void Shard::start_operation(ShardOperation& operation) {
  const ChunkIndex chunk_index = operation.request.chunk_index;
  if (operation.has_moved) {
    chunks_.adopt_chunk(chunk_index);
  }
  const std::size_t operation_id = operation.operation_id;
  switch (operation.kind) {
    case ShardOperation::Kind::kRead:
      driver_.read_blocks(operation.request, [this, operation_id](Result<ChunkFragment> fragment) {
        add_result(operation_id, std::move(fragment));
      });
      break;
    case ShardOperation::Kind::kWrite:
      driver_.write_blocks(chunk_index, operation.request.range, std::move(operation.data),
                           operation.purpose, [this, operation_id](const Result<void>& result) {
                             add_result(operation_id, result.map([] { return ChunkFragment(); }));
                           });
      break;
    case ShardOperation::Kind::kCancelReads:
      driver_.cancel_reads(operation.request.reader_id);
      break;
    case ShardOperation::Kind::kDrain:
      driver_.wait_for_replication(
          lifetime_.guard([this, operation_id] { add_result(operation_id, {}); }));
      break;
  }
}

void Shard::add_result(std::size_t operation_id, Result<ChunkFragment> result) {
  if (results_.entries.empty()) {
    driver_.get_loop().defer_task(lifetime_.guard([this] {
      results_.last_sequence = chunks_.last_sequence;
      send_results_(std::exchange(results_, {}));
    }));
  }
  results_.entries.push_back({operation_id, std::move(result)});
}

void Shard::fence_attachment() {
  if (!std::exchange(attachment_.is_fenced, true)) {
    driver_.fail_operations();
  }
}

}  // namespace kobalt
