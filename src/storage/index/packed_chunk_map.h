#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "storage/index/chunk_index.h"

namespace kobalt::storage {

/// Is called with each chunk, which is valid only during the call, until it returns false. It must
/// not use the container.
using ChunkVisitor = absl::FunctionRef<bool(const Chunk&)>;

/// Chunks in the encoding of chunk_codec.h, in key order. Some dozen share one allocation.
class PackedChunkMap {
 public:
  /// The map does not have the chunk yet.
  void insert_chunk(const Chunk& chunk);
  /// Removes and returns the chunk, if the map has it.
  std::optional<Chunk> extract_chunk(const ChunkKey& key);
  /// Visits in key order. Returns false if `visitor` did.
  [[nodiscard]] bool visit_chunks(const ChunkKey& first_key, ChunkVisitor visitor) const;

  /// Omits the overlay entries but the first of each layer, which are part of the index cache.
  [[nodiscard]] std::uint64_t get_memory_bytes() const;

 private:
  /// Sorted records, each a key and a chunk.
  using Group = std::vector<std::byte>;

  /// A group has the chunks after the previous group's key, up to its own.
  absl::btree_map<ChunkKey, Group> groups_;
  std::uint64_t record_bytes_ = 0;
  /// Members, so that they are allocated once.
  std::vector<std::byte> chunk_bytes_;
  std::vector<std::byte> record_;
};

}  // namespace kobalt::storage
