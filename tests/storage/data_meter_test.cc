#include <gmock/gmock.h>

#include "disk_store_fixture.h"

namespace kobalt {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

LayerSet make_view(std::initializer_list<LayerId> layer_ids) {
  LayerSet view;
  for (const LayerId layer_id : layer_ids) {
    view.add_range({layer_id, layer_id});
  }
  return view;
}

/// The cache is so small that writes stay unresolved and middle layers move to layer pages.
class DataMeterTest : public DiskStoreTest {
 protected:
  DataMeterTest() { options.index_cache_bytes = 1024; }

  std::uint64_t count_data_blocks() { return measure_volumes().value().at(0).data_block_count; }

  /// Writes and discards the same random ranges for the same `seed`, in each of the layers.
  void write_layers(std::uint64_t seed, LayerId layer_count) {
    Random random(seed);
    current_layer_id = 0;
    ASSERT_TRUE(write_blocks({1, 0}, kWholeChunk));
    for (; current_layer_id < layer_count; ++current_layer_id) {
      ASSERT_TRUE(write_blocks({1, 10 + current_layer_id}, {7, 3}));
      for (int count = 0; count < 12; ++count) {
        ASSERT_TRUE(write_blocks({1, static_cast<ChunkIndex>(random.generate_below(3))},
                                 {static_cast<std::uint16_t>(random.generate_below(200)),
                                  static_cast<std::uint16_t>(random.generate_below(40) + 1)},
                                 count % 4 == 0 ? BlockContent::kZero : BlockContent::kData));
      }
    }
  }
};

TEST_F(DataMeterTest, FollowsWritesOverwritesDiscardsAndDeletions) {
  EXPECT_THAT(measure_volumes().value(), IsEmpty());
  ASSERT_TRUE(write_blocks(kKey, {0, 300}));
  ASSERT_TRUE(write_blocks({2, 0}, {5, 1}));
  scheduler.run_until_idle();
  EXPECT_THAT(measure_volumes().value(), ElementsAre(VolumeUsage{1, 300}, VolumeUsage{2, 1}));

  // Neither write reads the page that tells them apart.
  ASSERT_TRUE(write_blocks(kKey, {299, 1}));
  ASSERT_TRUE(write_blocks(kKey, {300, 1}));
  EXPECT_EQ(count_data_blocks(), 301);
  ASSERT_TRUE(write_blocks(kKey, {0, 100}, BlockContent::kZero));
  EXPECT_EQ(count_data_blocks(), 201);
  current_layer_id = 1;
  ASSERT_TRUE(write_blocks(kKey, {200, 10}));
  ASSERT_TRUE(delete_volume(2));
  EXPECT_THAT(measure_volumes().value(), ElementsAre(VolumeUsage{1, 211, 1}));

  ASSERT_TRUE(open_disk());
  EXPECT_THAT(measure_volumes({get_partition_id(kKey)}).value(),
              ElementsAre(VolumeUsage{1, 211, 1}));
  EXPECT_THAT(measure_volumes({get_partition_id(kKey) + 1}).value(), IsEmpty());
}

TEST_F(DataMeterTest, ReportsTheHighestLayerWithData) {
  write_layers(1, 6);
  EXPECT_EQ(measure_volumes().value().at(0).highest_layer_id, 5U);
  current_layer_id = 9;
  ASSERT_TRUE(write_blocks({1, 0}, {0, 1}));
  EXPECT_EQ(measure_volumes().value().at(0).highest_layer_id, 9U);
}

TEST_F(DataMeterTest, ExclusiveDataIsWhatDeletingTheViewFrees) {
  // Four snapshots, a rollback to the second, and another to the first.
  const std::vector views{make_view({0}),          make_view({0, 1}),    make_view({0, 1, 2}),
                          make_view({0, 1, 2, 3}), make_view({0, 1, 4}), make_view({0, 5}),
                          make_view({0, 5, 6})};
  for (std::size_t index = 0; index + 1 < views.size(); ++index) {
    ASSERT_TRUE(format_disk());
    write_layers(index, views.size());
    const std::uint64_t initial_block_count = count_data_blocks();
    const auto block_counts =
        call_store<std::vector<std::uint64_t>>(&DiskStore::measure_exclusive_data, VolumeId{1},
                                               views, std::vector<PartitionId>{0, 1, 2, 3, 4});

    std::vector remaining_views = views;
    std::erase(remaining_views, views[index]);
    ASSERT_TRUE(fold_volume(1, {1, LayerMap::derive_rules(remaining_views)}));
    EXPECT_EQ(block_counts.value().at(index), initial_block_count - count_data_blocks())
        << "view_index=" << index;
    // Two branches keep the blocks of the first two snapshots.
    EXPECT_EQ(block_counts->at(index) > 0, index >= 2) << "view_index=" << index;
  }
}

}  // namespace
}  // namespace kobalt
