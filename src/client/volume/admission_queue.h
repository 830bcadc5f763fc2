#pragma once

#include <algorithm>
#include <cstdint>
#include <list>

#include "base/result.h"
#include "client/volume/depth_limit.h"
#include "client/volume/rate_limit.h"
#include "io/timer.h"

namespace kobalt {

/// Delays the work of one volume, in order, to hold its RateLimit and its DepthLimit. The caller
/// bounds what waits.
class AdmissionQueue {
 public:
  /// One operation for the rate limit.
  struct Work {
    std::uint32_t size_bytes = 0;
    std::uint32_t depth = 1;
  };

  struct Ticket {
    Work work;
    TimePoint submit_time;
    /// The submission, or the end of the delay by the rate limit.
    TimePoint start_time;
    DepthLimit::IntervalIndex interval = 0;
  };

  AdmissionQueue(EventLoop& loop, const DepthLimit& depth_limit)
      : loop_(loop), depth_limit_(depth_limit), timer_(loop) {}

  /// Also applies to the work that is waiting.
  void set_limits(const proto::VolumeLimits& limits);

  [[nodiscard]] RateLimit& get_rate_limit() { return rate_limit_; }

  /// Calls `start(ticket)`, at once if the limits allow it. The caller later calls finish_work.
  template <typename Function>
  void submit_work(Work work, Function start) {
    const TimePoint now = loop_.get_time();
    if (waiting_.empty() && get_admission_time(now) <= now) {
      start(admit_work(work, now, now));
      return;
    }
    waiting_.push_back({work, now, std::move(start)});
    if (!timer_.is_pending()) {
      schedule_admission();
    }
  }
  void finish_work(const Ticket& ticket);

  /// Like submit_work, for a `start(callback)` whose callback finishes the work.
  template <typename T, typename Function>
  void run_work(Work work, Function start, Callback<T> callback) {
    submit_work(work, [this, start = std::move(start),
                       callback = std::move(callback)](Ticket ticket) mutable {
      start(Callback<T>([this, ticket, callback = std::move(callback)](Result<T> result) mutable {
        finish_work(ticket);
        callback(std::move(result));
      }));
    });
  }

  /// Lets the work that is waiting now pass the rate limit, which is charged all the same.
  void exempt_waiting_work();
  /// Returns whether the rate limit has yet to make up for exempt work.
  [[nodiscard]] bool has_debt() const {
    return exempt_count_ > 0 ||
           loop_.get_time() < std::min(debt_end_time_, rate_limit_.get_admission_time());
  }

  /// Returns whether admitted work was running at an earlier call, and none has finished since.
  [[nodiscard]] bool detect_stall() {
    return running_count_ > 0 && std::exchange(is_stall_suspected_, true);
  }

  /// Returns `time`, or the end of a later delay by the rate limit.
  [[nodiscard]] TimePoint exclude_limit_delay(TimePoint time) const {
    return std::max(time, std::min(limit_delay_end_time_, loop_.get_time()));
  }

 private:
  struct WaitingWork {
    Work work;
    TimePoint submit_time;
    absl::AnyInvocable<void(Ticket)> start;
  };

  [[nodiscard]] TimePoint get_admission_time(TimePoint now) {
    return std::max(exempt_count_ > 0 ? now : rate_limit_.get_admission_time(),
                    depth_limit_.get_admission_time(now));
  }
  Ticket admit_work(Work work, TimePoint submit_time, TimePoint now) {
    ++running_count_;
    rate_limit_.charge_operation(work.size_bytes, now);
    return {work, submit_time, submit_time == now ? now : exclude_limit_delay(submit_time),
            depth_limit_.add_depth(work.depth)};
  }
  void schedule_admission();
  void admit_waiting_work();

  EventLoop& loop_;
  RateLimit rate_limit_;
  DepthLimit depth_limit_;
  TimePoint limit_delay_end_time_ = TimePoint::min();
  /// A list allocates nothing for the many volumes that never wait.
  std::list<WaitingWork> waiting_;
  /// Of the first entries of `waiting_`.
  std::size_t exempt_count_ = 0;
  TimePoint debt_end_time_ = TimePoint::min();
  std::uint64_t running_count_ = 0;
  bool is_stall_suspected_ = false;
  Timer timer_;
};

}  // namespace kobalt
