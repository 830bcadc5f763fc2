#include "base/fork_guard.h"

#include <pthread.h>

#include <atomic>
#include <mutex>

namespace kobalt {
namespace {

/// Held during a fork, so that no guard begins.
std::mutex fork_mutex;
std::atomic<int> guard_count = 0;

void begin_fork() {
  fork_mutex.lock();
  while (const int count = guard_count) {
    guard_count.wait(count);
  }
}

void end_fork() { fork_mutex.unlock(); }

[[maybe_unused]] const int kRegistrationStatus = ::pthread_atfork(begin_fork, end_fork, end_fork);

}  // namespace

ForkGuard::ForkGuard() {
  const std::scoped_lock lock(fork_mutex);
  ++guard_count;
}

ForkGuard::~ForkGuard() {
  --guard_count;
  guard_count.notify_all();
}

}  // namespace kobalt
