#include "client/volume/flattener.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>

#include "base/block_table.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxRunningChunks = 4;
/// The guest's writes to a piece wait while it is copied.
constexpr BlockIndex kPieceBlocks = 64;
constexpr Duration kRetryDelay = std::chrono::seconds(5);
/// After this time, a read of the origin is repeated block by block, without the clone's own. It
/// doubles with each consecutive timeout, so that a slow origin is still copied.
constexpr Duration kOriginReadTimeout = std::chrono::seconds(4);
constexpr int kMaxTimeoutDoublingCount = 4;

/// Returns whether `own` has a version of each block in `piece` for which `origin` has data.
bool has_data_blocks_of(const ChunkFragment& own, const ChunkFragment& origin, BlockRange piece) {
  BlockTable missing_blocks(piece);
  missing_blocks.add_fragment(origin);
  missing_blocks.remove_blocks(own);
  return find_data_ranges(missing_blocks.build_fragment(), kPieceBlocks).empty();
}

}  // namespace

Flattener::Flattener(CloneOverlay& blocks, BlockWriter& writer, std::uint64_t size_bytes)
    : blocks_(blocks),
      writer_(writer),
      admission_(
          blocks.get_attachment().get_loop(),
          {kMaxRunningChunks, blocks.get_attachment().get_chunks().cluster.get_base_round_trip()}),
      chunk_count_(count_chunks(size_bytes)),
      retry_timer_(blocks.get_attachment().get_loop()) {
  start_chunks();
}

void Flattener::stop_copying(Task task) {
  is_stopped_ = true;
  stop_task_ = std::move(task);
  admission_.set_limits({});
  start_chunks();
}

void Flattener::resume_after_failure() {
  if (has_failed()) {
    failure_ = proto::FLATTEN_NO_FAILURE;
    retry_timer_.cancel();
    start_chunks();
  }
}

void Flattener::start_chunks() {
  const bool may_start = !is_stopped_ && !has_failed() && !retry_timer_.is_pending();
  while (may_start && running_count_ < kMaxRunningChunks && !remaining_chunks_.empty()) {
    ++running_count_;
    const ChunkIndex chunk_index = remaining_chunks_.back();
    remaining_chunks_.pop_back();
    blocks_.get_origin().read_blocks(
        {chunk_index, kWholeChunk, ReadContent::kVersionsOnly},
        lifetime_.guard([this, chunk_index](const Result<ChunkFragment>& versions) {
          if (!versions) {
            finish_chunk(chunk_index, forward_error(versions));
          } else if (verification_epoch_) {
            verify_chunk(chunk_index, *versions);
          } else {
            skip_copied_pieces(chunk_index, find_data_ranges(*versions, kPieceBlocks), *versions);
          }
        }));
  }
  if (running_count_ > 0) {
    return;
  }
  if (next_chunk_ == chunk_count_ && remaining_chunks_.empty() && finish_pass()) {
    blocks_.stop_using_origin();
  } else if (may_start) {
    list_next_range();
  } else if (has_failed() && !is_stopped_) {
    blocks_.get_attachment().report_flatten_failure(failure_);
  }
  if (stop_task_) {
    std::exchange(stop_task_, nullptr)();
  }
}

bool Flattener::finish_pass() {
  const ClusterMap& map = blocks_.get_attachment().get_chunks().cluster.get_map();
  if (!blocks_.uses_origin() ||
      (verification_epoch_ && std::ranges::none_of(map.rows, [this](const PartitionRow& row) {
         return row.forced_epoch > *verification_epoch_;
       }))) {
    return true;
  }
  verification_epoch_ = map.epoch;
  next_chunk_ = 0;
  return false;
}

void Flattener::verify_chunk(ChunkIndex chunk_index, ChunkFragment origin_versions) {
  writer_.write_if_absent(chunk_index, kWholeChunk, {},
                          [this, chunk_index, origin_versions = std::move(origin_versions)](
                              const Result<ChunkFragment>& own) {
                            std::vector<BlockRange> pieces =
                                find_data_ranges(origin_versions, kPieceBlocks);
                            std::erase_if(pieces, [&](BlockRange piece) {
                              return own && has_data_blocks_of(*own, origin_versions, piece);
                            });
                            copy_pieces(chunk_index, std::move(pieces));
                          });
}

void Flattener::list_next_range() {
  const ChunkRange range{next_chunk_,
                         next_chunk_ + std::min(chunk_count_ - next_chunk_, kMaxListingChunkCount)};
  ++running_count_;
  blocks_.get_origin().list_chunks(
      range, {}, lifetime_.guard([this, range](const Result<std::vector<ChunkIndex>>& listed) {
        finish_step(listed.map([&](const std::vector<ChunkIndex>& chunk_indexes) {
          next_chunk_ = range.end_chunk;
          remaining_chunks_.assign(chunk_indexes.rbegin(), chunk_indexes.rend());
        }));
      }));
}

