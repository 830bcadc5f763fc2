#include "io/file_block_device.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <optional>

#include "io/test_support.h"

namespace kobalt {
namespace {

/// The parameter is the directory of the disk, which selects the implementation.
class FileBlockDeviceTest : public testing::TestWithParam<std::string> {
 protected:
  TemporaryDirectory directory{GetParam()};
  std::string path = directory.create_file("disk", (4 * kBlockBytes) + 1);
  std::unique_ptr<LinuxEventLoop> loop = LinuxEventLoop::create().value();
  std::unique_ptr<BlockDevice> device = open_block_device(*loop, path).value();
};

INSTANTIATE_TEST_SUITE_P(All, FileBlockDeviceTest, testing::Values("/dev/shm", "/var/tmp"));

TEST_P(FileBlockDeviceTest, RoundsSizeDownToBlocks) {
  EXPECT_EQ(device->get_size_bytes(), 4 * kBlockBytes);
}

TEST_P(FileBlockDeviceTest, RefusesMissingAndLockedDisks) {
  EXPECT_EQ(open_block_device(*loop, path + "-missing").error().code, ErrorCode::kNotFound);
  EXPECT_EQ(open_block_device(*loop, path).error().code, ErrorCode::kFailedPrecondition);
}

TEST_P(FileBlockDeviceTest, FailsReadOfTruncatedFile) {
  std::filesystem::resize_file(path, kBlockBytes);
  std::optional<Result<void>> result;
  device->read_blocks(0, Buffer::allocate(2 * kBlockBytes),
                      [&](const Result<void>& read_result) { result = read_result; });
  ASSERT_TRUE(run_loop_until(*loop, [&] { return result.has_value(); }));
  ASSERT_FALSE(*result);
  EXPECT_THAT(result->error().message, testing::HasSubstr("unexpected end of file"));
}

TEST_P(FileBlockDeviceTest, CompletesEachOfManyConcurrentOperationsOnce) {
  constexpr int kBlockCount = 100;
  device =
      open_block_device(*loop, directory.create_file("large", kBlockCount * kBlockBytes)).value();
  const Buffer source = Buffer::allocate(kBlockCount * kBlockBytes);
  const Buffer destination = Buffer::allocate_zeroed(source.size());
  int read_count = 0;
  for (int index = 0; index < kBlockCount; ++index) {
    const std::size_t offset_bytes = index * kBlockBytes;
    const Buffer block = source.slice(offset_bytes, kBlockBytes);
    std::ranges::fill(block.get_span(), static_cast<std::byte>(index + 1));
    device->write_blocks(offset_bytes, block, [&, offset_bytes](const Result<void>& result) {
      EXPECT_TRUE(result);
      device->read_blocks(offset_bytes, destination.slice(offset_bytes, kBlockBytes),
                          [&](const Result<void>& read) { read_count += read ? 1 : 0; });
    });
  }
  ASSERT_TRUE(run_loop_until(*loop, [&] { return read_count >= kBlockCount; }));
  EXPECT_EQ(read_count, kBlockCount);
  EXPECT_TRUE(std::ranges::equal(source.get_span(), destination.get_span()));
}

TEST_P(FileBlockDeviceTest, DiscardsOnlyInSparseFile) {
  const Buffer data = Buffer::allocate(4 * kBlockBytes);
  const auto write_and_discard = [&] {
    std::ranges::fill(data.get_span(), std::byte{1});
    EXPECT_TRUE(loop->wait_for_result<void>(
        [&](Callback<void> callback) { device->write_blocks(0, data, std::move(callback)); }));
    const Result<void> result = loop->wait_for_result<void>([&](Callback<void> callback) {
      device->discard_blocks(kBlockBytes, kBlockBytes, std::move(callback));
    });
    EXPECT_TRUE(loop->wait_for_result<void>(
        [&](Callback<void> callback) { device->read_blocks(0, data, std::move(callback)); }));
    return get_error_code(result);
  };
  EXPECT_EQ(write_and_discard(), std::nullopt);
  EXPECT_EQ(std::ranges::count(data.get_span(), std::byte{0}), kBlockBytes);

  device.reset();
  std::ofstream(path) << std::string(data.size(), 'x');
  device = open_block_device(*loop, path, std::chrono::seconds(60)).value();
  EXPECT_EQ(write_and_discard(), ErrorCode::kUnsupported);
  EXPECT_EQ(std::ranges::count(data.get_span(), std::byte{0}), 0);
}

TEST_P(FileBlockDeviceTest, EndsOperationsInFlightWhenTheLoopIsDestroyed) {
  const Buffer data = Buffer::allocate_zeroed(kBlockBytes);
  for (int index = 0; index < 100; ++index) {
    device->write_blocks(0, data, [](const Result<void>& /*result*/) {});
  }
  loop->run_once({});
  device.reset();
  loop = LinuxEventLoop::create().value();
  EXPECT_TRUE(open_block_device(*loop, path));
}

}  // namespace
}  // namespace kobalt
