#include "io/loop_placement.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace kobalt {
namespace {

using Indexes = std::vector<std::size_t>;

/// The weight of a sample in the moving average of a loop's load.
constexpr double kSampleWeight = 0.5;
/// Loops are merged if no thread then exceeds this load.
constexpr double kMergedLoad = 0.55;
/// The same while even merged cycles would be too short for a split.
constexpr double kMergedShortCycleLoad = 0.85;
/// A split must reduce the highest load to this fraction, because it costs cache misses.
constexpr double kMaxSplitLoadRatio = 0.85;
constexpr int kBisectionStepCount = 8;

std::vector<double> sum_thread_loads(std::span<const std::size_t> thread_indexes,
                                     std::span<const double> loop_loads) {
  std::vector<double> sums(thread_indexes.back() + 1);
  for (std::size_t index = 0; index < thread_indexes.size(); ++index) {
    sums[thread_indexes[index]] += loop_loads[index];
  }
  return sums;
}

double compute_max_load(const Indexes& thread_indexes, std::span<const double> loop_loads) {
  return std::ranges::max(sum_thread_loads(thread_indexes, loop_loads));
}

/// Returns thread indexes that advance wherever a thread would exceed `max_load`.
Indexes pack_loops(std::span<const double> loop_loads, double max_load) {
  Indexes indexes(loop_loads.size());
  double load = loop_loads[0];
  for (std::size_t index = 1; index < loop_loads.size(); ++index) {
    const bool is_full = load + loop_loads[index] > max_load;
    indexes[index] = indexes[index - 1] + (is_full ? 1 : 0);
    load = loop_loads[index] + (is_full ? 0 : load);
  }
  return indexes;
}

/// Returns the thread indexes with the lowest maximum load on at most `thread_count` threads.
Indexes balance_loops(std::span<const double> loop_loads, std::size_t thread_count) {
  double low = std::ranges::max(loop_loads);
  double high = std::accumulate(loop_loads.begin(), loop_loads.end(), 0.0);
  for (int step = 0; step < kBisectionStepCount; ++step) {
    const double middle = std::midpoint(low, high);
    (pack_loops(loop_loads, middle).back() < thread_count ? high : low) = middle;
  }
  return pack_loops(loop_loads, high);
}

}  // namespace

void LoopPlacement::add_loop() {
  thread_indexes_.push_back(get_thread_count() - 1);
  recent_loads_.push_back(0);
  window_loads_.push_back(0);
}

bool LoopPlacement::record_sample(std::span<const double> loop_loads,
                                  std::span<const Duration> cycle_durations) {
  for (std::size_t index = 0; index < loop_loads.size(); ++index) {
    recent_loads_[index] += kSampleWeight * (loop_loads[index] - recent_loads_[index]);
    window_loads_[index] += loop_loads[index] / kMergeSampleCount;
  }
  window_cycle_duration_ += std::ranges::max(cycle_durations) / kMergeSampleCount;
  saturated_sample_count_ = has_saturated_thread(cycle_durations) ? saturated_sample_count_ + 1 : 0;
  const bool should_split = saturated_sample_count_ >= kSplitSampleCount;
  if (!should_split && ++window_sample_count_ < kMergeSampleCount) {
    return false;
  }
  const Assignment assignment = should_split ? plan_split() : plan_merge();
  saturated_sample_count_ = window_sample_count_ = 0;
  std::ranges::fill(window_loads_, 0);
  window_cycle_duration_ = {};
  return std::exchange(thread_indexes_, assignment) != assignment;
}

bool LoopPlacement::has_saturated_thread(std::span<const Duration> cycle_durations) const {
  const std::vector<double> thread_loads = sum_thread_loads(thread_indexes_, recent_loads_);
  for (std::size_t index = 0; index < thread_loads.size(); ++index) {
    if (thread_loads[index] > kSaturatedLoad && cycle_durations[index] > kSaturatedCycleDuration) {
      return true;
    }
  }
  return false;
}

LoopPlacement::Assignment LoopPlacement::plan_split() const {
  const double max_load = kMaxSplitLoadRatio * compute_max_load(thread_indexes_, recent_loads_);
  for (std::size_t count = get_thread_count(); count <= max_thread_count_; ++count) {
    if (Assignment assignment = balance_loops(recent_loads_, count);
        compute_max_load(assignment, recent_loads_) <= max_load) {
      return assignment;
    }
  }
  return thread_indexes_;
}

LoopPlacement::Assignment LoopPlacement::plan_merge() const {
  const bool has_short_cycles = 2 * window_cycle_duration_ < kSaturatedCycleDuration;
  const double max_load = has_short_cycles ? kMergedShortCycleLoad : kMergedLoad;
  const std::size_t count = pack_loops(window_loads_, max_load).back() + 1;
  return count < get_thread_count() ? balance_loops(window_loads_, count) : thread_indexes_;
}

}  // namespace kobalt
