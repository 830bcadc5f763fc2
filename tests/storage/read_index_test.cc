#include "base/omitted_versions.h"
#include "disk_store_fixture.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr ChunkIndex kChunkCount = 8;
constexpr std::uint32_t kBlockCount = kChunkCount * kBlocksPerChunk;
constexpr int kReadCount = 1000;

/// A store with 2% of its index in the index cache.
class ReadIndexTest : public DiskStoreTest {
 protected:
  void SetUp() override {
    options.index_cache_bytes = kBlockCount * 32 / 50;
    options.read_index_bytes = 1 << 20;
    DiskStoreTest::SetUp();
  }

  void write_range(std::uint32_t first_index, std::uint16_t block_count) {
    ASSERT_TRUE(write_blocks(get_key(first_index), get_range(first_index, block_count)));
    std::fill_n(sequences_.begin() + first_index, block_count, last_sequence);
  }

  void fill_volume() {
    for (ChunkIndex index = 0; index < kChunkCount; ++index) {
      write_range(index * kBlocksPerChunk, kBlocksPerChunk);
    }
  }

  void overwrite_blocks(std::uint32_t block_count) {
    for (std::uint32_t count = 0; count < block_count; ++count) {
      write_range(random_.generate_below(kBlockCount), 1);
    }
    scheduler.run_until_idle();
  }

  ChunkFragment read_range(std::uint32_t first_index, std::uint16_t block_count,
                           ReadMode mode = ReadMode::kWithOptionalVersions) {
    LayerSet layers;
    layers.add_range({0, current_layer_id});
    return wait_for_result<ChunkFragment>([&](auto callback) {
             get_store().read_fragment(get_key(first_index), layers,
                                       get_range(first_index, block_count), mode, {}, callback);
           })
        .value();
  }

  /// Returns the device reads per read of a written block.
  double measure_reads(ReadMode mode = ReadMode::kWithOptionalVersions) {
    const std::uint64_t initial_read_count = disk.get_counters().read_count;
    for (int count = 0; count < kReadCount;) {
      const auto index = static_cast<std::uint32_t>(random_.generate_below(kBlockCount));
      if (sequences_[index] != 0) {
        const ChunkFragment fragment = read_range(index, 1, mode);
        EXPECT_TRUE(verify_checksums(fragment));
        EXPECT_TRUE(mode == ReadMode::kWithOptionalVersions || !has_omitted_versions(fragment));
        EXPECT_EQ(identify_block(fragment.data.get_span()),
                  (BlockIdentity{get_key(index), index % kBlocksPerChunk, {1, sequences_[index]}}));
        ++count;
      }
    }
    return static_cast<double>(disk.get_counters().read_count - initial_read_count) / kReadCount;
  }

  /// Reads block 5 of chunk 0 in layer 0. The device takes 1 s for that, and returns damaged data
  /// if `is_damaged`. `change_store` runs meanwhile.
  Result<ChunkFragment> read_during_change(bool is_damaged,
                                           absl::FunctionRef<void()> change_store) {
    reopen_disk();
    damage_blocks([&](std::uint64_t, ByteSpan block) {
      return is_damaged && identify_block(block) == BlockIdentity{{1, 0}, 5, {1, 1}};
    });
    return wait_for_result<ChunkFragment>([&](auto callback) {
      const DiskConditions conditions = disk.get_conditions();
      disk.get_conditions().minimum_latency = disk.get_conditions().maximum_latency = 1s;
      get_store().read_fragment({1, 0}, LayerSet(0), {5, 1}, ReadMode::kWithOptionalVersions, {},
                                callback);
      scheduler.run_for(1ms);
      disk.get_conditions() = conditions;
      change_store();
    });
  }

  /// An intact block is returned as it was before the change, and a damaged one fails the read.
  void check_read_during_change(bool is_damaged, absl::FunctionRef<void()> change_store) {
    const Result<ChunkFragment> fragment = read_during_change(is_damaged, change_store);
    ASSERT_EQ(fragment.has_value(), !is_damaged);
    if (is_damaged) {
      EXPECT_EQ(fragment.error().code, ErrorCode::kConflict);
    } else {
      EXPECT_EQ(identify_block(fragment->data.get_span()), (BlockIdentity{{1, 0}, 5, {1, 1}}));
    }
  }

  void reopen_disk() {
    ASSERT_TRUE(open_disk());
    scheduler.run_until_idle();
  }

 private:
  static ChunkKey get_key(std::uint32_t index) { return {1, index / kBlocksPerChunk}; }
  static BlockRange get_range(std::uint32_t first_index, std::uint16_t block_count) {
    return {static_cast<std::uint16_t>(first_index % kBlocksPerChunk), block_count};
  }

  Random random_{1};
  std::vector<std::uint64_t> sequences_ = std::vector<std::uint64_t>(kBlockCount);
};

TEST_F(ReadIndexTest, AgedVolumeTakesOneDeviceReadAlsoAfterRestart) {
  fill_volume();
  overwrite_blocks(2 * kBlockCount);
  EXPECT_EQ(measure_reads(), 1);
  reopen_disk();
  EXPECT_EQ(measure_reads(), 1);
  EXPECT_GT(measure_reads(ReadMode::kWithCachedData), 1.7);
}

TEST_F(ReadIndexTest, CoversLayersOfSnapshots) {
  fill_volume();
  for (int count = 0; count < 2; ++count) {
    ++current_layer_id;
    overwrite_blocks(kBlockCount / 40);
  }
  reopen_disk();
  measure_reads();
  EXPECT_LT(measure_reads(), 1.1);
}

