#include "client/origin.h"

#include <algorithm>

#include "base/concurrent.h"
#include "client/client_context.h"
#include "protocol/layer_codec.h"

namespace kobalt {
namespace {

constexpr BlockIndex kLineBlocks = OriginCache::kLineBlocks;

/// Returns the first block of each line in which `own_blocks` lacks a block of `range`.
std::vector<BlockIndex> find_incomplete_lines(const ChunkFragment& own_blocks, BlockRange range) {
  std::vector<BlockIndex> lines;
  std::uint32_t next_block = range.first_block;
  const auto add_gap = [&](std::uint32_t end_block) {
    for (; next_block < end_block; next_block += kLineBlocks - next_block % kLineBlocks) {
      const auto line = static_cast<BlockIndex>(next_block - next_block % kLineBlocks);
      if (lines.empty() || lines.back() != line) {
        lines.push_back(line);
      }
    }
  };
  for (const BlockExtent& extent : own_blocks.extents) {
    add_gap(extent.range.first_block);
    next_block = extent.range.get_end_block();
  }
  add_gap(range.get_end_block());
  return lines;
}

ChunkFragment overlay_fragments(BlockRange range, std::span<const ChunkFragment> lower,
                                const ChunkFragment& upper) {
  BlockTable table(range);
  for (const ChunkFragment& fragment : lower) {
    table.add_fragment(fragment);
  }
  table.add_fragment(upper);
  return table.build_fragment();
}

}  // namespace

std::shared_ptr<Origin> Origin::open_origin(ClientContext& context,
                                            const proto::VolumeInfo& clone) {
  const proto::Origin& nearest = clone.origins(0);
  const OriginKey key{nearest.volume_id(), get_top_layer(nearest.layers())};
  if (std::shared_ptr<Origin> existing = context.origins[key].lock()) {
    return existing;
  }
  proto::VolumeInfo snapshot;
  snapshot.set_volume_id(nearest.volume_id());
  snapshot.set_name(nearest.name());
  *snapshot.mutable_layers() = nearest.layers();
  snapshot.mutable_origins()->Add(clone.origins().begin() + 1, clone.origins().end());
  auto origin = std::make_shared<Origin>(context, key, snapshot);
  context.origins[key] = origin;
  return origin;
}

Origin::Origin(ClientContext& context, const OriginKey& key, const proto::VolumeInfo& snapshot)
    : context_(context), key_(key), snapshot_(context, snapshot, /*is_clean=*/true) {}

Origin::~Origin() { context_.origins.erase(key_); }

void Origin::fill_absent_blocks(const ChunkRead& request, ChunkFragment own_blocks,
                                Callback<ChunkFragment> callback) {
  const std::vector<BlockIndex> lines = find_incomplete_lines(own_blocks, request.range);
  if (lines.empty()) {
    callback(std::move(own_blocks));
    return;
  }
  const bool is_cached = request.content == ReadContent::kData;
  const auto read_lower_blocks = [&](std::size_t index, Callback<ChunkFragment> finish) {
    if (is_cached) {
      read_line(request, lines[index], std::move(finish));
    } else {
      read_blocks({request.chunk_index, request.range, request.content}, std::move(finish));
    }
  };
  collect_concurrently<ChunkFragment>(
      is_cached ? lines.size() : 1, read_lower_blocks,
      [range = request.range, own_blocks = std::move(own_blocks),
       callback = std::move(callback)](const Result<std::vector<ChunkFragment>>& lower) mutable {
        callback(lower.map([&](const auto& fragments) {
          return overlay_fragments(range, fragments, own_blocks);
        }));
      });
}

void Origin::read_line(const ChunkRead& request, BlockIndex first_block,
                       Callback<ChunkFragment> callback) {
  const OriginCache::LineKey key{key_, request.chunk_index, first_block};
  if (const ChunkFragment* line = context_.origin_cache.find_line(key)) {
    callback(*line);
    return;
  }
  std::vector<Callback<ChunkFragment>>& waiters = waiters_[key];
  waiters.emplace_back([this, request, first_block,
                        callback = std::move(callback)](Result<ChunkFragment> line) mutable {
    if (line) {
      callback(std::move(line));
      return;
    }
    // A block without a good copy must not fail the reads of the others in its line.
    const BlockIndex first = std::max(first_block, request.range.first_block);
    const auto end =
        std::min<std::uint32_t>(first_block + kLineBlocks, request.range.get_end_block());
    read_blocks({request.chunk_index, {first, static_cast<BlockIndex>(end - first)}},
                std::move(callback));
  });
  if (waiters.size() == 1) {
    read_blocks({key.chunk_index, {first_block, kLineBlocks}},
                [this, key](const Result<ChunkFragment>& line) { finish_line(key, line); });
  }
}

void Origin::finish_line(const OriginCache::LineKey& key, const Result<ChunkFragment>& line) {
  if (line) {
    context_.origin_cache.insert_line(key, *line);
  }
  auto waiters = waiters_.extract(key);
  for (Callback<ChunkFragment>& waiter : waiters.mapped()) {
    waiter(line);
  }
}

}  // namespace kobalt
