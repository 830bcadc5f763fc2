#pragma once

#include <chrono>
#include <cstdint>

#include "base/types.h"
#include "io/file_descriptor.h"

namespace kobalt {

/// Decides whether a loop busy-polls before it sleeps. Waking a sleeping thread can cost more than
/// all the rest of an I/O, but polling wastes CPU time unless an event follows soon. So the loop
/// polls only while three quarters of its polls succeed, and no other thread needs its core.
/// journal/event-loop.md has the measurements.
class PollingPolicy {
 public:
  static constexpr Duration kPollDuration = std::chrono::microseconds(100);

  /// Makes every loop of the process poll for `duration` before each sleep, whatever that costs.
  /// Zero restores the default.
  static void set_fixed_duration(Duration duration);

  /// Called before each wait. Returns zero if the loop should not poll.
  Duration choose_poll_duration(TimePoint now);
  void record_poll(bool has_found_event);

 private:
  bool has_idle_core(TimePoint now);

  int credit_ = 0;
  int waits_since_poll_ = 0;
  std::int64_t preemption_count_ = 0;
  /// Opened on first use.
  FileDescriptor load_file_;
  TimePoint next_load_check_time_;
  bool has_idle_core_ = false;
};

}  // namespace kobalt
