#include "client/attachment/spread_policy.h"

#include <gtest/gtest.h>

#include <set>

namespace kobalt {
namespace {

constexpr std::size_t kSlotCount = SpreadPolicy::kSlotCount;
constexpr int kCoreCount = 120;

class SpreadPolicyTest : public ::testing::Test {
 protected:
  /// By default, for as long as the policy needs for one move.
  void report_loads(const std::vector<double>& loads, double idle_core_count = kCoreCount,
                    std::int64_t interval_count = SpreadPolicy::kSettleCount) {
    std::vector<SpreadPolicy::ThreadState> threads(loads.size());
    for (std::size_t index = 0; index < loads.size(); ++index) {
      threads[index] = {loads[index], index < home_thread_count};
    }
    for (std::int64_t index = 0; index < interval_count; ++index) {
      policy.update_slots(threads, [&] { return idle_core_count; });
    }
  }

  std::size_t home_thread_count = 1;
  SpreadPolicy policy{0, kCoreCount};
};

TEST_F(SpreadPolicyTest, KeepsSlotsWithoutLastingSaturation) {
  report_loads({100, 0}, kCoreCount, 1);
  report_loads({0.3, 0}, kCoreCount, 100);
  EXPECT_EQ(policy.count_slots(0), kSlotCount);
}

TEST_F(SpreadPolicyTest, UsesSpareThreadOnlyWhileCoresAreIdle) {
  report_loads({1, 0}, 7, 100);
  EXPECT_EQ(policy.count_slots(1), 0U);
  report_loads({1, 0});
  EXPECT_GT(policy.count_slots(1), 0U);
  report_loads({0.9, 0.9}, 5, 100);
  EXPECT_GT(policy.count_slots(1), 0U);
  report_loads({0.9, 0.9}, 3, 20);
  EXPECT_EQ(policy.count_slots(1), 0U);
}

TEST_F(SpreadPolicyTest, IgnoresCoresThatWereIdleBeforeTheLoad) {
  report_loads({0.1, 0}, kCoreCount, 100);
  report_loads({1, 0}, kCoreCount, 1);
  report_loads({1, 0}, 7, 100);
  EXPECT_EQ(policy.count_slots(1), 0U);
}

TEST_F(SpreadPolicyTest, PrefersLeastLoadedHomeThreadEvenOnFullMachine) {
  home_thread_count = 3;
  for (const int idle_core_count : {0, kCoreCount}) {
    policy = SpreadPolicy(0, kCoreCount);
    report_loads({1, 0.4, 0.2, 0}, idle_core_count, 50);
    EXPECT_EQ(policy.count_slots(2), kSlotCount);
  }
}

TEST_F(SpreadPolicyTest, MovesNothingBetweenThreadsOfSimilarLoad) {
  home_thread_count = 3;
  report_loads({0.9, 0.8, 0.75}, kCoreCount, 100);
  EXPECT_EQ(policy.count_slots(0), kSlotCount);
}

TEST_F(SpreadPolicyTest, ReclaimsSlotsFromEquallySaturatedHomeThread) {
  home_thread_count = 2;
  report_loads({1, 0});
  ASSERT_GT(policy.count_slots(1), 0U);
  report_loads({0.8, 0.8}, kCoreCount, 100);
  EXPECT_EQ(policy.count_slots(0), kSlotCount);
}

TEST_F(SpreadPolicyTest, IgnoresAlternatingLoadsOfHomeThreads) {
  home_thread_count = 2;
  for (int round = 0; round < 20; ++round) {
    report_loads({0.9, 0.5}, kCoreCount, 2);
    report_loads({0.5, 0.9}, kCoreCount, 2);
    ASSERT_EQ(policy.count_slots(0), kSlotCount);
  }
}

TEST_F(SpreadPolicyTest, LeavesHelperThatItsOwnVolumesSaturate) {
  home_thread_count = 3;
  report_loads({1, 0, 0.5});
  ASSERT_GT(policy.count_slots(1), 0U);
  report_loads({0.45, 1, 0.1}, kCoreCount, 10 * SpreadPolicy::kSettleCount);
  EXPECT_EQ(policy.count_slots(1), 0U);
  EXPECT_GT(policy.count_slots(2), 0U);
}

TEST_F(SpreadPolicyTest, TakesSlotsBackAfterDelayOnceHomeThreadHasCapacity) {
  report_loads({1, 0});
  const std::size_t slot_count = policy.count_slots(1);
  ASSERT_GT(slot_count, 0U);
  report_loads({0.1, 0.1}, kCoreCount, SpreadPolicy::kConsolidationDelayCount - 1);
  EXPECT_EQ(policy.count_slots(1), slot_count);
  report_loads({0.1, 0.1}, kCoreCount, 20);
  EXPECT_EQ(policy.count_slots(0), kSlotCount);
}

TEST_F(SpreadPolicyTest, TakesAllSlotsBackSoonAfterLoadEnds) {
  report_loads({1, 0});
  report_loads({0, 0.3}, kCoreCount, 10);
  ASSERT_GT(policy.count_slots(1), 0U);
  report_loads({0, 0}, kCoreCount, 5);
  EXPECT_EQ(policy.count_slots(0), kSlotCount);
}

TEST_F(SpreadPolicyTest, MergesHelpersWhileGuestSideKeepsHomeThreadBusy) {
  report_loads({1, 0, 0});
  report_loads({0.5, 1, 0}, kCoreCount, 2 * SpreadPolicy::kSettleCount);
  const std::size_t home_slot_count = policy.count_slots(0);
  ASSERT_GT(policy.count_slots(2), 0U);
  report_loads({0.5, 0.1, 0.1}, kCoreCount, 100);
  EXPECT_EQ(policy.count_slots(2), 0U);
  EXPECT_EQ(policy.count_slots(0), home_slot_count);
}

TEST_F(SpreadPolicyTest, DividesBothOneSmallVolumeAndManyVolumes) {
  report_loads({1, 0}, kCoreCount, 2 * SpreadPolicy::kSettleCount);
  std::set<std::size_t> chunk_threads;
  std::set<std::size_t> volume_threads;
  for (std::uint32_t index = 0; index < 8; ++index) {
    chunk_threads.insert(policy.select_thread(1, index));
    volume_threads.insert(policy.select_thread(index, 0));
  }
  EXPECT_EQ(chunk_threads.size(), 2U);
  EXPECT_EQ(volume_threads.size(), 2U);
}

}  // namespace
}  // namespace kobalt
