#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>

namespace kobalt {

struct RunResult {
  std::uint64_t trace_hash = 0;
  std::uint64_t event_count = 0;
  std::uint64_t simulated_milliseconds = 0;
};

struct PoolResult {
  std::uint64_t passed_count = 0;
  /// Sums over the runs that passed, so they do not depend on the number of workers.
  RunResult total;
  std::size_t failed_count = 0;
};

struct PoolOptions {
  std::uint64_t run_count = 1;
  unsigned worker_count = 1;
  /// No run starts after this many have failed.
  std::size_t max_failure_count = 1;
};

/// Calls `run` with each index below `options.run_count`, in forked worker processes. A run fails
/// by ending its process or by exceeding a time limit; `failure_handler` then runs in the parent.
PoolResult run_in_workers(const PoolOptions& options,
                          absl::FunctionRef<RunResult(std::uint64_t)> run,
                          absl::FunctionRef<void(std::uint64_t)> failure_handler);

}  // namespace kobalt
