// Errors that end by themselves must leave nothing damaged, lost or erased.

#include <gmock/gmock.h>

#include "disk_store_fixture.h"
#include "storage/format/superblock.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;
using storage::Geometry;
using testing::ElementsAre;

class TransientErrorTest : public DiskStoreTest,
                           public testing::WithParamInterface<double DiskConditions::*> {
 protected:
  /// Leaves a chunk whose index pages are not cached.
  void SetUp() override {
    options.index_cache_bytes = 0;
    ASSERT_TRUE(format_disk());
    ASSERT_TRUE(write_blocks(kKey, kWholeChunk));
    scheduler.run_until_idle();
  }

  void set_error_probability(double probability) {
    disk.get_conditions().*GetParam() = probability;
  }

  void fail_reads_for(Duration duration) {
    set_error_probability(1);
    loop.start_timer(duration, [this] { set_error_probability(0); });
  }

  SimulatedLoop loop{scheduler};
};

INSTANTIATE_TEST_SUITE_P(ErrorsAndZeros, TransientErrorTest,
                         testing::Values(&DiskConditions::read_error_probability,
                                         &DiskConditions::zeroed_read_probability));

TEST_P(TransientErrorTest, ShortOutageOnlyDelaysRead) {
  fail_reads_for(100ms);
  EXPECT_EQ(count_readable_blocks(kKey), kBlocksPerChunk);
  EXPECT_EQ(get_store().get_error_counts(), DiskErrorCounts{.transient_error_count = 1});
}

TEST_P(TransientErrorTest, LongOutageTakesStoreOfflineWithoutDamage) {
  fail_reads_for(2s);
  EXPECT_EQ(get_error_code(read_fragment(kKey)), ErrorCode::kIoError);
  scheduler.run_until_idle();
  EXPECT_THAT(get_failures(), ElementsAre(ErrorCode::kIoError));

  ASSERT_TRUE(open_disk());
  EXPECT_TRUE(get_store().list_damaged_chunks().empty());
  EXPECT_EQ(count_readable_blocks(kKey), kBlocksPerChunk);
}

TEST_P(TransientErrorTest, RandomErrorsDuringRecoveryNeverShortenLog) {
  for (std::uint16_t block = 0; block < 200; ++block) {
    ASSERT_TRUE(write_blocks({2, 0}, {block, 1}));
    const LogPosition position = get_store().get_log_position();
    set_error_probability(0.1);
    for (Result<void> result = open_disk(); !result; result = open_disk()) {
      ASSERT_EQ(result.error().code, ErrorCode::kIoError);
    }
    set_error_probability(0);
    ASSERT_EQ(get_store().get_log_position(), position);
  }
  EXPECT_EQ(count_readable_blocks({2, 0}), 200);
}

TEST_P(TransientErrorTest, OutageThatStartsDuringRecoveryNeverShortensLog) {
  for (std::uint16_t read_count = 3; read_count < 50; ++read_count) {
    ASSERT_TRUE(write_blocks({2, 0}, {read_count, 1}));
    const LogPosition position = get_store().get_log_position();
    restart_process();
    const std::uint64_t end_count = disk.get_counters().read_count + read_count;
    get_store().open_disk([](Result<void> result) {
      EXPECT_EQ(get_error_code(result).value_or(ErrorCode::kIoError), ErrorCode::kIoError);
    });
    static_cast<void>(
        scheduler.run_until([&] { return disk.get_counters().read_count >= end_count; }));
    fail_reads_for(2s);
    scheduler.run_until_idle();
    ASSERT_TRUE(open_disk());
    ASSERT_EQ(get_store().get_log_position(), position);
  }
}

TEST_P(TransientErrorTest, ShortOutageDoesNotMakeDiskLookBlank) {
  fail_reads_for(100ms);
  EXPECT_TRUE(open_disk());
}

TEST_F(DiskStoreTest, OpensDespiteOneFailedProbeOfEachSuperblock) {
  ASSERT_TRUE(write_blocks(kKey, {0, 1}));
  // Every open repeats the read at the end of the log, and probes the superblocks each time.
  std::array<int, storage::kSuperblockAddresses.size()> read_counts{};
  disk.get_conditions().is_unreadable = [&](std::uint64_t offset_bytes) {
    const auto* address =
        std::ranges::find(storage::kSuperblockAddresses, offset_bytes / kBlockBytes);
    const auto index = address - storage::kSuperblockAddresses.begin();
    return address != storage::kSuperblockAddresses.end() && ++read_counts.at(index) == 4 + index;
  };
  EXPECT_TRUE(open_disk());
  EXPECT_GT(std::ranges::min(read_counts), 5);
  disk.get_conditions() = {};
}

TEST_F(DiskStoreTest, FailedWriteIsRepeated) {
  SimulatedLoop loop(scheduler);
  disk.get_conditions().write_error_probability = 1;
  loop.start_timer(100ms, [this] { disk.get_conditions() = {}; });
  ASSERT_TRUE(write_blocks(kKey, {0, 8}));
  crash_process();
  disk.lose_power();
  ASSERT_TRUE(open_disk());
  EXPECT_EQ(count_readable_blocks(kKey), 8);
}

TEST_F(DiskStoreTest, UnknownBlockReturnsWhenReadableAgain) {
  ASSERT_TRUE(write_blocks(kKey, {0, 2}));
  disk.get_conditions().is_unreadable = [&](std::uint64_t offset_bytes) {
    return offset_bytes >= get_data_offset();
  };
  EXPECT_EQ(count_readable_blocks(kKey), 0);
  disk.get_conditions() = {};

  EXPECT_EQ(read_fragment(kKey, {0, 1})->data.size(), kBlockBytes);
  // A request for versions starts a read in the background.
  EXPECT_EQ(inspect_chunk(kKey)->layers.at(0).extents.size(), 2);
  scheduler.run_until_idle();
  EXPECT_THAT(inspect_chunk(kKey)->layers.at(0).extents,
              ElementsAre(BlockExtent{{0, 2}, BlockContent::kOmittedData, {1, 1}}));
}

TEST_F(DiskStoreTest, OpensDespiteAnyOneUnreadableSectorThatHoldsNoCommit) {
  ASSERT_TRUE(write_blocks(kKey, {0, 1}));
  scheduler.run_until_idle();
  const SimulatedDisk::Image image = disk.take_snapshot();
  for (std::uint64_t address = 0; address < Geometry::kHeaderBlocks + 8; ++address) {
    SCOPED_TRACE(fmt::format("address={}", address));
    crash_process();
    disk.restore_snapshot(image);
    disk.get_conditions().is_unreadable = [address](std::uint64_t offset_bytes) {
      return offset_bytes == address * kBlockBytes;
    };
    if (address - Geometry::kHeaderBlocks < 2) {
      EXPECT_EQ(get_error_code(open_disk()), ErrorCode::kIoError);
      disk.get_conditions() = {};
    }
    ASSERT_TRUE(open_disk());
    EXPECT_EQ(count_readable_blocks(kKey), 1);
  }
}

}  // namespace
}  // namespace kobalt
