#pragma once

#include <cstdint>

#include "base/types.h"

namespace kobalt {

/// Decides whether a Client has its large writes forwarded between the members. That triples what a
/// saturated link of its own carries, but costs a hop and more of the servers' links and CPUs.
/// Delay does not show whose link is saturated, so the client measures its throughput both ways.
class ForwardingPolicy {
 public:
  [[nodiscard]] bool should_forward(TimePoint now) const {
    return (phase_ == Phase::kTrial || phase_ == Phase::kForwarding) && now < phase_end_time_;
  }

  /// Returns whether forwarded data was lost so recently that the next is likely to be lost too.
  [[nodiscard]] bool has_recent_failure(TimePoint now) const { return now < failure_expiry_time_; }

  /// Records one member's share of a large write that it has acknowledged, and whether the link had
  /// a queue. Quorums would overstate the direct throughput while the last copies lag.
  void record_write(std::uint64_t size_bytes, bool is_link_queued, TimePoint now);
  /// Records that a member has not received forwarded data.
  void record_failure(TimePoint now);

 private:
  enum class Phase : std::uint8_t { kMeasuring, kTrial, kForwarding, kDirect };

  void start_phase(Phase phase, Duration duration, TimePoint now);

  Phase phase_ = Phase::kDirect;
  TimePoint phase_start_time_;
  TimePoint phase_end_time_ = TimePoint::min();
  std::uint64_t written_bytes_ = 0;
  std::uint64_t queued_bytes_ = 0;
  std::uint64_t failure_count_ = 0;
  TimePoint failure_expiry_time_ = TimePoint::min();
  /// Doubles with each trial that finds no gain.
  Duration direct_duration_{};
  double direct_bytes_per_second_ = 0;
};

}  // namespace kobalt
