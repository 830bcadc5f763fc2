#pragma once

#include <array>
#include <cstdint>

#include "base/types.h"

namespace kobalt {

/// Chooses the rate of background work from the guests' latency. Free of I/O.
///
/// The *baseline* is the p99 that guests see while the work runs at no more than its minimum rate.
/// A window whose p99 exceeds the baseline by too much lowers the rate, and any other window that
/// uses most of the rate raises it. Latency with another cause thus takes the rate to its minimum,
/// then raises the baseline, and the rate recovers.
class RateController {
 public:
  static constexpr double kMinBytesPerSecond = 8 << 20;
  static constexpr double kMinBytesPerSecondPerDisk = 4 << 20;
  static constexpr double kInitialBytesPerSecond = 16 << 20;
  /// The maximum while guests are served, which bounds the effect of a sudden rise of their load.
  static constexpr double kMaxBytesPerSecondUnderLoad = 384 << 20;
  static constexpr double kMaxBytesPerSecondPerDiskUnderLoad = 64 << 20;
  static constexpr double kMaxBytesPerSecond = 2047 << 20;

  explicit RateController(std::size_t disk_count = 1);

  void record_guest_operation(TimePoint now, Duration latency, std::size_t size_bytes);
  /// Records an admitted piece of background work.
  void record_work(TimePoint now, std::size_t size_bytes);

  [[nodiscard]] double get_bytes_per_second() const {
    return is_probing_ ? floor_bytes_per_second_ : bytes_per_second_;
  }

 private:
  /// Eight per doubling, from 128 us to 0.5 s.
  static constexpr std::size_t kLatencyBucketCount = 96;

  struct Window {
    TimePoint start_time;
    std::uint32_t operation_count = 0;
    std::uint64_t guest_bytes = 0;
    std::uint64_t work_bytes = 0;
    std::array<std::uint32_t, kLatencyBucketCount> latency_counts{};

    [[nodiscard]] double compute_p99_seconds() const;
  };

  [[nodiscard]] double get_target_seconds() const;
  void advance_time(TimePoint now);
  void close_window(double seconds);
  void check_invariants() const;

  double min_bytes_per_second_;
  double max_bytes_per_second_under_load_;
  /// The minimum for the guests' present throughput.
  double floor_bytes_per_second_;
  double bytes_per_second_;
  double baseline_seconds_;
  /// Whether this window runs at the floor, to measure the baseline again.
  bool is_probing_ = false;
  /// The number of windows since the baseline was last measured.
  std::uint32_t baseline_age_ = 0;
  TimePoint last_work_time_ = TimePoint::min();
  Window window_{TimePoint::min()};
};

}  // namespace kobalt
