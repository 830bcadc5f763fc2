#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "storage/format/log_record.h"
#include "storage/format/superblock.h"
#include "storage/index/chunk_table.h"
#include "storage/space/space_allocator.h"

namespace kobalt::storage {

struct DroppedWrites {
  PartitionId partition_id = 0;
  std::vector<DroppedWrite> writes;
};

/// All that recovery rebuilds from the disk. In an open store it includes the mutations that are
/// not durable yet.
struct StoreState {
  StoreState(const Superblock& initial_superblock, const StoreOptions& options);

  /// Follows a change of StoreOptions::index_cache_bytes.
  void set_cache_size(std::uint64_t index_cache_bytes);

  /// What both copies on the disk hold.
  Superblock superblock;
  /// Where the next commit goes.
  LogPoint log_end;
  /// That of the last durable commit.
  LogPosition log_position = 0;
  /// See DiskStore::set_position_observer.
  std::function<void(LogPosition)> position_observer;
  ChunkTable chunks;
  SpaceAllocator allocator;
  /// The checkpoint that has started and that the superblock does not name yet.
  std::optional<CheckpointProgress> checkpoint;
  /// The blocks of the data area that hold pieces of that checkpoint or the previous one, with the
  /// commits that wrote them. They are allocated, but no bitmap in the log says so.
  absl::btree_map<BlockAddress, CommitId> checkpoint_blocks;
  /// How many of them belong to the previous one.
  std::uint64_t published_block_count = 0;
  DiskStatusRecord status;
  /// See DiskStore::has_dropped_writes.
  absl::btree_map<ChunkKey, DroppedWrites> dropped_writes;
  /// See DiskStore::get_dropped_position.
  LogPosition dropped_position = 0;
  /// During a pass of LeakCollector, the blocks that it must not free.
  std::optional<SpaceAllocator> marked_blocks;
  /// If set, changes take effect only in memory.
  bool is_read_only = false;

  std::string owner_record;
  /// The logged location of the owner record, which lags `owner_record` while a write is queued.
  std::vector<BlockReference> owner_blocks;
  std::uint32_t owner_size_bytes = 0;

  /// Frees the blocks of earlier checkpoints, now that the superblock names `checkpoint`.
  void finish_checkpoint();
  /// Excludes the tail in format version 2, unless the rest of a migrating disk has no room for it.
  void exclude_tail_if_possible();

  [[nodiscard]] bool is_version_1() const { return superblock.format == DiskFormat::kVersion1; }
  [[nodiscard]] std::uint64_t get_live_log_bytes() const {
    return (log_end.offset - superblock.log_start.offset) * kBlockBytes;
  }
};

}  // namespace kobalt::storage
