#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <stop_token>
#include <string>

#include "base/lifetime.h"
#include "base/result.h"
#include "io/linux_event_loop.h"
#include "io/worker_pool.h"

namespace kobalt::libvirt {

/// Blocks until virsh has run `commands`, and returns their output. `stop_token` ends virsh, but
/// only once that has run for `min_duration`.
Result<std::string> run_virsh(const std::string& commands, const std::stop_token& stop_token,
                              Duration min_duration = {});

/// Runs the work of one event loop that waits for libvirtd or QEMU, either of which may hang. So it
/// does not use the loop's background threads, and no guest can occupy all of its own.
class VirshPool {
 public:
  /// `loop` outlives this object.
  explicit VirshPool(LinuxEventLoop& loop) : loop_(loop) {}

  /// Runs `work` on another thread, and then `completion` on the loop. `pid` identifies the guest.
  void submit_work(std::uint32_t pid, Task work, Task completion);

 private:
  struct Job {
    Task work;
    Task completion;
  };
  struct GuestQueue {
    std::size_t running_count = 0;
    std::deque<Job> waiting_jobs;
  };

  void start_next_job(std::uint32_t pid);

  LinuxEventLoop& loop_;
  /// By pid.
  std::map<std::uint32_t, GuestQueue> queues_;
  Lifetime lifetime_;
  WorkerPool workers_;
};

}  // namespace kobalt::libvirt
