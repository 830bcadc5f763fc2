#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>

#include "storage/index/packed_chunk_map.h"

namespace kobalt::storage {

/// Chunks by key. A chunk is either an object or *packed*, in about a sixth of the memory, until it
/// is looked up again.
class ChunkMap {
 public:
  /// Returns null if there is no such chunk. A chunk is valid until it is erased or pack_chunks is
  /// called.
  Chunk* find_chunk(const ChunkKey& key) {
    return last_node_ != nullptr && last_node_->chunk.attributes.key == key ? &last_node_->chunk
                                                                            : search_chunk(key);
  }
  /// The map does not have the chunk yet.
  Chunk& insert_chunk(Chunk chunk);
  /// These two apply to the chunk that was found or inserted last.
  void erase_last_chunk();
  void remeasure_last_chunk();

  /// Loads these chunks into the processor's cache together, which is faster than the dependent
  /// misses of one lookup after the other. Sets `chunks`, which has the size of `keys`, to null for
  /// those that are packed or absent.
  void prefetch_chunks(std::span<const ChunkKey> keys, std::span<const Chunk*> chunks) const;

  /// Both leave packed chunks packed. The first visits in key order.
  void visit_chunks(const ChunkKey& first_key, ChunkVisitor visitor) const;
  void visit_existing_chunk(const ChunkKey& key,
                            absl::FunctionRef<void(const Chunk&)> function) const;

  /// These omit the overlay entries but the first of each layer.
  [[nodiscard]] std::uint64_t get_object_bytes() const { return object_bytes_; }
  [[nodiscard]] std::uint64_t get_packed_bytes() const { return packed_chunks_.get_memory_bytes(); }
  /// Visits the next few objects, and packs those that were not found since their previous visit.
  void pack_chunks();

 private:
  struct Node {
    Chunk chunk;
    std::uint32_t memory_bytes = 0;
    bool is_referenced = true;
  };

  /// Hashes and compares nodes by their keys.
  struct NodeKeyFunctions {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)

    static ChunkKey get_key(const ChunkKey& key) { return key; }
    static ChunkKey get_key(const Node* node) { return node->chunk.attributes.key; }
    std::size_t operator()(const auto& value) const { return absl::HashOf(get_key(value)); }
    bool operator()(const auto& left, const auto& right) const {
      return get_key(left) == get_key(right);
    }
  };

  static constexpr std::size_t kShardCount = 256;

  [[nodiscard]] static std::size_t get_shard_index(const ChunkKey& key);
  [[nodiscard]] Node* find_node(const ChunkKey& key) const;
  Chunk* search_chunk(const ChunkKey& key);

  absl::btree_map<ChunkKey, std::unique_ptr<Node>> nodes_;
  /// The same nodes, for lookups, which would miss the processor's cache at most levels of a large
  /// tree. Rehashing one table of them all would block the event loop.
  std::array<absl::flat_hash_set<Node*, NodeKeyFunctions, NodeKeyFunctions>, kShardCount> shards_;
  /// One operation looks its chunk up several times.
  Node* last_node_ = nullptr;
  std::uint64_t object_bytes_ = 0;
  ChunkKey next_visited_key_;
  PackedChunkMap packed_chunks_;
};

}  // namespace kobalt::storage
