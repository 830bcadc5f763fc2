#pragma once

#include <chrono>
#include <cstdint>
#include <string_view>

#include "base/result.h"
#include "base/types.h"
#include "io/machine_load.h"

namespace kobalt {

/// Decides whether a loop busy-polls before it sleeps. Waking a sleeping thread can cost more than
/// all the rest of an I/O, but polling wastes CPU time unless an event follows soon. So the loop
/// polls only while three quarters of its polls succeed, and the machine has an idle core.
/// journal/event-loop.md and journal/polling-and-run-queues.md have the measurements.
class PollingPolicy {
 public:
  static constexpr Duration kPollDuration = std::chrono::microseconds(100);

  /// Makes every loop of the process poll for a fixed duration before each sleep, whatever that
  /// costs. `text` is the value of --busy-poll. A duration of zero restores the default.
  static Result<void> set_fixed_duration(std::string_view text);

  /// Called before each wait. Returns zero if the loop should not poll.
  Duration choose_poll_duration(TimePoint now);
  void record_poll(bool has_found_event);

 private:
  bool has_idle_core(TimePoint now);

  int credit_ = 0;
  int waits_since_poll_ = 0;
  std::int64_t preemption_count_ = 0;
  MachineLoad machine_load_;
  TimePoint next_load_check_time_;
  bool has_idle_core_ = false;
};

}  // namespace kobalt
