#pragma once

#include <algorithm>
#include <cstdint>

#include "base/chunk_fragment.h"

namespace kobalt {

/// Consecutive bytes of a volume.
struct ByteRange {
  std::uint64_t offset_bytes = 0;
  std::uint64_t size_bytes = 0;

  [[nodiscard]] std::uint64_t get_end() const { return offset_bytes + size_bytes; }

  /// Returns the smallest range of whole blocks that contains this one.
  [[nodiscard]] ByteRange align_to_blocks() const {
    const std::uint64_t begin = offset_bytes / kBlockBytes * kBlockBytes;
    return {begin, ((get_end() + kBlockBytes - 1) / kBlockBytes * kBlockBytes) - begin};
  }

  [[nodiscard]] ChunkIndex get_chunk_index() const {
    return static_cast<ChunkIndex>(offset_bytes / kChunkBytes);
  }

  /// Returns the blocks that the range touches. Requires it to lie within one chunk.
  [[nodiscard]] BlockRange get_blocks() const {
    const ByteRange aligned = align_to_blocks();
    return {static_cast<std::uint16_t>(aligned.offset_bytes % kChunkBytes / kBlockBytes),
            static_cast<std::uint16_t>(aligned.size_bytes / kBlockBytes)};
  }

  /// Returns the longest prefix that lies within one chunk.
  [[nodiscard]] ByteRange get_chunk_prefix() const {
    return {offset_bytes, std::min(size_bytes, kChunkBytes - (offset_bytes % kChunkBytes))};
  }

  /// Returns the longest prefix that is either part of one block, or whole blocks of one chunk.
  [[nodiscard]] ByteRange get_write_prefix() const {
    if (offset_bytes % kBlockBytes != 0 || size_bytes < kBlockBytes) {
      return {offset_bytes, std::min(size_bytes, kBlockBytes - (offset_bytes % kBlockBytes))};
    }
    return {offset_bytes, get_chunk_prefix().size_bytes / kBlockBytes * kBlockBytes};
  }

  void remove_prefix(ByteRange prefix) {
    offset_bytes += prefix.size_bytes;
    size_bytes -= prefix.size_bytes;
  }

  friend bool operator==(const ByteRange&, const ByteRange&) = default;
};

[[nodiscard]] inline bool has_overlap(BlockRange left, BlockRange right) {
  return left.first_block < right.get_end_block() && right.first_block < left.get_end_block();
}

[[nodiscard]] inline bool has_overlap(ByteRange left, ByteRange right) {
  return left.offset_bytes < right.get_end() && right.offset_bytes < left.get_end();
}

}  // namespace kobalt
