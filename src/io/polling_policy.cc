#include "io/polling_policy.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <limits>
#include <utility>
#include <vector>

#include "io/cpu_affinity.h"

namespace kobalt {
namespace {

constexpr int kMaxCredit = 16;
/// A successful poll earns one credit.
constexpr int kFailedPollCost = 3;
/// Without credit, one wait in this many still polls, to notice that the load has changed.
constexpr int kProbeInterval = 64;
constexpr Duration kLoadCheckInterval = std::chrono::milliseconds(20);

/// Parses the 2 of "0.10 0.20 0.30 2/345 6789". An unreadable file counts as a busy machine.
int read_runnable_thread_count(const FileDescriptor& load_file) {
  constexpr std::size_t kRunnableFieldIndex = 3;
  std::array<char, 128> text{};
  const ssize_t size_bytes = ::pread(load_file.get_number(), text.data(), text.size(), 0);
  const std::vector<absl::string_view> fields = absl::StrSplit(
      absl::string_view(text.data(), std::max<ssize_t>(size_bytes, 0)), absl::ByAnyChar(" /"));
  int count = 0;
  return fields.size() > kRunnableFieldIndex &&
                 absl::SimpleAtoi(fields[kRunnableFieldIndex], &count)
             ? count
             : std::numeric_limits<int>::max();
}

/// Returns how often the kernel has taken the calling thread's core for another thread.
std::int64_t read_preemption_count() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

std::atomic<Duration>& get_fixed_duration() {
  static constinit std::atomic<Duration> duration{};
  return duration;
}

}  // namespace

void PollingPolicy::set_fixed_duration(Duration duration) { get_fixed_duration() = duration; }

Duration PollingPolicy::choose_poll_duration(TimePoint now) {
  if (const Duration duration = get_fixed_duration(); duration > Duration::zero()) {
    return duration;
  }
  if (credit_ == 0 && ++waits_since_poll_ < kProbeInterval) {
    return Duration::zero();
  }
  waits_since_poll_ = 0;
  return has_idle_core(now) ? kPollDuration : Duration::zero();
}

void PollingPolicy::record_poll(bool has_found_event) {
  credit_ = std::clamp(credit_ + (has_found_event ? 1 : -kFailedPollCost), 0, kMaxCredit);
}

bool PollingPolicy::has_idle_core(TimePoint now) {
  if (now >= next_load_check_time_) {
    next_load_check_time_ = now + kLoadCheckInterval;
    if (!load_file_.is_open()) {
      load_file_ = FileDescriptor(::open("/proc/loadavg", O_RDONLY | O_CLOEXEC));
    }
    // The count covers the whole machine, so it says little about the cores of a confined thread.
    static const auto kMachineCoreCount = static_cast<int>(::sysconf(_SC_NPROCESSORS_ONLN));
    const int core_count = count_allowed_cores();
    has_idle_core_ = read_runnable_thread_count(load_file_) < core_count;
    if (!has_idle_core_ && core_count < kMachineCoreCount) {
      const std::int64_t count = read_preemption_count();
      has_idle_core_ = std::exchange(preemption_count_, count) == count;
    }
  }
  return has_idle_core_;
}

}  // namespace kobalt
