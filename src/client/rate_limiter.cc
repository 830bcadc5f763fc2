#include "client/rate_limiter.h"

#include <algorithm>

namespace kobalt {

void RateLimiter::set_limits(const proto::VolumeLimits& limits) {
  is_limited_ = limits.iops() != 0 || limits.bytes_per_second() != 0;
  burst_ = Duration(limits.burst_nanoseconds());
  const auto set_rate = [&](Budget& budget, std::uint64_t units_per_second) {
    const double cost = units_per_second == 0 ? 0 : 1e9 / static_cast<double>(units_per_second);
    if (cost != budget.nanoseconds_per_unit) {
      budget = {cost, loop_.get_time() - burst_};
    }
  };
  set_rate(operations_, limits.iops());
  set_rate(bytes_, limits.bytes_per_second());
  timer_.cancel();
  schedule_release();
}

Duration RateLimiter::get_delay() const {
  return std::max(operations_.spent_until, bytes_.spent_until) - loop_.get_time();
}

bool RateLimiter::try_charge(std::uint64_t size_bytes) {
  if (get_delay() > Duration::zero()) {
    return false;
  }
  const auto charge = [&](Budget& budget, std::uint64_t unit_count) {
    budget.spent_until = std::max(budget.spent_until, loop_.get_time() - burst_) +
                         Duration(static_cast<Duration::rep>(budget.nanoseconds_per_unit *
                                                             static_cast<double>(unit_count)));
  };
  charge(operations_, 1);
  charge(bytes_, size_bytes);
  return true;
}

void RateLimiter::schedule_release() {
  if (waiting_.empty() || timer_.is_pending()) {
    return;
  }
  timer_.start(std::max(get_delay(), Duration::zero()), [this] {
    while (!waiting_.empty() && try_charge(waiting_.front().size_bytes)) {
      Task task = std::move(waiting_.front().task);
      waiting_.pop_front();
      task();
    }
    schedule_release();
  });
}

}  // namespace kobalt
