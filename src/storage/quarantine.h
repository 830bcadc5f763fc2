#pragma once

#include <limits>
#include <vector>

#include "storage/disk_store.h"
#include "storage/reserved_volumes.h"

// Keeps the bytes of blocks that scrub has outvoted, because the majority may be the wrong side.
// They are ordinary data of a reserved volume.
namespace kobalt {

/// In no catalog and no map, so repair and garbage collection never touch them.
inline constexpr VolumeId kQuarantineVolumeId = get_volume_id(ReservedVolume::kQuarantine);
inline constexpr PartitionId kQuarantinePartitionId = std::numeric_limits<PartitionId>::max() - 1;

struct QuarantinedBlock {
  ChunkKey key;
  LayerId layer_id = 0;
  std::uint32_t block_index = 0;
  Version version;
  /// One block, or empty if the copy is damaged.
  Buffer data;
  /// A hash of the other fields. Set by read_quarantined_blocks.
  ChunkIndex copy_id = 0;
};

/// Stores a copy of `block` durably, and then calls DiskStore::invalidate_block for the original.
/// Repeating the call stores no second copy.
void quarantine_block(DiskStore& store, QuarantinedBlock block, Callback<void> callback);

/// Returns the first `max_count` copies from `first_copy_id` on, in the order of their ids.
void read_quarantined_blocks(DiskStore& store, std::size_t max_count,
                             Callback<std::vector<QuarantinedBlock>> callback,
                             ChunkIndex first_copy_id = 0);

/// Has no effect if the store lacks the copy.
void delete_quarantined_block(DiskStore& store, ChunkIndex copy_id, Callback<void> callback);

}  // namespace kobalt
