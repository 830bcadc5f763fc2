#include "server/repair/comparison_pacer.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/simulated_loop.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHeartbeatInterval = 500ms;
constexpr std::size_t kServerCount = 1000;

class ComparisonPacerTest : public testing::Test {
 protected:
  /// Returns the interval after one comparison, whose timer then fires `lateness` late.
  Duration measure_interval(Duration lateness, bool needs_handshake = true) {
    if (is_monitor_responsive) {
      pacer.record_heartbeat_reply();
      pacer.record_heartbeat_reply();
    }
    const TimePoint start_time = loop.get_time();
    pacer.record_comparison(kServerCount, needs_handshake);
    EXPECT_FALSE(pacer.is_ready());
    loop.advance_clock(lateness);
    const int expected_count = resume_count + 1;
    EXPECT_TRUE(scheduler.run_until([&] { return resume_count == expected_count; }));
    EXPECT_TRUE(pacer.is_ready());
    return loop.get_time() - start_time - lateness;
  }

  Duration measure_settled_interval(Duration lateness, bool needs_handshake = true) {
    for (int count = 0; count < 100; ++count) {
      measure_interval(lateness);
    }
    return measure_interval(lateness, needs_handshake);
  }

  Scheduler scheduler{1};
  SimulatedLoop loop{scheduler};
  int resume_count = 0;
  bool is_monitor_responsive = true;
  bool has_spare_cores = false;
  ComparisonPacer pacer{loop, kHeartbeatInterval,
                        [this](TimePoint /*now*/) { return has_spare_cores; },
                        [this] { ++resume_count; }};
};

TEST_F(ComparisonPacerTest, SmallClusterIsNotPaced) {
  pacer.record_comparison(ComparisonPacer::kMaxUnpacedServers, true);
  EXPECT_TRUE(pacer.is_ready());
}

TEST_F(ComparisonPacerTest, ServerWithItsOwnMachineIsNotPacedInALargeCluster) {
  ClusterMap map;
  for (ServerId server_id = 1; server_id <= kServerCount; ++server_id) {
    map.servers[server_id] = {
        .address = fmt::format("10.0.{}.{}:7401", server_id / 256, server_id % 256),
        .host = fmt::format("host-{}", server_id)};
  }
  measure_settled_interval(1s);
  pacer.record_comparison(count_colocated_servers(map, 1), true);
  EXPECT_TRUE(pacer.is_ready());
}

TEST(ColocatedServersTest, HaveTheSameHostLabelOrIpAddress) {
  ClusterMap map;
  map.servers = {{1, {.address = "10.0.0.1:7401", .host = "first"}},
                 {2, {.address = "10.0.0.1:7402", .host = "second"}},
                 {3, {.address = "10.0.0.3:7401", .host = "first"}},
                 {4, {.address = "10.0.0.11:7401", .host = "third"}},
                 {5, {.address = "[fd00::1]:7401", .host = "fourth"}},
                 {6, {.address = "[fd00::1]:7402", .host = "fifth"}},
                 {7, {}}};
  EXPECT_EQ(count_colocated_servers(map, 1), 3);
  EXPECT_EQ(count_colocated_servers(map, 4), 1);
  EXPECT_EQ(count_colocated_servers(map, 5), 2);
  EXPECT_EQ(count_colocated_servers(map, 8), 0);
}

TEST_F(ComparisonPacerTest, StartsSlowlyAndSpeedsUpOnIdleCores) {
  EXPECT_GT(measure_interval({}), 100ms);
  EXPECT_LT(measure_settled_interval({}), 100us);
}

TEST_F(ComparisonPacerTest, IntervalGrowsWithLatenessUpToALimit) {
  const Duration short_interval = measure_settled_interval(300us);
  EXPECT_GT(short_interval, 10ms);
  EXPECT_GT(measure_settled_interval(600us), 4 * short_interval);
  EXPECT_EQ(measure_settled_interval(1s), 2s);
}

TEST_F(ComparisonPacerTest, OpenConnectionShortensTheInterval) {
  EXPECT_LT(4 * measure_settled_interval(600us, false), measure_settled_interval(600us));
}

TEST_F(ComparisonPacerTest, SilentMonitorsSlowOnlyBusyCores) {
  const Duration responsive_interval = measure_settled_interval(300us);
  is_monitor_responsive = false;
  EXPECT_GT(measure_settled_interval(300us), 10 * responsive_interval);
  EXPECT_LT(measure_settled_interval({}), 100us);
}

TEST_F(ComparisonPacerTest, DeadMonitorsDoNotSlowAMachineWithSpareCores) {
  has_spare_cores = true;
  const Duration responsive_interval = measure_settled_interval(300us);
  is_monitor_responsive = false;
  loop.advance_clock(2s);
  EXPECT_LT(measure_settled_interval(300us), responsive_interval * 11 / 10);
}

}  // namespace
}  // namespace kobalt
