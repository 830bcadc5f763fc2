#pragma once

#include <algorithm>
#include <limits>
#include <vector>

#include "protocol/messages/commit.pb.h"
#include "server/cluster_view.h"
#include "server/disk/disk.h"

namespace kobalt {

// The monitors' archive is stored as the blocks of one of two reserved volumes, the *slots*. A new
// copy goes to the other one, and the disk's record names the complete one.

/// In no map, so repair and deletion never touch it.
inline constexpr PartitionId kArchivePartition = std::numeric_limits<PartitionId>::max();

inline ChunkKey get_archive_key(bool is_second_slot, std::uint64_t offset_bytes) {
  return {std::numeric_limits<VolumeId>::max() - (is_second_slot ? 1 : 2),
          static_cast<ChunkIndex>(offset_bytes / kChunkBytes)};
}

inline bool is_archive_volume(VolumeId volume_id) {
  return volume_id == get_archive_key(false, 0).volume_id ||
         volume_id == get_archive_key(true, 0).volume_id;
}

/// Returns the disk with the latest archive, or else the first. `open_disks` is not empty.
inline Disk& find_archive_disk(const DiskList& open_disks) {
  return **std::ranges::max_element(
      open_disks, {}, [](const Disk* disk) { return disk->get_record().archive().sequence(); });
}

/// Returns the latest state of the monitors that the server has seen, also before a restart.
proto::KnownState get_known_state(const ClusterView& view, const DiskList& open_disks);

/// Leaves out the copy that is being received.
proto::CommitReport build_commit_report(ServerId server_id, const ClusterView& view,
                                        const DiskList& open_disks);

/// Writes `content` after the first `offset_bytes` of a slot, which a crash leaves intact. Fails
/// with kCorrupted if their last block is unreadable.
void append_to_slot(DiskStore& store, bool is_second_slot, std::uint64_t offset_bytes,
                    std::string content, Callback<void> callback);

/// Frees the blocks of a slot, from `first_key` on.
void erase_slot(DiskStore& store, const ChunkKey& first_key, Callback<void> callback);

}  // namespace kobalt
