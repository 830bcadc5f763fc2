#include "client/cluster/forwarding_policy.h"

#include <spdlog/spdlog.h>

#include "base/units.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMeasurementDuration = 200ms;
constexpr Duration kTrialDuration = 200ms;
/// A trial costs throughput if the servers' links are full, so one without gain ends this early.
constexpr Duration kMinTrialDuration = 70ms;
constexpr double kMinEarlyGain = 1.6;
constexpr Duration kForwardingDuration = 10s;
constexpr Duration kMinDirectDuration = 2s;
constexpr Duration kMaxDirectDuration = 16s;
/// Less than this in a measurement is no bulk traffic.
constexpr std::uint64_t kMinMeasuredBytes = 1U << 20;
/// A full link gains nearly threefold. A smaller gain may be at other clients' expense.
constexpr double kMinGain = 2.2;
constexpr std::uint64_t kMaxFailureCount = 32;
constexpr Duration kFailureLifetime = 250ms;

}  // namespace

void ForwardingPolicy::record_write(std::uint64_t size_bytes, bool is_link_queued, TimePoint now) {
  written_bytes_ += size_bytes;
  queued_bytes_ += is_link_queued ? size_bytes : 0;
  const auto get_bytes_per_second = [&] {
    return static_cast<double>(written_bytes_) / convert_to_seconds(now - phase_start_time_);
  };
  const bool is_trial_futile = phase_ == Phase::kTrial &&
                               now - phase_start_time_ >= kMinTrialDuration &&
                               get_bytes_per_second() < kMinEarlyGain * direct_bytes_per_second_;
  if (now < phase_end_time_ && !is_trial_futile) {
    return;
  }
  if (phase_ == Phase::kTrial) {
    spdlog::debug("large writes: direct_bytes_per_second={:.0f} forwarded_bytes_per_second={:.0f}",
                  direct_bytes_per_second_, get_bytes_per_second());
    const bool has_gained = get_bytes_per_second() >= kMinGain * direct_bytes_per_second_;
    direct_duration_ =
        has_gained ? Duration()
                   : std::clamp(2 * direct_duration_, kMinDirectDuration, kMaxDirectDuration);
    has_gained ? start_phase(Phase::kForwarding, kForwardingDuration, now)
               : start_phase(Phase::kDirect, direct_duration_, now);
  } else if (phase_ == Phase::kMeasuring && queued_bytes_ >= kMinMeasuredBytes &&
             queued_bytes_ >= written_bytes_ / 2) {
    direct_bytes_per_second_ = get_bytes_per_second();
    start_phase(Phase::kTrial, kTrialDuration, now);
  } else {
    start_phase(Phase::kMeasuring, kMeasurementDuration, now);
  }
}

void ForwardingPolicy::record_failure(TimePoint now) {
  failure_expiry_time_ = now + kFailureLifetime;
  // A server's death causes only a few failures. If servers cannot reach each other, they continue,
  // and the next trial finds no gain.
  if (phase_ == Phase::kForwarding && ++failure_count_ == kMaxFailureCount) {
    start_phase(Phase::kMeasuring, kMeasurementDuration, now);
  }
}

void ForwardingPolicy::start_phase(Phase phase, Duration duration, TimePoint now) {
  phase_ = phase;
  phase_start_time_ = now;
  phase_end_time_ = now + duration;
  written_bytes_ = queued_bytes_ = failure_count_ = 0;
}

}  // namespace kobalt
