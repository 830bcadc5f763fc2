#include "io/disk_ring.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <vector>

#include "io/file_block_device.h"
#include "io/test_support.h"

namespace kobalt {
namespace {

TEST(DiskRingTest, HungDisksDoNotStallAnotherDisk) {
  TemporaryDirectory directory("/var/tmp");
  const auto loop = LinuxEventLoop::create().value();
  const auto device = open_block_device(*loop, directory.create_file("disk", kBlockBytes)).value();
  // A read of an empty pipe hangs until its write end is closed.
  std::vector<FileDescriptor> write_ends;
  for (int disk_index = 0; disk_index < 3; ++disk_index) {
    std::array<int, 2> descriptors{};
    ASSERT_EQ(::pipe(descriptors.data()), 0);
    write_ends.emplace_back(descriptors[1]);
    const auto file = std::make_shared<DiskFile>(DiskFile{FileDescriptor(descriptors[0])});
    for (int index = 0; index < 3000; ++index) {
      loop->get_disk_ring().value()->start_operation(
          {DiskOperation::Type::kRead, file, 0, Buffer::allocate(1), [](const Result<void>&) {}});
    }
  }
  bool is_flushed = false;
  device->flush_writes([&](const Result<void>& result) { is_flushed = result.has_value(); });
  EXPECT_TRUE(run_loop_until(*loop, [&] { return is_flushed; }));
}

TEST(DiskRingTest, LoopIsDestroyedDespiteAHungOperation) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(::pipe(descriptors.data()), 0);
  const FileDescriptor write_end(descriptors[1]);
  auto file = std::make_shared<DiskFile>(DiskFile{FileDescriptor(descriptors[0])});
  const std::weak_ptr<DiskFile> retained_file = file;
  auto loop = LinuxEventLoop::create().value();
  loop->get_disk_ring().value()->start_operation({DiskOperation::Type::kRead, std::move(file), 0,
                                                  Buffer::allocate(1), [](const Result<void>&) {}});
  loop->run_once(std::chrono::milliseconds(10));
  loop.reset();
  EXPECT_FALSE(retained_file.expired());
}

}  // namespace
}  // namespace kobalt
