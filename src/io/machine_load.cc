#include "io/machine_load.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <limits>
#include <vector>

#include "base/units.h"

namespace kobalt {

int MachineLoad::read_runnable_thread_count() {
  // The 2 of "0.10 0.20 0.30 2/345 6789".
  constexpr std::size_t kFieldIndex = 3;
  int count = 0;
  return absl::SimpleAtoi(read_field(load_file_, "loadavg", kFieldIndex), &count)
             ? count
             : std::numeric_limits<int>::max();
}

double MachineLoad::measure_idle_cores(TimePoint now) {
  IdleSample sample{.time = now};
  if (!absl::SimpleAtod(read_field(uptime_file_, "uptime", 1), &sample.idle_seconds)) {
    return 0;
  }
  const IdleSample previous = std::exchange(previous_sample_, sample).value_or(sample);
  return now > previous.time ? (sample.idle_seconds - previous.idle_seconds) /
                                   convert_to_seconds(now - previous.time)
                             : 0;
}

std::string MachineLoad::read_field(FileDescriptor& file, const char* file_name,
                                    std::size_t field_index) const {
  if (!file.is_open()) {
    file =
        FileDescriptor(::open((proc_directory_ + "/" + file_name).c_str(), O_RDONLY | O_CLOEXEC));
  }
  std::array<char, 128> text{};
  const ssize_t size_bytes = ::pread(file.get_number(), text.data(), text.size(), 0);
  const std::vector<absl::string_view> fields = absl::StrSplit(
      absl::string_view(text.data(), std::max<ssize_t>(size_bytes, 0)), absl::ByAnyChar(" /\n"));
  return field_index < fields.size() ? std::string(fields[field_index]) : std::string();
}

}  // namespace kobalt
