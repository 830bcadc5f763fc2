#include "storage/operations/index_prefetch.h"

#include <algorithm>

#include "storage/common/memory_prefetch.h"

namespace kobalt::storage {
namespace {

constexpr std::size_t kMaxAccessCount = 16;
/// About as many entries as a search in an overlay visits.
constexpr std::size_t kOverlayWindowEntries = 12;

}  // namespace

void prefetch_index(const StoreContext& context, std::span<const BlockAccess> accesses) {
  absl::InlinedVector<ChunkKey, kMaxAccessCount> keys;
  for (const BlockAccess& access : accesses) {
    keys.push_back(access.get_key());
  }
  absl::InlinedVector<const Chunk*, kMaxAccessCount> chunks(keys.size());
  context.state.chunks.prefetch_chunks(keys, chunks);

  absl::InlinedVector<BlockAddress, kMaxAccessCount> read_pages;
  for (std::size_t index = 0; index < accesses.size(); ++index) {
    const Chunk* chunk = chunks[index];
    if (chunk == nullptr || chunk->layers.empty()) {
      continue;
    }
    const std::uint32_t block = accesses[index].block_index % kBlocksPerChunk;
    const Layer& layer = chunk->layers.back();
    const std::size_t entry_count = std::min(layer.overlay.size(), kOverlayWindowEntries);
    prefetch_objects(
        std::span(layer.overlay)
            .subspan((layer.overlay.size() - entry_count) * block / kBlocksPerChunk, entry_count));
    const BlockAddress page_address = layer.pages[block / kBlocksPerSlot].address;
    context.page_cache.prefetch_lookup(page_address);
    if (accesses[index].is_write) {
      context.state.chunks.prefetch_partition(chunk->attributes.partition_id);
      context.state.allocator.prefetch_extent(
          chunk->attributes.homes.get_home(block / kBlocksPerStripe).address);
    } else {
      context.read_index.prefetch_lookup(page_address);
      read_pages.push_back(page_address);
    }
  }
  for (const BlockAddress address : read_pages) {
    context.read_index.prefetch_page(address);
  }
}

}  // namespace kobalt::storage
