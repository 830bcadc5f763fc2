#include "base/block_table.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/fragment_blocks.h"

namespace kobalt {

std::vector<BlockRange> find_data_ranges(const ChunkFragment& fragment, BlockIndex range_blocks) {
  std::vector<BlockRange> ranges;
  for (const BlockExtent& extent : fragment.extents) {
    for (std::uint32_t first = extent.range.first_block / range_blocks * range_blocks;
         extent.content != BlockContent::kZero && first < extent.range.get_end_block();
         first += range_blocks) {
      if (ranges.empty() || ranges.back().first_block != first) {
        ranges.push_back({static_cast<BlockIndex>(first), range_blocks});
      }
    }
  }
  return ranges;
}

template <typename Function>
void BlockTable::visit_blocks(const ChunkFragment& fragment, Function function) {
  buffers_.push_back(fragment.data);
  visit_fragment_blocks(fragment, [&](std::uint32_t index, const FragmentBlock& block) {
    if (index >= range_.first_block && index < range_.get_end_block()) {
      const bool has_checksum = block.data != nullptr && !fragment.checksums.empty();
      function(blocks_[index - range_.first_block],
               Block{block.extent->version, block.extent->content,
                     has_checksum ? fragment.checksums[block.data_index] : 0, block.data});
    }
  });
}

void BlockTable::add_fragment(const ChunkFragment& fragment) {
  visit_blocks(fragment, [](Block& stored, const Block& incoming) { stored = incoming; });
}

void BlockTable::merge_fragment(const ChunkFragment& fragment) {
  visit_blocks(fragment, [](Block& stored, const Block& incoming) {
    if (incoming.version > stored.version) {
      stored = incoming;
    }
  });
}

void BlockTable::remove_blocks(const ChunkFragment& fragment) {
  visit_blocks(fragment, [](Block& stored, const Block& /*incoming*/) { stored = {}; });
}

ChunkFragment BlockTable::build_fragment(std::span<const BlockIndex> indexes) const {
  ChunkFragment fragment;
  const std::size_t data_count = std::ranges::count_if(
      indexes, [&](BlockIndex index) { return (*this)[index].data != nullptr; });
  if (data_count > 0) {
    fragment.data = Buffer::allocate(data_count * kBlockBytes);
  }
  for (const BlockIndex index : indexes) {
    const Block& block = (*this)[index];
    if (block.is_absent()) {
      continue;
    }
    append_extent_block(fragment, index, block.content, block.version);
    if (block.data != nullptr) {
      std::memcpy(fragment.data.data() + fragment.checksums.size() * kBlockBytes, block.data,
                  kBlockBytes);
      fragment.checksums.push_back(block.checksum);
    }
  }
  return fragment;
}

ChunkFragment BlockTable::build_fragment() const {
  std::vector<BlockIndex> indexes(range_.block_count);
  std::iota(indexes.begin(), indexes.end(), range_.first_block);
  return build_fragment(indexes);
}

}  // namespace kobalt
