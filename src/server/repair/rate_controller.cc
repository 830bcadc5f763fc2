#include "server/repair/rate_controller.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/check.h"
#include "base/units.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWindow = 50ms;
/// After this time without work, the rate starts from its initial value.
constexpr Duration kIdleDelay = 1s;

constexpr double kMinTargetSeconds = 0.0025;
/// Above this, the server is overloaded and the work stays at the floor.
constexpr double kMaxTargetSeconds = 0.1;
/// The work may add half of the baseline, but no more than this.
constexpr double kMaxAddedSeconds = 0.001;
/// The p99's baseline rises faster than it falls, so that most windows of a fluctuating p99 meet
/// it. A probe is rare, and has the higher weight in both directions.
constexpr double kHighBaselineWeight = 0.3;
constexpr double kLowBaselineWeight = 0.1;

constexpr double kMinMeanTargetSeconds = 0.0004;
constexpr double kMaxMeanOverBaseline = 1.4;
/// With fewer operations in progress on average, no guest is near its queue depth.
constexpr double kMinConcurrency = 8;
/// With fewer operations in a window, the mean fluctuates.
constexpr std::uint32_t kMinMeanOperationCount = 100;
/// Guests keep the latency high until their backlog has drained, which must not become the
/// baseline. So that moves slowly, and toward at most kMaxMeanRise times its value.
constexpr double kMeanBaselineWeight = 0.045;
constexpr double kMaxMeanRise = 2;
constexpr double kMinMeanFactor = 0.5;

/// A baseline that raises the target is measured again after this many windows.
constexpr std::uint32_t kMaxBaselineAge = 15;
/// A window at the floor may hold one more piece than the rate pays for.
constexpr double kMaxBaselineRateOverFloor = 1.75;

constexpr double kDecreaseFactor = 0.8;
/// For a p99 of over twice the target.
constexpr double kFastDecreaseFactor = 0.65;
constexpr double kIncreaseFactor = 1.15;
/// For a p99 of under half the target.
constexpr double kFastIncreaseFactor = 1.3;
/// A rate far above the used one would take many windows to fall to where it has an effect.
constexpr double kMinUsedFraction = 0.6;
constexpr double kMaxRateOverUsed = 1.9;
constexpr double kUnusedDecreaseFactor = 0.95;
/// A byte of repair costs no more than a byte of guest I/O, so the floor adds at most this much
/// load.
constexpr double kMinShareOfGuestBytes = 0.125;
/// Yielding does not help guests that wait this long, so their bytes raise the floor more.
constexpr Duration kOverloadedLatency = 1s;
constexpr std::size_t kOverloadedWeight = 3;

constexpr unsigned kMinLatencyBitCount = 7;
constexpr unsigned kMantissaBitCount = 3;

}  // namespace

RateController::RateController(std::size_t disk_count)
    : min_bytes_per_second_(std::clamp(static_cast<double>(disk_count) * kMinBytesPerSecondPerDisk,
                                       kMinBytesPerSecond, kMaxBytesPerSecondUnderLoad)),
      max_bytes_per_second_under_load_(
          std::clamp(static_cast<double>(disk_count) * kMaxBytesPerSecondPerDiskUnderLoad,
                     kMaxBytesPerSecondUnderLoad, kMaxBytesPerSecond / 2)),
      floor_bytes_per_second_(min_bytes_per_second_),
      bytes_per_second_(std::max(kInitialBytesPerSecond, min_bytes_per_second_)),
      p99_baseline_seconds_(kMinTargetSeconds / 2) {}

void RateController::record_guest_operation(TimePoint now, Duration latency,
                                            std::size_t size_bytes) {
  advance_time(now);
  const auto microseconds =
      static_cast<std::uint64_t>(std::max<std::int64_t>(latency / 1us, 1U << kMinLatencyBitCount));
  const auto exponent = static_cast<unsigned>(std::bit_width(microseconds)) - 1;
  const std::size_t index = ((exponent - kMinLatencyBitCount - 1) << kMantissaBitCount) +
                            static_cast<unsigned>(microseconds >> (exponent - kMantissaBitCount));
  ++window_.latency_counts[std::min(index, kLatencyBucketCount - 1)];
  ++window_.operation_count;
  window_.latency_sum += latency;
  window_.guest_bytes += std::max<std::size_t>(size_bytes, kBlockBytes) *
                         (latency > kOverloadedLatency ? kOverloadedWeight : 1);
}

void RateController::record_work(TimePoint now, std::size_t size_bytes) {
  advance_time(now);
  if (now > last_work_time_ + kIdleDelay) {
    bytes_per_second_ = std::max(kInitialBytesPerSecond, floor_bytes_per_second_);
  }
  last_work_time_ = now;
  window_.work_bytes += size_bytes;
}

void RateController::record_epoch(TimePoint now) {
  advance_time(now);
  window_.has_epoch = true;
}

double RateController::Window::compute_p99_seconds() const {
  std::size_t index = kLatencyBucketCount - 1;
  // One slow operation is no evidence, unless it is the only one.
  const std::uint32_t ignored_count =
      std::min(std::max(operation_count / 100, 1U), operation_count - 1);
  for (std::uint32_t count = latency_counts[index]; count <= ignored_count;) {
    count += latency_counts[--index];
  }
  constexpr std::size_t kMantissaCount = 1U << kMantissaBitCount;
  return std::ldexp(
      1e-6 * static_cast<double>(kMantissaCount + index % kMantissaCount),
      static_cast<int>(index / kMantissaCount + kMinLatencyBitCount - kMantissaBitCount));
}

