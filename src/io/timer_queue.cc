#include "io/timer_queue.h"

#include <algorithm>

#include "io/timer_descriptor.h"

namespace kobalt {
namespace {

constexpr Duration kImminentWakeupDelay = std::chrono::milliseconds(50);
/// Bounds the system calls of a busy loop, which is awake anyway when the kernel timer expires.
constexpr Duration kMinPostponementInterval = std::chrono::milliseconds(1);

}  // namespace

Result<void> TimerQueue::open_descriptor() {
  return watch_descriptor(create_timer_descriptor(), EPOLLIN | EPOLLET);
}

EventLoop::TimerId TimerQueue::add_timer(TimePoint deadline, Task task) {
  const EventLoop::TimerId timer_id = ++last_timer_id_;
  entries_.try_emplace(timer_id, Entry{deadline, std::move(task)});
  deadlines_.emplace(deadline, timer_id);
  return timer_id;
}

Task TimerQueue::take_timer(EventLoop::TimerId timer_id) {
  auto node = entries_.extract(timer_id);
  if (node.empty()) {
    return {};
  }
  deadlines_.erase({node.mapped().deadline, timer_id});
  return std::move(node.mapped().task);
}

void TimerQueue::run_due_timers(TimePoint time) {
  // Without this limit, a task that restarts its timer with no delay would run forever.
  const EventLoop::TimerId newest_timer_id = last_timer_id_;
  while (get_earliest_deadline() <= time && deadlines_.begin()->second <= newest_timer_id) {
    take_timer(deadlines_.begin()->second)();
  }
}

void TimerQueue::request_wakeup(TimePoint time) {
  if (time < wakeup_time_) {
    wakeup_time_ = time;
    set_expiration_time(get_descriptor(), time);
  }
}

void TimerQueue::prepare_wait(TimePoint time, TimePoint now) {
  if (wakeup_time_ < std::min(time, now + kImminentWakeupDelay) && time != TimePoint::max() &&
      now >= next_postponement_time_) {
    next_postponement_time_ = now + kMinPostponementInterval;
    wakeup_time_ = TimePoint::max();
  }
  request_wakeup(time);
}

}  // namespace kobalt
