#include "client/attachment/spread_policy.h"

#include <gtest/gtest.h>

namespace kobalt {
namespace {

constexpr double kMinRate = SpreadPolicy::kMinOperationRate;

class SpreadPolicyTest : public ::testing::Test {
 protected:
  std::optional<std::size_t> report_loads(const std::vector<double>& loads,
                                          double rate = kMinRate) {
    return policy.update_helpers(loads, rate, true);
  }

  SpreadPolicy policy{0, SpreadMode::kByLoad, 2};
};

TEST_F(SpreadPolicyTest, OnlyBusyVolumeOnSaturatedThreadGetsIdleHelper) {
  EXPECT_EQ(report_loads({0.8, 0, 0}), std::nullopt);
  EXPECT_EQ(report_loads({1, 0, 0}, kMinRate - 1), std::nullopt);
  EXPECT_EQ(report_loads({1, 0.7, 0.7}), std::nullopt);
  EXPECT_EQ(report_loads({1, 0.7, 0.1}), 2U);
}

TEST_F(SpreadPolicyTest, ModerateRateGetsHelperOnlyWithLargeRequests) {
  EXPECT_EQ(report_loads({1, 0}, 15000.0 * SpreadPolicy::count_operations(1)), std::nullopt);
  EXPECT_EQ(report_loads({1, 0}, 1000.0 * SpreadPolicy::count_operations(16)), 1U);
}

TEST_F(SpreadPolicyTest, AddsNoHelperOnceTheGuestSideIsTheLimit) {
  report_loads({1, 0, 0, 0});
  report_loads({1, 1, 0, 0});
  EXPECT_EQ(report_loads({1, 1, 1, 0}), std::nullopt);
  EXPECT_EQ(report_loads({0.6, 1, 1, 0}), 3U);
}

TEST_F(SpreadPolicyTest, WaitsForEffectOfAnotherVolumesHelperAndThenSharesIt) {
  EXPECT_EQ(policy.update_helpers(std::vector{1.0, 0.0, 0.0}, kMinRate, false), std::nullopt);
  EXPECT_EQ(report_loads({1, 0.2, 0}), 1U);
}

TEST_F(SpreadPolicyTest, AddsSecondHelperOnlyWhenTheFirstIsBusy) {
  report_loads({1, 0, 0});
  EXPECT_EQ(report_loads({1, 0.2, 0}), std::nullopt);
  EXPECT_EQ(report_loads({1, 0.6, 0}), 2U);
}

TEST_F(SpreadPolicyTest, ReturnsToHomeThreadWhenLoadFallsOrHelperIsBusier) {
  for (const std::vector<double>& loads : {std::vector{0.3, 0.3}, std::vector{0.3, 1.0}}) {
    report_loads({1, 0});
    report_loads({0.6, 0.6});
    EXPECT_EQ(policy.select_thread(1), 1U);
    report_loads(loads);
    EXPECT_EQ(policy.select_thread(1), 0U);
  }
}

}  // namespace
}  // namespace kobalt
