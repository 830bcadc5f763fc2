#pragma once

#include <optional>

#include "client/clone/clone_overlay.h"
#include "client/volume/admission_queue.h"
#include "client/volume/block_writer.h"

namespace kobalt {

/// Copies into a clone the blocks that it still reads from its origin, as ordinary writes, while
/// the guest keeps using it. It visits only the chunks that the origin lists (rule R12).
/// A full cluster or a damaged block is a *failure*, which stops it and goes to the monitors.
///
/// A loss can take copies that were acknowledged. So a second pass compares only versions, and
/// copies what is missing. It is repeated if a loss is accepted meanwhile.
class Flattener {
 public:
  Flattener(CloneOverlay& blocks, BlockWriter& writer, std::uint64_t size_bytes);

  /// Starts no further copy, and runs `task`, possibly at once, when no write of it is pending.
  /// It replaces the `task` of an earlier call, and may be null.
  void stop_copying(Task task);
  void resume_after_failure();
  /// The copies have a budget of their own, so that no request of the guest waits behind them.
  void set_limits(const proto::VolumeLimits& limits) {
    if (!is_stopped_) {
      admission_.set_limits(limits);
      is_limited_ = limits.iops() != 0 || limits.bytes_per_second() != 0;
    }
  }
  [[nodiscard]] bool is_copying() const { return running_count_ > 0; }

 private:
  [[nodiscard]] bool has_failed() const { return failure_ != proto::FLATTEN_NO_FAILURE; }
  void start_chunks();
  /// Returns whether the pass that has just ended is the last one, and otherwise begins the next.
  bool finish_pass();
  void list_next_range();
  /// Calls copy_pieces for the pieces in which the clone lacks a data block of `origin_versions`.
  void verify_chunk(ChunkIndex chunk_index, ChunkFragment origin_versions);
  /// Calls copy_pieces. Under a rate limit, it first drops the last `pieces` in which the clone has
  /// every data block of `origin_versions`, so an earlier holder's copies are not charged again.
  void skip_copied_pieces(ChunkIndex chunk_index, std::vector<BlockRange> pieces,
                          ChunkFragment origin_versions);
  void copy_pieces(ChunkIndex chunk_index, std::vector<BlockRange> pieces);
  void copy_last_piece(ChunkIndex chunk_index, std::vector<BlockRange> pieces);
  /// Continues after the origin's `piece` failed or timed out with `error`, without the blocks that
  /// the clone has overwritten, among which may be the damaged one.
  void copy_absent_blocks(ChunkIndex chunk_index, BlockRange piece, std::vector<BlockRange> pieces,
                          const Error& error);
  void finish_chunk(ChunkIndex chunk_index, const Result<void>& result);
  void finish_step(const Result<void>& result);

  CloneOverlay& blocks_;
  BlockWriter& writer_;
  AdmissionQueue admission_;
  ChunkIndex chunk_count_;
  /// The first chunk that no listing has covered.
  ChunkIndex next_chunk_ = 0;
  /// The listed chunks that are not copied yet.
  std::vector<ChunkIndex> remaining_chunks_;
  /// The map's epoch when the present verification began. Empty during the first pass.
  std::optional<Epoch> verification_epoch_;
  std::size_t running_count_ = 0;
  int timeout_doubling_count_ = 0;
  bool is_stopped_ = false;
  bool is_limited_ = false;
  proto::FlattenFailure failure_ = proto::FLATTEN_NO_FAILURE;
  Task stop_task_;
  Timer retry_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
