#include "client/migration/replay_queue.h"

#include <algorithm>
#include <utility>

#include "base/byte_range.h"

namespace kobalt {
namespace {

void fail_operations(std::list<ReplayQueue::Operation> operations, const Error& error) {
  for (ReplayQueue::Operation& operation : operations) {
    std::visit([&](auto& callback) { callback(tl::unexpected(error)); }, operation.callback);
  }
}

}  // namespace

template <typename T>
Callback<T> ReplayQueue::make_completion(OperationIterator operation) {
  return [this, operation](Result<T> result) {
    if (!result && result.error().code == ErrorCode::kFenced && fence_handler_()) {
      return;
    }
    Callback<T> callback = std::move(std::get<Callback<T>>(operation->callback));
    operation->data = {};
    free_.splice(free_.begin(), running_, operation);
    if ((!waiting_.empty() && operation->is_write()) ||
        (running_.empty() && std::exchange(notifies_when_idle_, false))) {
      progress_handler_();
    }
    callback(std::move(result));
  };
}

void ReplayQueue::start_operation(Volume& volume, Operation operation) {
  if (overlaps_earlier_write(operation, waiting_.end())) {
    hold_operation(std::move(operation));
    return;
  }
  if (free_.empty()) {
    free_.emplace_back();
  }
  free_.front() = std::move(operation);
  run_operation(volume, free_, free_.begin());
}

bool ReplayQueue::start_waiting_operations(Volume& volume, bool may_write) {
  bool has_unconfirmed_write = false;
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    const auto operation = next++;
    if (operation->is_write() && !may_write) {
      continue;
    }
    if (operation->is_write() && !operation->confirm_liveness()) {
      has_unconfirmed_write = true;
    } else if (!overlaps_earlier_write(*operation, operation)) {
      run_operation(volume, waiting_, operation);
    }
  }
  return has_unconfirmed_write;
}

void ReplayQueue::interrupt_operations() {
  for (Operation& operation : running_) {
    operation.is_interrupted = true;
    operation.is_stalled = false;
  }
  waiting_.splice(waiting_.begin(), running_);
}

void ReplayQueue::fail_waiting_operations(const Error& error) {
  fail_operations(std::exchange(waiting_, {}), error);
}

void ReplayQueue::fail_cancelled_operations() {
  OperationList cancelled;
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    if (const auto operation = next++; operation->is_cancelled()) {
      cancelled.splice(cancelled.end(), waiting_, operation);
    }
  }
  fail_operations(std::move(cancelled),
                  {ErrorCode::kFailedPrecondition, "the request's connection was closed"});
}

void ReplayQueue::mark_writes_stalled() {
  for (Operation& operation : running_) {
    operation.is_stalled = operation.is_write();
  }
}

bool ReplayQueue::has_stalled_writes() const {
  return std::ranges::any_of(running_, [](const Operation& operation) {
    return operation.is_stalled && !operation.is_cancelled();
  });
}

bool ReplayQueue::has_new_operations() const {
  return !std::ranges::all_of(waiting_, &Operation::is_interrupted);
}

bool ReplayQueue::has_interrupted_writes() const {
  return std::ranges::any_of(waiting_, [](const Operation& operation) {
    return operation.is_write() && operation.is_interrupted;
  });
}

bool ReplayQueue::has_waiting_writes() const {
  return std::ranges::any_of(waiting_, &Operation::is_write);
}

bool ReplayQueue::overlaps_earlier_write(const Operation& operation,
                                         OperationList::const_iterator end) const {
  const auto overlaps = [&](const Operation& other) {
    return other.is_write() && has_overlap(ByteRange{other.offset_bytes, other.size_bytes},
                                           ByteRange{operation.offset_bytes, operation.size_bytes});
  };
  return operation.is_write() &&
         (std::ranges::any_of(running_, overlaps) || std::any_of(waiting_.begin(), end, overlaps));
}

void ReplayQueue::run_operation(Volume& volume, OperationList& source,
                                OperationIterator operation) {
  running_.splice(running_.end(), source, operation);
  switch (operation->kind) {
    case Kind::kRead:
      volume.read_data(operation->offset_bytes, static_cast<std::uint32_t>(operation->size_bytes),
                       make_completion<Buffer>(operation));
      break;
    case Kind::kWrite:
      volume.write_data(operation->offset_bytes, operation->data, make_completion<void>(operation));
      break;
    case Kind::kDiscard:
      volume.discard_range(operation->offset_bytes, operation->size_bytes,
                           make_completion<void>(operation));
      break;
    case Kind::kAllocation:
      volume.get_allocation(operation->offset_bytes, operation->size_bytes,
                            make_completion<std::vector<AllocationExtent>>(operation));
      break;
    case Kind::kDrain:
      volume.drain_replication(make_completion<void>(operation));
      break;
  }
}

}  // namespace kobalt
