#include "io/loop_placement.h"

#include <gtest/gtest.h>

namespace kobalt {
namespace {

using namespace std::chrono_literals;
using Indexes = std::vector<std::size_t>;

class LoopPlacementTest : public testing::Test {
 protected:
  static constexpr std::size_t kLoopCount = 5;
  static constexpr std::size_t kMaxThreadCount = 3;

  LoopPlacementTest() {
    for (std::size_t index = 1; index < kLoopCount; ++index) {
      placement.add_loop();
    }
  }

  /// Returns the thread index of each loop.
  Indexes record_samples(int count, const std::vector<double>& loads, Duration cycle_duration) {
    for (int index = 0; index < count; ++index) {
      std::vector<LoopPlacement::ThreadSample> threads(placement.get_thread_count(),
                                                       {.cycle_duration = cycle_duration});
      for (std::size_t loop = 0; loop < kLoopCount; ++loop) {
        threads[placement.get_thread_index(loop)].load += loads[loop];
      }
      placement.record_sample(loads, threads, has_spare_cores);
    }
    Indexes indexes;
    for (std::size_t index = 0; index < kLoopCount; ++index) {
      indexes.push_back(placement.get_thread_index(index));
    }
    return indexes;
  }

  LoopPlacement placement{kMaxThreadCount};
  bool has_spare_cores = true;
  const std::vector<double> double_loads{0.3, 0.3, 0.35, 0.45, 0.5};
  const std::vector<double> full_loads{0.1, 0.2, 0.2, 0.25, 0.25};
  const std::vector<double> light_loads{0.05, 0.1, 0.1, 0.1, 0.1};
};

TEST_F(LoopPlacementTest, KeepsOneThreadForShortCyclesAndForSingleBursts) {
  EXPECT_EQ(record_samples(100, full_loads, 50us), Indexes(kLoopCount));
  record_samples(10, light_loads, 50us);
  for (int index = 0; index < 10; ++index) {
    EXPECT_EQ(record_samples(1, full_loads, 1ms), Indexes(kLoopCount));
    EXPECT_EQ(record_samples(2, light_loads, 1ms), Indexes(kLoopCount));
  }
}

TEST_F(LoopPlacementTest, SplitsUnderSustainedLoadAndMergesAfterIt) {
  const Indexes split{0, 0, 0, 1, 1};
  EXPECT_EQ(record_samples(LoopPlacement::kSplitSampleCount, full_loads, 1ms), split);
  const std::vector<double> medium_loads{0.1, 0.15, 0.15, 0.2, 0.2};
  EXPECT_EQ(record_samples(5 * LoopPlacement::kMergeSampleCount, medium_loads, 1ms), split);
  EXPECT_EQ(record_samples((6 * LoopPlacement::kMergeSampleCount) - 1, light_loads, 50us), split);
  EXPECT_EQ(record_samples(1, light_loads, 50us), Indexes(kLoopCount));
}

TEST_F(LoopPlacementTest, RetainsTheSecondThreadForALimitedTime) {
  constexpr int kMaxSampleCount =
      LoopPlacement::kMaxRetainedWindowCount * LoopPlacement::kMergeSampleCount;
  record_samples(LoopPlacement::kSplitSampleCount + (3 * kMaxSampleCount), full_loads, 1ms);
  EXPECT_EQ(record_samples(kMaxSampleCount, light_loads, 50us).back(), 1);
  EXPECT_EQ(record_samples(LoopPlacement::kMergeSampleCount, light_loads, 50us).back(), 0);
}

TEST_F(LoopPlacementTest, AddsAThirdThreadOnlyWithSpareCoresOrUnderOverload) {
  has_spare_cores = false;
  EXPECT_EQ(record_samples(100, double_loads, 500us).back(), 1);
  has_spare_cores = true;
  EXPECT_EQ(record_samples(100, double_loads, 500us).back(), 2);
  has_spare_cores = false;
  EXPECT_EQ(record_samples(100, double_loads, 500us).back(), 1);
  EXPECT_EQ(record_samples(100, double_loads, 3ms).back(), 2);
}

TEST_F(LoopPlacementTest, ShortPreemptionsAddNoThirdThread) {
  has_spare_cores = false;
  for (int index = 0; index < 10; ++index) {
    EXPECT_EQ(record_samples(LoopPlacement::kMergeSampleCount - 3, double_loads, 500us).back(), 1);
    EXPECT_EQ(record_samples(3, double_loads, 4ms).back(), 1);
  }
}

TEST_F(LoopPlacementTest, UsesNoMoreThanTheMaximumThreadCount) {
  EXPECT_EQ(record_samples(100, {0.5, 0.5, 0.5, 0.5, 0.9}, 1ms), (Indexes{0, 0, 1, 1, 2}));
}

TEST_F(LoopPlacementTest, DoesNotSplitForOneSaturatedLoop) {
  EXPECT_EQ(record_samples(100, {0.02, 0.02, 0, 0.95, 0}, 1ms), Indexes(kLoopCount));
}

}  // namespace
}  // namespace kobalt
