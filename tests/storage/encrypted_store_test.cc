// The store on an EncryptedDevice.

#include "disk_store_fixture.h"
#include "security/xts_cipher.h"

namespace kobalt {
namespace {

class EncryptedStoreTest : public DiskStoreTest {
 protected:
  void SetUp() override {
    cipher = std::make_shared<XtsCipher>(Secret{std::byte{7}});
    options.confirmation_delay = std::chrono::hours(1);
    ASSERT_TRUE(format_disk());
    ASSERT_TRUE(write_blocks(kKey, {0, 2}));
    old_image = disk.take_snapshot();
    get_store().write_owner_record("the owner's record", [](const Result<void>&) {});
    ASSERT_TRUE(write_blocks(kKey, {0, 2}));
    crash_process();
    disk.lose_power();
    last_offsets = find_blocks([&](std::uint64_t offset_bytes, ByteSpan block) {
      return !std::ranges::equal(block, old_image[offset_bytes].durable.get_span());
    });
    ASSERT_EQ(last_offsets.size(), 4) << "a log block, the owner record and two data blocks";
  }

  SimulatedDisk::Image old_image;
  /// The blocks of the last commit, which is not confirmed.
  std::vector<std::uint64_t> last_offsets;
};

TEST_F(EncryptedStoreTest, OnlyTheHeaderIsReadable) {
  const auto is_readable = [](std::uint64_t /*offset_bytes*/, ByteSpan block) {
    const std::string_view text = to_string_view(block);
    return identify_block(block) || text.find("owner's") != std::string_view::npos ||
           text.find(std::string(8, '\0')) != std::string_view::npos;
  };
  EXPECT_EQ(find_blocks(is_readable), std::vector<std::uint64_t>({0, 31 * kBlockBytes}));
  ASSERT_TRUE(open_disk());
  EXPECT_TRUE(get_store().get_label().is_encrypted);
  EXPECT_EQ(count_readable_blocks(kKey), 2);
}

TEST_F(EncryptedStoreTest, OneFlippedBitInTheLastCommitOrTheSuperblocksLosesNoWrite) {
  const SimulatedDisk::Image image = disk.take_snapshot();
  for (const std::uint64_t offset_bytes : last_offsets) {
    for (const std::uint64_t byte_index : {0, 24, 40, 60, 4095}) {
      SCOPED_TRACE(fmt::format("offset_bytes={} byte_index={}", offset_bytes, byte_index));
      crash_process();
      disk.restore_snapshot(image);
      disk.flip_bit(offset_bytes + byte_index, static_cast<int>(byte_index % 7));
      disk.flip_bit(8);
      disk.flip_bit(31 * kBlockBytes + 9);
      ASSERT_TRUE(open_disk());
      EXPECT_EQ(get_store().get_log_position(), 2);
      EXPECT_EQ(get_store().get_owner_record(), "the owner's record");
      EXPECT_EQ(count_readable_blocks(kKey), 2);
      EXPECT_EQ(read_fragment(kKey).value().extents.at(0).version, Version(1, 2));
    }
  }
}

TEST_F(EncryptedStoreTest, TornLastCommitIsKeptOrDroppedWhole) {
  const SimulatedDisk::Image image = disk.take_snapshot();
  for (const std::uint64_t offset_bytes : last_offsets) {
    for (const std::size_t sector : {0, 7}) {
      SCOPED_TRACE(fmt::format("offset_bytes={} sector={}", offset_bytes, sector));
      crash_process();
      SimulatedDisk::Image torn_image = image;
      const Buffer torn = Buffer::copy_from(image.at(offset_bytes).durable.get_span());
      std::ranges::fill(torn.get_span().subspan(sector * kSectorBytes, kSectorBytes), std::byte{0});
      torn_image[offset_bytes] = {torn, torn};
      disk.restore_snapshot(torn_image);
      ASSERT_TRUE(open_disk());
      EXPECT_EQ(count_readable_blocks(kKey), 2);
      EXPECT_EQ(read_fragment(kKey).value().extents.at(0).version.sequence,
                get_store().get_log_position());
    }
  }
}

}  // namespace
}  // namespace kobalt
