#include "monitor/status/progress_estimator.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

TEST(ProgressEstimatorTest, FollowsBytesAndNotEmptyPartitions) {
  ProgressEstimator estimator;
  estimator.record_sample({1s, 10'240, 100 * kKiB, 0});
  estimator.record_sample({2s, 250, 100 * kKiB, 0});
  EXPECT_EQ(estimator.get_progress()->done_fraction(), 0);

  estimator.record_sample({10s, 190, 100 * kKiB, 250 * kMiB});
  EXPECT_DOUBLE_EQ(estimator.get_progress()->done_fraction(), 0.25);
  EXPECT_EQ(estimator.get_progress()->remaining_seconds(), 30);
}

TEST(ProgressEstimatorTest, KeepsItsFractionWhenWorkIsAddedAndRestartsAfterTheEnd) {
  ProgressEstimator estimator;
  estimator.record_sample({1s, 100, kGiB, 0});
  estimator.record_sample({2s, 50, kGiB, 50 * kGiB});
  estimator.record_sample({3s, 200, kGiB, 0});
  EXPECT_NEAR(estimator.get_progress()->done_fraction(), 0.5, 1e-6);
  estimator.record_sample({4s, 100, kGiB, 100 * kGiB});
  EXPECT_NEAR(estimator.get_progress()->done_fraction(), 0.75, 1e-6);

  estimator.record_sample({5s, 0, kGiB, 100 * kGiB});
  EXPECT_FALSE(estimator.get_progress());
  estimator.record_sample({6s, 10, kGiB, 0});
  EXPECT_EQ(estimator.get_progress()->done_fraction(), 0);
}

TEST(ProgressEstimatorTest, HasNoEstimateWhileNoPartitionFinishes) {
  for (const std::uint64_t repeated_bytes : {std::uint64_t{0}, std::uint64_t{kMiB}}) {
    ProgressEstimator estimator;
    estimator.record_sample({1s, 1000, kMiB, 0});
    estimator.record_sample({2s, 2, kMiB, 998 * kMiB});
    EXPECT_EQ(estimator.get_progress()->remaining_seconds(), 1);
    for (Duration time = 3s; time <= 15s; time += 1s) {
      estimator.record_sample({time, 2, kMiB, repeated_bytes});
    }
    EXPECT_EQ(estimator.get_progress()->remaining_seconds(), 0);
    estimator.record_sample({16s, 1, kMiB, kMiB});
    EXPECT_EQ(estimator.get_progress()->remaining_seconds(), 1);
  }
}

TEST(ProgressEstimatorTest, StallDoesNotLengthenTheEstimate) {
  ProgressEstimator estimator;
  for (Duration time = 1s; time <= 600s; time += 1s) {
    estimator.record_sample({time, 1000, kMiB, 0});
  }
  estimator.record_sample({601s, 999, kMiB, kMiB});
  EXPECT_EQ(estimator.get_progress()->remaining_seconds(), 0) << "one partition shows no rate";
  estimator.record_sample({602s, 900, kMiB, 99 * kMiB});
  EXPECT_NEAR(estimator.get_progress()->remaining_seconds(), 27, 1);
}

}  // namespace
}  // namespace kobalt
