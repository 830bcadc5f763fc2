#include "storage/index/chunk_map.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"
#include "storage/format/log_record.h"

namespace kobalt::storage {
namespace {

/// Returns all that a checkpoint stores of the chunk, and its unresolved blocks.
std::pair<LogPayload, std::uint32_t> describe_chunk(const Chunk& chunk) {
  LogPayload payload;
  encode_record(ChunkRecord{.update = {chunk.attributes}}, payload);
  for (const Layer& layer : chunk.layers) {
    encode_record(ChunkRecord{.update = {{}, layer.make_restoring_update()}}, payload);
  }
  if (chunk.paged_layers) {
    encode_record(PagedLayersRecord{.layers = *chunk.paged_layers}, payload);
  }
  return {payload, chunk.count_unresolved_blocks()};
}

class ChunkMapTest : public testing::Test {
 protected:
  template <typename Value>
  Value generate_value() {
    Value value{};
    random.fill_bytes(std::as_writable_bytes(std::span(&value, 1)));
    return value;
  }

  Layer generate_layer() {
    std::vector<IndexEntry> entries(random.generate_below(8) == 0 ? 100 : random.generate_below(3));
    for (std::uint32_t index = 0; index < entries.size(); ++index) {
      IndexEntry& entry = entries[index] = generate_value<IndexEntry>();
      const auto kind = static_cast<EntryKind>(random.generate_below(4));
      if (kind != EntryKind::kData) {
        entry = {.sequence = entry.sequence, .generation = entry.generation};
      }
      entry.kind = kind;
      entry.range = make_range(10 * index, 10 * index + (kind == EntryKind::kData ? 1 : 7));
      entry.is_unresolved = random.generate_below(2);
    }
    const auto presence = generate_value<PresenceMask>();
    auto pages = generate_value<PageTable>();
    std::fill_n(pages.begin(), random.generate_below(kSlotCount), pages.back());
    Layer layer{generate_value<LayerId>()};
    layer.apply_update({layer.layer_id, LayerAction::kRestore, generate_value<Version>(),
                        generate_value<std::uint16_t>(), generate_value<std::uint8_t>(), pages,
                        entries, random.generate_below(2) == 0 ? &presence : nullptr});
    return layer;
  }

  Chunk generate_chunk(const ChunkKey& key) {
    Chunk chunk{generate_value<ChunkAttributes>()};
    chunk.attributes.key = key;
    for (std::uint64_t count = random.generate_below(3); count > 0; --count) {
      chunk.layers.push_back(generate_layer());
    }
    if (random.generate_below(4) == 0) {
      chunk.paged_layers = std::make_unique<PagedLayers>(PagedLayers{
          generate_value<std::uint32_t>(),
          generate_value<LayerId>(),
          generate_value<Version>(),
          generate_value<PresenceMask>(),
          {generate_value<LayerPageReference>(), generate_value<LayerPageReference>()}});
    }
    return chunk;
  }

  Random random{1};
  ChunkMap chunks;
};

TEST_F(ChunkMapTest, PackingChangesNoChunkAndNoOrder) {
  std::map<ChunkKey, std::pair<LogPayload, std::uint32_t>> model;
  for (int step = 0; step < 20'000; ++step) {
    const ChunkKey key{random.generate_below(3) - 1,
                       static_cast<ChunkIndex>(random.generate_below(300) - 1)};
    auto expected = model.lower_bound(key);
    int visited_count = 0;
    chunks.visit_chunks(key, [&](const Chunk& chunk) {
      KOBALT_CHECK(expected != model.end());
      EXPECT_EQ(describe_chunk(chunk), expected->second);
      ++expected;
      return ++visited_count < 5;
    });
    ASSERT_TRUE(visited_count == 5 || expected == model.end());

    const Chunk* chunk = chunks.find_chunk(key);
    ASSERT_EQ(chunk != nullptr, model.contains(key));
    if (chunk == nullptr) {
      model[key] = describe_chunk(chunks.insert_chunk(generate_chunk(key)));
    } else if (random.generate_below(2) == 0) {
      ASSERT_EQ(describe_chunk(*chunk), model.extract(key).mapped());
      chunks.erase_last_chunk();
    }
    chunks.pack_chunks();
  }
  EXPECT_GT(chunks.get_packed_bytes(), 10 * chunks.get_object_bytes());
}

TEST_F(ChunkMapTest, PackingLowersCountedMemoryOfChunkWithLargeOverlay) {
  const ChunkKey key{1, 2};
  Chunk chunk{{key}};
  Layer& layer = chunk.layers.emplace_back();
  for (std::uint32_t block = 0; block < 100; ++block) {
    layer.overlay.push_back(
        {.sequence = block, .range = make_range(block, block + 1), .kind = EntryKind::kData});
  }
  chunks.insert_chunk(std::move(chunk));
  const std::uint64_t object_bytes = chunks.get_object_bytes();
  for (int count = 0; count < 2; ++count) {
    chunks.pack_chunks();
  }
  ASSERT_EQ(chunks.get_object_bytes(), 0);
  EXPECT_LT(chunks.get_packed_bytes(), object_bytes / 2);

  ASSERT_NE(chunks.find_chunk(key), nullptr);
  EXPECT_EQ(chunks.get_packed_bytes(), 0);
}

TEST_F(ChunkMapTest, PacksChunkWithOnePageIntoFiftyBytes) {
  constexpr ChunkIndex kChunkCount = 10'000;
  for (ChunkIndex index = 0; index < kChunkCount; ++index) {
    const Version version{3, 50'000'000 + index};
    Chunk chunk{{.key = {40'000, index},
                 .partition_id = index,
                 .digest = generate_value<Digest>(),
                 .highest_version = version}};
    Layer& layer = chunk.layers.emplace_back(Layer{0, version.generation, version.sequence});
    layer.pages.fill(generate_value<BlockReference>());
    layer.data_block_count = 100;
    chunks.insert_chunk(std::move(chunk));
    chunks.pack_chunks();
  }
  EXPECT_LE((chunks.get_packed_bytes() + chunks.get_object_bytes()) / kChunkCount, 50);
}

}  // namespace
}  // namespace kobalt::storage
