#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <utility>

#include "base/types.h"
#include "base/units.h"
#include "client/common/direction.h"

namespace kobalt {

/// Tells whether a client's own thread is so busy that it causes the delay of its requests. That
/// applies only to a direction whose rate shows that its link is not a slow one.
class SaturationDetector {
 public:
  /// Longer than a preemption, which also counts as busy time.
  static constexpr Duration kInterval = std::chrono::milliseconds(20);
  static constexpr double kMinBytesPerSecond = 400e6;

  /// `read_busy_time` returns the thread's total. Without one, the thread is never saturated.
  void set_source(std::function<Duration()> read_busy_time) {
    read_busy_time_ = std::move(read_busy_time);
  }

  /// `size_bytes` have crossed the link, which unwritten blocks do not.
  void record_transfer(Direction direction, std::uint64_t size_bytes) {
    transferred_bytes_[direction] += size_bytes;
  }

  /// Ends the present interval if it has lasted for kInterval.
  void update_state(TimePoint now) {
    if (now < start_time_ + kInterval || !read_busy_time_) {
      return;
    }
    const Duration busy_time = read_busy_time_();
    const bool is_busy = start_time_ + (3 * (busy_time - start_busy_time_) / 2) >= now;
    for (const Direction direction : {Direction::kRead, Direction::kWrite}) {
      const auto size_bytes = static_cast<double>(std::exchange(transferred_bytes_[direction], 0));
      is_saturated_[direction] =
          is_busy && size_bytes >= kMinBytesPerSecond * convert_to_seconds(now - start_time_);
    }
    start_time_ = now;
    start_busy_time_ = busy_time;
  }

  /// Returns whether the last interval is recent, the thread was busy for two thirds of it, and
  /// `direction` had kMinBytesPerSecond.
  [[nodiscard]] bool is_saturated(Direction direction, TimePoint now) {
    return is_saturated_[direction] && now < start_time_ + (2 * kInterval);
  }

 private:
  std::function<Duration()> read_busy_time_;
  TimePoint start_time_ = TimePoint::min();
  Duration start_busy_time_{};
  PerDirection<std::uint64_t> transferred_bytes_{};
  PerDirection<bool> is_saturated_{};
};

}  // namespace kobalt
