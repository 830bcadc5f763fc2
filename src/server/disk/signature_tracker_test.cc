#include "server/disk/signature_tracker.h"

#include <gtest/gtest.h>

#include "base/types.h"
#include "sim/simulated_disk.h"

namespace kobalt {
namespace {

constexpr std::uint32_t kOffsetCount = 65;

class SignatureTrackerTest : public testing::Test {
 protected:
  /// Starts a write of 128 KiB around a searched offset, which gets the magic number of Btrfs.
  void write_superblock(std::uint32_t index) {
    const Buffer data = Buffer::allocate_zeroed(128 * kKiB);
    copy_bytes(to_byte_span("_BHRfS_M"), data.data() + kBlockBytes + 65600);
    tracker_.write_blocks(get_searched_offset(index) - kBlockBytes, data,
                          [](const Result<void>& result) { EXPECT_TRUE(result); });
  }

  /// Returns what a search and the record of the next process would conclude.
  Result<void> check_device(std::optional<std::uint32_t> foreign_index = std::nullopt) {
    const Buffer block = Buffer::allocate(kBlockBytes);
    std::vector<EmbeddedSignature> signatures(kOffsetCount);
    for (std::uint32_t index = 0; index < kOffsetCount; ++index) {
      disk_.read_contents(get_searched_offset(index) + 64 * kKiB, block.get_span());
      if (index == foreign_index || has_common_magic(64 * kKiB, block.get_span())) {
        signatures[index] = {"btrfs", true};
      }
    }
    disk_.read_contents(kSignatureRecordOffsetBytes, block.get_span());
    return SignatureRecord::decode_block(block.get_span()).check_signatures(signatures, false);
  }

  Scheduler scheduler_{1};
  SimulatedLoop loop_{scheduler_, "server"};
  SimulatedDisk disk_{scheduler_, 256 * kMiB};
  std::unique_ptr<BlockDevice> device_ = disk_.open_device(loop_);
  SignatureTracker tracker_{loop_, *device_};
};

TEST_F(SignatureTrackerTest, RecordPrecedesEachOwnSignature) {
  tracker_.record_search(std::vector<EmbeddedSignature>(kOffsetCount));
  scheduler_.run_until_idle();
  for (const std::uint32_t index : {0, 7, 63, 64}) {
    write_superblock(index);
  }
  EXPECT_FALSE(scheduler_.run_until([this] { return !check_device(); }));
  EXPECT_TRUE(check_device(64));
  EXPECT_EQ(get_error_code(check_device(8)), ErrorCode::kConflict);
}

TEST_F(SignatureTrackerTest, FirstRecordHasTheSignaturesOfTheSearchAndOfLaterWrites) {
  write_superblock(3);
  scheduler_.run_until_idle();
  EXPECT_TRUE(check_device(8)) << "the device has no record yet";

  std::vector<EmbeddedSignature> signatures(kOffsetCount - 1);
  signatures[5].has_common_magic = true;
  tracker_.record_search(signatures);
  scheduler_.run_until_idle();
  EXPECT_TRUE(check_device(5));
  EXPECT_TRUE(check_device(kOffsetCount - 1)) << "the device has grown since the search";
  EXPECT_FALSE(check_device(8));
}

TEST(SearchedOffsetTest, IndexIsThatOfTheNextOffset) {
  EXPECT_EQ(get_searched_offset(64), 128 * kMiB);
  for (std::uint32_t index = 0; index < 100; ++index) {
    EXPECT_EQ(find_searched_offset_index(get_searched_offset(index)), index);
    EXPECT_EQ(find_searched_offset_index(get_searched_offset(index) + 1), index + 1);
  }
}

}  // namespace
}  // namespace kobalt
