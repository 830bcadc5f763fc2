#pragma once

#include <memory>
#include <vector>

#include "storage/commit/log_scanner.h"
#include "storage/commit/store_state.h"

namespace kobalt::storage {

/// Applies commits to the state of a store. It does no I/O, and can run on any thread.
class LogReplayer {
 public:
  explicit LogReplayer(std::shared_ptr<StoreState> state) : state_(std::move(state)) {}

  /// Requires that the previous commits are replayed.
  void set_commits(std::vector<LogCommit> commits);
  /// Replays commits until none is left or get_missing_blocks is not empty.
  void replay_commits();

  /// Returns the blocks of a checkpoint's piece in the data area, which supply_piece must pass
  /// before the replay continues.
  [[nodiscard]] std::span<const BlockReference> get_missing_blocks() const {
    return missing_blocks_;
  }
  /// Empty `blocks` skip the piece.
  void supply_piece(ByteSpan blocks);

  /// Returns kCorrupted if any record so far was malformed. The rest of its commit was skipped.
  [[nodiscard]] const Result<void>& get_result() const { return result_; }
  /// Returns the commit that holds StoreState::checkpoint.
  [[nodiscard]] CommitId get_checkpoint_commit_id() const { return checkpoint_commit_id_; }

 private:
  void replay_payload(ByteSpan payload);
  void apply_record(const ChunkRecord& record);
  void apply_record(const ChunkDeletionRecord& record);
  void apply_record(const FreeSpaceRecord& record);
  void apply_record(const BitmapRecord& record);
  void apply_record(const OwnerRecord& record);
  void apply_record(const CheckpointProgress& record);
  void apply_record(const PagedLayersRecord& record);
  void apply_record(const CheckpointPieceRecord& record);
  void apply_record(const DiskStatusRecord& record);
  void apply_record(const DroppedWritesRecord& record);

  [[nodiscard]] CommitId get_commit_id() const { return state_->log_end.commit_id - 1; }

  std::shared_ptr<StoreState> state_;
  std::vector<LogCommit> commits_;
  std::size_t next_commit_index_ = 0;
  std::vector<BlockReference> missing_blocks_;
  LogPayload piece_;
  CommitId checkpoint_commit_id_ = 0;
  Result<void> result_;
};

}  // namespace kobalt::storage
