#include "io/congestion_window.h"

#include <utility>

#include "base/units.h"

namespace kobalt {
namespace {

constexpr std::uint64_t kAdditiveIncreaseBytes = 16U << 10;
/// A full window on a link with almost no queue grows by this fraction per round.
constexpr std::uint64_t kFastIncreaseDivisor = 4;
/// The same for a reduced window that is not full.
constexpr std::uint64_t kRecoveryDivisor = 16;
constexpr int kJitterWeight = 4;
constexpr Duration kMaxJitter = std::chrono::milliseconds(10);
/// A sender that has never seen the idle path overestimates the base delay. Without this limit, its
/// target would sustain the queue that hides the true one.
constexpr Duration kMaxPathAllowance = std::chrono::milliseconds(6);
constexpr std::uint64_t kMaxOvershootBytes = 256U << 10;
constexpr int kLongQueueMultiplier = 4;

}  // namespace

void CongestionWindow::record_delay(const DelaySample& sample, TimePoint now) {
  if (sample.send_time < round_start_time_) {
    return;
  }
  samples_[sample_count_++] = sample.queueing_delay;
  if (sample_count_ < samples_.size()) {
    return;
  }
  std::ranges::sort(samples_);
  const Duration delay = samples_[1];
  jitter_ +=
      (std::min(samples_[samples_.size() - 2] - delay, kMaxJitter) - jitter_) / kJitterWeight;
  // A longer or less steady path needs a longer queue to stay busy.
  const Duration target =
      target_delay_ +
      std::min(sample.base_delay / 2 + std::min(jitter_, 2 * sample.base_delay), kMaxPathAllowance);
  const bool is_full = peak_bytes_ >= capacity_bytes_;
  const Duration previous_delay = std::exchange(previous_delay_, delay);
  const Duration lasting_delay =
      is_full && !is_reduced() ? delay : std::min(delay, 2 * previous_delay);
  // Far more than the capacity is in flight only while an overshoot drains.
  const bool is_draining = peak_bytes_ > 2 * capacity_bytes_ + kMaxOvershootBytes;
  has_queue_ = delay >= target / 2 && !(is_draining && delay > target);
  has_long_queue_ = delay > kLongQueueMultiplier * target;
  const std::uint64_t floor_bytes =
      std::min({sample.min_capacity_bytes, max_bytes_,
                capacity_bytes_ + (capacity_bytes_ / kFastIncreaseDivisor)});
  if (delay > target) {
    if (lasting_delay > target) {
      const double ratio = convert_to_seconds(target + sample.base_delay) /
                           convert_to_seconds(lasting_delay + sample.base_delay);
      decrease_capacity(std::min((1 + ratio) / 2, 2 * ratio));
    }
  } else if (is_full || is_reduced()) {
    const std::uint64_t fast_bytes =
        has_queue_ ? 0 : capacity_bytes_ / (is_full ? kFastIncreaseDivisor : kRecoveryDivisor);
    capacity_bytes_ =
        std::min(capacity_bytes_ + std::max(fast_bytes, kAdditiveIncreaseBytes), max_bytes_);
  }
  capacity_bytes_ = std::max(capacity_bytes_, floor_bytes);
  start_round(now);
}

void CongestionWindow::record_refusal(TimePoint send_time, TimePoint now) {
  if (send_time >= round_start_time_) {
    decrease_capacity(0.5);
    start_round(now);
  }
}

void CongestionWindow::decrease_capacity(double factor) {
  // A capacity far above the usage restrains nothing, so it falls faster.
  const std::uint64_t effective_bytes =
      peak_bytes_ < capacity_bytes_ / 2 ? capacity_bytes_ / 2 : capacity_bytes_;
  capacity_bytes_ =
      std::max(static_cast<std::uint64_t>(factor * static_cast<double>(effective_bytes)),
               std::min(kMinCapacityBytes, initial_bytes_));
}

void CongestionWindow::start_round(TimePoint now) {
  round_start_time_ = now;
  peak_bytes_ = 0;
  sample_count_ = 0;
}

}  // namespace kobalt
