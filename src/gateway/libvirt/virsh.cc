#include "gateway/libvirt/virsh.h"

#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <utility>

#include "io/child_process.h"

namespace kobalt::libvirt {
namespace {

/// libvirt itself waits 30 s for a domain's other job.
constexpr std::chrono::seconds kVirshTimeout{60};
constexpr std::size_t kMaxJobsPerGuest = 2;

}  // namespace

Result<std::string> run_virsh(const std::string& commands, const std::stop_token& stop_token,
                              Duration min_duration) {
  if (stop_token.stop_requested()) {
    return make_error(ErrorCode::kUnavailable, "`virsh {}` was cancelled", commands);
  }
  const char* uri = std::getenv("LIBVIRT_DEFAULT_URI");
  if (uri == nullptr) {
    uri = ::geteuid() == 0 ? "qemu:///system" : "qemu:///session";
  }
  const auto start_time = std::chrono::steady_clock::now();
  const auto check_progress = [&]() -> Result<void> {
    const Duration timeout = stop_token.stop_requested() ? min_duration : kVirshTimeout;
    if (std::chrono::steady_clock::now() - start_time > timeout) {
      return make_error(ErrorCode::kUnavailable, "`virsh {}` has not ended", commands);
    }
    return {};
  };
  Result<ProgramOutcome> outcome =
      run_program({"env", "LC_ALL=C", "LIBVIRT_AUTOSTART=0", "virsh", "--connect", uri, commands},
                  check_progress);
  if (outcome && outcome->exit_status != 0) {
    return make_error(ErrorCode::kUnavailable, "`virsh {}` failed: {}", commands,
                      outcome->error_output);
  }
  return outcome.map([](ProgramOutcome& succeeded) { return std::move(succeeded.output); });
}

void VirshPool::submit_work(std::uint32_t pid, Task work, Task completion) {
  queues_[pid].waiting_jobs.push_back({std::move(work), std::move(completion)});
  start_next_job(pid);
}

void VirshPool::start_next_job(std::uint32_t pid) {
  GuestQueue& queue = queues_.at(pid);
  if (queue.waiting_jobs.empty() || queue.running_count == kMaxJobsPerGuest) {
    if (queue.running_count == 0) {
      queues_.erase(pid);
    }
    return;
  }
  Job job = std::move(queue.waiting_jobs.front());
  queue.waiting_jobs.pop_front();
  ++queue.running_count;
  Task finish = lifetime_.guard([this, pid, completion = std::move(job.completion)]() mutable {
    --queues_.at(pid).running_count;
    start_next_job(pid);
    completion();
  });
  workers_.submit_work(
      [&loop = loop_, work = std::move(job.work), finish = std::move(finish)]() mutable {
        std::exchange(work, nullptr)();
        loop.post_task(std::move(finish));
      });
}

}  // namespace kobalt::libvirt
