#include "simulation/worker_pool.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <new>

#include "base/check.h"

namespace kobalt {
namespace {

/// Ends a run in which simulated time has stopped advancing.
constexpr unsigned kRunTimeoutSeconds = 120;

/// Returns an object that forked processes share. It lasts until the process exits.
template <typename Object>
Object& allocate_shared_object() {
  void* memory =
      ::mmap(nullptr, sizeof(Object), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  KOBALT_CHECK(memory != MAP_FAILED);
  return *new (memory) Object();
}

struct WorkerState {
  std::uint64_t current_index = 0;
  std::uint64_t passed_count = 0;
  RunResult total;
};

void add_result(RunResult& total, const RunResult& result) {
  total.trace_hash += result.trace_hash;
  total.event_count += result.event_count;
  total.simulated_milliseconds += result.simulated_milliseconds;
}

[[noreturn]] void run_worker(WorkerState& state, std::atomic<std::uint64_t>& next_index,
                             std::uint64_t run_count,
                             absl::FunctionRef<RunResult(std::uint64_t)> run) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  for (std::uint64_t index = next_index++; index < run_count; index = next_index++) {
    state.current_index = index;
    ::alarm(kRunTimeoutSeconds);
    add_result(state.total, run(index));
    ++state.passed_count;
  }
  // Unlike _Exit, this runs the leak check of a sanitized build.
  std::exit(EXIT_SUCCESS);
}

}  // namespace

PoolResult run_in_workers(const PoolOptions& options,
                          absl::FunctionRef<RunResult(std::uint64_t)> run,
                          absl::FunctionRef<void(std::uint64_t)> failure_handler) {
  auto& next_index = allocate_shared_object<std::atomic<std::uint64_t>>();
  std::map<pid_t, WorkerState*> workers;
  const auto start_worker = [&](WorkerState& state) {
    state = {};
    std::fflush(stdout);
    const pid_t pid = ::fork();
    KOBALT_CHECK(pid >= 0);
    if (pid == 0) {
      run_worker(state, next_index, options.run_count, run);
    }
    workers[pid] = &state;
  };
  while (workers.size() < options.worker_count) {
    start_worker(allocate_shared_object<WorkerState>());
  }

  PoolResult result;
  while (!workers.empty()) {
    int status = 0;
    const pid_t pid = ::wait(&status);
    KOBALT_CHECK(pid > 0);
    WorkerState& state = *workers.extract(pid).mapped();
    result.passed_count += state.passed_count;
    add_result(result.total, state.total);
    if (status == 0) {
      continue;
    }
    if (WIFSIGNALED(status)) {
      fmt::print(stderr, "violation: the worker was ended by SIG{}\n",
                 ::sigabbrev_np(WTERMSIG(status)));
    }
    ++result.failed_count;
    failure_handler(state.current_index);
    if (result.failed_count >= options.max_failure_count) {
      next_index = options.run_count;
    } else {
      start_worker(state);
    }
  }
  return result;
}

}  // namespace kobalt
