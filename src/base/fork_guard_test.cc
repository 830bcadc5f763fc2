#include "base/fork_guard.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <thread>

namespace kobalt {
namespace {

TEST(ForkGuardTest, ChildInheritsNoUnfinishedWork) {
  std::atomic<bool> has_started = false;
  std::atomic<bool> has_finished = false;
  const std::jthread worker([&] {
    const ForkGuard guard;
    has_started = true;
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    has_finished = true;
  });
  while (!has_started) {
    std::this_thread::yield();
  }
  const pid_t pid = ::fork();
  if (pid == 0) {
    const ForkGuard guard;
    ::_exit(has_finished ? 0 : 1);
  }
  int status = -1;
  ASSERT_EQ(::waitpid(pid, &status, 0), pid);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace kobalt
