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
    if (operation->is_write()) {
      running_writes_.remove_range(operation->get_range());
    }
    if (result && !operation->skipped_pieces.empty()) {
      operation->repeated_pieces = std::exchange(operation->skipped_pieces, {});
      operation->is_stalled = false;
      waiting_.splice(waiting_.begin(), running_, operation);
      progress_handler_();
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

void ReplayQueue::start_operation(Volume& volume, Operation&& operation) {
  operation.sequence = ++last_sequence_;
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

void ReplayQueue::hold_operation(Operation&& operation) {
  operation.sequence = ++last_sequence_;
  waiting_.push_back(std::move(operation));
}

bool ReplayQueue::start_waiting_operations(Volume& volume, bool may_write,
                                           std::uint64_t size_bytes) {
  bool has_unconfirmed_write = false;
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    const auto operation = next++;
    if ((operation->is_write() && !may_write) || operation->awaits_growth(volume, size_bytes)) {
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
    ++operation.interruption_count;
    operation.skipped_pieces.clear();
    operation.is_stalled = false;
  }
  waiting_.splice(waiting_.begin(), running_);
  running_writes_ = {};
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
    return operation.is_write() && operation.is_interrupted();
  });
}

bool ReplayQueue::has_waiting_writes() const {
  return std::ranges::any_of(waiting_, &Operation::is_write);
}

bool ReplayQueue::Operation::blocks_write(const Operation& write) const {
  if (!is_write() || !has_overlap(get_range(), write.get_range())) {
    return false;
  }
  if (kind == Kind::kWrite) {
    return true;
  }
  // Zeros do not revert zeros, and no piece is written while an overlapping write has started.
  if (write.kind == Kind::kDiscard || write.is_interrupted()) {
    return false;
  }
  if (is_repeated()) {
    return std::ranges::any_of(repeated_pieces, [&](ByteRange piece) {
      return has_overlap(piece, write.get_range()) && !written_offsets.contains(piece.offset_bytes);
    });
  }
  return is_interrupted() || std::ranges::any_of(running_pieces, [&](ByteRange piece) {
           return has_overlap(piece, write.get_range());
         });
}

bool ReplayQueue::overlaps_earlier_write(const Operation& operation,
                                         OperationList::const_iterator end) const {
  if (operation.is_repeated()) {
    return std::ranges::all_of(operation.repeated_pieces,
                               [this](ByteRange piece) { return overlaps_started_write(piece); });
  }
  // Later writes pass a discard that has not started, so it must not wait for them in turn.
  const bool is_new_discard = operation.kind == Kind::kDiscard && !operation.is_interrupted();
  const auto blocks = [&](const Operation& other) {
    return other.blocks_write(operation) &&
           (!is_new_discard || other.sequence < operation.sequence);
  };
  return operation.is_write() && ((running_writes_.may_overlap(operation.get_range()) &&
                                   std::ranges::any_of(running_, blocks)) ||
                                  std::any_of(waiting_.begin(), end, blocks) ||
                                  (operation.kind == Kind::kDiscard && !is_new_discard &&
                                   overlaps_started_write(operation.get_range())));
}

bool ReplayQueue::overlaps_started_write(ByteRange range) const {
  const auto overlaps = [&](const Operation& other) {
    return other.kind == Kind::kWrite && has_overlap(other.get_range(), range);
  };
  return std::ranges::any_of(running_, overlaps) ||
         std::ranges::any_of(waiting_, [&](const Operation& other) {
           return other.is_interrupted() && overlaps(other);
         });
}

DiscardObserver ReplayQueue::make_discard_observer(OperationIterator operation) {
  using Action = DiscardObserver::Action;
  const auto begin_piece = [this, operation](ByteRange piece) {
    if (operation->written_offsets.contains(piece.offset_bytes) ||
        (operation->is_repeated() &&
         std::ranges::none_of(operation->repeated_pieces,
                              [&](ByteRange other) { return has_overlap(other, piece); }))) {
      return Action::kSkip;
    }
    if (overlaps_started_write(piece)) {
      operation->skipped_pieces.push_back(piece);
      return Action::kSkip;
    }
    const DiscardObserver& observer = operation->discard_observer;
    const Action action = observer.begin_piece ? observer.begin_piece(piece) : Action::kWrite;
    if (action == Action::kWrite) {
      operation->running_pieces.push_back(piece);
    }
    return action;
  };
  const auto end_piece = [this, operation](ByteRange piece) {
    std::erase(operation->running_pieces, piece);
    operation->written_offsets.insert(piece.offset_bytes);
    if (!waiting_.empty()) {
      progress_handler_();
    }
    if (operation->discard_observer.end_piece) {
      operation->discard_observer.end_piece(piece);
    }
  };
  return {begin_piece, end_piece};
}

void ReplayQueue::run_operation(Volume& volume, OperationList& source,
                                OperationIterator operation) {
  running_.splice(running_.end(), source, operation);
  if (operation->is_write()) {
    running_writes_.add_range(operation->get_range());
  }
  switch (operation->kind) {
    case Kind::kRead:
      volume.read_cancellable(operation->get_range(), operation->reader_id,
                              make_completion<Buffer>(operation));
      break;
    case Kind::kWrite:
      volume.write_data(operation->offset_bytes, operation->data, make_completion<void>(operation));
      break;
    case Kind::kDiscard:
      volume.discard_observed_range(operation->get_range(), make_discard_observer(operation),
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
