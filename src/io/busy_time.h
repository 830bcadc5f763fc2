#pragma once

#include <atomic>
#include <optional>

#include "base/types.h"

namespace kobalt {

/// The total time of the iterations of one thread's LinuxEventLoop, without kIterationOverhead of
/// each. A loop at half of its capacity is hardly ever idle either, because it then makes the same
/// system calls for smaller batches. Only the rest of its time is proportional to its load.
class BusyTime {
 public:
  static constexpr Duration kIterationOverhead = std::chrono::microseconds(50);

  static BusyTime& get_for_this_thread() {
    thread_local BusyTime instance;
    return instance;
  }

  void record_wakeup(TimePoint now) { wakeup_time_ = now; }
  void record_wait(TimePoint now) {
    const Duration time = now - wakeup_time_.value_or(now) - kIterationOverhead;
    if (time > Duration::zero()) {
      total_.store(read_total() + time, std::memory_order_relaxed);
    }
  }

  /// Any thread may call it while the measured one exists.
  [[nodiscard]] Duration read_total() const { return total_.load(std::memory_order_relaxed); }

 private:
  std::optional<TimePoint> wakeup_time_;
  std::atomic<Duration> total_{};
};

}  // namespace kobalt
