#include "server/machine_memory.h"

#include <gtest/gtest.h>

#include <fstream>

#include "io/test_support.h"

namespace kobalt {
namespace {

class MachineMemoryTest : public testing::Test {
 protected:
  MachineMemoryTest() {
    write_file("proc/meminfo", "MemTotal:  1000 kB\nMemFree:  100 kB\nMemAvailable:  600 kB\n");
  }

  void write_file(const std::string& path, std::string_view text) {
    std::filesystem::create_directories((root_ / path).parent_path());
    std::ofstream(root_ / path) << text;
  }

  void expect_memory(std::uint64_t total_bytes, std::uint64_t available_bytes) {
    const MachineMemory memory = measure_machine_memory(root_);
    EXPECT_EQ(memory.total_bytes, total_bytes);
    EXPECT_EQ(memory.available_bytes, available_bytes);
  }

 private:
  TemporaryDirectory directory_;
  std::filesystem::path root_ = directory_.get_path("root");
};

TEST_F(MachineMemoryTest, UsesTightestCgroupOfVersion2) {
  write_file("proc/self/cgroup", "0::/system.slice/kobalt.service\n");
  write_file("sys/fs/cgroup/system.slice/kobalt.service/memory.max", "max\n");
  expect_memory(1'024'000, 614'400);
  write_file("sys/fs/cgroup/system.slice/memory.max", "500000\n");
  write_file("sys/fs/cgroup/system.slice/memory.current", "400000\n");
  write_file("sys/fs/cgroup/system.slice/memory.stat", "anon 1\ninactive_file 50000\n");
  expect_memory(500'000, 150'000);
}

TEST_F(MachineMemoryTest, UsesLowerOfMemoryHighAndMemoryMax) {
  write_file("proc/self/cgroup", "0::/\n");
  write_file("sys/fs/cgroup/memory.max", "max\n");
  write_file("sys/fs/cgroup/memory.high", "400000\n");
  write_file("sys/fs/cgroup/memory.current", "100000\n");
  expect_memory(400'000, 300'000);
  write_file("sys/fs/cgroup/memory.max", "300000\n");
  expect_memory(300'000, 200'000);
}

TEST_F(MachineMemoryTest, UsesCgroupOfVersion1InContainer) {
  write_file("proc/self/cgroup", "5:cpu:/docker/1\n4:memory:/docker/1\n");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "300000\n");
  write_file("sys/fs/cgroup/memory/memory.usage_in_bytes", "310000\n");
  expect_memory(300'000, 0);
}

TEST_F(MachineMemoryTest, ReadIndexGetsHalfOfWhatOtherBudgetsLeave) {
  EXPECT_EQ(compute_read_index_bytes({.total_bytes = 1000}, 200), 400);
  EXPECT_EQ(compute_read_index_bytes({.total_bytes = 1000}, 2000), 0);
}

}  // namespace
}  // namespace kobalt
