#include "monitor/servers/plan_cache.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace kobalt {
namespace {

double compute_planned_fill(std::uint64_t capacity_bytes) {
  return 0.5 + compute_planned_room({capacity_bytes, capacity_bytes / 2}) / capacity_bytes;
}

TEST(PlanCacheTest, MarginBelow85PercentShrinksWithTheServersSize) {
  EXPECT_NEAR(compute_planned_fill(512 * kMiB), 0.80, 1e-6);
  EXPECT_NEAR(compute_planned_fill(1024 * kGiB), 0.8465, 0.0005);
  EXPECT_EQ(compute_planned_room({100 * kGiB, 86 * kGiB}), 0);
}

TEST(PlanCacheTest, RepeatedPlansReach85Percent) {
  SpaceUsage space{512 * kMiB, 256 * kMiB};
  for (int plan_count = 0; plan_count < 8; ++plan_count) {
    space.used_bytes += static_cast<std::uint64_t>(compute_planned_room(space));
  }
  EXPECT_NEAR(static_cast<double>(space.used_bytes) / space.capacity_bytes, 0.85, 1e-3);
}

}  // namespace
}  // namespace kobalt