void Flattener::skip_copied_pieces(ChunkIndex chunk_index, std::vector<BlockRange> pieces,
                                   ChunkFragment origin_versions) {
  if (!is_limited_ || is_stopped_ || pieces.empty()) {
    copy_pieces(chunk_index, std::move(pieces));
    return;
  }
  const BlockRange piece = pieces.back();
  // Without blocks it only reads the clone's versions, under the same lock as for a copy.
  writer_.write_if_absent(
      chunk_index, piece, {},
      [this, chunk_index, piece, pieces = std::move(pieces),
       origin_versions = std::move(origin_versions)](const Result<ChunkFragment>& own) mutable {
        if (own && has_data_blocks_of(*own, origin_versions, piece)) {
          pieces.pop_back();
          skip_copied_pieces(chunk_index, std::move(pieces), std::move(origin_versions));
        } else {
          copy_pieces(chunk_index, std::move(pieces));
        }
      });
}

void Flattener::copy_pieces(ChunkIndex chunk_index, std::vector<BlockRange> pieces) {
  if (pieces.empty()) {
    finish_chunk(chunk_index, {});
    return;
  }
  const auto size_bytes = static_cast<std::uint32_t>(pieces.back().block_count * kBlockBytes);
  admission_.submit_work({size_bytes}, [this, chunk_index, pieces = std::move(pieces)](
                                           const AdmissionQueue::Ticket& ticket) mutable {
    // kMaxRunningChunks already bounds the depth.
    admission_.finish_work(ticket);
    copy_last_piece(chunk_index, std::move(pieces));
  });
}

void Flattener::copy_last_piece(ChunkIndex chunk_index, std::vector<BlockRange> pieces) {
  if (is_stopped_ || has_failed()) {
    remaining_chunks_.push_back(chunk_index);
    finish_chunk(chunk_index, {});
    return;
  }
  const BlockRange piece = pieces.back();
  pieces.pop_back();
  const ReaderId reader_id = generate_reader_id();
  auto timer = std::make_unique<Timer>(blocks_.get_attachment().get_loop());
  timer->start(
      kOriginReadTimeout * (1 << timeout_doubling_count_),
      lifetime_.guard([this, reader_id] { blocks_.get_origin().cancel_reads(reader_id); }));
  blocks_.get_origin().read_blocks(
      {.chunk_index = chunk_index, .range = piece, .reader_id = reader_id},
      lifetime_.guard([this, chunk_index, piece, pieces = std::move(pieces),
                       timer = std::move(timer)](Result<ChunkFragment> blocks) mutable {
        const bool has_timed_out = !timer->is_pending();
        timer->cancel();
        timeout_doubling_count_ =
            has_timed_out ? std::min(timeout_doubling_count_ + 1, kMaxTimeoutDoublingCount) : 0;
        if (blocks) {
          writer_.write_if_absent(chunk_index, piece, std::move(*blocks),
                                  [this, chunk_index, pieces = std::move(pieces)](
                                      const Result<ChunkFragment>& result) mutable {
                                    result ? copy_pieces(chunk_index, std::move(pieces))
                                           : finish_chunk(chunk_index, forward_error(result));
                                  });
        } else if (has_timed_out || blocks.error().code == ErrorCode::kCorrupted) {
          copy_absent_blocks(chunk_index, piece, std::move(pieces), blocks.error());
        } else {
          finish_chunk(chunk_index, forward_error(blocks));
        }
      }));
}

void Flattener::copy_absent_blocks(ChunkIndex chunk_index, BlockRange piece,
                                   std::vector<BlockRange> pieces, const Error& error) {
  blocks_.get_attachment().get_router().read_blocks(
      {chunk_index, piece, ReadContent::kVersionsOnly},
      lifetime_.guard([this, chunk_index, piece, pieces = std::move(pieces),
                       error](const Result<ChunkFragment>& own) mutable {
        if (!own || (own->extents.empty() && error.code == ErrorCode::kCorrupted)) {
          finish_chunk(chunk_index, tl::unexpected(own ? error : own.error()));
          return;
        }
        BlockTable table(piece);
        table.add_fragment(*own);
        for (std::uint32_t index = piece.first_block; index < piece.get_end_block(); ++index) {
          if (table[index].is_absent()) {
            pieces.push_back({static_cast<BlockIndex>(index), 1});
          }
        }
        copy_pieces(chunk_index, std::move(pieces));
      }));
}

void Flattener::finish_chunk(ChunkIndex chunk_index, const Result<void>& result) {
  if (!result) {
    remaining_chunks_.push_back(chunk_index);
  }
  finish_step(result);
}

void Flattener::finish_step(const Result<void>& result) {
  --running_count_;
  if (!result) {
    const AttachmentState& attachment = blocks_.get_attachment().get_state();
    is_stopped_ |= attachment.is_fenced;
    if (result.error().code == ErrorCode::kNoSpace) {
      failure_ = proto::FLATTEN_NO_SPACE;
    } else if (result.error().code == ErrorCode::kCorrupted) {
      failure_ = proto::FLATTEN_DAMAGED_BLOCK;
    }
    spdlog::warn("flattening of volume '{}' is interrupted: {}", attachment.name,
                 result.error().message);
    retry_timer_.start(kRetryDelay, [this] { start_chunks(); });
  }
  start_chunks();
}

}  // namespace kobalt
