#pragma once

#include <optional>

#include "base/types.h"
#include "client/common/delays.h"

namespace kobalt {

/// Measures time by one server's clock, which keeps running while the client's machine is paused.
class ServerClock {
 public:
  /// `reading` was taken by the server before `now`.
  void record_reading(Incarnation incarnation, TimePoint reading, TimePoint now) {
    if (!latest_ || incarnation != incarnation_) {
      incarnation_ = incarnation;
      is_local_ = false;
      previous_.reset();
      latest_ = {reading, now};
    } else if (now - latest_->receive_time >= kSampleInterval) {
      previous_ = latest_;
      latest_ = {reading, now};
    }
    is_local_ = is_local_ || std::chrono::abs(reading - now) <= kMaxLocalOffset;
  }

  /// Whether a reading has matched the client's clock. The server then runs on the client's
  /// machine, and its clock stops together with the client's.
  [[nodiscard]] bool is_local() const { return is_local_; }

  /// Returns a time that the client's clock would have shown no earlier than `reading` was taken,
  /// had it not stopped since `start_time`. kNever if no earlier reading is known.
  [[nodiscard]] TimePoint convert_reading(TimePoint reading, TimePoint start_time) const {
    for (const std::optional<Sample>& sample : {latest_, previous_}) {
      if (sample && sample->receive_time <= start_time) {
        return sample->receive_time + (reading - sample->reading);
      }
    }
    return kNever;
  }

 private:
  /// Longer than a lease, so that one of the samples precedes it.
  static constexpr Duration kSampleInterval = std::chrono::seconds(4);
  /// Clocks count from the boot, so those of two machines rarely differ by less.
  static constexpr Duration kMaxLocalOffset = std::chrono::milliseconds(20);

  struct Sample {
    TimePoint reading;
    TimePoint receive_time;
  };

  Incarnation incarnation_ = 0;
  bool is_local_ = false;
  std::optional<Sample> previous_;
  std::optional<Sample> latest_;
};

}  // namespace kobalt
