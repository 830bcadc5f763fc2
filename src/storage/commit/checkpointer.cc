#include "storage/commit/checkpointer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace kobalt::storage {
namespace {

using Phase = CheckpointProgress::Phase;

/// Large enough that the padding of its last log block is negligible.
constexpr std::size_t kUrgentPieceBytes = 64 << 10;
/// The references to this much fit in one log block.
constexpr std::size_t kMaxSpilledPieceBytes = 1 << 20;

void encode_chunk(const Chunk& chunk, DiskFormat format, LogPayload& payload) {
  ChunkRecord record{BlockOrigin::kExisting, {chunk.attributes}, format};
  if (chunk.layers.empty()) {
    encode_record(record, payload);
  }
  for (const Layer& layer : chunk.layers) {
    record.update.layer = layer.make_restoring_update();
    encode_record(record, payload);
  }
  if (chunk.paged_layers) {
    encode_record(PagedLayersRecord{0, chunk.attributes.key, *chunk.paged_layers}, payload);
  }
}

}  // namespace

void Checkpointer::append_piece(LogPayload& payload) {
  const std::size_t commit_bytes = payload.size() + kBlockBytes;
  if (!state_.checkpoint && (is_urgent() || policy_.is_checkpoint_due())) {
    state_.checkpoint = CheckpointProgress{state_.log_end};
    encode_record(OwnerRecord{BlockOrigin::kExisting, state_.owner_size_bytes, state_.owner_blocks},
                  payload);
    logged_status_.reset();
  }
  append_status(payload);
  if (!state_.checkpoint || is_publishing_) {
    return;
  }
  if (const std::size_t spilled_bytes = choose_spilled_bytes(commit_bytes); spilled_bytes > 0) {
    append_spilled_piece(payload, spilled_bytes);
  } else {
    // Twice what the commit would occupy without it, which bounds the log that a checkpoint needs.
    append_records(payload, std::max(2 * commit_bytes, is_urgent() ? kUrgentPieceBytes : 0));
  }
  encode_record(*state_.checkpoint, payload);
}

void Checkpointer::append_status(LogPayload& payload) {
  if (state_.is_version_1()) {
    return;
  }
  // This is the first commit of a checkpoint, or the one that overwrites a dropped commit.
  if (!logged_status_) {
    for (const auto& [key, dropped] : state_.dropped_writes) {
      encode_record(DroppedWritesRecord{key, dropped.partition_id, dropped.writes}, payload);
    }
  }
  if (logged_status_ != state_.status) {
    logged_status_ = state_.status;
    encode_record(state_.status, payload);
  }
}

std::size_t Checkpointer::choose_spilled_bytes(std::size_t commit_bytes) const {
  if (policy_.count_spilled_blocks() == 0) {
    return 0;
  }
  // The last chunk of a piece may exceed its size.
  const std::size_t max_bytes =
      std::min(state_.allocator.get_free_blocks() / 2 * kBlockBytes, kMaxSpilledPieceBytes);
  if (policy_.is_log_low()) {
    return max_bytes;
  }
  // At this pace, the commits take an eighth of the log meanwhile.
  const std::size_t paced_bytes = commit_bytes * 8 * policy_.estimate_checkpoint_bytes() /
                                  state_.superblock.geometry.get_log_bytes();
  return std::min({std::max(paced_bytes, kUrgentPieceBytes),
                   policy_.count_blocks_to_spill() * kBlockBytes, max_bytes});
}

void Checkpointer::append_spilled_piece(LogPayload& payload, std::size_t piece_bytes) {
  LogPayload piece;
  append_records(piece, piece_bytes);
  const Buffer blocks = copy_to_blocks(piece);
  if (blocks.size() / kBlockBytes > state_.allocator.get_free_blocks()) {
    payload.insert(payload.end(), piece.begin(), piece.end());
    return;
  }
  const std::vector<BlockReference> references = pipeline_.write_metadata_blocks(blocks);
  for (const BlockReference& block : references) {
    state_.checkpoint_blocks[BlockAddress{block.address}] = pipeline_.get_open_commit_id();
  }
  encode_record(CheckpointPieceRecord{static_cast<std::uint32_t>(piece.size()), references},
                payload);
}

void Checkpointer::append_records(LogPayload& payload, std::size_t piece_bytes) {
  const std::size_t end_bytes = payload.size() + piece_bytes;
  if (state_.checkpoint->phase == Phase::kChunks) {
    append_chunks(payload, end_bytes);
  }
  if (state_.checkpoint->phase == Phase::kBitmap && payload.size() < end_bytes) {
    append_bitmap(payload, end_bytes);
  }
}

