#include "io/wakeup_throttle.h"

#include <algorithm>

namespace kobalt {
namespace {

constexpr int kMaxCredit = 16;
/// Without credit, one wait in this many is still delayed, to notice that the load has changed.
constexpr int kProbeInterval = 32;
/// A shorter sleep combines too few events to be worth its timer.
constexpr Duration kMinDelay = std::chrono::microseconds(30);

}  // namespace

Duration WakeupThrottle::choose_delay(TimePoint now, TimePoint cycle_start_time) {
  const Duration delay = cycle_start_time + kCycleInterval - now;
  if (delay < kMinDelay || (credit_ == 0 && ++waits_since_delay_ < kProbeInterval)) {
    return Duration::zero();
  }
  waits_since_delay_ = 0;
  if (now >= next_check_time_) {
    next_check_time_ = now + kContentionCheckInterval;
    has_contention_ = machine_load_.measure_wait_ratio() >= kMinWaitRatio;
  }
  return has_contention_ ? delay : Duration::zero();
}

void WakeupThrottle::record_delay(std::size_t source_count) {
  // A single source may have been waiting for this thread's reply, which the delay only postponed.
  credit_ = std::clamp(credit_ + (source_count > 1 ? 1 : -1), 0, kMaxCredit);
}

}  // namespace kobalt
