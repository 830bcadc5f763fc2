#include "io/linux_event_loop.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <csignal>
#include <functional>
#include <thread>

#include "io/daemon.h"
#include "io/test_support.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

class LinuxEventLoopTest : public testing::Test {
 protected:
  bool wait_until_readable(std::chrono::milliseconds timeout) {
    pollfd request{.fd = loop->get_poll_descriptor().value(), .events = POLLIN};
    return ::poll(&request, 1, static_cast<int>(timeout.count())) == 1;
  }

  std::unique_ptr<LinuxEventLoop> loop = LinuxEventLoop::create().value();
};

TEST_F(LinuxEventLoopTest, RunsTasksPostedByAnotherThreadInOrder) {
  int task_count = 0;
  const std::jthread poster([&] {
    for (int index = 0; index < 10'000; ++index) {
      loop->post_task([&, index] { EXPECT_EQ(task_count++, index); });
    }
    loop->post_task([&] { loop->stop(); });
  });
  loop->run();
  EXPECT_EQ(task_count, 10'000);
}

TEST_F(LinuxEventLoopTest, MakesDescriptorReadableForTimer) {
  loop->run_once(0ms);
  EXPECT_FALSE(wait_until_readable(0ms));
  bool has_fired = false;
  loop->start_timer(5ms, [&] { has_fired = true; });
  for (loop->run_once(0ms); !has_fired; loop->run_once(0ms)) {
    ASSERT_TRUE(wait_until_readable(5s));
  }
}

TEST_F(LinuxEventLoopTest, AdvancesTimeOutsideIterations) {
  loop->run_once(0ms);
  const TimePoint time = TimePoint::clock::now();
  EXPECT_GE(loop->get_time(), time);
}

TEST_F(LinuxEventLoopTest, HandlesEventsWhileTimerRestartsWithoutDelay) {
  std::function<void()> restart_timer = [&] { loop->start_timer(0ms, restart_timer); };
  restart_timer();
  bool is_complete = false;
  loop->run_in_background([] {}, [&] { is_complete = true; });
  EXPECT_TRUE(run_loop_until(*loop, [&] { return is_complete; }));
}

TEST_F(LinuxEventLoopTest, RunsShutdownHandlerOnTheLoop) {
  bool is_handled = false;
  const auto watcher = watch_shutdown_signals(*loop, [&] { is_handled = true; }).value();
  ASSERT_EQ(std::raise(SIGTERM), 0);
  EXPECT_FALSE(is_handled);
  EXPECT_TRUE(run_loop_until(*loop, [&] { return is_handled; }));
}

TEST(PollingPolicyTest, StopsPollingAfterFailuresExceptForProbes) {
  PollingPolicy policy;
  for (int index = 0; index < 1000; ++index) {
    policy.record_poll(true);
  }
  int poll_count = 0;
  for (int index = 0; index < 1000; ++index) {
    if (policy.choose_poll_duration(TimePoint::clock::now()) > Duration::zero()) {
      ++poll_count;
      policy.record_poll(false);
    }
  }
  EXPECT_LT(poll_count, 25);
}

TEST(PollingPolicyTest, IgnoresFailuresWithAFixedDuration) {
  PollingPolicy policy;
  ASSERT_TRUE(PollingPolicy::set_fixed_duration("2ms"));
  policy.record_poll(false);
  EXPECT_EQ(policy.choose_poll_duration(TimePoint::clock::now()), std::chrono::milliseconds(2));
  EXPECT_TRUE(PollingPolicy::set_fixed_duration("0s"));
  EXPECT_EQ(policy.choose_poll_duration(TimePoint::clock::now()), Duration::zero());
}

}  // namespace
}  // namespace kobalt
