#pragma once

#include <chrono>
#include <cstddef>
#include <string>
#include <utility>

#include "base/types.h"
#include "io/machine_load.h"

namespace kobalt {

/// Decides whether a thread sleeps until a fixed time instead of until its next event, like a
/// network card's interrupt moderation. On a machine with too few cores, a thread that is woken for
/// each request waits for a core each time, and preempts others. So it is throttled while it waits
/// for cores, and most of the delays combine the events of several sources.
/// journal/polling-and-run-queues.md has the measurements.
class WakeupThrottle {
 public:
  /// Between the starts of two cycles of a throttled thread.
  static constexpr Duration kCycleInterval = std::chrono::microseconds(250);
  static constexpr Duration kContentionCheckInterval = std::chrono::milliseconds(50);
  /// The time that a thread waits for a core, divided by the time that it runs.
  static constexpr double kMinWaitRatio = 0.1;

  explicit WakeupThrottle(std::string proc_directory = "/proc")
      : machine_load_(std::move(proc_directory)) {}

  /// Called by one thread, when it has no work. Returns how long it should ignore events, or zero.
  Duration choose_delay(TimePoint now, TimePoint cycle_start_time);
  /// `source_count` is the number of loops that had events after the delay.
  void record_delay(std::size_t source_count);

 private:
  int credit_ = 0;
  int waits_since_delay_ = 0;
  MachineLoad machine_load_;
  TimePoint next_check_time_;
  bool has_contention_ = false;
};

}  // namespace kobalt
