#pragma once

#include <queue>
#include <vector>

#include "client/common/object_pool.h"
#include "io/timer.h"

namespace kobalt {

/// An ObjectPool that calls Operation::handle_deadline at requested times, from a single timer. A
/// deadline is never cancelled: that of a destroyed operation is discarded without a timer event.
template <typename Operation>
class OperationPool : public ObjectPool<Operation> {
 public:
  explicit OperationPool(EventLoop& loop) : loop_(loop), timer_(loop) {}

  void add_deadline(PoolHandle<Operation> handle, TimePoint time) {
    // Operations complete roughly in order, so this keeps the heap near the number in flight.
    discard_obsolete_deadlines();
    deadlines_.push({time, handle});
    arm_timer(time);
  }

  /// Also cancels the timer with the last deadline, so that it does not wake an idle thread.
  void destroy_operation(PoolHandle<Operation> handle) {
    this->destroy_object(handle);
    discard_obsolete_deadlines();
    if (deadlines_.empty()) {
      timer_.cancel();
    }
  }

 private:
  struct Deadline {
    TimePoint time;
    PoolHandle<Operation> handle;

    friend bool operator>(const Deadline& left, const Deadline& right) {
      return left.time > right.time;
    }
  };

  void discard_obsolete_deadlines() {
    while (!deadlines_.empty() && deadlines_.top().handle.get_object() == nullptr) {
      deadlines_.pop();
    }
  }

  void arm_timer(TimePoint time) {
    if (!timer_.is_pending() || time < timer_time_) {
      timer_time_ = time;
      timer_.start(std::max(time - loop_.get_time(), Duration::zero()),
                   [this] { dispatch_deadlines(); });
    }
  }

  void dispatch_deadlines() {
    const TimePoint now = loop_.get_time();
    while (!deadlines_.empty() && deadlines_.top().time <= now) {
      Operation* operation = deadlines_.top().handle.get_object();
      deadlines_.pop();
      if (operation != nullptr) {
        operation->handle_deadline(now);
      }
    }
    discard_obsolete_deadlines();
    if (!deadlines_.empty()) {
      arm_timer(deadlines_.top().time);
    }
  }

  EventLoop& loop_;
  std::priority_queue<Deadline, std::vector<Deadline>, std::greater<>> deadlines_;
  Timer timer_;
  TimePoint timer_time_;
};

}  // namespace kobalt
