#include "server/disk/fenced_device.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "sim/simulated_disk.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// One machine's access to a dual-ported disk.
struct Machine {
  Machine(Scheduler& scheduler, SimulatedDisk& disk, const std::string& name)
      : loop(scheduler, name),
        watched(loop, disk.open_device(loop), 1h, {[](const Error& /*error*/) {}}),
        device(loop, watched, name, [this] { is_displaced = true; }) {}

  /// Writes until the first error.
  void write_repeatedly() {
    device.write_blocks(64 * kKiB, Buffer::allocate_zeroed(kBlockBytes),
                        [this](const Result<void>& result) {
                          if (result) {
                            ++write_count;
                            timer.start(100ms, [this] { write_repeatedly(); });
                          }
                        });
  }

  SimulatedLoop loop;
  WatchedDevice watched;
  FencedDevice device;
  Timer timer{loop};
  bool is_displaced = false;
  int write_count = 0;
};

class FencedDeviceTest : public testing::Test {
 protected:
  void acquire_device(Machine& machine, bool is_takeover) {
    bool is_acquired = false;
    machine.device.acquire_device(
        is_takeover, [&](const Result<void>& result) { is_acquired = result.has_value(); });
    ASSERT_TRUE(scheduler.run_until([&] { return is_acquired; }));
  }

  void expect_no_write_by_owner() {
    const std::uint64_t write_count = disk.get_counters().write_count;
    owner.loop.set_paused(false);
    scheduler.run_for(20s);
    EXPECT_EQ(disk.get_counters().write_count, write_count);
    EXPECT_TRUE(owner.is_displaced);
  }

  Scheduler scheduler{1};
  SimulatedDisk disk{scheduler, kMiB};
  Machine owner{scheduler, disk, "owner"};
  Machine successor{scheduler, disk, "successor"};
};

TEST_F(FencedDeviceTest, UnmarkedDiskIsAcquiredWithoutWriteOrDelay) {
  acquire_device(owner, false);
  EXPECT_LT(scheduler.get_time(), 10ms);
  EXPECT_EQ(disk.get_counters().write_count, 0);
}

TEST_F(FencedDeviceTest, RunningOwnerStopsWritingBeforeTheTakeoverEnds) {
  owner.write_repeatedly();
  scheduler.run_for(5s);
  acquire_device(successor, true);
  expect_no_write_by_owner();
}

TEST_F(FencedDeviceTest, OwnerThatWasPausedDuringItsCheckWritesNothing) {
  owner.write_repeatedly();
  owner.loop.set_paused(true);
  scheduler.run_for(1s);
  acquire_device(successor, true);
  expect_no_write_by_owner();
}

TEST_F(FencedDeviceTest, ForeignMarkRequiresATakeover) {
  acquire_device(owner, true);
  owner.write_repeatedly();
  scheduler.run_for(1s);
  acquire_device(successor, false);
  expect_no_write_by_owner();
}

TEST_F(FencedDeviceTest, DiskThatIsSlowerThanTheLeaseOrUnreadableIsWritten) {
  disk.get_conditions() = {
      .minimum_latency = 5s, .maximum_latency = 5s, .read_error_probability = 1};
  owner.write_repeatedly();
  scheduler.run_for(20s);
  EXPECT_GT(owner.write_count, 0);
}

}  // namespace
}  // namespace kobalt
