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

}  // namespace
}  // namespace kobalt
