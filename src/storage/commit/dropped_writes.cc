#include "storage/commit/dropped_writes.h"

#include <algorithm>
#include <bitset>

namespace kobalt::storage {
namespace {

void record_update(const ChunkUpdate& update, StoreState& state) {
  const ChunkAttributes& attributes = update.attributes;
  const auto add_write = [&](Version version, LayerId layer_id, BlockRange range) {
    DroppedWrites& dropped = state.dropped_writes[attributes.key];
    dropped.partition_id = attributes.partition_id;
    if (DroppedWrite* last = dropped.writes.empty() ? nullptr : &dropped.writes.back();
        last != nullptr && last->get_version() == version && last->layer_id == layer_id &&
        last->end_block == range.first_block) {
      last->end_block = range.get_end_block();
    } else if (const DroppedWrite write{version.sequence, version.generation, layer_id,
                                        range.first_block, range.get_end_block()};
               std::ranges::count(dropped.writes, write) == 0) {
      dropped.writes.push_back(write);
    }
  };
  const Chunk* chunk = state.chunks.find_chunk(attributes.key);
  if (attributes.seal > (chunk != nullptr ? chunk->attributes.seal : Version{})) {
    add_write(attributes.seal, 0, kWholeChunk);
  }
  if (!update.layer) {
    return;
  }
  for (const IndexEntry& entry : update.layer->entries) {
    if (entry.get_version() > attributes.seal) {
      add_write(entry.get_version(), update.layer->layer_id, entry.range);
    }
  }
}

}  // namespace

void record_dropped_commit(ByteSpan payload, StoreState& state) {
  std::ignore = decode_records(payload, state.superblock.geometry, [&](const LogRecord& record) {
    if (const auto* chunk = std::get_if<ChunkRecord>(&record);
        chunk != nullptr && chunk->origin == BlockOrigin::kWritten) {
      record_update(chunk->update, state);
    }
  });
}

bool contains_write(ChunkView& view, const DroppedWrite& write) {
  const Version version = write.get_version();
  if (view.get_chunk() != nullptr && view.get_chunk()->attributes.seal >= version) {
    return true;
  }
  std::bitset<kBlocksPerChunk> blocks;
  for (const Layer* layer : view.list_layers()) {
    LayerCursor cursor(view, layer);
    for (std::uint32_t block = write.first_block; block < write.end_block; ++block) {
      // A snapshot still needs the write if the later version is in a higher layer.
      if (const Version stored = cursor.find_block(block).get_version();
          stored == version || (stored > version && layer->layer_id <= write.layer_id)) {
        blocks.set(block);
      }
    }
  }
  return blocks.count() == write.end_block - write.first_block;
}

}  // namespace kobalt::storage
