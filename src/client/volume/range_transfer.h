#pragma once

#include "base/byte_range.h"
#include "base/lifetime.h"
#include "client/clone/clone_overlay.h"
#include "client/volume/block_writer.h"
#include "client/volume/burst_allowance.h"
#include "client/volume/link_scheduler.h"

namespace kobalt {

/// Reads and writes ranges of bytes. It splits them at the boundaries of chunks, of partial blocks
/// and of ClusterModel::get_piece_bytes, and passes each large piece through a LinkScheduler.
/// A piece within the volume's BurstAllowance is neither split further nor delayed.
class RangeTransfer {
 public:
  RangeTransfer(CloneOverlay& blocks, BlockWriter& writer, PerDirection<LinkScheduler>& links)
      : blocks_(blocks), writer_(writer), links_(links) {}

  /// `callback` takes a Result<Buffer>. Its type is kept, so that a small read allocates once.
  template <typename Function>
  void read_range(ByteRange range, ReaderId reader_id, Function callback) {
    if (select_read_piece(range) != range) {
      read_pieces(range, reader_id, std::move(callback));
      return;
    }
    read_piece(range, reader_id,
               [range, callback = std::move(callback)](Result<ChunkFragment>&& fragment) mutable {
                 callback(fragment.map([range](ChunkFragment& blocks) {
                   return expand_fragment(std::move(blocks), range.get_blocks())
                       .slice(range.offset_bytes % kBlockBytes, range.size_bytes);
                 }));
               });
  }

  void write_range(ByteRange range, Buffer data, Callback<void> callback);

  /// Returns when a large piece of a read last completed.
  [[nodiscard]] TimePoint get_read_progress_time() const { return read_progress_time_; }

 private:
  [[nodiscard]] TimePoint get_time() const {
    return blocks_.get_attachment().get_loop().get_time();
  }
  [[nodiscard]] ByteRange select_read_piece(ByteRange range) const {
    return limit_piece(range.get_chunk_prefix(), Direction::kRead);
  }
  [[nodiscard]] ByteRange limit_piece(ByteRange piece, Direction direction) const;
  void read_pieces(ByteRange range, ReaderId reader_id, Callback<Buffer> callback);
  void read_piece(ByteRange piece, ReaderId reader_id, Callback<ChunkFragment> callback);
  void write_piece(ByteRange piece, Buffer data, Callback<void> callback);
  /// Calls `start(callback, false)` when the link has room for the piece. If the piece has become
  /// far too large by then, or its cost has changed, calls `start(callback, true)`, which must
  /// submit its range again.
  template <typename T, typename Function>
  void schedule_piece(ByteRange piece, Direction direction, Function start, Callback<T>& callback);

  CloneOverlay& blocks_;
  BlockWriter& writer_;
  PerDirection<LinkScheduler>& links_;
  BurstAllowance allowance_;
  TimePoint read_progress_time_ = TimePoint::min();
  Lifetime lifetime_;
};

}  // namespace kobalt
