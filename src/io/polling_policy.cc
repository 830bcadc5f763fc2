#include "io/polling_policy.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/units.h"
#include "io/cpu_affinity.h"

namespace kobalt {
namespace {

constexpr int kMaxCredit = 16;
/// A successful poll earns one credit.
constexpr int kFailedPollCost = 3;
/// Without credit, one wait in this many still polls, to notice that the load has changed.
constexpr int kProbeInterval = 64;
constexpr Duration kLoadCheckInterval = std::chrono::milliseconds(20);
constexpr double kMinIdleCoreCount = 1;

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

Result<void> PollingPolicy::set_fixed_duration(std::string_view text) {
  const Result<Duration> duration = parse_duration(text);
  if (!duration || *duration > std::chrono::seconds(1)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--busy-poll {} is not a duration of at most 1s, such as 2ms", text);
  }
  get_fixed_duration() = *duration;
  return {};
}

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
    static const auto kMachineCoreCount = static_cast<int>(::sysconf(_SC_NPROCESSORS_ONLN));
    const int core_count = count_allowed_cores();
    if (machine_load_.read_runnable_thread_count() < core_count) {
      has_idle_core_ = true;
    } else if (core_count < kMachineCoreCount) {
      // The machine's load says little about the cores of a confined thread.
      const std::int64_t count = read_preemption_count();
      has_idle_core_ = std::exchange(preemption_count_, count) == count;
    } else {
      // On a busy machine the kernel queues woken threads behind running ones while other cores
      // are idle. Threads that poll are not woken, so they spread over the cores.
      has_idle_core_ = machine_load_.measure_idle_cores(now) >= kMinIdleCoreCount;
    }
  }
  return has_idle_core_;
}

}  // namespace kobalt
