#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/chunk_fragment.h"

namespace kobalt {

using BlockIndex = std::uint16_t;

/// Returns the aligned ranges of `range_blocks` blocks in which `fragment` has anything but zeros.
std::vector<BlockRange> find_data_ranges(const ChunkFragment& fragment, BlockIndex range_blocks);

/// A range of one chunk, indexed by block, for cutting and combining fragments.
class BlockTable {
 public:
  struct Block {
    Version version;
    BlockContent content = BlockContent::kZero;
    std::uint32_t checksum = 0;
    /// Null unless the content is kData.
    const std::byte* data = nullptr;

    [[nodiscard]] bool is_absent() const { return version == Version{}; }
  };

  explicit BlockTable(BlockRange range = kWholeChunk) : range_(range), blocks_(range.block_count) {}

  /// Overwrites the blocks that `fragment` has within the range, and keeps a reference to its data.
  void add_fragment(const ChunkFragment& fragment);
  /// Like add_fragment, but overwrites only lower versions.
  void merge_fragment(const ChunkFragment& fragment);
  /// Makes the blocks absent that `fragment` has.
  void remove_blocks(const ChunkFragment& fragment);

  [[nodiscard]] const Block& operator[](std::uint32_t index) const {
    return blocks_[index - range_.first_block];
  }

  /// Returns a copy of the blocks at the ascending `indexes`, without a seal.
  [[nodiscard]] ChunkFragment build_fragment(std::span<const BlockIndex> indexes) const;
  [[nodiscard]] ChunkFragment build_fragment() const;

 private:
  /// Calls `function(stored, incoming)` for each block that `fragment` has within the range.
  template <typename Function>
  void visit_blocks(const ChunkFragment& fragment, Function function);

  BlockRange range_;
  std::vector<Block> blocks_;
  std::vector<Buffer> buffers_;
};

}  // namespace kobalt
