#include "deploy/disk_serial.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "config/text_file.h"

namespace kobalt {
namespace {

using namespace std::string_view_literals;

TEST(DiskSerialTest, ReadsEachKindOfDriveAndItsPartitions) {
  const auto root = std::filesystem::path(testing::TempDir()) / fmt::format("sysfs-{}", ::getpid());
  ASSERT_TRUE(write_durable_file(root / "nvme0n1/device/serial", "S64GNE0R   \n"));
  ASSERT_TRUE(write_durable_file(root / "nvme0n1/nvme0n1p2/partition", "2\n"));
  ASSERT_TRUE(write_durable_file(root / "sda/device/vpd_pg80", "\0\x80\0\x28  ZC1234"sv));
  ASSERT_TRUE(write_durable_file(root / "vda/serial", "volume-7"));
  EXPECT_EQ(read_sysfs_serial(root / "nvme0n1"), "S64GNE0R");
  EXPECT_EQ(read_sysfs_serial(root / "nvme0n1/nvme0n1p2"), "S64GNE0R");
  EXPECT_EQ(read_sysfs_serial(root / "sda"), "ZC1234");
  EXPECT_EQ(read_sysfs_serial(root / "vda"), "volume-7");
  EXPECT_EQ(read_sysfs_serial(root / "loop0"), "");
  std::filesystem::remove_all(root);
}

}  // namespace
}  // namespace kobalt
