#include "io/wakeup_throttle.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "io/test_support.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

class WakeupThrottleTest : public testing::Test {
 protected:
  static constexpr int kWaitCount = 1000;

  WakeupThrottleTest() { std::filesystem::create_directory(directory.get_path("thread-self")); }

  /// Returns how many of kWaitCount waits are delayed. The cycles start 1 ms apart.
  int count_delays(std::size_t source_count) {
    int delay_count = 0;
    for (int index = 0; index < kWaitCount; ++index) {
      run_duration += cycle_duration;
      wait_duration += wait_per_cycle;
      std::ofstream(directory.get_path("thread-self/schedstat"))
          << run_duration.count() << ' ' << wait_duration.count() << " 7\n";
      cycle_start_time += 1ms;
      const Duration delay =
          throttle.choose_delay(cycle_start_time + cycle_duration, cycle_start_time);
      if (delay > Duration::zero()) {
        EXPECT_EQ(cycle_duration + delay, WakeupThrottle::kCycleInterval);
        throttle.record_delay(source_count);
        ++delay_count;
      }
    }
    return delay_count;
  }

  TemporaryDirectory directory;
  WakeupThrottle throttle{directory.get_path("")};
  Duration cycle_duration = 20us;
  Duration wait_per_cycle = 20us;
  Duration run_duration{};
  Duration wait_duration{};
  TimePoint cycle_start_time;
};

TEST_F(WakeupThrottleTest, DelaysOnlyWhileTheThreadWaitsForCores) {
  count_delays(3);
  EXPECT_EQ(count_delays(3), kWaitCount);
  wait_per_cycle = 1us;
  count_delays(3);
  EXPECT_EQ(count_delays(3), 0);
}

TEST_F(WakeupThrottleTest, OnlyProbesIfDelaysCombineNoEvents) {
  count_delays(3);
  EXPECT_LT(count_delays(1), kWaitCount / 20);
}

TEST_F(WakeupThrottleTest, DoesNotDelayAfterLongCycles) {
  count_delays(3);
  cycle_duration = wait_per_cycle = WakeupThrottle::kCycleInterval;
  EXPECT_EQ(count_delays(3), 0);
}

}  // namespace
}  // namespace kobalt
