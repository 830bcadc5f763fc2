#include "client/depth_limiter.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "sim/simulated_loop.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class DepthLimiterTest : public testing::Test {
 protected:
  void submit_operations(int count) {
    for (int index = 0; index < count; ++index) {
      limiter.submit_operation(
          [this, operation_id = next_id++](DepthLimiter::IntervalIndex start_interval) {
            started_ids.push_back(operation_id);
            start_intervals.push_back(start_interval);
          });
    }
  }

  Scheduler scheduler{1};
  SimulatedLoop loop{scheduler};
  DepthLimiter limiter{loop, 2};
  int next_id = 0;
  std::vector<int> started_ids;
  std::vector<DepthLimiter::IntervalIndex> start_intervals;
};

TEST_F(DepthLimiterTest, GivesEachFreedSlotToTheOldestWaitingOperation) {
  submit_operations(3);
  EXPECT_THAT(started_ids, ElementsAre(0, 1));
  limiter.finish_operation(start_intervals[1]);
  submit_operations(1);
  scheduler.run_for(1ms);
  EXPECT_THAT(started_ids, ElementsAre(0, 1, 2));
}

TEST_F(DepthLimiterTest, StalledOperationsReleaseTheirSlotsOnce) {
  submit_operations(5);
  scheduler.run_for(DepthLimiter::kInterval - 1ms);
  EXPECT_THAT(started_ids, ElementsAre(0, 1));
  scheduler.run_for(DepthLimiter::kInterval + 2ms);
  EXPECT_THAT(started_ids, ElementsAre(0, 1, 2, 3));
  limiter.finish_operation(start_intervals[0]);
  scheduler.run_for(1ms);
  EXPECT_THAT(started_ids, ElementsAre(0, 1, 2, 3));
}

}  // namespace
}  // namespace kobalt
