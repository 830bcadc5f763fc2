#pragma once

#include <vector>

#include "storage/index/chunk_index.h"

// The compact encoding of a Chunk, without its key. It exists only in memory.
namespace kobalt::storage {

struct UnpackedChunk {
  Chunk chunk;
  /// The result of pack_chunk.
  std::size_t excess_entry_bytes = 0;
};

/// Appends to `bytes`.
/// Returns how many of those bytes are overlay entries other than the first of a layer.
std::size_t pack_chunk(const Chunk& chunk, std::vector<std::byte>& bytes);
[[nodiscard]] UnpackedChunk unpack_chunk(const ChunkKey& key, ByteSpan bytes);

}  // namespace kobalt::storage
