#include "server/repair/mismatch_tally.h"

#include <gtest/gtest.h>

namespace kobalt {
namespace {

TEST(MismatchTallyTest, CountsMergedBlocksThatNoGuestWriteExplains) {
  const ChunkKey key{.volume_id = 1};
  MismatchTally tally;
  tally.start_counting();
  tally.watch_chunk(key);
  tally.record_guest_write(key, {.extents = {{.range = {0, 1}, .version = {1, 2}}}});
  for (const std::uint32_t block_index : {0, 1, 2, 3, 3}) {
    tally.record_merged_block(key, block_index, {1, 1});
  }
  tally.record_guest_write(key, {.extents = {{.range = {1, 2}, .version = {1, 1}}}});
  EXPECT_EQ(tally.finish_counting(), 1);
}

TEST(MismatchTallyTest, LaterOverwriteDoesNotHideMismatch) {
  const ChunkKey key{.volume_id = 1};
  MismatchTally tally;
  tally.start_counting();
  tally.record_guest_write({1, 7}, {.extents = {{.range = {0, 1}, .version = {1, 10}}}});
  tally.watch_chunk(key);
  tally.record_merged_block(key, 0, {1, 1});
  tally.record_guest_write(key, {.extents = {{.range = {0, 1}, .version = {1, 11}}}});
  EXPECT_EQ(tally.finish_counting(), 1);
}

TEST(MismatchTallyTest, CountsOnlyVersionsOlderThanTheFirstGuestWriteOfTheirVolume) {
  const ChunkKey written_volume_key{.volume_id = 1};
  const ChunkKey idle_volume_key{.volume_id = 2};
  MismatchTally tally;
  tally.start_counting();
  tally.record_guest_write({1, 7}, {.extents = {{.range = {0, 1}, .version = {1, 10}}}});
  for (const ChunkKey& key : {written_volume_key, idle_volume_key}) {
    tally.watch_chunk(key);
    tally.record_merged_block(key, 0, {1, 9});
    tally.record_merged_block(key, 1, {1, 11});
  }
  EXPECT_EQ(tally.finish_counting(), 3);
}

TEST(MismatchTallyTest, KeepsTheCountOfManyChunksAndStartsAgainFromZero) {
  constexpr ChunkIndex kChunkCount = 40000;
  MismatchTally tally;
  tally.start_counting();
  for (ChunkIndex chunk_index = 0; chunk_index < kChunkCount; ++chunk_index) {
    tally.watch_chunk({1, chunk_index});
    tally.record_merged_block({1, chunk_index}, 0, {1, 1});
  }
  EXPECT_EQ(tally.finish_counting(), kChunkCount);
  tally.start_counting();
  EXPECT_EQ(tally.finish_counting(), 0);
}

}  // namespace
}  // namespace kobalt
