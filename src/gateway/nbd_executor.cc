#include "gateway/nbd_executor.h"

#include <algorithm>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/byte_range.h"
#include "base/types.h"

namespace kobalt::nbd {
namespace {

/// Makes a bound on memory also a bound on the number of small requests.
constexpr std::size_t kMinCostBytes = 64U << 10;
constexpr std::uint32_t kZeroPieceBytes = 2 * kChunkBytes;

}  // namespace

std::size_t get_cost_bytes(const Request& request) {
  std::size_t data_bytes = 0;
  if (request.command == Command::kRead || request.command == Command::kWrite) {
    data_bytes = request.size_bytes;
  } else if (request.has_flag(kCommandNoHole)) {
    data_bytes = std::min(request.size_bytes, kZeroPieceBytes);
  }
  return std::max(data_bytes, kMinCostBytes);
}

void Executor::submit_request(RequestSource& source, const Request& request, Buffer payload) {
  if (free_operations_.empty()) {
    free_operations_.emplace_back();
  }
  const auto operation = free_operations_.begin();
  *operation = {.source = &source, .request = request, .payload = std::move(payload)};
  if (overlaps_orphaned_write(request)) {
    held_operations_.splice(held_operations_.end(), free_operations_, operation);
    return;
  }
  running_operations_.splice(running_operations_.end(), free_operations_, operation);
  start_operation(operation);
}

void Executor::remove_source(const RequestSource& source) {
  held_operations_.remove_if([&](const Operation& held) { return held.source == &source; });
  for (auto next = running_operations_.begin(); next != running_operations_.end();) {
    const auto operation = next++;
    if (operation->source == &source) {
      operation->source = nullptr;
      orphan_cost_bytes_ += get_cost_bytes(operation->request);
      orphans_.splice(orphans_.end(), running_operations_, operation);
    }
  }
}

bool Executor::overlaps_orphaned_write(const Request& request) const {
  return std::ranges::any_of(orphans_, [&](const Operation& orphan) {
    const Request& other = orphan.request;
    return other.is_mutation() && has_overlap(ByteRange{other.offset_bytes, other.size_bytes},
                                              ByteRange{request.offset_bytes, request.size_bytes});
  });
}

template <typename T>
Callback<T> Executor::make_completion(OperationIterator operation) {
  return [this, operation](Result<T> result) { finish_operation(operation, std::move(result)); };
}

template <typename T>
void Executor::finish_operation(OperationIterator operation, Result<T> result) {
  RequestSource* const source = operation->source;
  const Request request = operation->request;
  if (source == nullptr) {
    orphan_cost_bytes_ -= get_cost_bytes(request);
    orphans_.erase(operation);
    start_held_operations();
    return;
  }
  free_operations_.splice(free_operations_.begin(), running_operations_, operation);

  const ReplyWriter writer = source->get_reply_writer();
  if (!result) {
    writer.send_error(request, to_request_error(result.error()));
  } else if constexpr (std::is_void_v<T>) {
    writer.send_success(request);
  } else if constexpr (std::is_same_v<T, Buffer>) {
    writer.send_data(request, std::move(*result));
  } else {
    writer.send_block_status(request, *result);
  }
  source->handle_completion(request);
}

void Executor::start_operation(OperationIterator operation) {
  const Request& request = operation->request;
  if (request.command == Command::kRead) {
    volume_.read_data(request.offset_bytes, request.size_bytes, make_completion<Buffer>(operation));
  } else if (request.command == Command::kWrite) {
    volume_.write_data(request.offset_bytes, std::move(operation->payload),
                       make_completion<void>(operation));
  } else if (request.command == Command::kBlockStatus) {
    volume_.get_allocation(request.offset_bytes, request.size_bytes,
                           make_completion<std::vector<AllocationExtent>>(operation));
  } else if (request.has_flag(kCommandNoHole)) {
    write_next_zeros(operation);
  } else {
    volume_.discard_range(request.offset_bytes, request.size_bytes,
                          make_completion<void>(operation));
  }
}

void Executor::write_next_zeros(OperationIterator operation) {
  const std::uint64_t offset_bytes = operation->request.offset_bytes + operation->zeroed_bytes;
  // Pieces end on block boundaries, so that no block is written in two steps.
  const std::uint32_t size_bytes =
      std::min(operation->request.size_bytes - operation->zeroed_bytes,
               kZeroPieceBytes - static_cast<std::uint32_t>(offset_bytes % kZeroPieceBytes));
  operation->zeroed_bytes += size_bytes;
  volume_.write_data(offset_bytes, Buffer::allocate_zeroed(size_bytes),
                     [this, operation](Result<void> result) {
                       if (result && operation->source != nullptr &&
                           operation->zeroed_bytes < operation->request.size_bytes) {
                         write_next_zeros(operation);
                       } else {
                         finish_operation(operation, std::move(result));
                       }
                     });
}

void Executor::start_held_operations() {
  for (auto next = held_operations_.begin(); next != held_operations_.end();) {
    const auto operation = next++;
    if (!overlaps_orphaned_write(operation->request)) {
      running_operations_.splice(running_operations_.end(), held_operations_, operation);
      start_operation(operation);
    }
  }
}

}  // namespace kobalt::nbd
