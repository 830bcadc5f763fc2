#include "io/machine_load.h"

#include <gtest/gtest.h>

#include <fstream>
#include <limits>

#include "io/test_support.h"

namespace kobalt {
namespace {

using std::chrono::milliseconds;

class MachineLoadTest : public ::testing::Test {
 protected:
  void write_file(const std::string& name, const std::string& content) const {
    std::ofstream(directory.get_path(name)) << content;
  }

  TemporaryDirectory directory;
  MachineLoad load{directory.get_path("")};
};

TEST_F(MachineLoadTest, ReadsRunnableThreadCount) {
  write_file("loadavg", "0.10 0.20 0.30 33/345 6789\n");
  EXPECT_EQ(load.read_runnable_thread_count(), 33);
}

TEST_F(MachineLoadTest, MeasuresIdleCoresSincePreviousCall) {
  write_file("uptime", "100.00 2000.00\n");
  EXPECT_EQ(load.measure_idle_cores(TimePoint(milliseconds(1000))), 0);
  write_file("uptime", "100.02 2000.14\n");
  EXPECT_NEAR(load.measure_idle_cores(TimePoint(milliseconds(1020))), 7, 0.01);
  EXPECT_EQ(load.measure_idle_cores(TimePoint(milliseconds(1040))), 0);
}

TEST_F(MachineLoadTest, MeasuresOnlySelectedCores) {
  load.select_cores({1, 10});
  EXPECT_EQ(load.measure_idle_cores(TimePoint()), 0);
  write_file("stat",
             "cpu  9 9 9 900 9 0\ncpu0 1 1 1 100 1 0\ncpu1 1 1 1 100 1 0\ncpu10 1 1 1 100 1 0\n"
             "intr 1 2 3 4 5 6\n");
  EXPECT_EQ(load.measure_idle_cores(TimePoint(milliseconds(1000))), 0);
  write_file("stat",
             "cpu  9 9 9 990 9 0\ncpu0 1 1 1 110 1 0\ncpu1 6 1 1 103 3 0\ncpu10 1 1 1 110 1 0\n"
             "intr 1 2 3 4 5 6\n");
  EXPECT_NEAR(load.measure_idle_cores(TimePoint(milliseconds(1100))), 1.5, 0.01);
}

TEST_F(MachineLoadTest, MissingOrInvalidFileCountsAsBusyMachine) {
  write_file("uptime", "100.00\n");
  EXPECT_EQ(load.read_runnable_thread_count(), std::numeric_limits<int>::max());
  EXPECT_EQ(load.measure_idle_cores(TimePoint(milliseconds(1000))), 0);
  EXPECT_EQ(load.measure_idle_cores(TimePoint(milliseconds(1020))), 0);
}

}  // namespace
}  // namespace kobalt
