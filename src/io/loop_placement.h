#pragma once

#include <chrono>
#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "base/types.h"

namespace kobalt {

/// Decides which thread of a LoopPool runs each event loop. Free of I/O, and not thread-safe.
///
/// Each thread has a contiguous range of loop indexes, and thread 0 has loop 0. So loops that were
/// added together stay together, and a request crosses few threads. journal/server-threads.md has
/// the measurements.
class LoopPlacement {
 public:
  /// The interval between calls of record_sample.
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(5);
  /// A thread is *saturated* if it exceeds both. Load alone does not show that, because a thread
  /// with short cycles absorbs more requests by forming larger batches.
  static constexpr double kSaturatedLoad = 0.85;
  static constexpr Duration kSaturatedCycleDuration = std::chrono::microseconds(250);
  /// The limits of a single thread, because a second one adds little to the cost of a request.
  static constexpr double kSingleSaturatedLoad = 0.65;
  static constexpr Duration kSingleSaturatedCycleDuration = std::chrono::microseconds(500);
  /// Busy threads are *overloaded* if their longest cycles exceed this for a whole window of
  /// kMergeSampleCount samples, on average. One preemption does not have that effect.
  static constexpr Duration kOverloadedCycleDuration = std::chrono::microseconds(1500);
  /// The consecutive samples with a saturated thread that cause a split.
  static constexpr int kSplitSampleCount = 2;
  /// Loops are merged if their mean loads over this many samples fit on fewer threads.
  static constexpr int kMergeSampleCount = 20;
  /// A sudden load queues on a single thread for about 20 ms, until that is split. So the second
  /// thread stays for as many windows as it has been needed, up to this number.
  static constexpr int kMaxRetainedWindowCount = 100;

  struct ThreadSample {
    /// The share of the elapsed time in turns.
    double load = 0;
    /// The mean time between two checks for events.
    Duration cycle_duration{};
  };

  explicit LoopPlacement(std::size_t max_thread_count) : max_thread_count_(max_thread_count) {}

  /// The new loop has the next index, and joins the thread of the previous one.
  void add_loop();

  /// `loop_loads` has each loop's share of the elapsed time, and `threads` has get_thread_count()
  /// elements. Without spare cores, only overload adds threads beyond the second, because they
  /// would wait for cores and form smaller batches. Returns whether a loop has moved.
  bool record_sample(std::span<const double> loop_loads, std::span<const ThreadSample> threads,
                     bool has_spare_cores);

  [[nodiscard]] std::size_t get_thread_index(std::size_t loop_index) const {
    return thread_indexes_[loop_index];
  }
  /// Returns the number of threads that have loops.
  [[nodiscard]] std::size_t get_thread_count() const { return thread_indexes_.back() + 1; }

 private:
  /// A thread index for each loop.
  using Assignment = std::vector<std::size_t>;

  /// Returns whether the threads' mean load justifies another one.
  [[nodiscard]] bool are_threads_busy(std::span<const double> loop_loads) const;
  [[nodiscard]] Assignment plan_split(std::size_t max_thread_count) const;
  /// Called once per complete window.
  std::optional<Assignment> plan_merge(bool has_spare_cores);

  std::size_t max_thread_count_;
  Assignment thread_indexes_ = Assignment(1);
  /// Moving averages.
  std::vector<double> recent_loads_ = std::vector<double>(1);
  /// Each has the sum of `window_sample_count_` samples, divided by kMergeSampleCount.
  std::vector<double> window_loads_ = std::vector<double>(1);
  /// Likewise, for the longest cycle duration of each sample.
  Duration window_cycle_duration_{};
  int saturated_sample_count_ = 0;
  int window_sample_count_ = 0;
  int retained_window_count_ = 0;
};

}  // namespace kobalt
