#include "storage/operations/chunk_sweep.h"

namespace kobalt::storage {
namespace {

constexpr std::uint32_t kMaxRunningOperations = 32;
/// An operation takes about 50 µs of CPU time, during which the loop serves no request. A device
/// without a queue completes all running operations in one iteration, so this limits those too.
constexpr std::uint32_t kMaxOperationsPerStep = 2;

}  // namespace

bool ChunkSweep::start_operations(absl::FunctionRef<bool()> is_needed) {
  const auto execute = [this](ChunkView* view) {
    if (function_ && view != nullptr && view->get_chunk() != nullptr && !view->is_damaged()) {
      function_(*view);
    }
    running_count_ -= view == nullptr || view->is_complete() ? 1 : 0;
  };
  const auto has_work = [&] {
    return !urgent_keys_.empty() || (running_count_ < candidates_.size() && is_needed());
  };
  const std::uint32_t max_running_count =
      scheduler_.has_device_queue() ? kMaxRunningOperations : kMaxOperationsPerStep;
  std::uint32_t started_count = 0;
  for (; started_count < kMaxOperationsPerStep && running_count_ < max_running_count &&
         has_work() && scheduler_.has_capacity(demand_);
       ++started_count) {
    ++running_count_;
    scheduler_.submit_maintenance({take_next_key(), demand_, Resolution::kRequired, execute});
  }
  return started_count == kMaxOperationsPerStep && running_count_ < max_running_count;
}

ChunkKey ChunkSweep::take_next_key() {
  if (!urgent_keys_.empty()) {
    return urgent_keys_.extract(urgent_keys_.begin()).value();
  }
  const auto next = candidates_.upper_bound(last_candidate_key_);
  last_candidate_key_ = (next == candidates_.end() ? candidates_.begin() : next)->first;
  return last_candidate_key_;
}

}  // namespace kobalt::storage