TEST_F(ReadIndexTest, CoversSparseChunks) {
  for (std::uint32_t index = 16; index < kBlockCount; index += 128) {
    write_range(index, 16);
  }
  reopen_disk();
  EXPECT_EQ(measure_reads(), 1);
  const ChunkFragment fragment = read_range(0, 256);
  EXPECT_EQ(fragment.extents.size(), 2);
  EXPECT_EQ(fragment.checksums.size(), 32);
}

TEST_F(ReadIndexTest, StaysWithinItsLimit) {
  options.read_index_bytes = kBlockCount * 5 / 2;
  reopen_disk();
  fill_volume();
  scheduler.run_until_idle();
  EXPECT_NEAR(measure_reads(), 1.45, 0.15);
}

// PROMISE-82.
TEST_F(ReadIndexTest, FollowsChangesOfItsLimit) {
  fill_volume();
  scheduler.run_until_idle();
  ASSERT_NEAR(measure_reads(), 1, 0.05);

  get_store().set_memory_limits({options.index_cache_bytes, kBlockCount * 5 / 2});
  scheduler.run_until_idle();
  EXPECT_NEAR(measure_reads(), 1.45, 0.15);

  get_store().set_memory_limits({options.index_cache_bytes, options.read_index_bytes});
  measure_reads();
  EXPECT_NEAR(measure_reads(), 1, 0.05);
}

// PROMISE-82.
TEST_F(ReadIndexTest, IndexCacheShrinksUnderWrites) {
  const std::uint64_t small_cache_bytes = std::exchange(options.index_cache_bytes, 64 << 20);
  reopen_disk();
  fill_volume();
  overwrite_blocks(2000);
  measure_reads(ReadMode::kWithData);
  ASSERT_NEAR(measure_reads(ReadMode::kWithData), 1, 0.05);

  get_store().set_memory_limits({small_cache_bytes, 0});
  overwrite_blocks(100);
  EXPECT_GT(measure_reads(ReadMode::kWithData), 1.8);
}

TEST_F(ReadIndexTest, DamagedBlockIsUnknownAndKeepsItsVersion) {
  fill_volume();
  reopen_disk();
  damage_blocks([](std::uint64_t, ByteSpan block) {
    return identify_block(block) == BlockIdentity{{1, 0}, 5, {1, 1}};
  });
  for (int round = 0; round < 2; ++round) {
    const ChunkFragment fragment = read_range(4, 2);
    EXPECT_EQ(fragment.extents.at(0), (BlockExtent{{4, 1}, BlockContent::kData, {1, 1}}));
    EXPECT_EQ(fragment.extents.at(1), (BlockExtent{{5, 1}, BlockContent::kUnknown, {1, 1}}));
  }
  EXPECT_EQ(get_store().get_error_counts(), (DiskErrorCounts{.mismatched_block_count = 1}));
}

TEST_F(ReadIndexTest, VerifiesEachBlockOfScatteredRead) {
  constexpr std::uint16_t kReadBlockCount = 64;
  constexpr std::uint16_t kDamagedIndex = 37;
  fill_volume();
  overwrite_blocks(2 * kBlockCount);
  write_range(kDamagedIndex, 1);
  const Version damaged_version{1, last_sequence};
  overwrite_blocks(kBlockCount / 8);
  reopen_disk();
  const ChunkFragment intact = read_range(0, kReadBlockCount);
  ASSERT_TRUE(has_omitted_versions(intact));
  EXPECT_TRUE(verify_checksums(intact));

  reopen_disk();
  damage_blocks([&](std::uint64_t, ByteSpan block) {
    return identify_block(block) == BlockIdentity{{1, 0}, kDamagedIndex, damaged_version};
  });
  const ChunkFragment damaged = read_range(0, kReadBlockCount);
  EXPECT_TRUE(verify_checksums(damaged));
  EXPECT_EQ(damaged.checksums.size(), kReadBlockCount - 1);
  EXPECT_EQ(
      std::ranges::count(damaged.extents,
                         BlockExtent{{kDamagedIndex, 1}, BlockContent::kUnknown, damaged_version}),
      1);
  EXPECT_EQ(get_store().get_error_counts(), (DiskErrorCounts{.mismatched_block_count = 1}));
}

/// The parameter tells whether the block is damaged, which makes the store repeat the read.
class SlowReadTest : public ReadIndexTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(ReadIndex, SlowReadTest, testing::Bool());

TEST_P(SlowReadTest, DeletedPartitionDoesNotReadAsZeros) {
  fill_volume();
  check_read_during_change(GetParam(), [&] {
    EXPECT_TRUE(
        call_store<void>(&DiskStore::delete_partitions, std::vector{get_partition_id({1, 0})}));
  });
}

TEST_P(SlowReadTest, DeletedSnapshotDoesNotReturnLaterWrite) {
  fill_volume();
  ++current_layer_id;
  write_range(5, 1);
  check_read_during_change(GetParam(),
                           [&] { EXPECT_TRUE(fold_volume(1, {.rules = {{{1, 1}, 0}}})); });
}

TEST_F(ReadIndexTest, NeverComputesChecksumForDataThatTheClientDidNotWrite) {
  ChunkFragment written = make_fragment({1, 0}, kWholeChunk, ++last_sequence, BlockContent::kData);
  written.data.data()[0] ^= std::byte{1};
  ASSERT_TRUE(merge_fragment({1, 0}, std::move(written)));
  options.index_cache_bytes = 0;
  reopen_disk();
  EXPECT_TRUE(has_omitted_versions(read_range(1, 1)));
  EXPECT_FALSE(verify_checksums(read_range(0, 1)));
}

}  // namespace
}  // namespace kobalt
