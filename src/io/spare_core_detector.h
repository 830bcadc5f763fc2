#pragma once

#include <string>

#include "base/types.h"
#include "io/machine_load.h"

namespace kobalt {

/// Tells whether the cores on which this process may run have enough idle time for further work.
class SpareCoreDetector {
 public:
  /// Uses the cores of the calling thread. Samples are at least `sample_interval` apart.
  explicit SpareCoreDetector(Duration sample_interval, std::string proc_directory = "/proc");

  /// Takes a sample if one is due, and judges by the last two. Returns false unless they are
  /// recent.
  bool has_spare_cores(TimePoint now);
  /// Takes a sample, and makes has_spare_cores return false until the next.
  void restart_measurement(TimePoint now);

 private:
  Duration sample_interval_;
  int allowed_core_count_;
  MachineLoad machine_load_;
  TimePoint sample_time_ = TimePoint::min();
  bool has_spare_cores_ = false;
};

}  // namespace kobalt
