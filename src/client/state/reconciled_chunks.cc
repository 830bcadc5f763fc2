#include "client/state/reconciled_chunks.h"

namespace kobalt {

std::vector<ChunkIndex> ReconciledChunks::list_unreconciled(ChunkRange chunks) const {
  std::vector<ChunkIndex> chunk_indexes;
  for (ChunkIndex chunk_index = chunks.first_chunk; chunk_index < chunks.end_chunk; ++chunk_index) {
    if (!is_reconciled(chunk_index)) {
      chunk_indexes.push_back(chunk_index);
    }
  }
  return chunk_indexes;
}

bool ReconciledChunks::has_abandoned_write(ChunkIndex chunk_index, BlockRange range) const {
  const auto position = unsealed_.find(chunk_index);
  return position != unsealed_.end() && (position->second & to_block_mask(range)).any();
}

void ReconciledChunks::record_abandoned_write(ChunkIndex chunk_index, BlockRange range) {
  unsealed_[chunk_index] |= to_block_mask(range);
  ++abandoned_write_count_;
}

void ReconciledChunks::record_blocked_merge(ChunkIndex chunk_index, bool lacks_space) {
  if (is_unclean(chunk_index)) {
    written_blocks_.try_emplace(chunk_index);
    if (lacks_space) {
      chunks_with_full_member_.insert(chunk_index);
    }
  }
}

void ReconciledChunks::set_unsealable(ChunkIndex chunk_index, bool is_unsealable) {
  if (is_unsealable && is_unclean(chunk_index) && !chunks_with_sent_seal_.contains(chunk_index)) {
    unsealable_chunks_.insert(chunk_index);
  } else {
    unsealable_chunks_.erase(chunk_index);
  }
}

void ReconciledChunks::mark_reconciled(ChunkIndex chunk_index) {
  unsealable_chunks_.erase(chunk_index);
  chunks_with_sent_seal_.erase(chunk_index);
  chunks_with_unsealed_read_.erase(chunk_index);
  written_blocks_.erase(chunk_index);
  chunks_with_full_member_.erase(chunk_index);
  unsealed_.erase(chunk_index);
  if (is_unclean(chunk_index)) {
    is_unclean_[chunk_index] = false;
    if (--unclean_count_ == 0) {
      is_unclean_ = std::vector<bool>();
    }
  }
}

void ReconciledChunks::start_reconciliation(ChunkIndex chunk_index) {
  const bool is_first = holds_writes_.try_emplace(chunk_index, false).second;
  KOBALT_CHECK(is_first);
}

}  // namespace kobalt
