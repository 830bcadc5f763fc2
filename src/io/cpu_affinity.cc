#include "io/cpu_affinity.h"

#include <sched.h>

#include <atomic>

namespace kobalt {
namespace {

/// Returns an empty set on an error.
cpu_set_t read_allowed_cores() {
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof(cores), &cores);
  return cores;
}

/// Null until the first call of pin_thread.
std::atomic<const cpu_set_t*>& get_process_cores() {
  static constinit std::atomic<const cpu_set_t*> cores{};
  return cores;
}

}  // namespace

int count_allowed_cores() {
  const cpu_set_t cores = read_allowed_cores();
  return CPU_COUNT(&cores) > 0 ? CPU_COUNT(&cores) : 1;
}

std::vector<int> list_allowed_cores() {
  const cpu_set_t cores = read_allowed_cores();
  std::vector<int> core_ids;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores)) {
      core_ids.push_back(core);
    }
  }
  return core_ids;
}

void pin_thread(std::size_t core_index) {
  static const cpu_set_t kProcessCores = read_allowed_cores();
  get_process_cores() = &kProcessCores;
  const auto core_count = static_cast<std::size_t>(CPU_COUNT(&kProcessCores));
  for (std::size_t core = 0, index = 0; index < core_count; ++core) {
    if (CPU_ISSET(core, &kProcessCores) && index++ == core_index % core_count) {
      cpu_set_t cores{};
      CPU_SET(core, &cores);
      ::sched_setaffinity(0, sizeof(cores), &cores);
    }
  }
}

void unpin_thread() {
  if (const cpu_set_t* cores = get_process_cores()) {
    ::sched_setaffinity(0, sizeof(*cores), cores);
  }
}

}  // namespace kobalt
