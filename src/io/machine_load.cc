#include "io/machine_load.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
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
  const std::optional<double> idle_seconds =
      core_ids_.empty() ? read_machine_idle_seconds() : read_selected_idle_seconds();
  if (!idle_seconds) {
    return 0;
  }
  const IdleSample sample{now, *idle_seconds};
  const IdleSample previous = std::exchange(previous_sample_, sample).value_or(sample);
  return now > previous.time ? (sample.idle_seconds - previous.idle_seconds) /
                                   convert_to_seconds(now - previous.time)
                             : 0;
}

std::optional<double> MachineLoad::read_machine_idle_seconds() {
  double seconds = 0;
  return absl::SimpleAtod(read_field(uptime_file_, "uptime", 1), &seconds) ? std::optional(seconds)
                                                                           : std::nullopt;
}

std::optional<double> MachineLoad::read_selected_idle_seconds() {
  // The file starts with the total, and then has "cpuID USER NICE SYSTEM IDLE IOWAIT ..." per core.
  constexpr std::size_t kMaxLineBytes = 256;
  constexpr std::size_t kIdleFieldIndex = 4;
  std::vector<char> buffer(kMaxLineBytes * (2 + std::ranges::max(core_ids_)));
  std::optional<double> total_ticks;
  for (absl::string_view line : absl::StrSplit(read_text(stat_file_, "stat", buffer), '\n')) {
    if (!absl::ConsumePrefix(&line, "cpu")) {
      break;
    }
    const std::vector<absl::string_view> fields = absl::StrSplit(line, ' ');
    int core_id = 0;
    double idle_ticks = 0;
    double io_wait_ticks = 0;
    if (fields.size() > kIdleFieldIndex + 1 && absl::SimpleAtoi(fields[0], &core_id) &&
        std::ranges::count(core_ids_, core_id) > 0 &&
        absl::SimpleAtod(fields[kIdleFieldIndex], &idle_ticks) &&
        absl::SimpleAtod(fields[kIdleFieldIndex + 1], &io_wait_ticks)) {
      total_ticks = total_ticks.value_or(0) + idle_ticks + io_wait_ticks;
    }
  }
  return total_ticks ? std::optional(*total_ticks / ::sysconf(_SC_CLK_TCK)) : std::nullopt;
}

absl::string_view MachineLoad::read_text(FileDescriptor& file, const char* file_name,
                                         std::span<char> buffer) const {
  if (!file.is_open()) {
    file =
        FileDescriptor(::open((proc_directory_ + "/" + file_name).c_str(), O_RDONLY | O_CLOEXEC));
  }
  const ssize_t size_bytes = ::pread(file.get_number(), buffer.data(), buffer.size(), 0);
  return {buffer.data(), static_cast<std::size_t>(std::max<ssize_t>(size_bytes, 0))};
}

std::string MachineLoad::read_field(FileDescriptor& file, const char* file_name,
                                    std::size_t field_index) const {
  std::array<char, 128> buffer{};
  const std::vector<absl::string_view> fields =
      absl::StrSplit(read_text(file, file_name, buffer), absl::ByAnyChar(" /\n"));
  return field_index < fields.size() ? std::string(fields[field_index]) : std::string();
}

}  // namespace kobalt
