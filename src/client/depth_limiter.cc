#include "client/depth_limiter.h"

namespace kobalt {

void DepthLimiter::finish_operation(IntervalIndex start_interval) {
  if (start_interval + 1 < interval_) {
    return;
  }
  if (is_full()) {
    // The timer waits for the next interval, but a slot is about to be free.
    timer_.cancel();
  }
  --(start_interval == interval_ ? current_count_ : previous_count_);
  schedule_release();
}

bool DepthLimiter::try_acquire_slot() {
  if (const IntervalIndex interval = loop_.get_time().time_since_epoch() / kInterval;
      interval != interval_) {
    previous_count_ = interval == interval_ + 1 ? current_count_ : 0;
    current_count_ = 0;
    interval_ = interval;
  }
  if (is_full()) {
    return false;
  }
  ++current_count_;
  return true;
}

void DepthLimiter::schedule_release() {
  if (waiting_.empty() || timer_.is_pending()) {
    return;
  }
  const Duration until_next_interval = kInterval - loop_.get_time().time_since_epoch() % kInterval;
  timer_.start(is_full() ? until_next_interval : Duration::zero(), [this] {
    while (!waiting_.empty() && try_acquire_slot()) {
      auto operation = std::move(waiting_.front());
      waiting_.pop_front();
      operation(interval_);
    }
    schedule_release();
  });
}

}  // namespace kobalt
