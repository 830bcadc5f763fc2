#include "gateway/vhost_user/guest_memory.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <fstream>
#include <string>

#include "sim/simulated_process.h"

namespace kobalt::vhost_user {
namespace {

constexpr const char* kFileName = "repeated-table";
constexpr std::uint64_t kFileBytes = 65536;

int count_mappings() {
  std::ifstream maps("/proc/self/maps");
  int mapping_count = 0;
  for (std::string line; std::getline(maps, line);) {
    mapping_count += line.find(kFileName) != std::string::npos ? 1 : 0;
  }
  return mapping_count;
}

TEST(GuestMemoryTest, RepeatedTableKeepsOneMapping) {
  Scheduler scheduler{1};
  SimulatedNetwork network{scheduler};
  SimulatedProcess process{scheduler, network, "gateway"};
  const FileDescriptor file(::memfd_create(kFileName, 0));
  ASSERT_EQ(::ftruncate(file.get_number(), kFileBytes), 0);
  GuestMemory memory(process.loop);
  for (int reset_count = 0; reset_count < 10; ++reset_count) {
    memory.remove_all_regions();
    ASSERT_TRUE(memory.add_region({.size_bytes = kFileBytes}, file));
  }
  scheduler.run_for(std::chrono::seconds(1));
  EXPECT_EQ(count_mappings(), 1);
}

}  // namespace
}  // namespace kobalt::vhost_user
