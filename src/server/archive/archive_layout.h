#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <limits>
#include <vector>

#include "protocol/messages/commit.pb.h"
#include "server/cluster_view.h"
#include "server/disk/disk.h"
#include "storage/reserved_volumes.h"

namespace kobalt {

// The monitors' archive is stored as the blocks of one of two reserved volumes, the *slots*. A new
// copy goes to the other one, and the disk's record names the complete one.

/// In no map, so repair and deletion never touch it.
inline constexpr PartitionId kArchivePartition = std::numeric_limits<PartitionId>::max();

/// The slots of the DeletionLog.
inline constexpr int kDeletionSlotCount = 4;

constexpr VolumeId get_archive_slot(bool is_second_slot) {
  return get_volume_id(is_second_slot ? ReservedVolume::kSecondArchiveSlot
                                      : ReservedVolume::kFirstArchiveSlot);
}

constexpr VolumeId get_deletion_slot(std::uint32_t index) {
  return get_volume_id(ReservedVolume::kFirstDeletionSlot) - index;
}

static_assert(get_deletion_slot(kDeletionSlotCount - 1) ==
              get_volume_id(ReservedVolume::kLastDeletionSlot));

inline ChunkKey get_slot_key(VolumeId slot, std::uint64_t offset_bytes) {
  return {slot, static_cast<ChunkIndex>(offset_bytes / kChunkBytes)};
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
void append_to_slot(DiskStore& store, VolumeId slot, std::uint64_t offset_bytes,
                    std::string content, Callback<void> callback);

/// Fills a range of a slot with zeros, so that writing it needs no further space. `offset_bytes` is
/// a multiple of the block size. Fails with kNoSpace where a guest's write would.
void preallocate_slot(DiskStore& store, VolumeId slot, std::uint64_t offset_bytes,
                      std::uint64_t size_bytes, Callback<void> callback);

/// Returns the piece at `offset_bytes`, a multiple of kArchivePieceBytes, of a slot that has
/// `slot_bytes`. Fails with kCorrupted if a block is unreadable.
void read_slot_piece(DiskStore& store, VolumeId slot, std::uint64_t offset_bytes,
                     std::uint64_t slot_bytes, Callback<std::string> callback);

/// Returns the slots that have lost an index page. No peer can restore that, and the store frees no
/// leaked block until such a slot is erased.
absl::btree_set<VolumeId> list_damaged_slots(const DiskStore& store);

/// Frees the blocks of a slot, from `first_key` on.
void erase_slot(DiskStore& store, const ChunkKey& first_key, Callback<void> callback);

}  // namespace kobalt
