#include "client/chunk_opener.h"

#include "base/mutation.h"
#include "client/attachment.h"

namespace kobalt {
namespace {

std::bitset<kBlocksPerChunk> to_block_mask(BlockRange range) {
  return std::bitset<kBlocksPerChunk>().set() >> (kBlocksPerChunk - range.block_count)
                                                     << range.first_block;
}

}  // namespace

ChunkOpener::ChunkOpener(Attachment& attachment, ChunkIndex chunk_count, bool is_clean)
    : attachment_(attachment),
      unopened_count_(is_clean ? 0 : chunk_count),
      is_unopened_(unopened_count_, true) {}

bool ChunkOpener::is_readable(ChunkIndex chunk_index, BlockRange range) const {
  const auto position = unsealed_.find(chunk_index);
  return was_opened(chunk_index) &&
         (position == unsealed_.end() || (position->second & to_block_mask(range)).none());
}

void ChunkOpener::open_chunk(ChunkIndex chunk_index) {
  if (openings_.try_emplace(chunk_index).second) {
    comparisons_.erase(chunk_index);
    handle_write_decision(chunk_index);
  }
}

void ChunkOpener::close_chunk(ChunkIndex chunk_index, BlockRange range) {
  if (is_mutated("r6_stay_open_after_abandon")) {
    return;
  }
  unsealed_[chunk_index] |= to_block_mask(range);
  ++close_count_;
  attachment_.get_lease().get_replicas().forget_chunk(chunk_index);
  attachment_.get_sweep().start_sweep();
}

bool ChunkOpener::admit_write(ChunkIndex chunk_index) {
  if (is_every_chunk_open()) {
    return true;
  }
  comparisons_.erase(chunk_index);
  return !openings_.contains(chunk_index) || is_mutated("r6_write_during_open");
}

void ChunkOpener::handle_write_decision(ChunkIndex chunk_index) {
  const auto position = openings_.find(chunk_index);
  if (position == openings_.end() || position->second ||
      (attachment_.get_chunks().has_unacknowledged_write(chunk_index) &&
       !is_mutated("r6_seal_over_pending_write"))) {
    return;
  }
  position->second = std::make_unique<ChunkOpening>(
      attachment_, chunk_index, unsealed_.contains(chunk_index),
      [this, chunk_index](const Result<void>& result) { finish_opening(chunk_index, result); });
}

bool ChunkOpener::start_comparison(ChunkIndex chunk_index) {
  return !openings_.contains(chunk_index) && !unsealed_.contains(chunk_index) &&
         !attachment_.get_chunks().has_unacknowledged_write(chunk_index) &&
         comparisons_.insert(chunk_index).second;
}

void ChunkOpener::finish_comparison(ChunkIndex chunk_index, bool is_unanimous) {
  if (comparisons_.erase(chunk_index) > 0 && is_unanimous) {
    mark_open(chunk_index);
  }
}

void ChunkOpener::finish_opening(ChunkIndex chunk_index, const Result<void>& result) {
  openings_.erase(chunk_index);
  if (result) {
    mark_open(chunk_index);
  } else {
    unsealed_.try_emplace(chunk_index);
  }
  attachment_.resume_operations(chunk_index, result);
}

void ChunkOpener::mark_open(ChunkIndex chunk_index) {
  unsealed_.erase(chunk_index);
  if (!was_opened(chunk_index)) {
    is_unopened_[chunk_index] = false;
    if (--unopened_count_ == 0) {
      is_unopened_ = std::vector<bool>();
    }
  }
}

}  // namespace kobalt
