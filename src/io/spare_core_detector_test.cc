#include "io/spare_core_detector.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "io/cpu_affinity.h"
#include "io/test_support.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

class SpareCoreDetectorTest : public testing::Test {
 protected:
  /// Lets every allowed core be idle for `idle_percent` of `duration`.
  bool advance_time(std::chrono::seconds duration, int idle_percent) {
    idle_seconds += static_cast<double>(duration.count() * idle_percent) / 100;
    std::ofstream(directory.get_path("uptime")) << "0 " << idle_seconds * count_allowed_cores();
    std::ofstream file(directory.get_path("stat"));
    for (const int core_id : list_allowed_cores()) {
      file << "cpu" << core_id << " 0 0 0 "
           << idle_seconds * static_cast<double>(::sysconf(_SC_CLK_TCK)) << " 0 0\n";
    }
    file.close();
    return detector.has_spare_cores(now += duration);
  }

  TemporaryDirectory directory;
  SpareCoreDetector detector{2s, directory.get_path("")};
  TimePoint now;
  double idle_seconds = 0;
};

TEST_F(SpareCoreDetectorTest, FollowsTheIdleTimeOfEachInterval) {
  EXPECT_FALSE(advance_time(2s, 100));
  EXPECT_TRUE(advance_time(2s, 25));
  EXPECT_TRUE(advance_time(1s, 0));
  EXPECT_FALSE(advance_time(1s, 0));
}

TEST_F(SpareCoreDetectorTest, OutdatedOrRestartedMeasurementCountsAsBusy) {
  advance_time(2s, 100);
  EXPECT_FALSE(advance_time(60s, 100));
  EXPECT_TRUE(advance_time(2s, 100));
  detector.restart_measurement(now);
  EXPECT_FALSE(advance_time(1s, 100));
}

}  // namespace
}  // namespace kobalt
