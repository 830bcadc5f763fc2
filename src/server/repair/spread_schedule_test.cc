#include "server/repair/spread_schedule.h"

#include <gtest/gtest.h>

#include <chrono>

namespace kobalt {
namespace {

using namespace std::chrono_literals;

class SpreadScheduleTest : public testing::Test {
 protected:
  SpreadWindow reserve_window(Duration time, std::size_t changed_row_count) {
    return schedule.reserve_window(TimePoint(time), changed_row_count, 2s, 10s);
  }

  SpreadSchedule schedule;
};

TEST_F(SpreadScheduleTest, PeriodGrowsWithTheChangedRowsWithinItsLimits) {
  EXPECT_EQ(reserve_window(1min, 10).period, 2s);
  EXPECT_EQ(reserve_window(2min, 4000).period, 4s);
  EXPECT_EQ(reserve_window(3min, 60'000).period, 10s);
}

TEST_F(SpreadScheduleTest, WindowsOfASeriesOfEpochsFollowEachOther) {
  EXPECT_EQ(reserve_window(0ms, 4000).delay, 0ms);
  EXPECT_EQ(reserve_window(100ms, 4000).delay, 3900ms);
  EXPECT_EQ(reserve_window(200ms, 1000).delay, 7800ms);
  EXPECT_EQ(reserve_window(9s, 4000).delay, 0ms);
}

TEST_F(SpreadScheduleTest, SmallEpochReservesOnlyTheTimeOfItsRows) {
  reserve_window(0ms, 200);
  EXPECT_EQ(reserve_window(1s, 200).delay, 0ms);
}

TEST_F(SpreadScheduleTest, NoWindowEndsAfterTheMaximumPeriod) {
  for (int count = 0; count < 10; ++count) {
    const SpreadWindow window = reserve_window(count * 100ms, 4000);
    EXPECT_LE(window.delay + window.period, 10s);
  }
}

TEST_F(SpreadScheduleTest, MaximumPeriodOfZeroIgnoresEarlierEpochs) {
  reserve_window(0ms, 4000);
  const SpreadWindow window = schedule.reserve_window(TimePoint(100ms), 4000, {}, {});
  EXPECT_EQ(window.delay + window.period, 0ms);
}

}  // namespace
}  // namespace kobalt
