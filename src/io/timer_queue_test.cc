#include "io/timer_queue.h"

#include <gtest/gtest.h>
#include <sys/timerfd.h>

#include "io/linux_event_loop.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

class TimerQueueTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(timers.open_descriptor()); }

  /// Returns whether the kernel timer is set to `late_time`, rather than to about `now`.
  [[nodiscard]] bool is_postponed() const {
    itimerspec setting{};
    EXPECT_EQ(::timerfd_gettime(timers.get_descriptor(), &setting), 0);
    return std::chrono::seconds(setting.it_value.tv_sec) > 1h;
  }

  Poller poller{create_epoll().value()};
  TimerQueue timers{poller};
  TimePoint now = LinuxEventLoop::read_clock();
  TimePoint late_time = now + 2h;
};

TEST_F(TimerQueueTest, PostponesImminentWakeupAtMostOncePerMillisecond) {
  timers.prepare_wait(now + 2ms, now);
  EXPECT_FALSE(is_postponed());
  timers.prepare_wait(late_time, now);
  EXPECT_TRUE(is_postponed());
  timers.prepare_wait(now + 3ms, now + 100us);
  timers.prepare_wait(late_time, now + 200us);
  EXPECT_FALSE(is_postponed());
  timers.prepare_wait(late_time, now + 1ms);
  EXPECT_TRUE(is_postponed());
}

TEST_F(TimerQueueTest, KeepsDistantWakeup) {
  timers.prepare_wait(now + 1s, now);
  timers.prepare_wait(late_time, now);
  EXPECT_FALSE(is_postponed());
}

}  // namespace
}  // namespace kobalt
