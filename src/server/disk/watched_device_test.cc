#include "server/disk/watched_device.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "sim/simulated_disk.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

class WatchedDeviceTest : public testing::Test {
 protected:
  /// Keeps one more read outstanding from now on.
  void read_repeatedly() {
    device.read_blocks(0, Buffer::allocate(kBlockBytes),
                       [this](const Result<void>& /*result*/) { read_repeatedly(); });
  }

  Scheduler scheduler{1};
  SimulatedDisk disk{scheduler, kMiB};
  SimulatedLoop loop{scheduler, "server"};
  int hang_count = 0;
  WatchedDevice device{loop, disk.open_device(loop), 5s, {[this](const Error&) { ++hang_count; }}};
};

TEST_F(WatchedDeviceTest, FailsOperationsOfHungDeviceAndStaysBusyUntilTheyEnd) {
  disk.get_conditions().is_hung = true;
  std::vector<std::optional<ErrorCode>> outcomes;
  device.write_blocks(0, Buffer::allocate_zeroed(kBlockBytes), [&](const Result<void>& result) {
    outcomes.push_back(get_error_code(result));
  });
  scheduler.run_for(4s);
  EXPECT_EQ(hang_count, 0);
  EXPECT_GE(device.get_latency(), 2s);
  scheduler.run_for(4s);
  EXPECT_EQ(hang_count, 1);
  EXPECT_FALSE(device.is_idle());

  disk.get_conditions().is_hung = false;
  scheduler.run_for(2s);
  EXPECT_TRUE(device.is_idle());
  EXPECT_EQ(outcomes, std::vector{std::optional(ErrorCode::kIoError)});
}

TEST_F(WatchedDeviceTest, FailedOperationsDoNotEndTheSilence) {
  scheduler.run_for(3500ms);
  EXPECT_LT(device.get_silence(), 1s);
  disk.get_conditions().read_error_probability = 1;
  scheduler.run_for(3s);
  EXPECT_GT(device.get_silence(), 3s);
}

TEST_F(WatchedDeviceTest, PauseOfProcessIsNoHang) {
  read_repeatedly();
  loop.set_paused(true);
  scheduler.run_for(60s);
  loop.set_paused(false);
  scheduler.run_for(2s);
  EXPECT_EQ(hang_count, 0);
}

TEST_F(WatchedDeviceTest, RepeatedStallsOfTheLoopAreNoLatencyButASlowDeviceIs) {
  const auto run_with_stalls = [&] {
    for (int count = 0; count < 40; ++count) {
      loop.set_paused(true);
      scheduler.run_for(100ms);
      loop.set_paused(false);
      scheduler.run_for(10us);
    }
  };
  disk.get_conditions().time_per_operation = 100us;
  read_repeatedly();
  run_with_stalls();
  EXPECT_LT(device.get_latency(), 5ms);
  disk.get_conditions().time_per_operation = 50ms;
  scheduler.run_for(3s);
  EXPECT_GT(device.get_latency(), 45ms);
}

TEST_F(WatchedDeviceTest, LatencyIsTheSameWhenIdleAndWithDeepQueue) {
  disk.get_conditions().time_per_operation = 10ms;
  for (const int queue_depth : {0, 50}) {
    for (int index = 0; index < queue_depth; ++index) {
      read_repeatedly();
    }
    scheduler.run_for(3500ms);
    EXPECT_NEAR(convert_to_seconds(device.get_latency()), 0.010, 0.001) << queue_depth;
  }
}

}  // namespace
}  // namespace kobalt
