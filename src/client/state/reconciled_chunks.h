#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <cstdint>
#include <vector>

#include "base/chunk_fragment.h"

namespace kobalt {

/// Consecutive chunks of a volume.
struct ChunkRange {
  ChunkIndex first_chunk = 0;
  ChunkIndex end_chunk = 0;

  [[nodiscard]] ChunkIndex get_count() const { return end_chunk - first_chunk; }
};

using BlockMask = std::bitset<kBlocksPerChunk>;

[[nodiscard]] inline BlockMask to_block_mask(BlockRange range) {
  return BlockMask().set() >> (kBlocksPerChunk - range.block_count) << range.first_block;
}

/// Rule R6: which chunks are *reconciled*, so that no interrupted write can change them later. It
/// takes one bit per chunk until every chunk has been reconciled, and no memory per chunk
/// afterwards.
class ReconciledChunks {
 public:
  /// The first `unreconciled_count` chunks may hold interrupted writes of earlier attachments.
  explicit ReconciledChunks(ChunkIndex unreconciled_count)
      : unclean_count_(unreconciled_count), is_unclean_(unreconciled_count, true) {}

  [[nodiscard]] bool is_reconciled(ChunkIndex chunk_index) const {
    return !is_unclean(chunk_index) && !requires_seal(chunk_index);
  }
  [[nodiscard]] bool is_every_chunk_reconciled() const {
    return unclean_count_ == 0 && unsealed_.empty();
  }
  /// Returns whether the chunk is reconciled, but for abandoned writes outside `range`. On full
  /// disks a seal may be impossible, and the other blocks of the chunk must remain readable.
  [[nodiscard]] bool is_readable(ChunkIndex chunk_index, BlockRange range) const {
    return !is_unclean(chunk_index) &&
           (unsealed_.empty() || !has_abandoned_write(chunk_index, range));
  }
  /// Returns whether equal digests no longer suffice, because a write or a seal may still arrive.
  [[nodiscard]] bool requires_seal(ChunkIndex chunk_index) const {
    return !unsealed_.empty() && unsealed_.contains(chunk_index);
  }
  /// Returns whether the chunk's seal waits for an absent member, which may have the only intact
  /// or second copy of a block. Its other blocks can then be read after they have been *rewritten*,
  /// which outranks an interrupted write as a seal would.
  [[nodiscard]] bool allows_rewrites(ChunkIndex chunk_index) const {
    return written_blocks_.contains(chunk_index) && !requires_seal(chunk_index);
  }
  /// Returns whether a member had no room for a merge that precedes the chunk's seal.
  [[nodiscard]] bool has_full_member(ChunkIndex chunk_index) const {
    return chunks_with_full_member_.contains(chunk_index);
  }
  /// Returns whether no quorum has room for the chunk's merge, although every member has replied.
  [[nodiscard]] bool is_unsealable(ChunkIndex chunk_index) const {
    return unsealable_chunks_.contains(chunk_index);
  }
  /// Returns whether the replies of all members may show that no interrupted write changes `range`.
  [[nodiscard]] bool allows_unsealed_reads(ChunkIndex chunk_index, BlockRange range) const {
    return is_unsealable(chunk_index) && !has_abandoned_write(chunk_index, range);
  }
  /// Requires allows_rewrites. Returns the blocks to which a write has begun since that holds.
  [[nodiscard]] const BlockMask& get_written_blocks(ChunkIndex chunk_index) const {
    return written_blocks_.at(chunk_index);
  }
  [[nodiscard]] std::vector<ChunkIndex> list_unreconciled(ChunkRange chunks) const;
  /// A read during which this count changes starts over.
  [[nodiscard]] std::uint64_t get_abandoned_write_count() const { return abandoned_write_count_; }

  [[nodiscard]] bool is_reconciling(ChunkIndex chunk_index) const {
    return !holds_writes_.empty() && holds_writes_.contains(chunk_index);
  }
  /// Returns whether new writes to the chunk must wait without a version.
  [[nodiscard]] bool are_writes_held(ChunkIndex chunk_index) const {
    return is_reconciling(chunk_index) && holds_writes_.at(chunk_index);
  }

  void record_abandoned_write(ChunkIndex chunk_index, BlockRange range);
  void record_blocked_merge(ChunkIndex chunk_index, bool lacks_space = false);
  void record_write(ChunkIndex chunk_index, BlockRange range) {
    if (const auto chunk = written_blocks_.find(chunk_index); chunk != written_blocks_.end()) {
      chunk->second |= to_block_mask(range);
    }
  }
  void record_sent_seal(ChunkIndex chunk_index) {
    unsealed_.try_emplace(chunk_index);
    chunks_with_sent_seal_.insert(chunk_index);
    unsealable_chunks_.erase(chunk_index);
  }
  /// A chunk is never unsealable once a seal has been sent, which may still reach a member.
  void set_unsealable(ChunkIndex chunk_index, bool is_unsealable);
  /// A seal of digests from before such a read could outrank its result.
  void record_unsealed_read(ChunkIndex chunk_index) {
    chunks_with_unsealed_read_.insert(chunk_index);
  }
  /// Returns whether there was such a read since the previous call.
  bool take_unsealed_read(ChunkIndex chunk_index) {
    return chunks_with_unsealed_read_.erase(chunk_index) > 0;
  }
  void mark_reconciled(ChunkIndex chunk_index);

  /// A chunk has at most one reconciliation at a time.
  void start_reconciliation(ChunkIndex chunk_index);
  void set_writes_held(ChunkIndex chunk_index, bool is_held) {
    holds_writes_.at(chunk_index) = is_held;
  }
  void finish_reconciliation(ChunkIndex chunk_index) { holds_writes_.erase(chunk_index); }

 private:
  [[nodiscard]] bool is_unclean(ChunkIndex chunk_index) const {
    // No earlier attachment can have written the chunks that a resize has added.
    return unclean_count_ > 0 && chunk_index < is_unclean_.size() && is_unclean_[chunk_index];
  }
  [[nodiscard]] bool has_abandoned_write(ChunkIndex chunk_index, BlockRange range) const;

  ChunkIndex unclean_count_;
  std::vector<bool> is_unclean_;
  /// The chunks that only a seal reconciles, each with the blocks of its abandoned writes.
  absl::btree_map<ChunkIndex, BlockMask> unsealed_;
  /// Has an entry for each unclean chunk whose merge was blocked.
  absl::btree_map<ChunkIndex, BlockMask> written_blocks_;
  absl::btree_set<ChunkIndex> chunks_with_full_member_;
  absl::btree_set<ChunkIndex> unsealable_chunks_;
  absl::btree_set<ChunkIndex> chunks_with_sent_seal_;
  absl::btree_set<ChunkIndex> chunks_with_unsealed_read_;
  std::uint64_t abandoned_write_count_ = 0;
  /// Has an entry for each reconciliation in progress.
  absl::flat_hash_map<ChunkIndex, bool> holds_writes_;
};

}  // namespace kobalt
