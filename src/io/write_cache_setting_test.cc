#include "io/write_cache_setting.h"

#include <gtest/gtest.h>
#include <sys/sysmacros.h>

#include <filesystem>
#include <fstream>

#include "io/test_support.h"

namespace kobalt {
namespace {

TEST(WriteCacheSettingTest, FollowsAttributeOfDiskAndOfItsPartition) {
  const TemporaryDirectory sysfs;
  const std::filesystem::path root = sysfs.get_path("sys");
  for (const char* path : {"dev/block", "disk/queue", "disk/part1"}) {
    std::filesystem::create_directories(root / path);
  }
  std::filesystem::create_directory_symlink(root / "disk", root / "dev/block/8:0");
  std::filesystem::create_directory_symlink(root / "disk/part1", root / "dev/block/8:1");
  std::ofstream(root / "disk/part1/partition") << "1\n";
  std::ofstream(root / "disk/queue/write_cache") << "write back\n";
  const WriteCacheSetting disk(makedev(8, 0), root);
  const WriteCacheSetting partition(makedev(8, 1), root);

  for (const std::string_view text : {"write through\n", "write back\n", "write through\n", ""}) {
    std::ofstream(root / "disk/queue/write_cache") << text;
    EXPECT_EQ(disk.is_write_through(), text == "write through\n");
    EXPECT_EQ(partition.is_write_through(), text == "write through\n");
    EXPECT_FALSE(WriteCacheSetting(makedev(8, 16), root).is_write_through());
    EXPECT_FALSE(WriteCacheSetting().is_write_through());
  }
}

}  // namespace
}  // namespace kobalt
