#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/chunk_fragment.h"

namespace kobalt {

/// One block of a ChunkFragment. Valid while the fragment is unchanged.
struct FragmentBlock {
  /// Null if the block is absent.
  const BlockExtent* extent = nullptr;
  /// Null unless the fragment carries the block.
  const std::byte* data = nullptr;
  /// If `data` is set, the block's index in the fragment's data and checksums.
  std::size_t data_index = 0;
};

/// Reads the blocks of a fragment in ascending order.
class FragmentCursor {
 public:
  explicit FragmentCursor(const ChunkFragment& fragment)
      : extents_(fragment.extents), data_(fragment.data.data()) {}

  /// `block_index` increases with each call, and skips only absent blocks.
  FragmentBlock read_block(std::uint32_t block_index) {
    if (extents_.empty() || block_index < extents_.front().range.first_block) {
      return {};
    }
    FragmentBlock block{.extent = extents_.data(), .data_index = data_index_};
    if (block.extent->content == BlockContent::kData) {
      block.data = data_ + data_index_++ * kBlockBytes;
    }
    if (block_index + 1 == block.extent->range.get_end_block()) {
      extents_ = extents_.subspan(1);
    }
    return block;
  }

 private:
  std::span<const BlockExtent> extents_;
  const std::byte* data_;
  std::size_t data_index_ = 0;
};

/// Calls `function(block_index, block)` for each block of `fragment` that is not absent.
template <typename Function>
void visit_fragment_blocks(const ChunkFragment& fragment, Function function) {
  FragmentCursor cursor(fragment);
  for (const BlockExtent& extent : fragment.extents) {
    for (std::uint32_t index = extent.range.first_block; index < extent.range.get_end_block();
         ++index) {
      function(index, cursor.read_block(index));
    }
  }
}

/// Adds a block after the last extent, or extends that. The caller adds its data and checksum.
inline void append_extent_block(ChunkFragment& fragment, std::uint32_t block_index,
                                BlockContent content, Version version) {
  BlockExtent* last = fragment.extents.empty() ? nullptr : &fragment.extents.back();
  if (last != nullptr && last->range.get_end_block() == block_index && last->content == content &&
      last->version == version) {
    ++last->range.block_count;
  } else {
    fragment.extents.push_back({{static_cast<std::uint16_t>(block_index), 1}, content, version});
  }
}

}  // namespace kobalt
