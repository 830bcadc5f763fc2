#include "client/flattener.h"

#include <spdlog/spdlog.h>

#include "client/origin.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxRunningChunks = 4;
/// The guest's writes to a piece wait while it is copied.
constexpr BlockIndex kPieceBlocks = 64;
constexpr Duration kRetryDelay = std::chrono::seconds(5);

}  // namespace

Flattener::Flattener(Attachment& attachment, BlockWriter& writer, std::uint64_t size_bytes)
    : attachment_(attachment),
      writer_(writer),
      chunk_count_(count_chunks(size_bytes)),
      retry_timer_(attachment.get_loop()) {
  start_chunks();
}

void Flattener::stop_copying(Task task) {
  is_stopped_ = true;
  stop_task_ = std::move(task);
  start_chunks();
}

void Flattener::start_chunks() {
  while (!is_stopped_ && !retry_timer_.is_pending() && running_count_ < kMaxRunningChunks &&
         next_chunk_ < chunk_count_) {
    ++running_count_;
    const ChunkIndex chunk_index = next_chunk_++;
    attachment_.get_origin().read_blocks(
        {chunk_index, kWholeChunk, ReadContent::kVersionsOnly},
        lifetime_.guard([this, chunk_index](const Result<ChunkFragment>& versions) {
          versions ? copy_pieces(chunk_index, find_data_ranges(*versions, kPieceBlocks))
                   : finish_chunk(chunk_index, forward_error(versions));
        }));
  }
  if (running_count_ > 0) {
    return;
  }
  if (next_chunk_ == chunk_count_) {
    attachment_.stop_using_origin();
  }
  if (stop_task_) {
    std::exchange(stop_task_, nullptr)();
  }
}

void Flattener::copy_pieces(ChunkIndex chunk_index, std::vector<BlockRange> pieces) {
  if (pieces.empty() || is_stopped_) {
    next_chunk_ = pieces.empty() ? next_chunk_ : std::min(next_chunk_, chunk_index);
    finish_chunk(chunk_index, {});
    return;
  }
  const BlockRange piece = pieces.back();
  pieces.pop_back();
  auto copy_remaining_pieces = [this, chunk_index,
                                pieces = std::move(pieces)](const Result<void>& result) mutable {
    result ? copy_pieces(chunk_index, std::move(pieces)) : finish_chunk(chunk_index, result);
  };
  attachment_.get_origin().read_blocks(
      {chunk_index, piece},
      lifetime_.guard([this, chunk_index, piece,
                       copy_remaining_pieces =
                           std::move(copy_remaining_pieces)](Result<ChunkFragment> blocks) mutable {
        blocks ? writer_.write_if_absent(chunk_index, piece, std::move(*blocks),
                                         std::move(copy_remaining_pieces))
               : copy_remaining_pieces(forward_error(blocks));
      }));
}

void Flattener::finish_chunk(ChunkIndex chunk_index, const Result<void>& result) {
  --running_count_;
  if (!result) {
    next_chunk_ = std::min(next_chunk_, chunk_index);
    is_stopped_ |= attachment_.is_fenced();
    spdlog::warn("flattening of volume '{}' is interrupted: {}", attachment_.get_name(),
                 result.error().message);
    retry_timer_.start(kRetryDelay, [this] { start_chunks(); });
  }
  start_chunks();
}

}  // namespace kobalt
