#include "client/attachment/chunk_router.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/concurrent.h"

namespace kobalt {
namespace {

/// Bounds the table of owners at 16 MiB. The chunks beyond 64 TiB stay on the attachment's thread.
constexpr ChunkIndex kMaxMovableChunkCount = 1U << 24;

}  // namespace

ChunkRouter::ChunkRouter(OperationDriver& driver, ChunkStates& chunks,
                         OperationDriver::Listener& listener, ShardHost* host)
    : driver_(driver),
      chunks_(chunks),
      listener_(listener),
      host_(host),
      home_index_(host != nullptr ? host->get_member_index() : 0),
      policy_(home_index_, host != nullptr ? host->get_group().get_mode() : SpreadMode::kNever,
              chunks.attachment.volume_id) {
  if (host_ != nullptr) {
    router_id_ = host_->add_router(std::bind_front(&ChunkRouter::handle_results, this));
  }
}

ChunkRouter::~ChunkRouter() {
  if (host_ != nullptr) {
    destroy_shards();
    host_->remove_router(router_id_);
  }
}

void ChunkRouter::read_blocks(const ChunkRead& request, Callback<ChunkFragment>&& callback) {
  if (bool has_moved = false; route_chunk(
          request.chunk_index,
          request.content == ReadContent::kData ? request.range.block_count : 0, has_moved)) {
    submit_operation({.request = request, .read_callback = std::move(callback)}, has_moved);
  } else {
    driver_.read_blocks(request, std::move(callback));
  }
}

void ChunkRouter::write_blocks(ChunkIndex chunk_index, BlockRange range, Buffer&& data,
                               WritePurpose purpose, Callback<void>&& callback) {
  if (bool has_moved = false; route_chunk(chunk_index, data.size() / kBlockBytes, has_moved)) {
    submit_operation({.kind = Kind::kWrite,
                      .request = {chunk_index, range},
                      .callback = std::move(callback),
                      .data = std::move(data),
                      .purpose = purpose,
                      .layer_id = chunks_.attachment.layers.get_top()},
                     has_moved);
  } else {
    driver_.write_blocks(chunk_index, range, std::move(data), purpose, std::move(callback));
  }
}

void ChunkRouter::wait_for_replication(Task task) {
  auto batch = batches_.begin();
  const auto drain_thread = [&](std::size_t index, Callback<void> finish) {
    if (index == 0) {
      driver_.wait_for_replication([finish = std::move(finish)]() mutable { finish({}); });
    } else {
      const std::size_t id = add_operation({.kind = Kind::kDrain, .callback = std::move(finish)});
      queue_for_shard(batch++->first, {id, Kind::kDrain});
    }
  };
  run_concurrently(1 + batches_.size(), drain_thread,
                   [task = std::move(task)](const Result<void>& /*result*/) mutable { task(); });
}

void ChunkRouter::cancel_reads(ReaderId reader_id) {
  for (const auto& [member_index, batch] : batches_) {
    queue_for_shard(member_index,
                    {.kind = Kind::kCancelReads, .request = {.reader_id = reader_id}});
  }
  driver_.cancel_reads(reader_id);
}

void ChunkRouter::fail_operations() {
  destroy_shards();
  remote_chunks_.clear();
  for (std::size_t id = 0; id < operations_.size(); ++id) {
    if (operations_[id]) {
      defer_failure(remove_operation(id), chunks_.attachment.make_fenced_error().value());
    }
  }
}

bool ChunkRouter::has_write_below(LayerId layer_id) const {
  return !is_mutated("threads_snapshot_ignores_shards") &&
         std::ranges::any_of(operations_, [layer_id](const std::optional<Operation>& operation) {
           return operation && operation->kind == Kind::kWrite && operation->layer_id < layer_id;
         });
}

// Ownership.

bool ChunkRouter::route_chunk(ChunkIndex chunk_index, std::size_t block_count, bool& has_moved) {
  if (host_ == nullptr || chunks_.attachment.is_fenced) {
    return false;
  }
  operation_count_ += SpreadPolicy::count_operations(block_count);
  if (const TimePoint now = driver_.get_loop().get_time();
      now >= update_time_ + SpreadPolicy::kInterval) {
    update_policy(now);
  }
  const std::size_t owner = get_owner(chunk_index);
  const std::size_t selected = policy_.select_thread(chunk_index);
  has_moved = selected != owner && chunk_index < kMaxMovableChunkCount &&
              (owner == home_index_ ? driver_.is_chunk_idle(chunk_index)
                                    : !remote_chunks_.contains(chunk_index));
  if (has_moved) {
    set_owner(chunk_index, selected);
  }
  return (has_moved ? selected : owner) != home_index_;
}

void ChunkRouter::update_policy(TimePoint now) {
  const std::chrono::duration<double> elapsed = now - std::exchange(update_time_, now);
  const double operation_rate = std::exchange(operation_count_, 0) / elapsed.count();
  const auto previous_times = std::exchange(busy_times_, host_->get_group().read_busy_times());
  if (previous_times.size() != busy_times_.size()) {
    return;
  }
  std::vector<double> loads(busy_times_.size(), 1);
  for (std::size_t index = 0; index < loads.size(); ++index) {
    if (busy_times_[index]) {
      loads[index] = (*busy_times_[index] - *previous_times[index]) / elapsed;
    }
  }
  const bool may_add_helper = now >= host_->get_last_spread_time() + SpreadPolicy::kInterval;
  if (const std::optional<std::size_t> helper =
          policy_.update_helpers(loads, operation_rate, may_add_helper)) {
    host_->record_spread(now);
    spdlog::debug("volume '{}' has helper_count={}", chunks_.attachment.name,
                  policy_.get_helper_count());
    batches_[*helper].map_update = chunks_.cluster.get_map_history().encode_update(0);
    batches_[*helper].founding_id = chunks_.cluster.get_founding_id();
  }
}

std::size_t ChunkRouter::get_owner(ChunkIndex chunk_index) const {
  return chunk_index < owners_.size() ? owners_[chunk_index] : home_index_;
}

void ChunkRouter::set_owner(ChunkIndex chunk_index, std::size_t member_index) {
  KOBALT_CHECK(std::in_range<std::uint8_t>(std::max(member_index, home_index_)));
  owners_.resize(std::max<std::size_t>(owners_.size(), chunk_index + 1), home_index_);
  owners_[chunk_index] = member_index;
  if (member_index == home_index_) {
    chunks_.adopt_chunk(chunk_index);
  }
}

// Operations on other threads.

std::size_t ChunkRouter::add_operation(Operation operation) {
  if (free_ids_.empty()) {
    free_ids_.push_back(operations_.size());
    operations_.emplace_back();
  }
  const std::size_t operation_id = free_ids_.back();
  free_ids_.pop_back();
  operations_[operation_id] = std::move(operation);
  return operation_id;
}

ChunkRouter::Operation ChunkRouter::remove_operation(std::size_t operation_id) {
  Operation operation = std::move(*operations_[operation_id]);
  operations_[operation_id].reset();
  free_ids_.push_back(operation_id);
  return operation;
}

void ChunkRouter::submit_operation(Operation operation, bool has_moved) {
  RemoteChunk& chunk = remote_chunks_[operation.request.chunk_index];
  if (!chunk.held_ids.empty()) {
    chunk.held_ids.push_back(add_operation(std::move(operation)));
    return;
  }
  ++chunk.running_count;
  ShardOperation sent{0,
                      operation.kind,
                      has_moved,
                      operation.request,
                      std::exchange(operation.data, {}),
                      operation.purpose};
  sent.operation_id = add_operation(std::move(operation));
  const std::size_t owner = get_owner(sent.request.chunk_index);
  queue_for_shard(owner, std::move(sent));
}

void ChunkRouter::queue_for_shard(std::size_t member_index, ShardOperation operation) {
  batches_.at(member_index).operations.push_back(std::move(operation));
  if (!std::exchange(is_send_scheduled_, true)) {
    driver_.get_loop().defer_task(lifetime_.guard([this] { send_batches(); }));
  }
}

void ChunkRouter::send_batches(bool includes_empty) {
  is_send_scheduled_ = false;
  for (auto& [member_index, batch] : batches_) {
    if (includes_empty || !batch.operations.empty()) {
      batch.attachment = chunks_.attachment;
      batch.last_sequence = chunks_.last_sequence;
      host_->send_batch(router_id_, member_index, std::exchange(batch, {}));
    }
  }
}

void ChunkRouter::handle_results(ShardResults results) {
  chunks_.last_sequence = std::max(chunks_.last_sequence, results.last_sequence);
  for (ShardResults::Entry& entry : results.entries) {
    if (get_error_code(entry.result) == ErrorCode::kFenced) {
      listener_.fence_attachment();
    }
    if (chunks_.attachment.is_fenced) {
      return;
    }
    handle_result(entry.operation_id, entry.result);
  }
}

void ChunkRouter::handle_result(std::size_t operation_id, Result<ChunkFragment>& result) {
  const Kind kind = operations_[operation_id]->kind;
  if (kind == Kind::kDrain) {
    remove_operation(operation_id).callback({});
    return;
  }
  const ChunkIndex chunk_index = operations_[operation_id]->request.chunk_index;
  RemoteChunk& chunk = remote_chunks_.at(chunk_index);
  const bool is_held =
      !result && (kind == Kind::kWrite || result.error().code == ErrorCode::kConflict);
  if (kind == Kind::kWrite) {
    // Caches of this thread take an unchanged sequence to mean that nothing was written.
    ++chunks_.last_sequence;
    operations_[operation_id]->failure = result ? std::nullopt : std::optional(result.error());
  }
  if (is_held) {
    chunk.held_ids.push_back(operation_id);
  }
  if (--chunk.running_count == 0) {
    const std::vector<std::size_t> held_ids = std::move(chunk.held_ids);
    remote_chunks_.erase(chunk_index);
    if (!held_ids.empty()) {
      take_chunk_back(chunk_index, held_ids);
    }
  }
  if (is_held) {
    return;
  }
  Operation operation = remove_operation(operation_id);
  kind == Kind::kRead ? operation.read_callback(std::move(result)) : operation.callback({});
}

// An abandoned write fails only now, so that nothing on this thread takes its chunk for reconciled.
void ChunkRouter::take_chunk_back(ChunkIndex chunk_index,
                                  const std::vector<std::size_t>& held_ids) {
  set_owner(chunk_index, home_index_);
  for (const std::size_t id : held_ids) {
    if (operations_[id]->failure && !is_mutated("threads_forget_abandoned_write")) {
      chunks_.reconciled.record_abandoned_write(chunk_index, operations_[id]->request.range);
    }
  }
  for (const std::size_t id : held_ids) {
    if (Operation operation = remove_operation(id); operation.failure) {
      const Error error = *operation.failure;
      defer_failure(std::move(operation), error);
    } else if (operation.kind == Kind::kRead) {
      driver_.read_blocks(operation.request, std::move(operation.read_callback));
    } else {
      driver_.write_blocks(chunk_index, operation.request.range, std::move(operation.data),
                           operation.purpose, std::move(operation.callback));
    }
  }
  listener_.handle_abandoned_write();
}

void ChunkRouter::defer_failure(Operation operation, const Error& error) {
  driver_.get_loop().defer_task(lifetime_.guard([failed = std::move(operation), error]() mutable {
    failed.kind == Kind::kRead ? failed.read_callback(tl::unexpected(error))
                               : failed.callback(tl::unexpected(error));
  }));
}

void ChunkRouter::destroy_shards() {
  for (const auto& [member_index, batch] : std::exchange(batches_, {})) {
    host_->destroy_shard(router_id_, member_index);
  }
}

}  // namespace kobalt
