#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>

#include "base/types.h"
#include "client/common/delays.h"

namespace kobalt {

/// Measures time by one server's clock, which keeps running while the client's machine is paused.
class ServerClock {
 public:
  /// `reading` was taken by the server before `now`.
  void record_reading(Incarnation incarnation, TimePoint reading, TimePoint now) {
    const Sample sample{reading, now};
    if (!latest_ || incarnation != incarnation_) {
      incarnation_ = incarnation;
      is_local_ = false;
      previous_.reset();
      latest_ = {sample, {}};
    } else if (now - latest_->first.receive_time >= kSampleInterval) {
      previous_ = latest_;
      latest_ = {sample, {}};
    } else {
      latest_->add_sample(sample);
    }
    is_local_ = is_local_ || std::chrono::abs(reading - now) <= kMaxLocalOffset;
  }

  /// Whether a reading has matched the client's clock. The server then runs on the client's
  /// machine, and its clock stops together with the client's.
  [[nodiscard]] bool is_local() const { return is_local_; }

  /// Returns a time that the client's clock would have shown no earlier than `reading` was taken,
  /// had it not stopped since `start_time`. kNever if no earlier reading is known.
  [[nodiscard]] TimePoint convert_reading(TimePoint reading, TimePoint start_time) const {
    TimePoint time = kNever;
    // A sample's delay in the network and the drift of a fast clock both count as elapsed time.
    // A slow clock hides time instead, so only the newest usable sample may be old.
    const auto use_sample = [&](const Sample& sample) {
      if (sample.receive_time <= start_time &&
          (time == kNever || start_time - sample.receive_time <= kSampleInterval)) {
        time = std::min(time, sample.convert_reading(reading));
      }
    };
    for (const std::optional<Period>* period : {&latest_, &previous_}) {
      if (period->has_value()) {
        std::for_each((*period)->improvements.rbegin(), (*period)->improvements.rend(), use_sample);
        use_sample((*period)->first);
      }
    }
    return time;
  }

 private:
  /// Longer than a lease, so that one of the samples precedes it.
  static constexpr Duration kSampleInterval = std::chrono::seconds(4);
  /// A sample is unusable until the next lease begins, so several are kept, and only for a gain.
  static constexpr std::size_t kMaxImprovementCount = 6;
  static constexpr Duration kMinImprovement = std::chrono::milliseconds(10);
  /// Clocks count from the boot, so those of two machines rarely differ by less.
  static constexpr Duration kMaxLocalOffset = std::chrono::milliseconds(20);

  struct Sample {
    TimePoint reading;
    TimePoint receive_time;

    [[nodiscard]] TimePoint convert_reading(TimePoint later_reading) const {
      return receive_time + (later_reading - reading);
    }
  };

  /// The samples of one kSampleInterval.
  struct Period {
    Sample first;
    /// The latest samples that each convert a reading to an earlier time than their predecessor.
    absl::InlinedVector<Sample, kMaxImprovementCount> improvements;

    void add_sample(const Sample& sample) {
      const Sample& best = improvements.empty() ? first : improvements.back();
      if (sample.receive_time + kMinImprovement < best.convert_reading(sample.reading)) {
        if (improvements.size() == kMaxImprovementCount) {
          improvements.erase(improvements.begin());
        }
        improvements.push_back(sample);
      }
    }
  };

  Incarnation incarnation_ = 0;
  bool is_local_ = false;
  std::optional<Period> previous_;
  std::optional<Period> latest_;
};

}  // namespace kobalt
