#include <gmock/gmock.h>

#include "disk_store_fixture.h"

namespace kobalt {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST_F(DiskStoreTest, RefusesDeviceThatIsTooSmall) {
  StoreHarness harness(1, 1 << 20);
  EXPECT_THAT(harness.format_disk().error().message, HasSubstr("size_bytes=1048576"));
}

TEST_F(DiskStoreTest, OnlyMutationsAdvanceLogPosition) {
  EXPECT_EQ(get_store().get_log_position(), 0);
  ASSERT_TRUE(write_blocks(kKey, kWholeChunk));
  options.checkpoint_interval_bytes = 0;
  for (int restart = 0; restart < 5; ++restart) {
    scheduler.run_until_idle();
    EXPECT_EQ(get_store().get_log_position(), 1);
    ASSERT_TRUE(open_disk());
  }
  ASSERT_TRUE(write_owner_record("record"));
  EXPECT_EQ(get_store().get_log_position(), 2);
}

TEST_F(DiskStoreTest, RejectsMalformedInput) {
  ChunkFragment fragment = make_fragment(kKey, {0, 2}, 1);
  fragment.checksums.pop_back();
  EXPECT_EQ(get_error_code(merge_fragment(kKey, fragment)), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(write_blocks(kKey, {1023, 2})), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(write_owner_record(std::string((1 << 20) + 1, 'x'))),
            ErrorCode::kInvalidArgument);
}

TEST_F(DiskStoreTest, BatchIsOneDataWriteOneLogWriteAndOneFlush) {
  const DiskCounters before = disk.get_counters();
  int completed_count = 0;
  for (ChunkIndex index = 0; index < 32; ++index) {
    get_store().merge_fragment(0, {1, index}, make_fragment({1, index}, {5, 1}, 1),
                               SpacePolicy::kKeepReserve,
                               [&](Result<void> result) { completed_count += result ? 1 : 0; });
  }
  ASSERT_TRUE(scheduler.run_until([&] { return completed_count == 32; }));
  EXPECT_EQ(disk.get_counters().write_count - before.write_count, 2);
  EXPECT_EQ(disk.get_counters().flush_count - before.flush_count, 1);
  EXPECT_EQ(disk.get_counters().written_bytes - before.written_bytes, 34 * kBlockBytes);
}

class SharedDiskTest : public DiskStoreTest {
 protected:
  static constexpr int kLargeWriteCount = 32;

  /// Submits 1 MiB writes to volume 1.
  void submit_large_writes() {
    for (int index = 0; index < kLargeWriteCount; ++index) {
      const ChunkKey key{1, static_cast<ChunkIndex>(index / 4)};
      const BlockRange range{static_cast<std::uint16_t>(index % 4 * 256), 256};
      get_store().merge_fragment(get_partition_id(key), key,
                                 make_fragment(key, range, ++last_sequence),
                                 SpacePolicy::kKeepReserve,
                                 [this](Result<void> result) { written_count += result ? 1 : 0; });
    }
  }

