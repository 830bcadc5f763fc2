#include "gateway/block/memory_account.h"

#include <gtest/gtest.h>

#include "sim/scheduler.h"
#include "sim/simulated_loop.h"

namespace kobalt {
namespace {

constexpr std::size_t kPoolBytes = 8 * kMiB;
constexpr std::size_t kWaitingBytes = kPoolBytes / 2;
constexpr std::size_t kAllBytes = kPoolBytes + MemoryAccount::kReserveBytes;

class MemoryAccountTest : public ::testing::Test {
 protected:
  void exhaust_pool_and_wait() {
    ASSERT_TRUE(quiet.try_charge(MemoryAccount::kReserveBytes + kMiB));
    ASSERT_TRUE(busy.try_charge(kAllBytes - kMiB));
    ASSERT_FALSE(quiet.try_charge(kWaitingBytes));
  }

  Scheduler scheduler{1};
  SimulatedLoop loop{scheduler};
  MemoryPool pool{kPoolBytes};
  MemoryAccount busy{loop, pool};
  MemoryAccount quiet{loop, pool};
};

TEST_F(MemoryAccountTest, ReserveAndOneChargeRemainWhenThePoolIsExhausted) {
  ASSERT_TRUE(busy.try_charge(kAllBytes));
  EXPECT_TRUE(quiet.try_charge(MemoryAccount::kReserveBytes));
  for (int count = 0; count < 2; ++count) {
    EXPECT_TRUE(quiet.try_charge(4 * kPoolBytes));
    EXPECT_FALSE(busy.is_contended());
    quiet.release_bytes(4 * kPoolBytes);
  }
  EXPECT_TRUE(quiet.try_charge(kMiB));
  EXPECT_FALSE(quiet.try_charge(1));
  EXPECT_TRUE(busy.is_contended());
}

TEST_F(MemoryAccountTest, ReturnedMemoryGoesToTheFirstWaiter) {
  exhaust_pool_and_wait();
  busy.release_bytes(kWaitingBytes);
  EXPECT_FALSE(busy.try_charge(1));
  EXPECT_TRUE(quiet.try_charge(kWaitingBytes));
}

TEST_F(MemoryAccountTest, WaiterThatStopsTryingLosesItsPosition) {
  exhaust_pool_and_wait();
  busy.release_bytes(kWaitingBytes);
  scheduler.run_for(2 * MemoryPool::kWaitTimeout);
  EXPECT_TRUE(busy.try_charge(kWaitingBytes));
}

}  // namespace
}  // namespace kobalt