void Checkpointer::handle_durable_commit(CommitId commit_id) {
  if (state_.checkpoint && state_.checkpoint->phase == Phase::kComplete && !is_publishing_) {
    publish_checkpoint(commit_id);
  }
  request_commit_if_urgent();
}

void Checkpointer::request_checkpoint(Callback<void> callback) {
  requests_.push_back({pipeline_.get_open_commit_id(), std::move(callback)});
  if (pipeline_.get_failure()) {
    fail_requests();
  }
  request_commit_if_urgent();
}

void Checkpointer::fail_requests() { complete_requests(pipeline_.get_open_commit_id()); }

void Checkpointer::complete_requests(CommitId start_commit_id) {
  for (; !requests_.empty() && requests_.front().min_start_commit_id <= start_commit_id;
       requests_.pop_front()) {
    pipeline_.wait_for_all_changes(std::move(requests_.front().callback));
  }
}

void Checkpointer::append_chunks(LogPayload& payload, std::size_t end_bytes) {
  CheckpointProgress& progress = *state_.checkpoint;
  progress.phase = Phase::kBitmap;
  state_.chunks.visit_chunks(progress.next_key, [&](const Chunk& chunk) {
    if (payload.size() >= end_bytes) {
      progress.phase = Phase::kChunks;
      progress.next_key = chunk.attributes.key;
      return false;
    }
    encode_chunk(chunk, state_.superblock.format, payload);
    return true;
  });
}

void Checkpointer::append_bitmap(LogPayload& payload, std::size_t end_bytes) {
  CheckpointProgress& progress = *state_.checkpoint;
  const std::uint64_t used_word_count = state_.allocator.get_used_word_count();
  const std::uint64_t first_word = std::min(progress.next_word, used_word_count);
  std::vector<std::uint64_t> words(
      std::min(used_word_count - first_word, (end_bytes - payload.size()) / sizeof(std::uint64_t)));
  for (std::size_t index = 0; index < words.size(); ++index) {
    words[index] = state_.allocator.get_word(first_word + index);
  }

  // Retired blocks and those of checkpoints are allocated in memory and free in the log.
  const BlockRun window{
      state_.superblock.geometry.get_data_address() + first_word * Geometry::kBlocksPerWord,
      words.size() * Geometry::kBlocksPerWord};
  const auto get_bit_in_window = [&](BlockAddress address) {
    return std::clamp(address, window.address, window.get_end_address()) - window.address;
  };
  const auto clear_run = [&](const BlockRun& run) {
    visit_word_masks(get_bit_in_window(run.address), get_bit_in_window(run.get_end_address()),
                     [&](std::uint64_t index, std::uint64_t mask) { words[index] &= ~mask; });
  };
  reclaimer_.visit_retired_runs(clear_run);
  for (auto block = state_.checkpoint_blocks.lower_bound(window.address);
       block != state_.checkpoint_blocks.end() && block->first < window.get_end_address();
       ++block) {
    clear_run({block->first, 1});
  }

  encode_record(BitmapRecord{first_word, words}, payload);
  progress.next_word = first_word + words.size();
  if (progress.next_word == used_word_count) {
    progress.phase = Phase::kComplete;
  }
}

void Checkpointer::publish_checkpoint(CommitId end_commit_id) {
  is_publishing_ = true;
  const auto move_log_start = [start = state_.checkpoint->start,
                               end_commit_id](Superblock& superblock) {
    superblock.log_start = start;
    superblock.checkpoint_end_id = end_commit_id;
  };
  superblock_writer_.update_superblock(move_log_start, [this](Result<void> result) {
    if (!result) {
      pipeline_.fail_store(result.error());
      return;
    }
    const Superblock& superblock = state_.superblock;
    spdlog::debug("checkpoint complete: commit_id={} to {}", superblock.log_start.commit_id,
                  superblock.checkpoint_end_id);
    state_.finish_checkpoint();
    is_publishing_ = false;
    complete_requests(superblock.log_start.commit_id);
    request_commit_if_urgent();
    log_freed_handler_();
  });
}

void Checkpointer::request_commit_if_urgent() {
  if (is_urgent() && !is_publishing_) {
    pipeline_.request_commit();
  }
}

}  // namespace kobalt::storage
