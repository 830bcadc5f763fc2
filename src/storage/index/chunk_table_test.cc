#include "storage/index/chunk_table.h"

#include <gmock/gmock.h>

namespace kobalt::storage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

void set_data_blocks(ChunkTable& table, ChunkIndex chunk_index, std::uint16_t block_count) {
  ChunkUpdate update{.attributes = {.key = {1, chunk_index}, .partition_id = 3}};
  update.layer.emplace().data_block_count = block_count;
  table.apply_update(update);
}

TEST(ChunkTableTest, CountsChangesOnBothSidesOfAnInterruptedCount) {
  ChunkTable table(1 << 30, 1 << 30);
  for (ChunkIndex index = 0; index < 100; ++index) {
    set_data_blocks(table, index, 1);
  }
  ASSERT_FALSE(table.select_counted_partitions({3}, 60));
  set_data_blocks(table, 0, 2);
  set_data_blocks(table, 99, 3);
  ASSERT_TRUE(table.select_counted_partitions({3}, 60));
  EXPECT_THAT(table.list_volume_usage(), ElementsAre(VolumeUsage{1, 103}));

  ASSERT_FALSE(table.select_counted_partitions({}, 60));
  set_data_blocks(table, 0, 5);
  set_data_blocks(table, 99, 7);
  ASSERT_TRUE(table.select_counted_partitions({3}, 1000));
  EXPECT_THAT(table.list_volume_usage(), ElementsAre(VolumeUsage{1, 110}));
  ASSERT_TRUE(table.select_counted_partitions({}, 1000));
  EXPECT_THAT(table.list_volume_usage(), IsEmpty());
}

}  // namespace
}  // namespace kobalt::storage
