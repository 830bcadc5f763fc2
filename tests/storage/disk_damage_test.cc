#include <gmock/gmock.h>

#include "base/byte_codec.h"
#include "base/checksum.h"
#include "disk_store_fixture.h"
#include "storage/format/log_block.h"
#include "storage/format/superblock.h"
#include "storage/quarantine.h"

namespace kobalt {
namespace {

using storage::Geometry;
using testing::ElementsAre;
using testing::HasSubstr;

TEST_F(DiskStoreTest, ClassifiesBlankAndForeignDisks) {
  disk.wipe_contents();
  EXPECT_EQ(get_error_code(open_disk()), ErrorCode::kNotFound);
  disk.flip_bit(1080);
  EXPECT_EQ(get_error_code(open_disk()), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(get_failure_count(), 0);
}

TEST_F(DiskStoreTest, RepairsOneSuperblockAndReportsTwoAsCorrupted) {
  constexpr std::array<std::uint64_t, 2> kFormatIdOffsets = {
      40, (Geometry::kHeaderBlocks - 1) * kBlockBytes + 40};
  for (const std::uint64_t offset_bytes : kFormatIdOffsets) {
    disk.flip_bit(offset_bytes);
    ASSERT_TRUE(open_disk());
  }
  for (const std::uint64_t offset_bytes : kFormatIdOffsets) {
    disk.flip_bit(offset_bytes);
  }
  EXPECT_EQ(get_error_code(open_disk()), ErrorCode::kCorrupted);
  EXPECT_EQ(get_store().get_label().cluster_id, kLabel.cluster_id);
}

TEST_F(DiskStoreTest, CorrectsOneFlippedBitInBothLabelsAndRefusesTwo) {
  constexpr std::uint64_t kLabelBytes = 34;
  const auto flip_both_labels = [&](std::uint64_t byte_index) {
    for (const storage::BlockAddress address : storage::kSuperblockAddresses) {
      disk.flip_bit(address * kBlockBytes + byte_index);
    }
  };
  ASSERT_TRUE(write_blocks(kKey, {0, 1}));
  for (std::uint64_t byte_index = 0; byte_index < kLabelBytes; ++byte_index) {
    flip_both_labels(byte_index);
    ASSERT_TRUE(open_disk()) << "byte_index=" << byte_index;
    EXPECT_EQ(get_store().get_label().cluster_id, kLabel.cluster_id);
    EXPECT_EQ(read_fragment(kKey)->data.size(), kBlockBytes);
  }
  flip_both_labels(12);
  flip_both_labels(13);
  EXPECT_EQ(get_error_code(open_disk()), ErrorCode::kFailedPrecondition);
}

TEST_F(DiskStoreTest, FormatHidesEarlierLog) {
  ASSERT_TRUE(write_blocks(kKey, {0, 1}));
  ASSERT_TRUE(format_disk());
  ASSERT_TRUE(open_disk());
  EXPECT_TRUE(get_store().list_volumes().empty());
}

TEST_F(DiskStoreTest, DetectsEveryFlipInLogBlockHeader) {
  ASSERT_TRUE(write_blocks(kKey, {0, 1}));
  scheduler.run_until_idle();
  const SimulatedDisk::Image image = disk.take_snapshot();
  for (std::size_t index = 0; index < sizeof(storage::LogBlockHeader); ++index) {
    disk.restore_snapshot(image);
    disk.flip_bit((Geometry::kHeaderBlocks + 1) * kBlockBytes + index);
    EXPECT_EQ(get_error_code(open_disk()), ErrorCode::kCorrupted);

    // A damaged confirmation loses nothing.
    disk.restore_snapshot(image);
    disk.flip_bit((Geometry::kHeaderBlocks + 2) * kBlockBytes + index);
    ASSERT_TRUE(open_disk());
    EXPECT_EQ(get_store().get_log_position(), 1);
    EXPECT_EQ(read_fragment(kKey)->data.size(), kBlockBytes);
  }
}

TEST_F(DiskStoreTest, DamagedDataOfLastCommitIsUnknownUntilRepaired) {
  ASSERT_TRUE(write_blocks(kKey, {7, 1}));
  ASSERT_TRUE(write_blocks(kKey, {7, 1}));
  scheduler.run_until_idle();
  damage_last_write();
  ASSERT_TRUE(open_disk());
  EXPECT_THAT(read_fragment(kKey)->extents,
              ElementsAre(BlockExtent{{7, 1}, BlockContent::kUnknown, {1, 2}}));

  ASSERT_TRUE(merge_fragment(kKey, make_fragment(kKey, {7, 1}, 1)));
  EXPECT_EQ(read_fragment(kKey)->extents[0].content, BlockContent::kUnknown);
  ASSERT_TRUE(merge_fragment(kKey, make_fragment(kKey, {7, 1}, 2)));
  EXPECT_THAT(read_fragment(kKey)->extents,
              ElementsAre(BlockExtent{{7, 1}, BlockContent::kData, {1, 2}}));
}

TEST_F(DiskStoreTest, UnreadableSectorMakesOnlyItsBlockUnknown) {
  ASSERT_TRUE(write_blocks(kKey, {0, 3}));
  disk.get_conditions().is_unreadable = [&](std::uint64_t offset_bytes) {
    return offset_bytes == get_data_offset() + kBlockBytes;
  };
  EXPECT_THAT(read_fragment(kKey)->extents,
              ElementsAre(BlockExtent{{0, 1}, BlockContent::kData, {1, 1}},
                          BlockExtent{{1, 1}, BlockContent::kUnknown, {1, 1}},
                          BlockExtent{{2, 1}, BlockContent::kData, {1, 1}}));
  EXPECT_EQ(get_failure_count(), 0);
}

TEST_F(DiskStoreTest, PersistentReadErrorsFailStoreDespiteRepairs) {
  disk.get_conditions().is_unreadable = [&](std::uint64_t offset_bytes) {
    return offset_bytes >= get_data_offset();
  };
  int read_count = 0;
  while (read_count < 1000 && write_blocks(kKey, {0, 1}) && read_fragment(kKey)) {
    ++read_count;
  }
  scheduler.run_until_idle();
  EXPECT_EQ(read_count, 127);
  EXPECT_THAT(get_failures(), ElementsAre(ErrorCode::kIoError));
}

TEST_F(DiskStoreTest, ErrorCountsSurviveCheckpointAndPowerLoss) {
  ASSERT_TRUE(write_blocks(kKey, {0, 1}));
  ASSERT_TRUE(write_blocks(kKey, {1, 2}));
  scheduler.run_until_idle();
  damage_last_write();
  disk.get_conditions().is_unreadable = [&](std::uint64_t offset_bytes) {
    return offset_bytes == get_data_offset();
  };
  EXPECT_EQ(count_readable_blocks(kKey) + count_readable_blocks(kKey), 0);
  for (int restart = 0; restart < 2; ++restart) {
    scheduler.run_until_idle();
    crash_process();
    disk.lose_power();
    ASSERT_TRUE(open_disk());
    EXPECT_EQ(get_store().get_error_counts(),
              (DiskErrorCounts{.unreadable_block_count = 1, .mismatched_block_count = 2}));
    ASSERT_TRUE(rewrite_metadata());
  }
}

TEST_F(DiskStoreTest, QuarantineKeepsBothCopiesWhoseIdsCollide) {
  ASSERT_TRUE(format_disk(DiskFormat::kVersion2));
  ChunkFragment wrong_write = make_fragment({9, 9}, {7, 1}, 1);
  ASSERT_TRUE(merge_fragment(kKey, wrong_write));
  const auto quarantine_and_list = [&] {
    EXPECT_TRUE(wait_for_result<void>([&](auto callback) {
      quarantine_block(get_store(), {kKey, 0, 7, {1, 1}, wrong_write.data}, callback);
    }));
    return wait_for_result<std::vector<QuarantinedBlock>>(
               [&](auto callback) { read_quarantined_blocks(get_store(), 10, callback); })
        .value();
  };
  // Another copy takes the id that this block gets.
  const ChunkKey key{kQuarantineVolumeId, quarantine_and_list().at(0).copy_id};
  ASSERT_TRUE(wait_for_result<void>(
      [&](auto callback) { delete_quarantined_block(get_store(), key.chunk_index, callback); }));
  ASSERT_TRUE(wait_for_result<void>([&](auto callback) {
    get_store().merge_fragment(kQuarantinePartitionId, key, make_fragment({8, 8}, {0, 2}, 1),
                               SpacePolicy::kUseReserve, callback);
  }));

  quarantine_and_list();
  const std::vector<QuarantinedBlock> blocks = quarantine_and_list();
  ASSERT_EQ(blocks.size(), 2);
  EXPECT_EQ(identify_block(blocks[0].data.get_span()), (BlockIdentity{{8, 8}, 1, {1, 1}}));
  EXPECT_EQ(identify_block(blocks[1].data.get_span()), (BlockIdentity{{9, 9}, 7, {1, 1}}));
}

TEST_F(DiskStoreTest, QuarantineKeepsBytesAndAdmitsEqualVersion) {
  ASSERT_TRUE(format_disk(DiskFormat::kVersion1));
  ChunkFragment wrong_write = make_fragment({9, 9}, {7, 1}, 1);
  ASSERT_TRUE(merge_fragment(kKey, wrong_write));
  const auto quarantine_version = [&](Version version) {
    return wait_for_result<void>([&](auto callback) {
      quarantine_block(get_store(), {kKey, 0, 7, version, wrong_write.data}, callback);
    });
  };
  ASSERT_TRUE(quarantine_version({1, 1}));
  ASSERT_TRUE(quarantine_version({1, 1}));
  EXPECT_EQ(get_store().list_damaged_chunks().size(), 1);

  ASSERT_TRUE(open_disk());
  EXPECT_EQ(read_fragment(kKey)->extents.at(0).content, BlockContent::kUnknown);
  ASSERT_TRUE(merge_fragment(kKey, make_fragment(kKey, {7, 1}, 1)));
  const auto blocks = wait_for_result<std::vector<QuarantinedBlock>>(
      [&](auto callback) { read_quarantined_blocks(get_store(), 10, callback); });
  ASSERT_EQ(blocks->size(), 1);
  EXPECT_EQ(blocks->front().key, kKey);
  EXPECT_EQ(identify_block(blocks->front().data.get_span()), (BlockIdentity{{9, 9}, 7, {1, 1}}));
  EXPECT_EQ(get_error_code(quarantine_version({1, 2})), ErrorCode::kConflict);
  EXPECT_EQ(count_readable_blocks(kKey), 1);
}

TEST_F(DiskStoreTest, SalvageSkipsDamagedCommitAndWritesNothing) {
  for (const ChunkKey key : {ChunkKey{1, 0}, kKey, kKey, ChunkKey{1, 1}}) {
    ASSERT_TRUE(write_blocks(key, {static_cast<std::uint16_t>(last_sequence), 1}));
  }
  scheduler.run_until_idle();
  disk.flip_bit((Geometry::kHeaderBlocks + 2) * kBlockBytes);
  const std::uint64_t write_count = disk.get_counters().write_count;
  ASSERT_EQ(get_error_code(open_disk()), ErrorCode::kCorrupted);

  ASSERT_TRUE(salvage_disk());
  EXPECT_EQ(count_readable_blocks({1, 0}) + count_readable_blocks({1, 1}), 2);
  const ChunkInspection inspection = inspect_chunk(kKey).value();
  EXPECT_TRUE(inspection.lost_slots.all());
  EXPECT_EQ(inspection.missing_digest, hash_block_version(1, {1, 2}));
  EXPECT_THAT(inspection.layers.at(0).extents,
              ElementsAre(BlockExtent{{2, 1}, BlockContent::kOmittedData, {1, 3}}));
  EXPECT_EQ(get_error_code(write_blocks(kKey, {0, 1})), ErrorCode::kFailedPrecondition);
  scheduler.run_until_idle();
  EXPECT_EQ(disk.get_counters().write_count, write_count);
}

// HANG-138.
TEST_F(DiskStoreTest, SalvageRepeatsTheReadsOfManyDamagedLogBlocksTogether) {
  constexpr std::uint32_t kCommitCount = 100;
  for (std::uint32_t index = 0; index < kCommitCount; ++index) {
    ASSERT_TRUE(write_blocks({1, index}, {0, 1}));
  }
  scheduler.run_until_idle();
  for (std::uint32_t index = 2; index < kCommitCount - 2; index += 2) {
    disk.flip_bit((Geometry::kHeaderBlocks + index) * kBlockBytes);
  }
  ASSERT_EQ(get_error_code(open_disk()), ErrorCode::kCorrupted);

  const Duration start_time = scheduler.get_time();
  ASSERT_TRUE(salvage_disk());
  EXPECT_LT(scheduler.get_time() - start_time, std::chrono::seconds(2));
  std::size_t block_count = 0;
  for (std::uint32_t index = 0; index < kCommitCount; ++index) {
    block_count += count_readable_blocks({1, index});
  }
  EXPECT_EQ(block_count, kCommitCount / 2 + 2);
}

class LongLogTest : public DiskStoreTest {
 protected:
  LongLogTest() : DiskStoreTest(std::uint64_t{4} << 30) {}
};

// HANG-255.
TEST_F(LongLogTest, SalvageTimeGrowsSlowerThanTheDamagedLog) {
  constexpr std::uint32_t kCommitCount = 8192;
  constexpr std::uint32_t kDamageInterval = 128;
  for (std::uint32_t index = 0; index < kCommitCount; ++index) {
    ASSERT_TRUE(write_blocks({1, index}, {0, 1}));
  }
  scheduler.run_until_idle();
  for (std::uint32_t index = 2; index < kCommitCount; index += kDamageInterval) {
    disk.flip_bit((Geometry::kHeaderBlocks + index) * kBlockBytes);
  }

  const Duration start_time = scheduler.get_time();
  ASSERT_TRUE(salvage_disk());
  EXPECT_LT(scheduler.get_time() - start_time, std::chrono::seconds(3));
  std::size_t block_count = 0;
  for (std::uint32_t index = 0; index < kCommitCount; ++index) {
    block_count += count_readable_blocks({1, index});
  }
  EXPECT_EQ(block_count, kCommitCount - kCommitCount / kDamageInterval);
}

TEST_F(DiskStoreTest, RewritingMetadataRepairsLogOwnerRecordAndSuperblocks) {
  ASSERT_TRUE(write_blocks(kKey, {0, 1}));
  ASSERT_TRUE(write_owner_record("record"));
  scheduler.run_until_idle();
  damage_blocks([](std::uint64_t, ByteSpan block) { return !identify_block(block); });
  disk.flip_bit(0);
  disk.flip_bit((Geometry::kHeaderBlocks - 1) * kBlockBytes);
  ASSERT_TRUE(rewrite_metadata());

  crash_process();
  disk.lose_power();
  ASSERT_TRUE(open_disk());
  EXPECT_EQ(get_store().get_owner_record(), "record");
  EXPECT_EQ(read_fragment(kKey)->data.size(), kBlockBytes);
}

TEST_F(DiskStoreTest, RepeatedCrashesDuringCheckpointDoNotFillLog) {
  options.max_log_bytes = 1 << 20;
  ASSERT_TRUE(format_disk());
  for (ChunkIndex index = 0; index < 1400; ++index) {
    ASSERT_TRUE(seal_chunk({1, index}, {1, 1}, 0));
  }
  for (int restart = 0; restart < 300; ++restart) {
    ASSERT_TRUE(open_disk());
  }
  EXPECT_EQ(read_fragment({1, 1399})->seal, (Version{1, 1}));
}

TEST_F(DiskStoreTest, RefusesUnknownFormatVersionByNumber) {
  constexpr std::size_t kVersionOffset = 8;
  constexpr std::size_t kLabelBytes = 30;
  crash_process();
  const Buffer block = Buffer::allocate(kBlockBytes);
  disk.read_contents(0, block.get_span());
  SpanWriter(block.get_span().subspan(kVersionOffset)).write_fixed(std::uint32_t{4});
  SpanWriter(block.get_span().subspan(kLabelBytes))
      .write_fixed(compute_crc32c(block.get_span().first(kLabelBytes)));
  SimulatedDisk::Image image = disk.take_snapshot();
  image[0] = {block, block};
  disk.restore_snapshot(image);

  const Error error = open_disk().error();
  EXPECT_EQ(error.code, ErrorCode::kFailedPrecondition);
  EXPECT_THAT(error.message, HasSubstr("format_version=4"));
}

TEST_F(DiskStoreTest, ReportsTruncatedDiskAsCorrupted) {
  StoreHarness truncated(1, kDiskBytes / 2);
  truncated.disk.restore_snapshot(disk.take_snapshot());
  EXPECT_EQ(get_error_code(truncated.open_disk()), ErrorCode::kCorrupted);
}

TEST_F(DiskStoreTest, ReportsLogThatEndsInsideCheckpointAsCorrupted) {
  ASSERT_TRUE(rewrite_metadata());
  damage_blocks([](std::uint64_t offset_bytes, ByteSpan) {
    return offset_bytes >= Geometry::kHeaderBlocks * kBlockBytes;
  });
  EXPECT_EQ(get_error_code(open_disk()), ErrorCode::kCorrupted);
}

TEST_F(DiskStoreTest, DeviceErrorsDuringRecoveryLoseNothing) {
  ASSERT_TRUE(write_owner_record("record"));
  for (std::uint16_t block = 0; block < 50; ++block) {
    ASSERT_TRUE(write_blocks(kKey, {block, 1}));
    disk.get_conditions() = {.read_error_probability = 0.1,
                             .write_error_probability = 0.1,
                             .flush_error_probability = 0.1};
    for (Result<void> result = open_disk(); !result; result = open_disk()) {
      ASSERT_EQ(result.error().code, ErrorCode::kIoError);
      ASSERT_EQ(get_failure_count(), 0);
    }
    disk.get_conditions() = {};
  }
  EXPECT_EQ(read_fragment(kKey)->data.size(), 50 * kBlockBytes);
  EXPECT_EQ(get_store().get_owner_record(), "record");
}

}  // namespace
}  // namespace kobalt