  int written_count = 0;
};

TEST_F(SharedDiskTest, OtherVolumesAndSmallWritesOvertakeBurstOfLargeWrites) {
  disk.get_conditions().time_per_block = std::chrono::microseconds(4);
  ASSERT_TRUE(write_blocks({2, 0}, {0, 1}));
  submit_large_writes();
  ASSERT_TRUE(write_blocks({2, 0}, {0, 256}));
  ASSERT_TRUE(write_blocks({1, 100}, {0, 1}));
  EXPECT_LE(written_count, 3);
  EXPECT_TRUE(scheduler.run_until([&] { return written_count == kLargeWriteCount; }));
}

TEST_F(SharedDiskTest, SmallReadObservesHeldLargeWriteOfItsChunk) {
  ASSERT_TRUE(write_blocks({2, 0}, {0, 1}));
  submit_large_writes();
  const Result<ChunkFragment> fragment = read_fragment({1, kLargeWriteCount / 4 - 1}, {1023, 1});
  EXPECT_EQ(fragment->extents.at(0).version.sequence, last_sequence);
}

TEST_F(SharedDiskTest, OnlyActiveVolumeFillsWholeCommits) {
  ASSERT_TRUE(write_blocks({2, 0}, {0, 1}));
  ASSERT_TRUE(write_blocks({1, 100}, {0, 1}));
  scheduler.run_for(std::chrono::seconds(2));
  const LogPosition initial_position = get_store().get_log_position();
  submit_large_writes();
  ASSERT_TRUE(scheduler.run_until([&] { return written_count == kLargeWriteCount; }));
  EXPECT_LE(get_store().get_log_position() - initial_position, kLargeWriteCount / 4);
}

class BlockCacheTest : public DiskStoreTest {
 protected:
  /// Reads block 0 of kKey, which must hold the last write, and returns the device's reads.
  std::uint64_t count_device_reads(ReadMode mode) {
    const std::uint64_t initial_count = disk.get_counters().read_count;
    const Result<ChunkFragment> fragment = wait_for_result<ChunkFragment>([&](auto callback) {
      get_store().read_fragment(kKey, LayerSet(0), {0, 1}, mode, callback);
    });
    EXPECT_EQ(fragment->extents.at(0).version.sequence, last_sequence);
    EXPECT_TRUE(has_expected_data(kKey, *fragment));
    return disk.get_counters().read_count - initial_count;
  }
};

TEST_F(BlockCacheTest, ServesRepeatedReadsAndNeverAnOldVersion) {
  ASSERT_TRUE(write_blocks(kKey, {0, 1}));
  EXPECT_EQ(count_device_reads(ReadMode::kWithCachedData), 1);
  for (int count = 0; count < 3; ++count) {
    ASSERT_TRUE(write_blocks(kKey, {0, 1}));
    EXPECT_EQ(count_device_reads(ReadMode::kWithCachedData), 0);
  }
  ASSERT_TRUE(write_blocks(kKey, {0, 2}));
  EXPECT_EQ(count_device_reads(ReadMode::kWithCachedData), 1);
}

TEST_F(BlockCacheTest, DoesNotHideDamageFromUncachedRead) {
  ASSERT_TRUE(write_blocks(kKey, {0, 1}));
  count_device_reads(ReadMode::kWithCachedData);
  damage_last_write();
  EXPECT_EQ(count_device_reads(ReadMode::kWithCachedData), 0);
  EXPECT_EQ(read_fragment(kKey, {0, 1})->extents.at(0).content, BlockContent::kUnknown);
}

TEST_F(DiskStoreTest, ReadDoesNotWaitForCommitOfOtherBlock) {
  ASSERT_TRUE(write_blocks(kKey, {0, 1}));
  disk.get_conditions().minimum_latency = disk.get_conditions().maximum_latency;
  bool is_written = false;
  get_store().merge_fragment(get_partition_id(kKey), kKey, make_fragment(kKey, {1, 1}, 2),
                             SpacePolicy::kKeepReserve, [&](Result<void>) { is_written = true; });
  ASSERT_TRUE(read_fragment(kKey, {0, 1}));
  EXPECT_FALSE(is_written);
  ASSERT_TRUE(read_fragment(kKey, {1, 1}));
  EXPECT_TRUE(is_written);
}

TEST_F(DiskStoreTest, SequentialReadNeedsFewOperationsAfterRandomOverwrites) {
  for (ChunkIndex index = 0; index < 2; ++index) {
    ASSERT_TRUE(write_blocks({1, index}, kWholeChunk));
  }
  for (std::uint32_t count = 0; count < 4 * kBlocksPerChunk; ++count) {
    const auto block = scheduler.get_random().generate_below(kBlocksPerChunk);
    ASSERT_TRUE(write_blocks({1, count % 2}, {static_cast<std::uint16_t>(block), 1}));
  }
  const DiskCounters before = disk.get_counters();
  EXPECT_TRUE(has_expected_data({1, 0}, *read_fragment({1, 0})));
  EXPECT_LT(disk.get_counters().read_count - before.read_count, kBlocksPerChunk / 16);
  EXPECT_LT(disk.get_counters().read_bytes - before.read_bytes, 2 * kChunkBytes);
}

TEST_F(DiskStoreTest, OverwritingUnknownBlocksCannotExhaustReserve) {
  ASSERT_TRUE(write_blocks({2, 0}, kWholeChunk, BlockContent::kUnknown));
  fill_disk();
  std::uint16_t block = 0;
  while (block < kBlocksPerChunk && write_blocks({2, 0}, {block, 1})) {
    ++block;
  }
  EXPECT_GT(block, 0);
  const DiskUsage usage = get_store().get_usage();
  EXPECT_LE(usage.used_bytes, usage.capacity_bytes * 96 / 100);
}

TEST_F(DiskStoreTest, DiscardFreesDataAndIndexPages) {
  ASSERT_TRUE(write_blocks(kKey, kWholeChunk));
  scheduler.run_until_idle();
  EXPECT_EQ(get_used_blocks(), kBlocksPerChunk + 8);
  ASSERT_TRUE(write_blocks(kKey, kWholeChunk, BlockContent::kZero));
  EXPECT_EQ(get_used_blocks(), 0);
}

TEST_F(DiskStoreTest, ColdReadThroughManyLayersLoadsOneIndexPage) {
  options.index_cache_bytes = 0;
  ASSERT_TRUE(open_disk());
  ASSERT_TRUE(write_blocks(kKey, kWholeChunk));
  for (current_layer_id = 1; current_layer_id <= 30; ++current_layer_id) {
    for (std::uint32_t block = current_layer_id; block < kBlocksPerChunk; block += 128) {
      ASSERT_TRUE(write_blocks(kKey, {static_cast<std::uint16_t>(block), 1}));
    }
  }
  ASSERT_TRUE(rewrite_metadata());
  ASSERT_TRUE(open_disk());
  // The slots of a sparse layer share one page.
  EXPECT_LE(get_used_blocks(), kBlocksPerChunk + 8 + 30 * (8 + 1));

  LayerSet layers;
  layers.add_range({0, 30});
  for (const std::uint16_t block : {0, 1, 15, 30, 31}) {
    const std::uint64_t read_count = disk.get_counters().read_count;
    EXPECT_EQ(read_fragment(kKey, {block, 1}, layers)->extents.at(0).version.sequence,
              block % 31 == 0 ? 1 : 2 + 8 * (block - 1));
    EXPECT_EQ(disk.get_counters().read_count - read_count, 2);
  }
}

TEST_F(DiskStoreTest, FoldFreesSpaceOnFullDiskWithoutCopyingData) {
  current_layer_id = 1;
  ASSERT_TRUE(write_blocks({1, 0}, {0, 512}));
  current_layer_id = 2;
  ASSERT_TRUE(write_blocks({1, 100}, {0, 1}));
  current_layer_id = 3;
  fill_disk();
  const std::uint64_t used_blocks = get_used_blocks();
  const std::uint64_t written_bytes = disk.get_counters().written_bytes;

  ASSERT_TRUE(fold_volume(1, {.rules = {{{2, 2}, std::nullopt}, {{3, 3}, 1}}}));
  scheduler.run_until_idle();
  EXPECT_LE(get_used_blocks(), used_blocks - 513);
  EXPECT_LT(disk.get_counters().written_bytes - written_bytes, used_blocks * kBlockBytes / 20);
  EXPECT_EQ(read_fragment({1, 0}, kWholeChunk, LayerSet(1))->data.size(), kChunkBytes);
  EXPECT_TRUE(read_fragment({1, 100}, kWholeChunk, LayerSet(2))->extents.empty());
}

TEST_F(DiskStoreTest, FullDiskStoresVersionsForASealAndKeepsRoomForOverwrites) {
  fill_disk();
  constexpr SpacePolicy kPolicy = SpacePolicy::kUseReserveOrOmitData;
  constexpr ChunkKey kMissedKey{2, 0};
  for (std::uint16_t block = 0; block < kBlocksPerChunk; ++block) {
    ASSERT_TRUE(merge_fragment(kMissedKey, make_fragment(kMissedKey, {block, 1}, 1), kPolicy));
  }
  const std::uint64_t block_count = count_readable_blocks(kMissedKey);
  EXPECT_GT(block_count, 0);
  EXPECT_EQ(read_fragment(kMissedKey).value().extents.back().content, BlockContent::kUnknown);

  ASSERT_TRUE(call_store<void>(&DiskStore::adopt_seal, get_partition_id(kMissedKey), kMissedKey,
                               Version{1, 3}, std::vector{make_fragment(kMissedKey, {0, 600}, 2)},
                               kPolicy));
  EXPECT_EQ(count_readable_blocks(kMissedKey), block_count) << "an overwrite keeps its data";
  EXPECT_FALSE(merge_fragment(kMissedKey, make_fragment(kMissedKey, {500, 32}, 2))) << "a repair";
  EXPECT_TRUE(write_blocks(kMissedKey, {500, 32}));
  ASSERT_TRUE(open_disk());
  EXPECT_EQ(get_store().list_damaged_chunks().size(), 1);
}

TEST_F(DiskStoreTest, RevertsOnlyADurablyUnknownBlockAndKeepsTheSeal) {
  constexpr ChunkKey kKey{1, 0};
  constexpr Version kGivenUp{1, 5};
  constexpr Version kSeal{2, 0};
  const ChunkFragment older = make_fragment(kKey, {0, 1}, 3);
  const auto revert_block = [&](std::uint32_t index, Version version,
                                std::vector<BlockExtent> extents) {
    ChunkFragment replacement{.layer_id = current_layer_id};
    replacement.extents.assign(extents.begin(), extents.end());
    return call_store<void>(&DiskStore::revert_block, kKey, index, version, replacement);
  };
  ASSERT_TRUE(call_store<void>(&DiskStore::adopt_seal, get_partition_id(kKey), kKey, kSeal,
                               std::vector{make_fragment(kKey, {0, 2}, 5)},
                               SpacePolicy::kKeepReserve));
  ASSERT_TRUE(revert_block(0, kGivenUp, {}));
  EXPECT_EQ(count_readable_blocks(kKey), 2) << "an intact block stays";
  for (const std::uint32_t index : {0, 1}) {
    ASSERT_TRUE(
        call_store<void>(&DiskStore::invalidate_block, kKey, current_layer_id, index, kGivenUp));
  }
  ASSERT_TRUE(revert_block(1, {1, 4}, {}));
  EXPECT_EQ(read_fragment(kKey)->extents.back().range.get_end_block(), 2)
      << "another version stays";

  ASSERT_TRUE(revert_block(0, kGivenUp, {{{0, 1}, BlockContent::kUnknown, {1, 3}}}));
  ASSERT_TRUE(revert_block(1, kGivenUp, {}));
  ASSERT_TRUE(merge_fragment(kKey, older));
  ASSERT_TRUE(open_disk());
  const ChunkFragment stored = read_fragment(kKey).value();
  EXPECT_EQ(stored.seal, kSeal);
  EXPECT_EQ(stored.extents, older.extents);
  EXPECT_EQ(stored.checksums, older.checksums);
  EXPECT_TRUE(get_store().list_damaged_chunks().empty());
}

TEST_F(DiskStoreTest, RevertsTheOnlyBlockOfAChunkToAnAbsentOne) {
  constexpr ChunkKey kKey{1, 0};
  ASSERT_TRUE(merge_fragment(kKey, make_fragment(kKey, {0, 1}, 5)));
  ASSERT_TRUE(
      call_store<void>(&DiskStore::invalidate_block, kKey, current_layer_id, 0, Version{1, 5}));
  ASSERT_TRUE(call_store<void>(&DiskStore::revert_block, kKey, 0, Version{1, 5},
                               ChunkFragment{.layer_id = current_layer_id}));
  for (int open_count = 0; open_count < 2; ++open_count) {
    EXPECT_TRUE(read_fragment(kKey).value().extents.empty());
    EXPECT_TRUE(get_store().list_damaged_chunks().empty());
    const auto chunks = call_store<std::vector<std::vector<ChunkSummary>>>(
        &DiskStore::list_chunks, std::vector{get_partition_id(kKey)});
    EXPECT_TRUE(chunks.value().front().empty());
    ASSERT_TRUE(open_disk());
  }
}

TEST_F(DiskStoreTest, PartialDiscardsOnFullDiskLeaveRoomForSealsAndOverwrites) {
  fill_disk();
  const auto merge_block = [&](const ChunkKey& key, std::uint16_t block, SpacePolicy policy) {
    return merge_fragment(key, make_fragment(key, {block, 1}, ++last_sequence), policy);
  };
  constexpr ChunkKey kSharedKey{2, 0};
  std::uint16_t block = 0;
  while (block < kBlocksPerChunk &&
         merge_block(kSharedKey, block, SpacePolicy::kUseDiscardReserve)) {
    ++block;
  }
  EXPECT_GT(block, 0);
  ASSERT_LT(block, kBlocksPerChunk);
  EXPECT_TRUE(merge_block(kSharedKey, block, SpacePolicy::kUseRepairReserve));
  EXPECT_TRUE(merge_block(kSharedKey, 0, SpacePolicy::kUseDiscardReserve)) << "an overwrite";
}

TEST_F(DiskStoreTest, FullDiskAcceptsOverwriteOfBlockThatIsNotFoldedYet) {
  current_layer_id = 2;
  ASSERT_TRUE(write_blocks({2, 0}, {0, 4}));
  fill_disk();
  // A snapshot's deletion redirects the writes for layer 2 to layer 1.
  current_layer_id = 1;
  EXPECT_TRUE(write_blocks({2, 0}, {0, 2}));
  EXPECT_EQ(get_error_code(write_blocks({2, 0}, {3, 2})), ErrorCode::kNoSpace);
  ChunkFragment snapshot_block = make_fragment({2, 0}, {2, 1}, 1);
  snapshot_block.layer_id = 1;
  EXPECT_EQ(get_error_code(merge_fragment({2, 0}, snapshot_block)), ErrorCode::kNoSpace);
}

TEST_F(DiskStoreTest, FoldFindsLayerBehindManyUnaffectedChunks) {
  for (ChunkIndex index = 0; index < 4000; ++index) {
    current_layer_id = index == 3999 ? 1 : 0;
    ASSERT_TRUE(write_blocks({1, index}, kWholeChunk, BlockContent::kZero));
  }
  ASSERT_TRUE(fold_volume(1, {.rules = {{{1, 1}, 0}}}));
  EXPECT_EQ(read_fragment({1, 3999})->extents.size(), 1);
}

TEST_F(DiskStoreTest, FullDiskRefusesOnlyNewData) {
  const ChunkIndex chunk_count = fill_disk();
  const DiskUsage usage = get_store().get_usage();
  EXPECT_TRUE(usage.is_full);
  EXPECT_GE(usage.used_bytes,
            (kDiskBytes - storage::Geometry::kTailBlocks * kBlockBytes) * 85 / 100);
  EXPECT_LE(usage.used_bytes, usage.capacity_bytes * 93 / 100);
  EXPECT_EQ(get_error_code(write_blocks({2, 0}, {0, 1})), ErrorCode::kNoSpace);

  ASSERT_TRUE(open_disk());
  for (ChunkIndex index = 0; index < chunk_count; ++index) {
    ASSERT_TRUE(write_blocks({1, index}, kWholeChunk));
  }
  EXPECT_TRUE(merge_fragment({2, 0}, make_fragment({2, 0}, {0, 8}, 1), SpacePolicy::kUseReserve));
  EXPECT_TRUE(seal_chunk({3, 0}, {1, 1}, 0));
  EXPECT_TRUE(write_owner_record(std::string(1 << 20, 'x')));
  EXPECT_TRUE(write_blocks({1, 0}, kWholeChunk, BlockContent::kZero));
  EXPECT_TRUE(delete_volume(1));
  EXPECT_TRUE(write_blocks({2, 1}, {0, 1}));
}

TEST_F(DiskStoreTest, RepairsLeaveRoomForTheArchive) {
  fill_disk();
  const auto add_block = [&](const ChunkKey& key, std::uint16_t block, SpacePolicy policy) {
    return merge_fragment(key, make_fragment(key, {block, 1}, 1), policy);
  };
  Result<void> result;
  for (std::uint16_t block = 0; result; ++block) {
    result = add_block({2, 0}, block, SpacePolicy::kUseReserve);
  }
  EXPECT_EQ(get_error_code(result), ErrorCode::kNoSpace);
  EXPECT_TRUE(add_block({3, 0}, 0, SpacePolicy::kUseWholeReserve));
}

TEST_F(DiskStoreTest, ExhaustedIndexSpaceLeavesOverwritesWorking) {
  const ChunkIndex chunk_count = fill_disk();
  Result<void> result;
  for (std::uint32_t count = 0; result; ++count) {
    result = write_blocks({2, count / 8}, {static_cast<std::uint16_t>(count % 8 * 128), 1},
                          BlockContent::kZero);
  }
  EXPECT_EQ(get_error_code(result), ErrorCode::kNoSpace);

  ASSERT_TRUE(open_disk());
  for (std::uint16_t block = 0; block < kBlocksPerChunk; ++block) {
    ASSERT_TRUE(write_blocks({1, block % chunk_count}, {block, 1}));
  }
  EXPECT_TRUE(seal_chunk({3, 0}, {1, 1}, 0));
  ASSERT_TRUE(delete_volume(2));
  EXPECT_TRUE(write_blocks({2, 0}, {0, 1}, BlockContent::kZero));
}

// HANG-232.
TEST_F(DiskStoreTest, DiscardsLeaveIndexPagesForCatchUpAndSeals) {
  fill_disk();
  std::uint32_t discard_count = 0;
  const auto discard_until_refused = [&](SpacePolicy policy) {
    constexpr std::uint32_t kDiscardsPerChunk = kBlocksPerChunk / 2;
    const std::uint32_t initial_count = discard_count;
    for (;; ++discard_count) {
      const ChunkKey key{2, discard_count / kDiscardsPerChunk};
      const BlockRange range{static_cast<std::uint16_t>(discard_count % kDiscardsPerChunk * 2), 1};
      if (!merge_fragment(key, make_fragment(key, range, 1, BlockContent::kZero), policy)) {
        return discard_count - initial_count;
      }
    }
  };
  EXPECT_GT(discard_until_refused(SpacePolicy::kKeepReserve), 50'000);
  EXPECT_GT(discard_until_refused(SpacePolicy::kUseCatchUpReserve), 3'000);
  EXPECT_GT(discard_until_refused(SpacePolicy::kUseRepairReserve), 10'000);
}

TEST_F(DiskStoreTest, ChunkTableGrowsUntilItsBytesFillDisk) {
  ChunkIndex chunk_count = 0;
  for (bool has_space = true; has_space;) {
    for (int count = 0; count < 1000; ++count) {
      const ChunkKey key{2, chunk_count++};
      get_store().merge_fragment(
          get_partition_id(key), key, make_fragment(key, kWholeChunk, 1, BlockContent::kZero),
          SpacePolicy::kKeepReserve, [&](Result<void> result) { has_space &= result.has_value(); });
    }
    scheduler.run_until_idle();
    if (chunk_count == 50'000) {
      EXPECT_GT(fill_disk(), 8);
    }
  }
  EXPECT_GT(chunk_count, 50'000);
  ASSERT_TRUE(rewrite_metadata());
  ASSERT_TRUE(open_disk());
  const DiskUsage usage = get_store().get_usage();
  EXPECT_GE(usage.used_bytes, usage.capacity_bytes * 92 / 100);
  EXPECT_EQ(read_fragment({2, 49'999})->extents.size(), 1);
  EXPECT_TRUE(write_blocks({1, 0}, {0, 256}));
  ASSERT_TRUE(rewrite_metadata());

  ASSERT_TRUE(delete_volume(1));
  ASSERT_TRUE(delete_volume(2));
  scheduler.run_until_idle();
  EXPECT_EQ(get_used_blocks(), 0);
}

TEST_F(DiskStoreTest, WriteWithColdIndexWaitsForNoRead) {
  ASSERT_TRUE(write_blocks(kKey, kWholeChunk));
  scheduler.run_until_idle();
  const std::uint64_t used_blocks = get_used_blocks();
  const Digest digest = summarize_chunk(kKey).digest;
  ASSERT_TRUE(open_disk());
  const std::uint64_t read_count = disk.get_counters().read_count;
  ASSERT_TRUE(write_blocks(kKey, {5, 1}));
  EXPECT_EQ(disk.get_counters().read_count, read_count);

  ASSERT_TRUE(open_disk());
  EXPECT_EQ(summarize_chunk(kKey).digest,
            digest - hash_block_version(5, {1, 1}) + hash_block_version(5, {1, 2}));
  ASSERT_TRUE(write_blocks(kKey, {500, 1}));
  scheduler.run_until_idle();
  EXPECT_EQ(get_used_blocks(), used_blocks);
}

TEST_F(DiskStoreTest, DiscardsThatFillChunkTableOfVersion1LeaveRoomForData) {
  ASSERT_TRUE(format_disk(DiskFormat::kVersion1));
  ChunkIndex chunk_count = 0;
  while (write_blocks({1, chunk_count}, kWholeChunk, BlockContent::kZero)) {
    ++chunk_count;
  }
  EXPECT_GT(chunk_count, 4096);
  EXPECT_EQ(get_used_blocks(), 0);
  EXPECT_TRUE(write_blocks({2, 0}, {0, 1}));

  ASSERT_TRUE(open_disk());
  const auto lists = wait_for_result<std::vector<std::vector<ChunkSummary>>>(
      [&](auto callback) { get_store().list_chunks({0, 1, 2, 3, 4, 1}, callback); });
  ASSERT_EQ(lists->size(), 6);
  EXPECT_EQ(lists->at(5).size(), (chunk_count + 4) / 5);
}

TEST_F(DiskStoreTest, ShortDeletionOvertakesLongOne) {
  for (ChunkIndex index = 0; index < 200; ++index) {
    ASSERT_TRUE(write_blocks({1, index}, {0, 1}));
  }
  ASSERT_TRUE(write_blocks({2, 0}, {0, 1}));
  bool is_deleted = false;
  collect_chunks({1}, std::nullopt, [&](Result<void> result) { is_deleted = result.has_value(); });
  ASSERT_TRUE(delete_volume(2));
  EXPECT_THAT(get_store().list_volumes(), ElementsAre(1));
  ASSERT_TRUE(scheduler.run_until([&] { return is_deleted; }));
  EXPECT_EQ(get_used_blocks(), 0);
}

TEST_F(DiskStoreTest, SelectsEveryVolumeThatMayHaveGarbage) {
  for (ChunkIndex index = 0; index < 100; ++index) {
    ASSERT_TRUE(write_blocks({1, index}, {0, 1}));
  }
  for (const VolumeId volume_id : {2, 3, 4}) {
    ASSERT_TRUE(write_blocks({volume_id, 0}, {0, 1}));
  }
  current_layer_id = 1;
  ASSERT_TRUE(write_blocks({1, 99}, {0, 1}));
  ASSERT_TRUE(write_blocks({2, 7}, {0, 1}));
  // The first write of volume 6 is still pending at the selection.
  get_store().merge_fragment(0, {6, 0}, make_fragment({6, 0}, {0, 1}, 1), SpacePolicy::kKeepReserve,
                             [](const Result<void>& result) { EXPECT_TRUE(result); });
  const LayerMap layer_map{.rules = {{{1, 1}, 0}}};
  const std::vector<VolumeGarbage> volumes{
      {1, layer_map}, {2, layer_map}, {3, layer_map}, {4}, {5}, {6}, {7, layer_map}};
  EXPECT_THAT(
      call_store<std::vector<VolumeId>>(&DiskStore::select_collectable_volumes, volumes).value(),
      ElementsAre(1, 2, 4, 6));
}

TEST_F(DiskStoreTest, RejectsRepeatedLayerInAdoption) {
  const Result<void> result = wait_for_result<void>([&](auto callback) {
    get_store().adopt_seal(0, kKey, {1, 1}, std::vector<ChunkFragment>(2), SpacePolicy::kUseReserve,
                           callback);
  });
  EXPECT_EQ(get_error_code(result), ErrorCode::kInvalidArgument);
}

class LargeDiskStoreTest : public DiskStoreTest {
 protected:
  LargeDiskStoreTest() : DiskStoreTest(std::uint64_t{10} << 40) {}
};

TEST_F(LargeDiskStoreTest, FormatsWithThreeWritesAndStoresDataBeyondFourGibibytes) {
  EXPECT_EQ(disk.get_counters().write_count, 3);
  constexpr ChunkKey kDistantKey{.volume_id = 1, .chunk_index = 1 << 20};
  ASSERT_TRUE(write_blocks(kDistantKey, {1023, 1}));
  EXPECT_GT(disk.list_written_offsets().back(), std::uint64_t{4} << 30);
  ASSERT_TRUE(open_disk());
  const Result<ChunkFragment> fragment = read_fragment(kDistantKey);
  EXPECT_EQ(fragment->data.size(), kBlockBytes);
  EXPECT_TRUE(has_expected_data(kDistantKey, *fragment));
}

}  // namespace
}  // namespace kobalt
