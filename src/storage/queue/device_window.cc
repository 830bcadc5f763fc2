#include "storage/queue/device_window.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace kobalt::storage {
namespace {

constexpr Duration kQueueingDelay = std::chrono::microseconds(750);
constexpr std::uint32_t kMaxSmallRounds = 12;
constexpr double kMinStableRatio = 0.95;

}  // namespace

void DeviceWindow::record_sample(TimePoint time, LatencySample sample, IoCost cost,
                                 IoCost running_cost, bool is_enforced) {
  std::optional<Duration>& lowest_latency = lowest_latencies_[sample.is_write ? 1 : 0];
  lowest_latency = std::min(lowest_latency.value_or(sample.latency), sample.latency);
  // A write also waits for the commit before its own.
  const Duration allowed_latency = 2 * *lowest_latency + (sample.is_write ? 2 : 1) * kQueueingDelay;

  round_.peak_cost = std::max(round_.peak_cost, running_cost);
  round_.allowed_time += static_cast<double>(allowed_latency.count()) * cost;
  round_.measured_time += static_cast<double>(sample.latency.count() + 1) * cost;
  if (time - sample.latency < round_.start_time ||
      (is_enforced && is_probing() && running_cost - cost > kMinSize / 2)) {
    return;
  }
  const Round round = std::exchange(round_, {time});
  const bool was_probing = is_enforced && is_probing();
  round_index_ = (round_index_ + (is_enforced ? 1 : 0)) % kRoundsPerCycle;
  if (was_probing) {
    *lowest_latency += (std::min(sample.latency, 3 * *lowest_latency) - *lowest_latency) / 4;
    return;
  }
  // A change shows only in the round after the next, so the full ratio would oscillate.
  const double ratio = std::clamp(std::cbrt(round.allowed_time / round.measured_time), 0.5, 1.5);
  // A small window that is stable has ratios just below 1 too. And requests that were admitted
  // with larger pieces are slow even on a fast device.
  const bool is_device_slow = ratio < (size_ == kMinSize ? 1 : kMinStableRatio) &&
                              round.peak_cost >= size_ && round.peak_cost < 4 * size_;
  if (size_ >= 2 * kMinSize || !is_enforced) {
    small_round_count_ = 0;
  } else if (is_device_slow && ++small_round_count_ == kMaxSmallRounds) {
    small_round_count_ = 0;
    lowest_latencies_ = {};
    round_index_ = 0;
  }
  // A window that was not used says nothing about a larger one.
  const auto scaled_size = static_cast<IoCost>(std::min(size_, round.peak_cost) * ratio);
  // Otherwise contention would begin with a window that takes many long rounds to shrink.
  const IoCost max_size = is_enforced ? kMaxSize : std::max(size_, kInitialSize);
  size_ = std::clamp(ratio < 1 ? scaled_size : std::max(size_, scaled_size), kMinSize, max_size);
}

}  // namespace kobalt::storage
