#include "client/cluster/forwarding_policy.h"

#include <gtest/gtest.h>

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// Writes for a minute, `gain` times as fast while forwarding. Returns the share of that time.
double measure_forwarding_share(bool is_link_queued, std::uint64_t gain) {
  constexpr int kStepCount = 60000;
  ForwardingPolicy policy;
  int forwarded_count = 0;
  for (int step = 0; step < kStepCount; ++step) {
    const TimePoint now(step * 1ms);
    const bool is_forwarded = policy.should_forward(now);
    forwarded_count += is_forwarded ? 1 : 0;
    policy.record_write((is_forwarded ? gain : 1) << 16, is_link_queued, now);
  }
  return static_cast<double>(forwarded_count) / kStepCount;
}

TEST(ForwardingPolicyTest, ForwardsOnlyWhereThatRaisesTheThroughput) {
  EXPECT_GT(measure_forwarding_share(true, 3), 0.97);
  EXPECT_LT(measure_forwarding_share(true, 1), 0.08);
  EXPECT_EQ(measure_forwarding_share(false, 3), 0);
}

TEST(ForwardingPolicyTest, FailureExpires) {
  ForwardingPolicy policy;
  const TimePoint now(1s);
  EXPECT_FALSE(policy.has_recent_failure(now));
  policy.record_failure(now);
  EXPECT_TRUE(policy.has_recent_failure(now + 100ms));
  EXPECT_FALSE(policy.has_recent_failure(now + 1s));
}

}  // namespace
}  // namespace kobalt
