#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <utility>

#include "io/event_loop.h"
#include "io/poller.h"

namespace kobalt {

/// The timers of a LinuxEventLoop, and the kernel timer that ends the loop's wait for events.
class TimerQueue final : public DescriptorWatcher {
 public:
  using DescriptorWatcher::DescriptorWatcher;

  Result<void> open_descriptor();

  EventLoop::TimerId add_timer(TimePoint deadline, Task task);
  /// Returns an empty task if the timer does not exist.
  Task take_timer(EventLoop::TimerId timer_id);

  /// Runs the timers that were due at `time` when the call began, by deadline and then by age.
  void run_due_timers(TimePoint time);

  /// Returns TimePoint::max() if there is no timer.
  [[nodiscard]] TimePoint get_earliest_deadline() const {
    return deadlines_.empty() ? TimePoint::max() : deadlines_.begin()->first;
  }

  /// Makes the poller ready at `time` or earlier.
  void request_wakeup(TimePoint time);
  /// Like request_wakeup, before a wait. It also postpones the imminent wake-up of a cancelled
  /// timer, which would cost more than the system call, unless it has just done so.
  void prepare_wait(TimePoint time, TimePoint now);

 private:
  struct Entry {
    TimePoint deadline;
    Task task;
  };

  void handle_events(std::uint32_t /*events*/) override { wakeup_time_ = TimePoint::max(); }

  absl::flat_hash_map<EventLoop::TimerId, Entry> entries_;
  absl::btree_set<std::pair<TimePoint, EventLoop::TimerId>> deadlines_;
  EventLoop::TimerId last_timer_id_ = 0;
  /// Most timers are cancelled, so a pending kernel timer is rarely moved to a later time.
  TimePoint wakeup_time_ = TimePoint::max();
  TimePoint next_postponement_time_;
};

}  // namespace kobalt
