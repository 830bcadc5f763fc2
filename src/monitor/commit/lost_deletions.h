#pragma once

#include <absl/container/btree_map.h>

#include <limits>

#include "monitor/catalog/lease_table.h"
#include "monitor/state/change_draft.h"

namespace kobalt {

/// The tombstones and layer maps that servers have applied, and that a recovered state may lack.
/// The data of those volumes and snapshots is gone, so their records must go too.
class LostDeletions {
 public:
  enum class Scope : std::uint8_t {
    /// The state is an archive, on which nothing has run yet.
    kArchive,
    /// A volume that has had a command since its acceptance may have new data, so it loses only
    /// snapshots from before the recovery.
    kRecoveredState,
  };

  void add_entry(const proto::GenerationEntry& entry);

  /// Edits at most `max_volume_count` volumes and their origins, and returns how many. A repetition
  /// on the result edits none of them again.
  std::size_t repeat_deletions(
      ChangeDraft& draft, LeaseTable& leases, Scope scope,
      std::size_t max_volume_count = std::numeric_limits<std::size_t>::max()) const;

 private:
  [[nodiscard]] bool has_hidden_volume(VolumeId volume_id) const;
  /// Returns whether a server cannot read the snapshot with `layers` any more.
  [[nodiscard]] bool has_deleted_snapshot(VolumeId volume_id, const proto::LayerSet& layers) const;
  [[nodiscard]] bool has_deleted_origin(const proto::VolumeRecord& volume) const;
  /// Returns whether there was one.
  bool remove_deleted_snapshots(proto::VolumeRecord& volume, bool is_origin_deleted) const;
  /// Hides the deleted snapshots that have clones. Returns whether there was one.
  bool hide_deleted_origins(ChangeDraft& draft, proto::VolumeRecord& volume) const;
  /// Returns whether it has edited the volume.
  bool repeat_volume_deletions(ChangeDraft& draft, LeaseTable& leases, Scope scope,
                               proto::VolumeRecord volume) const;

  GenerationTable tombstones_;
  /// By volume id and revision.
  absl::btree_map<VolumeId, absl::btree_map<std::uint64_t, proto::LayerMap>> layer_maps_;
};

}  // namespace kobalt
