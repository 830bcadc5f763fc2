#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <cstdint>

#include "base/chunk_fragment.h"

namespace kobalt {

/// Counts, for a scrub, the blocks that this server lacked and merged from other members. A guest
/// write reaches the members at different times, so a block does not count if the merged write
/// arrives after the comparison of its chunk began. A client may also delay or skip writes to a
/// slow member, so neither does a version that was issued during the scrub. Idle until
/// start_counting.
class MismatchTally {
 public:
  void start_counting();
  /// Returns the count, and becomes idle.
  std::uint64_t finish_counting();

  /// Must precede reading the chunk's versions for a comparison.
  void watch_chunk(const ChunkKey& key);
  void record_merged_block(const ChunkKey& key, std::uint32_t block_index, Version version);
  void record_guest_write(const ChunkKey& key, const ChunkFragment& fragment);

 private:
  struct WatchedChunk {
    std::bitset<kBlocksPerChunk> merged_blocks;
    std::bitset<kBlocksPerChunk> written_blocks;
    Version max_merged_version;
  };

  void settle_chunks();

  bool is_counting_ = false;
  std::uint64_t settled_count_ = 0;
  absl::flat_hash_map<ChunkKey, WatchedChunk> chunks_;
  /// The version of each volume's first guest write during the scrub.
  absl::flat_hash_map<VolumeId, Version> first_versions_;
};

}  // namespace kobalt
