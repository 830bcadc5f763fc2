#include "server/repair/background_scheduler.h"

#include <gtest/gtest.h>

#include "sim/simulated_loop.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

class BackgroundSchedulerTest : public testing::Test {
 protected:
  /// Keeps one task waiting, and adds its blocks to `admitted_count` whenever it runs.
  void repeat_work(Urgency urgency, std::size_t block_count, double& admitted_count) {
    background.submit_work(urgency, block_count, [=, this, &admitted_count] {
      admitted_count += static_cast<double>(block_count);
      repeat_work(urgency, block_count, admitted_count);
    });
  }

  Scheduler scheduler{1};
  SimulatedLoop loop{scheduler};
  BackgroundScheduler background{loop, true};
};

TEST_F(BackgroundSchedulerTest, SharesBytesEquallyAmongCallersAndTriplyWithUrgentOnes) {
  double small_count = 0;
  double large_count = 0;
  double urgent_count = 0;
  repeat_work(Urgency::kBackground, 1, small_count);
  repeat_work(Urgency::kBackground, 64, large_count);
  repeat_work(Urgency::kUrgent, 64, urgent_count);
  scheduler.run_for(1s);
  EXPECT_NEAR(small_count / large_count, 1, 0.1);
  EXPECT_NEAR(urgent_count / large_count, 3, 0.3);
}

}  // namespace
}  // namespace kobalt
