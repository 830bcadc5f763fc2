#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <vector>

#include "base/byte_range.h"
#include "client/clone/clone_overlay.h"

namespace kobalt {

/// Writes the pieces that ByteRange::get_write_prefix produces. Part of a block is read, modified
/// and written under a lock on the block. The read waits for earlier whole-block writes, and later
/// ones go through the lock: otherwise the stale remainder of the block would overwrite them.
///
/// All writes to a locked block that arrive during one read or write of it share the next write. So
/// none takes more than three round trips, however many others contend for its blocks.
///
/// An operation on several blocks is split at the locks that it meets, because an instant without
/// any lock in its range may never come. Reserving the range instead would let one stalled block
/// stall the writes to all others.
class BlockWriter {
 public:
  explicit BlockWriter(CloneOverlay& blocks) : blocks_(blocks) {}

  /// Empty `data` writes zeros.
  void write_piece(ByteRange piece, Buffer data, Callback<void> callback);

  /// Writes those data blocks of `blocks`, which lie in `range`, that the volume has never written.
  /// Returns the versions of the blocks that the volume had in `range` before.
  void write_if_absent(ChunkIndex chunk_index, BlockRange range, ChunkFragment blocks,
                       Callback<ChunkFragment> callback);

 private:
  /// Covers at most one block.
  struct QueuedWrite {
    ByteRange piece;
    Buffer data;
    Callback<void> callback;
  };

  struct Lock {
    ByteRange blocks;
    /// False for a lock of write_if_absent.
    bool accepts_writes = false;
    std::vector<QueuedWrite> writes;
    std::vector<Task> waiters;
  };

  /// Returns a lock on one of `blocks`, or null.
  Lock* find_lock(ByteRange blocks);
  void release_lock(ByteRange blocks);
  /// Returns ascending parts of `blocks`, each of which is either free or within one lock.
  [[nodiscard]] std::vector<BlockRange> split_at_locks(ByteRange blocks) const;
  void write_parts_if_absent(ChunkIndex chunk_index, const std::vector<BlockRange>& parts,
                             const ChunkFragment& blocks, Callback<ChunkFragment> callback);
  void write_data_extents(ChunkIndex chunk_index, const ChunkFragment& blocks,
                          Callback<void> callback);
  /// Writes `block` of `piece` separately from the blocks before and after it.
  void split_write(ByteRange piece, const Buffer& data, ByteRange block, Callback<void> callback);
  void handle_block_read(ByteRange block, const Result<ChunkFragment>& previous);
  /// Applies the queued writes to `content`, which is empty for zeros, and writes the result.
  void modify_block(ByteRange block, Buffer content);

  CloneOverlay& blocks_;
  /// By offset. Disjoint.
  absl::btree_map<std::uint64_t, Lock> locks_;
};

}  // namespace kobalt
