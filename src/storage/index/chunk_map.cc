#include "storage/index/chunk_map.h"

#include "base/random.h"
#include "storage/common/memory_prefetch.h"

namespace kobalt::storage {
namespace {

/// An operation unpacks at most one chunk, which must then be visited twice.
constexpr int kVisitsPerStep = 4;
constexpr std::size_t kAllocationOverheadBytes = 12;
/// A node's entries in the tree and in its shard.
constexpr std::size_t kContainerBytes = 46;

std::size_t estimate_member_bytes(const Chunk& chunk) {
  std::size_t size_bytes = chunk.layers.size() * sizeof(Layer) + kAllocationOverheadBytes;
  for (const Layer& layer : chunk.layers) {
    size_bytes += layer.presence ? sizeof(PresenceMask) + kAllocationOverheadBytes : 0;
    size_bytes += layer.overlay.empty() ? 0 : sizeof(IndexEntry) + kAllocationOverheadBytes;
  }
  if (chunk.paged_layers) {
    size_bytes +=
        sizeof(PagedLayers) + chunk.paged_layers->pages.size() * sizeof(LayerPageReference);
  }
  return size_bytes;
}

}  // namespace

std::size_t ChunkMap::get_shard_index(const ChunkKey& key) {
  return Random::mix_bits((key.volume_id << 32) + key.chunk_index) % kShardCount;
}

ChunkMap::Node* ChunkMap::find_node(const ChunkKey& key) const {
  const auto& shard = shards_[get_shard_index(key)];
  const auto entry = shard.find(key);
  return entry != shard.end() ? *entry : nullptr;
}

Chunk* ChunkMap::search_chunk(const ChunkKey& key) {
  if (Node* node = find_node(key)) {
    last_node_ = node;
    last_node_->is_referenced = true;
    return &last_node_->chunk;
  }
  std::optional<Chunk> chunk = packed_chunks_.extract_chunk(key);
  return chunk ? &insert_chunk(std::move(*chunk)) : nullptr;
}

Chunk& ChunkMap::insert_chunk(Chunk chunk) {
  std::unique_ptr<Node>& node = nodes_[chunk.attributes.key];
  KOBALT_CHECK(node == nullptr);
  node = std::make_unique<Node>(Node{std::move(chunk)});
  last_node_ = node.get();
  shards_[get_shard_index(node->chunk.attributes.key)].insert(last_node_);
  remeasure_last_chunk();
  return node->chunk;
}

void ChunkMap::erase_last_chunk() {
  object_bytes_ -= last_node_->memory_bytes;
  const ChunkKey key = std::exchange(last_node_, nullptr)->chunk.attributes.key;
  shards_[get_shard_index(key)].erase(key);
  nodes_.erase(key);
}

void ChunkMap::remeasure_last_chunk() {
  object_bytes_ -= last_node_->memory_bytes;
  last_node_->memory_bytes = sizeof(Node) + kAllocationOverheadBytes + kContainerBytes +
                             estimate_member_bytes(last_node_->chunk);
  object_bytes_ += last_node_->memory_bytes;
}

void ChunkMap::prefetch_chunks(std::span<const ChunkKey> keys,
                               std::span<const Chunk*> chunks) const {
  for (const ChunkKey& key : keys) {
    shards_[get_shard_index(key)].prefetch(key);
  }
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const Node* node = find_node(keys[index]);
    chunks[index] = node != nullptr ? &node->chunk : nullptr;
    prefetch_objects(std::span(node, node != nullptr ? 1 : 0));
  }
  for (const Chunk* chunk : chunks) {
    if (chunk != nullptr) {
      prefetch_objects(std::span(chunk->layers));
      prefetch_objects(std::span(chunk->paged_layers.get(), chunk->paged_layers ? 1 : 0));
    }
  }
  for (const Chunk* chunk : chunks) {
    if (chunk != nullptr && !chunk->layers.empty()) {
      __builtin_prefetch(chunk->layers.back().overlay.data());
    }
  }
}

void ChunkMap::visit_chunks(const ChunkKey& first_key, ChunkVisitor visitor) const {
  auto entry = nodes_.lower_bound(first_key);
  bool should_continue = packed_chunks_.visit_chunks(first_key, [&](const Chunk& packed_chunk) {
    for (; entry != nodes_.end() && entry->first < packed_chunk.attributes.key; ++entry) {
      if (!visitor(entry->second->chunk)) {
        return false;
      }
    }
    return visitor(packed_chunk);
  });
  for (; should_continue && entry != nodes_.end(); ++entry) {
    should_continue = visitor(entry->second->chunk);
  }
}

void ChunkMap::visit_existing_chunk(const ChunkKey& key,
                                    absl::FunctionRef<void(const Chunk&)> function) const {
  if (const Node* node = find_node(key)) {
    function(node->chunk);
    return;
  }
  const bool is_missing = packed_chunks_.visit_chunks(key, [&](const Chunk& chunk) {
    function(chunk);
    return chunk.attributes.key != key;
  });
  KOBALT_CHECK(!is_missing);
}

void ChunkMap::pack_chunks() {
  last_node_ = nullptr;
  auto entry = nodes_.lower_bound(next_visited_key_);
  for (int count = 0; count < kVisitsPerStep && entry != nodes_.end(); ++count) {
    if (Node& node = *entry->second; std::exchange(node.is_referenced, false)) {
      ++entry;
    } else {
      packed_chunks_.insert_chunk(node.chunk);
      object_bytes_ -= node.memory_bytes;
      shards_[get_shard_index(entry->first)].erase(entry->first);
      entry = nodes_.erase(entry);
    }
  }
  next_visited_key_ = entry != nodes_.end() ? entry->first : ChunkKey{};
}

}  // namespace kobalt::storage
