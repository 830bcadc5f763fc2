#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <list>

#include "io/timer.h"

namespace kobalt {

/// Bounds the operations that one volume has in flight, and queues the others in order. Thousands
/// of them exceed the CPU caches of the client and of the servers, which halves the throughput, so
/// that a backlog would never drain. The caller bounds the waiting operations.
///
/// An operation counts only during the interval in which it starts and the next one. Those of a
/// stalled partition therefore do not block the other partitions.
class DepthLimiter {
 public:
  using IntervalIndex = std::int64_t;
  static constexpr Duration kInterval = std::chrono::milliseconds(10);

  DepthLimiter(EventLoop& loop, std::uint32_t max_depth)
      : loop_(loop), max_depth_(max_depth), timer_(loop) {}

  /// Calls `operation(start_interval)`, at once if the limit allows it.
  template <typename Function>
  void submit_operation(Function operation) {
    if (waiting_.empty() && try_acquire_slot()) {
      operation(interval_);
      return;
    }
    waiting_.emplace_back(std::move(operation));
    schedule_release();
  }

  void finish_operation(IntervalIndex start_interval);

 private:
  [[nodiscard]] bool is_full() const { return current_count_ + previous_count_ >= max_depth_; }
  bool try_acquire_slot();
  void schedule_release();

  EventLoop& loop_;
  std::uint32_t max_depth_;
  IntervalIndex interval_ = 0;
  /// The pending operations that started in `interval_`, and in the interval before it.
  std::uint32_t current_count_ = 0;
  std::uint32_t previous_count_ = 0;
  std::list<absl::AnyInvocable<void(IntervalIndex)>> waiting_;
  Timer timer_;
};

}  // namespace kobalt
