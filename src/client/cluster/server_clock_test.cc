#include "client/cluster/server_clock.h"

#include <gtest/gtest.h>

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kOffset = 1h;

TEST(ServerClockTest, UsesTheLeastDelayedSampleThatPrecedesTheLease) {
  ServerClock clock;
  clock.record_reading(1, TimePoint(kOffset), TimePoint(500ms));
  clock.record_reading(1, TimePoint(kOffset + 1s), TimePoint(1001ms));
  clock.record_reading(1, TimePoint(kOffset + 1500ms), TimePoint(1800ms));
  const TimePoint reading(kOffset + 2s);
  EXPECT_EQ(clock.convert_reading(reading, TimePoint(400ms)), kNever);
  EXPECT_EQ(clock.convert_reading(reading, TimePoint(1s)), TimePoint(2500ms));
  EXPECT_EQ(clock.convert_reading(reading, TimePoint(1900ms)), TimePoint(2001ms));
}

TEST(ServerClockTest, IgnoresAnOldSampleOfASlowClock) {
  ServerClock clock;
  clock.record_reading(1, TimePoint(kOffset), TimePoint(0s));
  clock.record_reading(1, TimePoint(kOffset + 90s), TimePoint(100s));
  EXPECT_EQ(clock.convert_reading(TimePoint(kOffset + 91s), TimePoint(100s)), TimePoint(101s));
}

TEST(ServerClockTest, NewIncarnationDiscardsAllSamples) {
  ServerClock clock;
  clock.record_reading(1, TimePoint(kOffset), TimePoint(500ms));
  clock.record_reading(1, TimePoint(kOffset + 1s), TimePoint(1s));
  clock.record_reading(2, TimePoint(kOffset), TimePoint(2s));
  EXPECT_EQ(clock.convert_reading(TimePoint(kOffset), TimePoint(1500ms)), kNever);
}

}  // namespace
}  // namespace kobalt
