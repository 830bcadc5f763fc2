#include "client/volume/admission_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "sim/simulated_loop.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

template <std::uint32_t kMaxDepth>
class AdmissionQueueFixture : public testing::Test {
 protected:
  void set_limits(std::uint64_t iops, std::uint64_t bytes_per_second) {
    proto::VolumeLimits limits;
    limits.set_iops(iops);
    limits.set_bytes_per_second(bytes_per_second);
    limits.set_burst_nanoseconds(Duration(200ms).count());
    queue.set_limits(limits);
  }

  void submit_operations(int count, std::uint32_t size_bytes = kBlockBytes) {
    for (int index = 0; index < count; ++index) {
      queue.submit_work({size_bytes},
                        [this, operation_id = next_id++](AdmissionQueue::Ticket ticket) {
                          started_ids.push_back(operation_id);
                          tickets.push_back(ticket);
                        });
    }
  }

  Scheduler scheduler{1};
  SimulatedLoop loop{scheduler};
  Duration round_trip{};
  AdmissionQueue queue{loop, {kMaxDepth, round_trip}};
  int next_id = 0;
  std::vector<int> started_ids;
  std::vector<AdmissionQueue::Ticket> tickets;
};

using DepthLimitTest = AdmissionQueueFixture<2>;
using RateLimitTest = AdmissionQueueFixture<UINT32_MAX>;

TEST_F(RateLimitTest, ExemptWorkStartsAtOnceAndDelaysLaterWork) {
  set_limits(10, 0);
  submit_operations(52);
  EXPECT_FALSE(queue.has_debt());
  queue.exempt_waiting_work();
  submit_operations(1);
  scheduler.run_for(1ms);
  EXPECT_EQ(started_ids.size(), 52);
  scheduler.run_for(4900ms);
  EXPECT_TRUE(queue.has_debt());
  EXPECT_EQ(started_ids.size(), 52);
  scheduler.run_for(101ms);
  EXPECT_FALSE(queue.has_debt());
  EXPECT_EQ(started_ids.size(), 53);
}

TEST_F(RateLimitTest, NewLimitEndsTheDebt) {
  set_limits(10, 0);
  submit_operations(50);
  queue.exempt_waiting_work();
  scheduler.run_for(1ms);
  set_limits(20, 0);
  EXPECT_FALSE(queue.has_debt());
}

TEST_F(DepthLimitTest, GivesEachFreedSlotToTheOldestWaitingOperation) {
  submit_operations(3);
  EXPECT_THAT(started_ids, ElementsAre(0, 1));
  queue.finish_work(tickets[1]);
  submit_operations(1);
  scheduler.run_for(1ms);
  EXPECT_THAT(started_ids, ElementsAre(0, 1, 2));
}

TEST_F(DepthLimitTest, StalledOperationsReleaseTheirSlotsOnce) {
  submit_operations(5);
  scheduler.run_for(DepthLimit::kInterval - 1ms);
  EXPECT_THAT(started_ids, ElementsAre(0, 1));
  scheduler.run_for(DepthLimit::kInterval + 2ms);
  EXPECT_THAT(started_ids, ElementsAre(0, 1, 2, 3));
  queue.finish_work(tickets[0]);
  scheduler.run_for(1ms);
  EXPECT_THAT(started_ids, ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(tickets[3].start_time, tickets[0].start_time) << "the wait counts as latency";
}

TEST_F(DepthLimitTest, RisesOnLongPathUntilServersQueue) {
  constexpr Duration kServiceTime = 10us;
  round_trip = 4ms;
  TimePoint busy_end_time;
  Duration max_latency{};
  int completed_count = 0;
  for (int index = 0; index < 100'000; ++index) {
    queue.submit_work({}, [&](AdmissionQueue::Ticket ticket) {
      busy_end_time = std::max(busy_end_time, loop.get_time()) + kServiceTime;
      const Duration latency = busy_end_time + round_trip - loop.get_time();
      max_latency = std::max(max_latency, latency);
      loop.start_timer(latency, [&, ticket] {
        ++completed_count;
        queue.finish_work(ticket);
      });
    });
  }
  scheduler.run_for(500ms);
  completed_count = 0;
  scheduler.run_for(100ms);
  EXPECT_NEAR(completed_count, 100ms / kServiceTime, 10);
  EXPECT_LT(max_latency, 3 * round_trip);
}

TEST_F(RateLimitTest, AllowsOneBurstHoweverLongItWasIdle) {
  set_limits(1000, 0);
  scheduler.run_for(1h);
  submit_operations(20000);
  EXPECT_NEAR(tickets.size(), 200, 1);
  scheduler.run_for(10s);
  EXPECT_NEAR(tickets.size(), 10200, 2);
  EXPECT_LT(loop.get_time() - tickets.back().start_time, 2ms) << "the wait is no latency";
}

TEST_F(RateLimitTest, HoldsTheStricterLimit) {
  set_limits(1000, 10 << 20);
  submit_operations(1000, 1 << 20);
  scheduler.run_for(10s);
  EXPECT_NEAR(tickets.size(), 102, 1);
}

TEST_F(RateLimitTest, UnchangedLimitsGrantNoBurstAndRemovalReleasesEverything) {
  set_limits(100, 0);
  submit_operations(1000);
  set_limits(100, 0);
  scheduler.run_for(1s);
  EXPECT_NEAR(tickets.size(), 120, 1);
  set_limits(0, 0);
  scheduler.run_for(1ms);
  EXPECT_EQ(tickets.size(), 1000);
}

}  // namespace
}  // namespace kobalt
