#pragma once

#include <cstdint>
#include <limits>

#include "base/types.h"

// The volumes in which a server keeps data of its own. No catalog has them, and their ids are
// stored.
namespace kobalt {

/// Counts down from the highest volume id, which is unused.
enum class ReservedVolume : std::uint8_t {
  kSecondArchiveSlot = 1,
  kFirstArchiveSlot,
  kQuarantine,
  kFirstDeletionSlot,
  kLastDeletionSlot = kFirstDeletionSlot + 3,
};

constexpr VolumeId get_volume_id(ReservedVolume volume) {
  return std::numeric_limits<VolumeId>::max() - static_cast<VolumeId>(volume);
}

constexpr bool is_reserved_volume(VolumeId volume_id) {
  return volume_id >= get_volume_id(ReservedVolume::kLastDeletionSlot);
}

static_assert(get_volume_id(ReservedVolume::kFirstArchiveSlot) == ~VolumeId{2} &&
                  get_volume_id(ReservedVolume::kQuarantine) == ~VolumeId{3},
              "the disks of earlier releases have these ids");

}  // namespace kobalt
