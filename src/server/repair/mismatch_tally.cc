#include "server/repair/mismatch_tally.h"

#include <algorithm>

namespace kobalt {
namespace {

/// Bounds the memory. The merges that are running when it is reached go uncounted.
constexpr std::size_t kMaxWatchedChunks = 16384;

}  // namespace

void MismatchTally::start_counting() {
  *this = MismatchTally();
  is_counting_ = true;
}

std::uint64_t MismatchTally::finish_counting() {
  settle_chunks();
  is_counting_ = false;
  return settled_count_;
}

void MismatchTally::watch_chunk(const ChunkKey& key) {
  if (!is_counting_) {
    return;
  }
  if (chunks_.size() == kMaxWatchedChunks) {
    settle_chunks();
  }
  chunks_.try_emplace(key);
}

void MismatchTally::record_merged_block(const ChunkKey& key, std::uint32_t block_index,
                                        Version version) {
  if (const auto first = first_versions_.find(key.volume_id);
      first != first_versions_.end() && version >= first->second) {
    return;
  }
  if (const auto chunk = chunks_.find(key); chunk != chunks_.end()) {
    chunk->second.merged_blocks.set(block_index);
    chunk->second.max_merged_version = std::max(chunk->second.max_merged_version, version);
  }
}

void MismatchTally::record_guest_write(const ChunkKey& key, const ChunkFragment& fragment) {
  if (!is_counting_ || fragment.extents.empty()) {
    return;
  }
  first_versions_.try_emplace(key.volume_id, fragment.extents.front().version);
  const auto chunk = chunks_.find(key);
  if (chunk == chunks_.end()) {
    return;
  }
  for (const BlockExtent& extent : fragment.extents) {
    for (std::uint32_t index = extent.range.first_block; index < extent.range.get_end_block();
         ++index) {
      // A later write does not explain why the merged version was missing.
      if (!chunk->second.merged_blocks[index] ||
          extent.version <= chunk->second.max_merged_version) {
        chunk->second.written_blocks.set(index);
      }
    }
  }
}

void MismatchTally::settle_chunks() {
  for (const auto& [key, chunk] : chunks_) {
    settled_count_ += (chunk.merged_blocks & ~chunk.written_blocks).count();
  }
  chunks_ = {};
}

}  // namespace kobalt
