#include "gateway/vhost_user/request_runner.h"

#include <utility>

namespace kobalt::vhost_user {
namespace {

/// Firmware reads whole files with one request.
constexpr std::uint64_t kMaxPieceBytes = 8 * kMiB;
/// These end a call of start_requests, so that a guest cannot keep the loop from other volumes.
constexpr std::size_t kMaxBatchStepCount = 128;
constexpr std::size_t kMaxBatchCostBytes = 4 * kMiB;

}  // namespace

RequestRunner::RequestRunner(EventLoop& loop, const DeviceContext& context, Virtqueue& queue,
                             Task progress_handler)
    : context_(context),
      queue_(queue),
      progress_handler_(std::move(progress_handler)),
      memory_timer_(loop) {}

RequestRunner::~RequestRunner() { context_.executor.remove_source(*this); }

Result<bool> RequestRunner::start_requests(bool takes_new_requests) {
  std::size_t batch_cost_bytes = 0;
  for (std::size_t step = 0; step < kMaxBatchStepCount && batch_cost_bytes < kMaxBatchCostBytes;
       ++step) {
    if (delivery_error_) {
      return tl::unexpected(*std::exchange(delivery_error_, std::nullopt));
    }
    if (waiting_indexes_.empty()) {
      Result<bool> is_taken = takes_new_requests ? take_request() : false;
      if (!is_taken.value_or(false)) {
        return is_taken;
      }
    } else if (const std::size_t cost_bytes = start_piece(waiting_indexes_.front())) {
      batch_cost_bytes += cost_bytes;
      waiting_indexes_.pop_front();
      memory_timer_.record_success();
    } else {
      memory_timer_.schedule_retry([this] { progress_handler_(); });
      return false;
    }
  }
  return true;
}

void RequestRunner::release_completed_writes() {
  for (const std::uint64_t write_id : completed_write_ids_) {
    context_.admission.remove_write(write_id);
  }
  completed_write_ids_.clear();
}

Result<bool> RequestRunner::take_request() {
  if (!queue_.has_interrupted_requests() && !context_.admission.admit_request()) {
    return false;
  }
  const std::size_t index = requests_.acquire_slot();
  Request& request = requests_[index];
  Result<bool> is_taken = queue_.take_request(request.chain);
  if (!is_taken.value_or(false)) {
    requests_.release_slot(index);
  } else if (!context_.memory.has_byte(request.chain.writable_ranges,
                                       request.chain.writable_bytes - 1)) {
    finish_request(index, BlockStatus::kIoError, 0);
  } else {
    request.completed_bytes = 0;
    request.command = decode_command(request.chain, context_.memory, context_.executor.get_volume(),
                                     context_.identity);
    if (request.command.action == BlockAction::kRead ||
        request.command.action == BlockAction::kCheckFence) {
      waiting_indexes_.push_back(index);
    } else if (request.command.action) {
      request.write_id =
          context_.admission.add_write({request.command.offset_bytes, request.command.size_bytes},
                                       [this, index] { waiting_indexes_.push_back(index); });
    } else {
      finish_request(index, request.command.status, request.command.size_bytes);
    }
  }
  return is_taken;
}

std::size_t RequestRunner::start_piece(std::size_t request_index) {
  const Request& request = requests_[request_index];
  GuestRequest piece{.action = *request.command.action,
                     .offset_bytes = request.command.offset_bytes + request.completed_bytes,
                     .size_bytes = static_cast<std::uint32_t>(request.command.size_bytes -
                                                              request.completed_bytes),
                     .source_tag = request_index};
  if (piece.action != BlockAction::kDiscard && piece.size_bytes > kMaxPieceBytes) {
    // Pieces end on block boundaries, so that no block is written in two steps.
    piece.size_bytes = kMaxPieceBytes - piece.offset_bytes % kBlockBytes;
  }
  MemoryAccount& memory = context_.executor.get_memory();
  if (!memory.try_charge(piece.get_cost_bytes())) {
    return 0;
  }
  Buffer data = piece.action == BlockAction::kWrite ? Buffer::allocate(piece.size_bytes) : Buffer();
  if (context_.memory.read_bytes(request.chain.readable_ranges,
                                 kBlockHeaderBytes + request.completed_bytes, data.get_span())) {
    queue_.mark_started(request.chain.head_index);
    context_.executor.submit_request(*this, piece, std::move(data));
  } else {
    memory.release_bytes(piece.get_cost_bytes());
    finish_request(request_index, BlockStatus::kIoError, 0);
  }
  return piece.get_cost_bytes();
}

void RequestRunner::handle_completion(const GuestRequest& piece, Result<GuestReply> reply) {
  context_.executor.get_memory().release_bytes(piece.get_cost_bytes());
  Request& request = requests_[piece.source_tag];
  const bool is_success =
      reply && context_.memory.write_bytes(request.chain.writable_ranges, request.completed_bytes,
                                           reply->data.get_span());
  request.completed_bytes += piece.size_bytes;
  if (!is_success) {
    finish_request(piece.source_tag, BlockStatus::kIoError, 0);
  } else if (request.completed_bytes < request.command.size_bytes) {
    waiting_indexes_.push_back(piece.source_tag);
  } else {
    finish_request(piece.source_tag, BlockStatus::kSuccess,
                   piece.is_mutation() ? 0 : request.completed_bytes);
  }
  progress_handler_();
}

void RequestRunner::finish_request(std::size_t request_index, BlockStatus status,
                                   std::uint64_t written_bytes) {
  const DescriptorChain& chain = requests_[request_index].chain;
  if (context_.memory.write_bytes(chain.writable_ranges, chain.writable_bytes - 1,
                                  std::as_bytes(std::span(&status, 1)))) {
    // The used length is that of a written prefix, so it excludes a status after unwritten bytes.
    const bool is_fully_written = written_bytes + 1 == chain.writable_bytes;
    queue_.complete_request(chain.head_index, is_fully_written ? written_bytes + 1 : written_bytes);
  } else {
    delivery_error_ = {
        ErrorCode::kProtocolError,
        fmt::format("the request with head_index={} has no status byte in shared memory; all of "
                    "the guest's memory must be shared",
                    chain.head_index)};
  }
  if (const auto write_id = std::exchange(requests_[request_index].write_id, std::nullopt)) {
    completed_write_ids_.push_back(*write_id);
  }
  requests_.release_slot(request_index);
}

}  // namespace kobalt::vhost_user
