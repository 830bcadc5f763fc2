#pragma once

#include <array>
#include <cstdint>

#include "base/types.h"

namespace kobalt {

/// Chooses the rate of background work from the guests' latency. Free of I/O.
///
/// The *baselines* are the p99 and the mean that guests see while the work runs at no more than its
/// minimum rate. A window that exceeds either by too much lowers the rate, and any other window
/// that uses most of the rate raises it. Latency with another cause thus takes the rate to its
/// minimum, then raises the baselines, and the rate recovers.
///
/// The mean decides the throughput of a guest with a bounded queue depth. Such a guest queues on
/// its own side, so its backlog can grow while the server's p99 hardly changes.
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
  /// Records a new epoch, whose brief delay of guests says nothing about the work or the baseline.
  void record_epoch(TimePoint now);

  [[nodiscard]] double get_bytes_per_second() const {
    return is_probing_ ? floor_bytes_per_second_ : bytes_per_second_;
  }

 private:
  /// Eight per doubling, from 128 us to 0.5 s.
  static constexpr std::size_t kLatencyBucketCount = 96;

  struct Window {
    TimePoint start_time;
    std::uint32_t operation_count = 0;
    bool has_epoch = false;
    Duration latency_sum{};
    std::uint64_t guest_bytes = 0;
    std::uint64_t work_bytes = 0;
    std::array<std::uint32_t, kLatencyBucketCount> latency_counts{};

    [[nodiscard]] double compute_p99_seconds() const;
  };

  [[nodiscard]] double get_p99_target_seconds() const;
  [[nodiscard]] double get_mean_target_seconds() const;
  void advance_time(TimePoint now);
  void close_window(double seconds);
  /// Both return a factor for the rate, and update their baseline if `is_baseline_window` is set.
  double evaluate_p99(bool is_baseline_window);
  double evaluate_mean(bool is_baseline_window);
  void adjust_rate(double factor, double used_rate);
  void check_invariants() const;

  double min_bytes_per_second_;
  double max_bytes_per_second_under_load_;
  /// The minimum for the guests' present throughput.
  double floor_bytes_per_second_;
  double bytes_per_second_;
  double p99_baseline_seconds_;
  /// 0 until a window has had enough operations.
  double mean_baseline_seconds_ = 0;
  /// Whether this window runs at the floor, to measure the baseline again.
  bool is_probing_ = false;
  /// The number of windows since the baseline was last measured.
  std::uint32_t baseline_age_ = 0;
  TimePoint last_work_time_ = TimePoint::min();
  Window window_{TimePoint::min()};
};

}  // namespace kobalt
