#pragma once

#include <chrono>
#include <functional>
#include <utility>

#include "base/types.h"

namespace kobalt {

/// Tells whether a client's own thread is so busy that it causes the delay of its requests. Such a
/// thread moves hundreds of megabytes per second, so its link is not a slow one.
class SaturationDetector {
 public:
  /// Longer than a preemption, which also counts as busy time.
  static constexpr Duration kInterval = std::chrono::milliseconds(20);

  /// `read_busy_time` returns the thread's total. Without one, the thread is never saturated.
  void set_source(std::function<Duration()> read_busy_time) {
    read_busy_time_ = std::move(read_busy_time);
  }

  /// Ends the present interval if it has lasted for kInterval.
  void update_state(TimePoint now) {
    if (now < start_time_ + kInterval || !read_busy_time_) {
      return;
    }
    const Duration busy_time = read_busy_time_();
    is_saturated_ = start_time_ + (3 * (busy_time - start_busy_time_) / 2) >= now;
    start_time_ = now;
    start_busy_time_ = busy_time;
  }

  /// Returns whether the thread was busy for two thirds of the last interval, and that is recent.
  [[nodiscard]] bool is_saturated(TimePoint now) const {
    return is_saturated_ && now < start_time_ + (2 * kInterval);
  }

 private:
  std::function<Duration()> read_busy_time_;
  TimePoint start_time_ = TimePoint::min();
  Duration start_busy_time_{};
  bool is_saturated_ = false;
};

}  // namespace kobalt
