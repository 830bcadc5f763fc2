#pragma once

#include <atomic>
#include <optional>

#include "base/types.h"

namespace kobalt {

/// The total time that one thread's LinuxEventLoop has spent neither sleeping nor polling.
class BusyTime {
 public:
  static BusyTime& get_for_this_thread() {
    thread_local BusyTime instance;
    return instance;
  }

  void record_wakeup(TimePoint now) { wakeup_time_ = now; }
  void record_wait(TimePoint now) {
    total_.store(read_total() + (now - wakeup_time_.value_or(now)), std::memory_order_relaxed);
  }

  /// Any thread may call it while the measured one exists.
  [[nodiscard]] Duration read_total() const { return total_.load(std::memory_order_relaxed); }

 private:
  std::optional<TimePoint> wakeup_time_;
  std::atomic<Duration> total_{};
};

}  // namespace kobalt
