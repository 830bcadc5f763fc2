#pragma once

#include <optional>
#include <string>
#include <utility>

#include "base/types.h"
#include "io/file_descriptor.h"

namespace kobalt {

/// Reads the load of all cores from the proc file system. An unreadable file counts as a busy
/// machine.
class MachineLoad {
 public:
  explicit MachineLoad(std::string proc_directory = "/proc")
      : proc_directory_(std::move(proc_directory)) {}

  /// Returns the number of threads that are running or waiting for a core.
  int read_runnable_thread_count();

  /// Returns the mean number of idle cores since the previous call, and 0 in the first. The kernel
  /// reports the idle time in steps of 10 ms.
  double measure_idle_cores(TimePoint now);

 private:
  struct IdleSample {
    TimePoint time;
    double idle_seconds = 0;
  };

  /// Opens `file` on first use. Returns an empty string if the field is missing.
  std::string read_field(FileDescriptor& file, const char* file_name,
                         std::size_t field_index) const;

  std::string proc_directory_;
  FileDescriptor load_file_;
  FileDescriptor uptime_file_;
  std::optional<IdleSample> previous_sample_;
};

}  // namespace kobalt
