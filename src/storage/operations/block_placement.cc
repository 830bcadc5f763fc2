#include "storage/operations/block_placement.h"

#include <algorithm>

namespace kobalt::storage {
namespace {

constexpr std::uint64_t kMinFillingWriteBlocks = 8;
constexpr std::uint64_t kMaxBurstWriteBlocks = 16;
constexpr std::uint64_t kMinBurstCommitBytes = 3 * kBlockBytes;

bool is_part_of_burst(const StoreContext& context, BlockRange write_range,
                      const LayerChange& change) {
  return write_range.block_count > 0 && write_range.block_count <= kMaxBurstWriteBlocks &&
         change.replaced_data_blocks > 0 && !context.page_cache.is_nearly_full() &&
         std::max(context.pipeline.get_previous_data_bytes(),
                  context.pipeline.get_open_data_bytes()) >=
             kMinBurstCommitBytes * write_range.block_count &&
         !context.policy.is_free_space_fragmented();
}

bool is_likely_to_fill(const Chunk* chunk, std::uint32_t first_block, BlockRange write_range) {
  return write_range.block_count >= kMinFillingWriteBlocks || first_block % kBlocksPerStripe == 0 ||
         (chunk != nullptr && !chunk->layers.empty() &&
          chunk->layers.front().data_block_count >= kBlocksPerChunk / 2);
}

/// Returns free space for `blocks`, which lie in one stripe, in its home.
std::optional<BlockRun> find_run_at_home(StoreContext& context, ChunkAttributes& attributes,
                                         BlockRange write_range, BlockRange blocks) {
  SpaceAllocator& allocator = context.state.allocator;
  const std::uint32_t stripe = blocks.first_block / kBlocksPerStripe;
  const std::uint32_t offset = blocks.first_block % kBlocksPerStripe;
  BlockRun home = attributes.homes.get_home(stripe);
  const bool is_replaced =
      offset == 0 && write_range.get_end_block() >= blocks.first_block + kBlocksPerStripe;
  if (home.block_count == 0 ? is_likely_to_fill(context.state.chunks.find_chunk(attributes.key),
                                                blocks.first_block, write_range)
                            : is_replaced && allocator.count_free_blocks(home) < kBlocksPerStripe) {
    home = allocator.find_free_extent(write_range.block_count).value_or(home);
    attributes.homes.set_home(stripe, home.address);
  }
  if (home.block_count == 0) {
    return std::nullopt;
  }
  // A stripe is filled without gaps. Overwrites then spread the spare blocks over the home, so that
  // later ones find a free block nearby.
  const BlockRun rest{home.address + offset, kBlocksPerStripe - offset};
  if (allocator.find_free_run(rest).block_count == rest.block_count) {
    return BlockRun{rest.address, blocks.block_count};
  }
  const std::uint64_t position = offset * kExtentBlocks / kBlocksPerStripe;
  return allocator.find_nearest_run(home.address, {home.address + position, blocks.block_count});
}

/// Returns the first entries that are consecutive in one stripe and in the data. They are kData.
std::size_t count_consecutive_entries(std::span<const IndexEntry> entries) {
  const auto last =
      std::ranges::adjacent_find(entries, [](const IndexEntry& entry, const IndexEntry& next) {
        return next.kind != EntryKind::kData || next.address != entry.address + 1U ||
               next.range.first_block != entry.range.get_end_block() ||
               next.range.first_block % kBlocksPerStripe == 0;
      });
  return std::min<std::size_t>(last - entries.begin() + 1, entries.size());
}

}  // namespace

void write_change_data(StoreContext& context, ChunkAttributes& attributes, PlacementHint hint,
                       LayerChange& change, const Buffer& data) {
  const bool is_burst = is_part_of_burst(context, hint.write_range, change);
  if (is_burst) {
    context.last_burst_time = context.loop.get_time();
  }
  for (std::span<IndexEntry> entries = change.entries; !entries.empty();) {
    if (entries.front().kind != EntryKind::kData) {
      entries = entries.subspan(1);
      continue;
    }
    const std::size_t count = hint.may_split ? 1 : count_consecutive_entries(entries);
    const std::size_t data_index = entries.front().address;
    Buffer blocks = data.slice(data_index * kBlockBytes, count * kBlockBytes);
    const auto set_location = [&](std::size_t index, BlockAddress address) {
      entries[index].address = address;
      if (!context.state.is_version_1()) {
        entries[index].set_hash(compute_block_hash(get_block(data, data_index + index),
                                                   context.state.superblock.format_id));
      }
    };
    const BlockRange range{entries.front().range.first_block, static_cast<std::uint16_t>(count)};
    if (const std::optional<BlockRun> run =
            is_burst ? std::nullopt
                     : find_run_at_home(context, attributes, hint.write_range, range)) {
      context.state.allocator.mark_allocated(*run);
      context.pipeline.write_data(run->address, std::move(blocks));
      for (std::size_t index = 0; index < count; ++index) {
        set_location(index, run->address + index);
      }
    } else {
      context.pipeline.write_new_blocks(blocks, set_location);
    }
    entries = entries.subspan(count);
  }
}

}  // namespace kobalt::storage
