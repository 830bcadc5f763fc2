#include "gateway/block/executor.h"

#include <algorithm>
#include <set>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/byte_range.h"
#include "base/types.h"

namespace kobalt {
namespace {

/// Makes a bound on memory also a bound on the number of small requests.
constexpr std::size_t kMinCostBytes = 64U << 10;
constexpr std::uint32_t kZeroPieceBytes = kMiB;
constexpr Duration kCancellationInterval = std::chrono::milliseconds(100);

}  // namespace

std::size_t GuestRequest::get_cost_bytes() const {
  std::size_t data_bytes = 0;
  if (action == BlockAction::kRead || action == BlockAction::kWrite) {
    data_bytes = std::min(size_bytes, kMaxIoBytes);
  } else if (action == BlockAction::kWriteZeros) {
    data_bytes = std::min(size_bytes, kZeroPieceBytes);
  }
  return std::max(data_bytes, kMinCostBytes);
}

void Executor::submit_request(RequestSource& source, const GuestRequest& request, Buffer payload,
                              bool is_repeated) {
  if (free_operations_.empty()) {
    free_operations_.emplace_back();
  }
  const auto operation = free_operations_.begin();
  *operation = {.source = &source,
                .request = request,
                .payload = std::move(payload),
                .reader_id = source.get_reader_id(),
                .sequence_number = submitted_count_++};
  supersede_orphans(request);
  if (is_repeated && request.is_mutation()) {
    operation->write_id = repeated_writes_.add_write({request.offset_bytes, request.size_bytes});
  }
  if (must_hold(*operation)) {
    held_operations_.splice(held_operations_.end(), free_operations_, operation);
    return;
  }
  running_operations_.splice(running_operations_.end(), free_operations_, operation);
  start_operation(operation);
}

void Executor::supersede_orphans(const GuestRequest& request) {
  for (Operation& orphan : orphans_) {
    orphan.is_superseded |=
        has_overlap(ByteRange{orphan.request.offset_bytes, orphan.request.size_bytes},
                    ByteRange{request.offset_bytes, request.size_bytes});
  }
}

void Executor::remove_source(const RequestSource& source) {
  bool has_repeated_write = false;
  for (OperationList* operations : {&running_operations_, &held_operations_}) {
    for (Operation& operation : *operations) {
      has_repeated_write |= operation.source == &source && remove_repeated_write(operation);
    }
  }
  held_operations_.remove_if([&](const Operation& held) {
    memory_.release_bytes(held.source == &source ? held.request.get_cost_bytes() : 0);
    return held.source == &source;
  });
  for (auto next = running_operations_.begin(); next != running_operations_.end();) {
    const auto operation = next++;
    if (operation->source == &source) {
      operation->source = nullptr;
      orphans_.splice(orphans_.end(), running_operations_, operation);
      schedule_cancellation();
    }
  }
  // The caller may be destroying the other sources too.
  if (has_repeated_write) {
    release_timer_.start({}, [this] { start_held_operations(); });
  }
}

bool Executor::remove_repeated_write(Operation& operation) {
  const std::optional<WriteOrder::WriteId> write_id = std::exchange(operation.write_id, {});
  if (write_id) {
    repeated_writes_.remove_write(*write_id);
  }
  return write_id.has_value();
}

bool Executor::must_hold(const Operation& operation) const {
  const GuestRequest& request = operation.request;
  return overlaps_orphaned_write(request) ||
         (request.is_mutation() && !operation.write_id &&
          repeated_writes_.must_defer({request.offset_bytes, request.size_bytes}));
}

void Executor::schedule_cancellation() {
  if (!cancellation_timer_.is_pending()) {
    cancellation_timer_.start(kCancellationInterval, [this] { cancel_orphaned_reads(); });
  }
}

void Executor::cancel_orphaned_reads() {
  std::set<ReaderId> reader_ids;
  for (const Operation& orphan : orphans_) {
    if (orphan.request.action == BlockAction::kRead ||
        orphan.request.action == BlockAction::kCheckFence) {
      reader_ids.insert(orphan.reader_id);
    }
  }
  for (const ReaderId reader_id : reader_ids) {
    volume_.cancel_reads(reader_id);
    schedule_cancellation();
  }
}

bool Executor::has_completed_requests(std::uint64_t request_count) const {
  const auto is_later = [&](const Operation& operation) {
    return operation.sequence_number >= request_count;
  };
  return std::ranges::all_of(running_operations_, is_later) &&
         std::ranges::all_of(held_operations_, is_later);
}

void Executor::visit_pending_requests(
    const RequestSource& source,
    absl::FunctionRef<void(const GuestRequest&, const Buffer&)> visitor) const {
  for (const OperationList* operations : {&running_operations_, &held_operations_}) {
    for (const Operation& operation : *operations) {
      if (operation.source == &source) {
        visitor(operation.request, operation.payload);
      }
    }
  }
}

bool Executor::overlaps_orphaned_write(const GuestRequest& request) const {
  return std::ranges::any_of(orphans_, [&](const Operation& orphan) {
    return std::ranges::any_of(orphan.pending_ranges, [&](ByteRange pending) {
      return has_overlap(pending, ByteRange{request.offset_bytes, request.size_bytes});
    });
  });
}

template <typename T>
Callback<T> Executor::make_completion(OperationIterator operation) {
  return [this, operation](Result<T> result) {
    if (!result) {
      finish_operation(operation, forward_error(result));
    } else if constexpr (std::is_void_v<T>) {
      finish_operation(operation, {});
    } else if constexpr (std::is_same_v<T, Buffer>) {
      finish_operation(operation, GuestReply{.data = std::move(*result)});
    } else {
      finish_operation(operation, GuestReply{.extents = std::move(*result)});
    }
  };
}

void Executor::finish_operation(OperationIterator operation, Result<GuestReply> reply) {
  RequestSource* const source = operation->source;
  const GuestRequest request = operation->request;
  failed_write_count_ += !reply && request.is_mutation() ? 1 : 0;
  if (source == nullptr) {
    memory_.release_bytes(request.get_cost_bytes());
    orphans_.erase(operation);
    start_held_operations();
  } else if (reply || !retains_failures_) {
    if (reply && request.action != BlockAction::kCheckFence) {
      last_offset_bytes_ = request.offset_bytes;
    }
    operation->payload = {};
    if (remove_repeated_write(*operation)) {
      release_timer_.start({}, [this] { start_held_operations(); });
    }
    free_operations_.splice(free_operations_.begin(), running_operations_, operation);
    source->handle_completion(request, std::move(reply));
  }
}

void Executor::submit_cancellable(OperationIterator operation, absl::FunctionRef<void()> submit) {
  volume_.submit_cancellable(
      [operation] {
        return operation->source == nullptr || operation->source->is_cancelled(operation->request);
      },
      [operation] { return operation->source != nullptr && operation->source->confirm_liveness(); },
      submit);
}

void Executor::start_operation(OperationIterator operation) {
  const GuestRequest& request = operation->request;
  if (request.action == BlockAction::kWrite) {
    write_parts(operation, request.offset_bytes, operation->payload);
    return;
  }
  if (request.action == BlockAction::kWriteZeros) {
    write_next_zeros(operation);
    return;
  }
  submit_cancellable(operation, [&] {
    if (request.action == BlockAction::kRead) {
      volume_.read_cancellable({request.offset_bytes, request.size_bytes}, operation->reader_id,
                               make_completion<Buffer>(operation));
    } else if (request.action == BlockAction::kCheckFence) {
      volume_.read_cancellable(
          {last_offset_bytes_ - last_offset_bytes_ % kBlockBytes, kSectorBytes},
          operation->reader_id, [this, operation](const Result<Buffer>& data) {
            if (data || data.error().code == ErrorCode::kCorrupted) {
              finish_operation(operation, {});
            } else {
              finish_operation(operation, forward_error(data));
            }
          });
    } else if (request.action == BlockAction::kGetAllocation) {
      volume_.get_allocation(request.offset_bytes, request.size_bytes,
                             make_completion<std::vector<AllocationExtent>>(operation));
    } else {
      volume_.discard_observed_range({request.offset_bytes, request.size_bytes},
                                     make_discard_observer(operation),
                                     make_completion<void>(operation));
    }
  });
}

DiscardObserver Executor::make_discard_observer(OperationIterator operation) {
  const auto begin_piece = [operation](ByteRange piece) {
    if (operation->is_superseded) {
      return DiscardObserver::Action::kAbandon;
    }
    operation->pending_ranges.push_back(piece);
    return DiscardObserver::Action::kWrite;
  };
  const auto end_piece = [this, operation](ByteRange piece) {
    operation->pending_ranges.erase(std::ranges::find(operation->pending_ranges, piece));
    start_held_operations();
  };
  return {begin_piece, end_piece};
}

void Executor::write_next_zeros(OperationIterator operation) {
  const std::uint64_t offset_bytes = operation->request.offset_bytes + operation->zeroed_bytes;
  // Pieces end on block boundaries, so that no block is written in two steps.
  const std::uint32_t size_bytes =
      std::min(operation->request.size_bytes - operation->zeroed_bytes,
               kZeroPieceBytes - static_cast<std::uint32_t>(offset_bytes % kZeroPieceBytes));
  operation->zeroed_bytes += size_bytes;
  write_parts(operation, offset_bytes, Buffer::allocate_zeroed(size_bytes));
}

void Executor::write_parts(OperationIterator operation, std::uint64_t offset_bytes,
                           const Buffer& data) {
  std::uint64_t done_bytes = 0;
  do {
    const ByteRange part =
        ByteRange{offset_bytes + done_bytes, data.size() - done_bytes}.get_chunk_prefix();
    operation->pending_ranges.push_back(part);
    submit_cancellable(operation, [&] {
      volume_.write_data(
          part.offset_bytes,
          part.size_bytes == data.size() ? data : data.slice(done_bytes, part.size_bytes),
          [this, operation, part](Result<void> result) {
            finish_part(operation, part, std::move(result));
          });
    });
    done_bytes += part.size_bytes;
  } while (done_bytes < data.size());
}

void Executor::finish_part(OperationIterator operation, ByteRange part, Result<void> result) {
  operation->pending_ranges.erase(std::ranges::find(operation->pending_ranges, part));
  if (!result && !operation->error) {
    operation->error = std::move(result.error());
  }
  if (!operation->pending_ranges.empty()) {
    start_held_operations();
  } else if (operation->error) {
    finish_operation(operation, tl::unexpected(*operation->error));
  } else if (operation->request.action == BlockAction::kWriteZeros &&
             operation->source != nullptr &&
             operation->zeroed_bytes < operation->request.size_bytes) {
    write_next_zeros(operation);
  } else {
    finish_operation(operation, {});
  }
}

void Executor::start_held_operations() {
  for (auto next = held_operations_.begin(); next != held_operations_.end();) {
    const auto operation = next++;
    if (!must_hold(*operation)) {
      // A discard may have become an orphan since submit_request.
      supersede_orphans(operation->request);
      running_operations_.splice(running_operations_.end(), held_operations_, operation);
      start_operation(operation);
    }
  }
}

}  // namespace kobalt
