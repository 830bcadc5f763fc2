#pragma once

#include <absl/strings/string_view.h>

#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/types.h"
#include "io/file_descriptor.h"

namespace kobalt {

/// Reads the load of all cores from the proc file system. An unreadable file counts as a busy
/// machine.
class MachineLoad {
 public:
  explicit MachineLoad(std::string proc_directory = "/proc")
      : proc_directory_(std::move(proc_directory)) {}

  /// Makes measure_idle_cores count only these cores, which costs a longer read. Precedes its
  /// calls.
  void select_cores(std::vector<int> core_ids) { core_ids_ = std::move(core_ids); }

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

  std::optional<double> read_machine_idle_seconds();
  std::optional<double> read_selected_idle_seconds();
  /// Opens `file` on first use. Returns the part of `buffer` that holds the start of the file.
  absl::string_view read_text(FileDescriptor& file, const char* file_name,
                              std::span<char> buffer) const;
  /// Returns an empty string if the field is missing.
  std::string read_field(FileDescriptor& file, const char* file_name,
                         std::size_t field_index) const;

  std::string proc_directory_;
  /// Empty for all cores.
  std::vector<int> core_ids_;
  FileDescriptor load_file_;
  FileDescriptor stat_file_;
  FileDescriptor uptime_file_;
  std::optional<IdleSample> previous_sample_;
};

}  // namespace kobalt