double RateController::get_p99_target_seconds() const {
  return std::clamp(p99_baseline_seconds_ + std::min(p99_baseline_seconds_ / 2, kMaxAddedSeconds),
                    kMinTargetSeconds, kMaxTargetSeconds);
}

double RateController::get_mean_target_seconds() const {
  return std::max(kMaxMeanOverBaseline * mean_baseline_seconds_, kMinMeanTargetSeconds);
}

void RateController::advance_time(TimePoint now) {
  if (now < window_.start_time + kWindow) {
    return;
  }
  if (window_.start_time != TimePoint::min()) {
    close_window(std::chrono::duration<double>(now - window_.start_time).count());
  }
  window_ = {now};
}

double RateController::evaluate_p99(bool is_baseline_window) {
  const double p99_seconds = window_.compute_p99_seconds();
  const double p99_over_target = p99_seconds / get_p99_target_seconds();
  if (is_baseline_window) {
    // A geometric mean, so that one stall does not hide the work's effect for long.
    const bool has_high_weight = p99_seconds > p99_baseline_seconds_ || is_probing_;
    p99_baseline_seconds_ *= std::pow(p99_seconds / p99_baseline_seconds_,
                                      has_high_weight ? kHighBaselineWeight : kLowBaselineWeight);
  }
  if (p99_over_target > 1) {
    return p99_over_target > 2 ? kFastDecreaseFactor : kDecreaseFactor;
  }
  return p99_over_target < 0.5 ? kFastIncreaseFactor : kIncreaseFactor;
}

double RateController::evaluate_mean(bool is_baseline_window) {
  // A baseline far below the lowest target would only take longer to rise.
  const double mean_seconds = std::max(
      convert_to_seconds(window_.latency_sum) / window_.operation_count, kMinMeanTargetSeconds / 2);
  if (mean_baseline_seconds_ == 0) {
    mean_baseline_seconds_ = mean_seconds;
  }
  const double min_target_seconds =
      kMinConcurrency * convert_to_seconds(kWindow) / window_.operation_count;
  const double factor = std::max(get_mean_target_seconds(), min_target_seconds) / mean_seconds;
  if (is_baseline_window) {
    const double ratio = std::min(mean_seconds / mean_baseline_seconds_, kMaxMeanRise);
    const double probe_weight = ratio > 1 ? kLowBaselineWeight : kHighBaselineWeight;
    mean_baseline_seconds_ *= std::pow(ratio, is_probing_ ? probe_weight : kMeanBaselineWeight);
  }
  return std::clamp(factor, kMinMeanFactor, kIncreaseFactor);
}

void RateController::adjust_rate(double factor, double used_rate) {
  if (factor < 1) {
    bytes_per_second_ *= factor;
  } else if (used_rate > kMinUsedFraction * bytes_per_second_) {
    bytes_per_second_ = std::min(factor * bytes_per_second_, kMaxRateOverUsed * used_rate);
  } else if (used_rate < kMinUsedFraction / 2 * bytes_per_second_ &&
             bytes_per_second_ > kInitialBytesPerSecond) {
    bytes_per_second_ *= kUnusedDecreaseFactor;
  }
}

void RateController::close_window(double seconds) {
  const bool has_guests = window_.operation_count > 0;
  const double max_rate = has_guests ? max_bytes_per_second_under_load_ : kMaxBytesPerSecond;
  const double used_rate = static_cast<double>(window_.work_bytes) / seconds;
  const bool is_steady = has_guests && !window_.has_epoch;
  const bool is_baseline_window =
      is_steady &&
      (is_probing_ || used_rate <= kMaxBaselineRateOverFloor * floor_bytes_per_second_);
  baseline_age_ = is_baseline_window ? 0 : baseline_age_ + 1;
  double factor = has_guests ? evaluate_p99(is_baseline_window) : kFastIncreaseFactor;
  if (window_.operation_count >= kMinMeanOperationCount) {
    factor = std::min(factor, evaluate_mean(is_baseline_window));
  }
  if (!is_probing_) {
    adjust_rate(has_guests && window_.has_epoch ? std::min(factor, 1.0) : factor, used_rate);
  }
  const double guest_rate = static_cast<double>(window_.guest_bytes) / seconds;
  floor_bytes_per_second_ =
      std::clamp(kMinShareOfGuestBytes * guest_rate, min_bytes_per_second_, max_rate);
  bytes_per_second_ = std::clamp(bytes_per_second_, floor_bytes_per_second_, max_rate);
  is_probing_ = is_steady && baseline_age_ >= kMaxBaselineAge &&
                (get_p99_target_seconds() > kMinTargetSeconds ||
                 (window_.operation_count >= kMinMeanOperationCount &&
                  get_mean_target_seconds() > kMinMeanTargetSeconds));
  check_invariants();
}

void RateController::check_invariants() const {
  KOBALT_CHECK(min_bytes_per_second_ <= floor_bytes_per_second_ &&
               floor_bytes_per_second_ <= bytes_per_second_ &&
               bytes_per_second_ <= kMaxBytesPerSecond);
  KOBALT_CHECK(p99_baseline_seconds_ > 0 && mean_baseline_seconds_ >= 0);
}

}  // namespace kobalt
