#include "io/loop_placement.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace kobalt {
namespace {

using Indexes = std::vector<std::size_t>;

/// The weight of a sample in the moving average of a loop's load.
constexpr double kSampleWeight = 0.5;
/// A third or later thread is added only above this mean load of all threads.
constexpr double kMinMeanSplitLoad = 0.75;
/// Loops are merged if the threads' mean load then stays below this.
constexpr double kMergedLoad = 0.6;
/// The same on a machine without spare cores. Larger batches and fewer wake-ups reduce the load.
constexpr double kMergedLoadWithoutSpareCores = 1.1;
/// That limit applies only to cycles below this, so that the merged threads are not overloaded.
constexpr Duration kMaxMergedCycleDuration = std::chrono::milliseconds(1);
/// This many threads need no spare cores.
constexpr std::size_t kUnconditionalThreadCount = 2;
/// A split must reduce the highest load to this fraction, because it costs cache misses.
constexpr double kMaxSplitLoadRatio = 0.85;
constexpr int kBisectionStepCount = 8;

bool has_thread_above(std::span<const LoopPlacement::ThreadSample> threads,
                      LoopPlacement::ThreadSample limits) {
  return std::ranges::any_of(threads, [&](const LoopPlacement::ThreadSample& thread) {
    return thread.load > limits.load && thread.cycle_duration > limits.cycle_duration;
  });
}

double sum_loads(std::span<const double> loop_loads) {
  return std::accumulate(loop_loads.begin(), loop_loads.end(), 0.0);
}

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
  double high = sum_loads(loop_loads);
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
                                  std::span<const ThreadSample> threads, bool has_spare_cores) {
  for (std::size_t index = 0; index < loop_loads.size(); ++index) {
    recent_loads_[index] += kSampleWeight * (loop_loads[index] - recent_loads_[index]);
    window_loads_[index] += loop_loads[index] / kMergeSampleCount;
  }
  window_cycle_duration_ +=
      std::ranges::max(threads, {}, &ThreadSample::cycle_duration).cycle_duration /
      kMergeSampleCount;
  const std::size_t count = get_thread_count();
  const bool is_saturated =
      has_thread_above(threads, {kSaturatedLoad, kSaturatedCycleDuration}) ||
      (count == 1 &&
       has_thread_above(threads, {kSingleSaturatedLoad, kSingleSaturatedCycleDuration}));
  saturated_sample_count_ = is_saturated ? saturated_sample_count_ + 1 : 0;
  const bool is_window_complete = ++window_sample_count_ == kMergeSampleCount;
  Assignment assignment = thread_indexes_;
  if (is_window_complete && window_cycle_duration_ > kOverloadedCycleDuration &&
      are_threads_busy(window_loads_)) {
    assignment = plan_split(max_thread_count_);
  } else if (saturated_sample_count_ >= kSplitSampleCount) {
    const bool may_add_threads =
        count < kUnconditionalThreadCount || (has_spare_cores && are_threads_busy(recent_loads_));
    assignment = plan_split(may_add_threads ? max_thread_count_ : count);
  }
  const bool has_added_threads = assignment.back() > thread_indexes_.back();
  if (has_added_threads || is_window_complete) {
    if (!has_added_threads) {
      assignment = plan_merge(has_spare_cores).value_or(assignment);
    }
    window_sample_count_ = 0;
    std::ranges::fill(window_loads_, 0);
    window_cycle_duration_ = {};
  }
  if (assignment == thread_indexes_) {
    return false;
  }
  saturated_sample_count_ = 0;
  thread_indexes_ = std::move(assignment);
  return true;
}

bool LoopPlacement::are_threads_busy(std::span<const double> loop_loads) const {
  return sum_loads(loop_loads) > kMinMeanSplitLoad * static_cast<double>(get_thread_count());
}

LoopPlacement::Assignment LoopPlacement::plan_split(std::size_t max_thread_count) const {
  const double max_load = kMaxSplitLoadRatio * compute_max_load(thread_indexes_, recent_loads_);
  for (std::size_t count = get_thread_count(); count <= max_thread_count; ++count) {
    if (Assignment assignment = balance_loops(recent_loads_, count);
        compute_max_load(assignment, recent_loads_) <= max_load) {
      return assignment;
    }
  }
  return thread_indexes_;
}

std::optional<LoopPlacement::Assignment> LoopPlacement::plan_merge(bool has_spare_cores) {
  const auto count_threads = [this](double mean_load) {
    return static_cast<std::size_t>(sum_loads(window_loads_) / mean_load) + 1;
  };
  std::size_t count = count_threads(kMergedLoad);
  if (!has_spare_cores && window_cycle_duration_ < kMaxMergedCycleDuration) {
    count = std::min(
        count, std::max(count_threads(kMergedLoadWithoutSpareCores), kUnconditionalThreadCount));
  }
  if (count > 1 && get_thread_count() > 1) {
    retained_window_count_ = std::min(retained_window_count_ + 1, kMaxRetainedWindowCount);
  } else if (retained_window_count_ > 0) {
    --retained_window_count_;
    count = kUnconditionalThreadCount;
  }
  if (count >= get_thread_count()) {
    return std::nullopt;
  }
  return balance_loops(window_loads_, count);
}

}  // namespace kobalt
