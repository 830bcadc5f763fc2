#include "client/volume/range_transfer.h"

#include "client/volume/range_splitter.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxConcurrentPieceCount = 32;
/// A waiting piece is split again if it exceeds the present size of pieces this many times.
constexpr std::uint64_t kMaxOversizeFactor = 2;

}  // namespace

template <typename T, typename Function>
void RangeTransfer::schedule_piece(ByteRange piece, Direction direction, Function start,
                                   Callback<T>& callback) {
  if (piece.size_bytes < kLargeRequestBytes) {
    start(std::move(callback), false);
    return;
  }
  const TimePoint now = get_time();
  const bool is_covered = allowance_.covers_transfer(piece.size_bytes, now);
  allowance_.start_transfer(piece.size_bytes, now);
  auto finish = [this, direction, callback = std::move(callback)](Result<T> result) mutable {
    allowance_.finish_transfer(get_time());
    if (direction == Direction::kRead) {
      read_progress_time_ = get_time();
    }
    callback(std::move(result));
  };
  if (is_covered) {
    start(std::move(finish), false);
    return;
  }
  const ChunkStates& chunks = blocks_.get_attachment().get_chunks();
  const std::uint32_t copy_count = chunks.cluster.get_copy_count(direction, now);
  LinkScheduler& link = links_[direction];
  link.submit_transfer(
      chunks.attachment.volume_id, piece.size_bytes * copy_count, lifetime_,
      [=, this, &link, &cluster = chunks.cluster, start = std::move(start),
       finish = std::move(finish)](LinkScheduler::Ticket ticket) mutable {
        if (piece.size_bytes > kMaxOversizeFactor * limit_piece(piece, direction).size_bytes ||
            copy_count != cluster.get_copy_count(direction, get_time())) {
          start(std::move(finish), true);
          return false;
        }
        start(
            [&link, ticket, finish = std::move(finish)](Result<T> result) mutable {
              link.finish_transfer(ticket);
              finish(std::move(result));
            },
            false);
        return true;
      });
}

ByteRange RangeTransfer::limit_piece(ByteRange piece, Direction direction) const {
  if (piece.size_bytes <= kLargeRequestBytes ||
      allowance_.covers_transfer(piece.size_bytes, get_time())) {
    return piece;
  }
  const ChunkStates& chunks = blocks_.get_attachment().get_chunks();
  const std::uint32_t max_bytes = chunks.cluster.get_piece_bytes(
      chunks.locate_chunk(piece.get_chunk_index()), direction, get_time());
  return {piece.offset_bytes, std::min<std::uint64_t>(piece.size_bytes, max_bytes)};
}

void RangeTransfer::read_pieces(ByteRange range, ReaderId reader_id, Callback<Buffer> callback) {
  const ByteRange blocks = range.align_to_blocks();
  const Buffer output = Buffer::allocate(blocks.size_bytes);
  process_pieces(
      blocks, std::bind_front(&RangeTransfer::select_read_piece, this), kMaxConcurrentPieceCount,
      [this, blocks, output, reader_id](ByteRange piece, Callback<void> piece_callback) {
        read_piece(
            piece, reader_id,
            [piece, piece_callback = std::move(piece_callback),
             target = output.slice(piece.offset_bytes - blocks.offset_bytes, piece.size_bytes)](
                const Result<ChunkFragment>& fragment) mutable {
              piece_callback(fragment.map([&](const ChunkFragment& content) {
                copy_fragment(content, piece.get_blocks(), target.get_span());
              }));
            });
      },
      [data = output.slice(range.offset_bytes % kBlockBytes, range.size_bytes),
       callback = std::move(callback)](const Result<void>& result) mutable {
        callback(result.map([&] { return data; }));
      });
}

void RangeTransfer::read_piece(ByteRange piece, ReaderId reader_id,
                               Callback<ChunkFragment> callback) {
  schedule_piece(
      piece, Direction::kRead,
      [this, piece, reader_id](Callback<ChunkFragment>&& finish, bool should_split) {
        if (!should_split) {
          blocks_.read_blocks({.chunk_index = piece.get_chunk_index(),
                               .range = piece.get_blocks(),
                               .reader_id = reader_id},
                              std::move(finish));
          return;
        }
        read_pieces(piece.align_to_blocks(), reader_id,
                    [piece, finish = std::move(finish)](const Result<Buffer>& result) mutable {
                      finish(result.map([piece](const Buffer& data) {
                        return ChunkFragment{.extents = {{piece.get_blocks(), BlockContent::kData}},
                                             .data = data};
                      }));
                    });
      },
      callback);
}

void RangeTransfer::write_range(ByteRange range, Buffer data, Callback<void> callback) {
  const auto select_piece = [this](ByteRange remaining) {
    return limit_piece(remaining.get_write_prefix(), Direction::kWrite);
  };
  if (select_piece(range) == range) {
    write_piece(range, std::move(data), std::move(callback));
    return;
  }
  process_pieces(
      range, select_piece, kMaxConcurrentPieceCount,
      [this, range, data = std::move(data)](ByteRange piece, Callback<void> piece_callback) {
        write_piece(piece, data.slice(piece.offset_bytes - range.offset_bytes, piece.size_bytes),
                    std::move(piece_callback));
      },
      std::move(callback));
}

void RangeTransfer::write_piece(ByteRange piece, Buffer data, Callback<void> callback) {
  schedule_piece(
      piece, Direction::kWrite,
      [this, piece, data = std::move(data)](Callback<void>&& finish, bool should_split) mutable {
        should_split ? write_range(piece, std::move(data), std::move(finish))
                     : writer_.write_piece(piece, std::move(data), std::move(finish));
      },
      callback);
}

}  // namespace kobalt
