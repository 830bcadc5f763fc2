#include "storage/index/chunk_index.h"

#include <gtest/gtest.h>

#include <bitset>

#include "base/random.h"

namespace kobalt::storage {
namespace {

TEST(LayerTest, CountsUnresolvedBlocksThroughSplitsAndReplacements) {
  Random random(1);
  Layer layer;
  std::bitset<kBlocksPerChunk> unresolved_blocks;
  const auto record_range = [&](BlockRange range, bool is_unresolved) {
    for (std::uint32_t block = range.first_block; block < range.get_end_block(); ++block) {
      unresolved_blocks[block] = is_unresolved;
    }
  };
  for (int round = 0; round < 5000; ++round) {
    LayerUpdate update = layer.make_update();
    if (const std::uint32_t slot = random.generate_below(8 * kSlotCount); slot < kSlotCount) {
      update.replaced_slots.set(slot);
      record_range(get_slot_range(slot), false);
    }
    // Every fourth update begins with the ranges of existing entries, as a resolution does.
    const std::size_t existing_count = round % 4 == 0 ? layer.overlay.size() / 2 : 0;
    std::vector<IndexEntry> entries;
    for (std::size_t index = round % 3; index < existing_count; index += 2) {
      entries.push_back(layer.overlay[index]);
    }
    std::uint32_t block = entries.empty() ? 0 : entries.back().range.get_end_block();
    for (block += random.generate_below(kBlocksPerChunk); block + 20 < kBlocksPerChunk;
         block += random.generate_below(2) * random.generate_below(kBlocksPerChunk)) {
      const std::uint32_t end_block = block + random.generate_between(1, 20);
      entries.push_back({.range = make_range(block, end_block), .kind = EntryKind::kZero});
      block = end_block;
    }
    for (IndexEntry& entry : entries) {
      entry.is_unresolved = random.generate_below(2);
      record_range(entry.range, entry.is_unresolved != 0);
    }
    update.entries = entries;
    layer.apply_update(update);
    ASSERT_EQ(layer.unresolved_block_count, unresolved_blocks.count()) << "round=" << round;
  }
}

}  // namespace
}  // namespace kobalt::storage
