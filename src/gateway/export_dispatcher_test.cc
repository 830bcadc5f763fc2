#include "gateway/export_dispatcher.h"

#include <gtest/gtest.h>

namespace kobalt {
namespace {

TEST(ExportDispatcherTest, HomeThreadsGrowOnlyWithBothThreadsAndCores) {
  EXPECT_EQ(count_home_threads(1, 32), 1U);
  EXPECT_EQ(count_home_threads(8, 4), 3U);
  EXPECT_EQ(count_home_threads(12, 128), 3U);
  EXPECT_EQ(count_home_threads(256, 32), 4U);
  EXPECT_EQ(count_home_threads(32, 128), 8U);
}

}  // namespace
}  // namespace kobalt
