#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/types.h"

namespace kobalt {

/// The network's part of the round trip of one large request.
struct DelaySample {
  TimePoint send_time;
  /// The lowest round trip to the server.
  Duration base_delay{};
  /// The remainder.
  Duration queueing_delay{};
  /// A capacity that the sender knows the link to sustain, whatever the delay.
  std::uint64_t min_capacity_bytes = 0;
};

/// The bytes that may be in flight over a link, such that the link is busy and its queue stays near
/// a target delay. Senders that share a link see the same delay, so they need no coordination.
///
/// The capacity changes once per *round*, by the second lowest delay of the first seven requests
/// sent in it. A standing queue delays all of them, whereas a busy processor delays only some. It
/// falls only if the previous round has met a queue too, because a pause delays a whole round.
class CongestionWindow {
 public:
  static constexpr std::uint64_t kMinCapacityBytes = 64U << 10;

  CongestionWindow(std::uint64_t initial_bytes, std::uint64_t max_bytes, Duration target_delay)
      : initial_bytes_(initial_bytes),
        max_bytes_(max_bytes),
        target_delay_(target_delay),
        capacity_bytes_(initial_bytes) {}

  [[nodiscard]] std::uint64_t get_capacity_bytes() const { return capacity_bytes_; }
  [[nodiscard]] bool is_reduced() const { return capacity_bytes_ < initial_bytes_; }
  [[nodiscard]] bool is_at_minimum() const { return capacity_bytes_ <= kMinCapacityBytes; }

  /// Returns whether the last round met a queue, and the capacity has finished falling.
  [[nodiscard]] bool has_steady_queue() const {
    return has_queue_ && (!has_long_queue_ || is_at_minimum());
  }

  void record_usage(std::uint64_t used_bytes) { peak_bytes_ = std::max(peak_bytes_, used_bytes); }
  void record_delay(const DelaySample& sample, TimePoint now);
  /// Halves the capacity, at most once per round, after a server has refused a request as busy.
  void record_refusal(TimePoint send_time, TimePoint now);

 private:
  void decrease_capacity(double factor);
  void start_round(TimePoint now);

  std::uint64_t initial_bytes_;
  std::uint64_t max_bytes_;
  Duration target_delay_;
  std::uint64_t capacity_bytes_;
  bool has_queue_ = false;
  bool has_long_queue_ = false;
  Duration previous_delay_{};
  /// A moving average of the spread of the delays within a round.
  Duration jitter_{};

  TimePoint round_start_time_ = TimePoint::min();
  std::uint64_t peak_bytes_ = 0;
  std::size_t sample_count_ = 0;
  std::array<Duration, 7> samples_{};
};

}  // namespace kobalt
