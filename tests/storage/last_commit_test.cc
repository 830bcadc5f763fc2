// The commit at the end of the log, which no later one confirms.

#include <gmock/gmock.h>

#include "disk_store_fixture.h"
#include "storage/device/device_access.h"

namespace kobalt {
namespace {

using testing::ElementsAre;

class LastCommitTest : public DiskStoreTest, public testing::WithParamInterface<DiskFormat> {
 protected:
  void SetUp() override {
    options.confirmation_delay = std::chrono::hours(1);
    ASSERT_TRUE(format_disk(GetParam()));
  }

  /// Runs `mutate`, cuts the power, and returns the offsets of the blocks that have changed.
  template <typename Function>
  std::vector<std::uint64_t> mutate_and_lose_power(Function mutate) {
    SimulatedDisk::Image old_image = disk.take_snapshot();
    mutate();
    crash_process();
    disk.lose_power();
    return find_blocks([&](std::uint64_t offset_bytes, ByteSpan block) {
      return !std::ranges::equal(block, old_image[offset_bytes].durable.get_span());
    });
  }
};

INSTANTIATE_TEST_SUITE_P(Formats, LastCommitTest,
                         testing::Values(DiskFormat::kVersion1, DiskFormat::kVersion2));

TEST_P(LastCommitTest, OneFlippedBitInAnyOfItsBlocksLosesNoWrite) {
  ASSERT_TRUE(write_blocks(kKey, {0, 2}));
  const std::vector<std::uint64_t> offsets = mutate_and_lose_power([&] {
    get_store().write_owner_record("record", [](const Result<void>&) {});
    EXPECT_TRUE(write_blocks(kKey, {0, 2}));
  });
  ASSERT_EQ(offsets.size(), 4) << "a log block, the owner record and two data blocks";
  const SimulatedDisk::Image image = disk.take_snapshot();
  for (const std::uint64_t offset_bytes : offsets) {
    for (const std::uint64_t byte_index : {0, 4, 6, 8, 16, 24, 32, 40, 48, 52, 60, 4095}) {
      SCOPED_TRACE(fmt::format("offset_bytes={} byte_index={}", offset_bytes, byte_index));
      crash_process();
      disk.restore_snapshot(image);
      disk.flip_bit(offset_bytes + byte_index, static_cast<int>(byte_index % 7));
      // The second recovery finds the commit confirmed, and corrects nothing.
      for (int restart = 0; restart < 2; ++restart) {
        ASSERT_TRUE(open_disk());
        EXPECT_EQ(get_store().get_log_position(), 2);
        EXPECT_EQ(get_store().get_owner_record(), "record");
        const ChunkFragment fragment = read_fragment(kKey).value();
        EXPECT_TRUE(has_expected_data(kKey, fragment));
        EXPECT_THAT(fragment.extents,
                    testing::Each(testing::Field(&BlockExtent::version, Version{1, 2})));
        // Format version 1 keeps the version of damaged data, as an unknown block.
        EXPECT_GE(fragment.checksums.size(), GetParam() == DiskFormat::kVersion1 ? 1 : 2);
      }
    }
  }
}

TEST_P(LastCommitTest, DamagedDataIsUnknownOrADroppedWrite) {
  ASSERT_TRUE(write_blocks(kKey, {0, 2}));
  ASSERT_TRUE(write_blocks(kKey, {0, 2}));
  crash_process();
  for (const std::uint64_t offset_bytes : find_blocks([](std::uint64_t, ByteSpan block) {
         return identify_block(block) && identify_block(block)->version.sequence == 2;
       })) {
    disk.flip_bit(offset_bytes + 1000);
    disk.flip_bit(offset_bytes + 2000);
  }
  ASSERT_TRUE(open_disk());
  if (GetParam() == DiskFormat::kVersion1) {
    EXPECT_EQ(read_fragment(kKey).value().extents.at(0).content, BlockContent::kUnknown);
    return;
  }
  const auto is_dropped_after_restart = [&] {
    EXPECT_TRUE(call_store<void>(&DiskStore::resolve_dropped_writes, kKey, LayerMap(), false));
    EXPECT_TRUE(open_disk());
    return get_store().has_dropped_writes(kKey);
  };
  EXPECT_EQ(count_readable_blocks(kKey), 2);
  EXPECT_TRUE(is_dropped_after_restart());
  ASSERT_TRUE(call_store<void>(&DiskStore::rewrite_metadata));
  EXPECT_TRUE(is_dropped_after_restart()) << "after a checkpoint";
  ASSERT_TRUE(write_blocks(kKey, {0, 1}));
  current_layer_id = 1;
  ASSERT_TRUE(write_blocks(kKey, {1, 1}));
  EXPECT_TRUE(is_dropped_after_restart()) << "a snapshot needs the second block";
  ASSERT_TRUE(merge_fragment(kKey, make_fragment(kKey, {1, 1}, 2)));
  EXPECT_FALSE(is_dropped_after_restart());
}

TEST_P(LastCommitTest, DroppedWriteIsForgottenOnlyIfItsOwnLayerIsGarbage) {
  current_layer_id = 1;
  ASSERT_TRUE(write_blocks(kKey, {0, 2}));
  crash_process();
  for (const std::uint64_t offset_bytes : find_blocks(
           [](std::uint64_t, ByteSpan block) { return identify_block(block).has_value(); })) {
    disk.flip_bit(offset_bytes + 1000);
    disk.flip_bit(offset_bytes + 2000);
  }
  ASSERT_TRUE(open_disk());
  const auto is_dropped_under_rule = [&](const LayerMap::Rule& rule) {
    EXPECT_TRUE(
        call_store<void>(&DiskStore::resolve_dropped_writes, kKey, LayerMap{1, {rule}}, false));
    return get_store().has_dropped_writes(kKey);
  };
  const bool keeps_dropped_writes = GetParam() != DiskFormat::kVersion1;
  EXPECT_EQ(is_dropped_under_rule({{2, 2}, std::nullopt}), keeps_dropped_writes);
  EXPECT_EQ(is_dropped_under_rule({{1, 1}, 0}), keeps_dropped_writes);
  EXPECT_FALSE(is_dropped_under_rule({{1, 1}, std::nullopt}));
}

TEST_P(LastCommitTest, DamageToRecordsInOneSectorIsNoTornWrite) {
  const std::uint64_t offset_bytes =
      mutate_and_lose_power([&] { EXPECT_TRUE(write_blocks(kKey, {0, 1})); }).at(0);
  disk.flip_bit(offset_bytes + 100);
  disk.flip_bit(offset_bytes + 101);
  EXPECT_EQ(get_error_code(open_disk()), ErrorCode::kCorrupted);
}

TEST_P(LastCommitTest, DamagedPaddingLosesNoWrite) {
  const std::uint64_t offset_bytes =
      mutate_and_lose_power([&] { EXPECT_TRUE(write_blocks(kKey, {0, 1})); }).at(0);
  disk.flip_bit(offset_bytes + 1000);
  disk.flip_bit(offset_bytes + 2000);
  ASSERT_TRUE(open_disk());
  EXPECT_EQ(count_readable_blocks(kKey), 1);
}

TEST_P(LastCommitTest, FlippedBitsInItAndInItsPredecessorAreDamage) {
  const std::vector<std::uint64_t> offsets = mutate_and_lose_power([&] {
    EXPECT_TRUE(write_blocks(kKey, {0, 1}, BlockContent::kZero));
    EXPECT_TRUE(write_blocks(kKey, {1, 1}, BlockContent::kZero));
  });
  for (const std::uint64_t offset_bytes : offsets) {
    disk.flip_bit(offset_bytes + 100);
  }
  EXPECT_EQ(get_error_code(open_disk()), ErrorCode::kCorrupted);
}

TEST_P(LastCommitTest, CommitThatIsOnlyCachedAfterFailedFlushBecomesDurable) {
  for (std::uint16_t block = 0; block < 20; ++block) {
    const std::uint64_t last_flush_count =
        disk.get_counters().flush_count + (GetParam() == DiskFormat::kVersion1 ? 2 : 1);
    get_store().merge_fragment(get_partition_id(kKey), kKey, make_fragment(kKey, {block, 1}, 1),
                               SpacePolicy::kKeepReserve,
                               [](const Result<void>& result) { EXPECT_FALSE(result); });
    scheduler.run_until([&] { return disk.get_counters().flush_count == last_flush_count; });
    disk.get_conditions() = {.flush_error_probability = 1, .caches_failed_writes = true};
    scheduler.run_until([&] { return get_failure_count() > 0; });
    disk.get_conditions() = {};

    ASSERT_TRUE(open_disk());
    ASSERT_EQ(count_readable_blocks(kKey), block + 1);
    crash_process();
    disk.lose_power();
    ASSERT_TRUE(open_disk());
    ASSERT_EQ(count_readable_blocks(kKey), block + 1);
  }
}

// The device reports the loss of all cached writes to only one of two concurrent flushes.
TEST(FlushTest, ErrorFailsEveryLaterFlush) {
  Scheduler scheduler(1);
  SimulatedLoop loop(scheduler);
  SimulatedDisk disk(scheduler, kDiskBytes);
  const std::unique_ptr<BlockDevice> device = disk.open_device(loop);
  storage::DeviceAccess access(loop, *device, std::chrono::milliseconds(1));
  std::vector<bool> results;
  disk.get_conditions().flush_error_probability = 1;
  for (int index = 0; index < 2; ++index) {
    access.flush_writes([&](const Result<void>& result) {
      disk.get_conditions().flush_error_probability = 0;
      results.push_back(result.has_value());
    });
  }
  scheduler.run_until_idle();
  EXPECT_THAT(results, ElementsAre(false, false));
}

}  // namespace
}  // namespace kobalt
