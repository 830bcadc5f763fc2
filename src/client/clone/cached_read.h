#pragma once

#include "client/clone/origin_cache.h"
#include "client/state/reconciled_chunks.h"

namespace kobalt {

/// Completes a clone's own blocks from the OriginCache, and tells its caller which blocks to fetch.
/// It performs no I/O. Its destruction releases its claims.
class CachedRead {
 public:
  CachedRead(OriginCache& cache, const OriginKey& origin, ChunkIndex chunk_index, BlockRange range,
             const ChunkFragment& own_blocks);
  CachedRead(const CachedRead&) = delete;
  CachedRead& operator=(const CachedRead&) = delete;
  ~CachedRead() { release_claims(); }

  /// Takes the cached blocks, and claims those that nobody is fetching. Returns the blocks to
  /// fetch, which are none if the read is complete or waits for the claims of others. With
  /// `ignores_other_claims` it never waits.
  const BlockMask& claim_missing_blocks(bool ignores_other_claims = false);
  /// `blocks` has the content of the blocks to fetch. Its other blocks are ignored.
  void add_fetched_blocks(const ChunkFragment& blocks);

  [[nodiscard]] BlockRange get_range() const { return range_; }
  [[nodiscard]] ChunkIndex get_chunk_index() const { return chunk_index_; }
  [[nodiscard]] bool is_complete() const { return missing_count_ == 0; }
  /// Has one extent of data for the whole range, or none if no block has data.
  ChunkFragment take_result();

 private:
  [[nodiscard]] OriginCache::BlockKey get_key(std::uint32_t block) const {
    return {origin_, std::uint64_t{chunk_index_} * kBlocksPerChunk + block};
  }
  [[nodiscard]] std::byte* get_output(std::uint32_t block) const {
    return output_.data() + std::size_t{block - range_.first_block} * kBlockBytes;
  }
  /// `data` is null for zeros.
  void set_block(std::uint32_t block, const std::byte* data);
  void release_claims();

  OriginCache& cache_;
  OriginKey origin_;
  ChunkIndex chunk_index_;
  BlockRange range_;
  Buffer output_;
  bool has_data_ = false;
  std::uint32_t missing_count_;
  BlockMask present_;
  BlockMask fetching_;
  /// A subset of `fetching_`.
  BlockMask claimed_;
};

}  // namespace kobalt
