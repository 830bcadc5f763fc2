#pragma once

#include "admin/volume_access.h"
#include "transfer/content_id.h"

namespace kobalt {

// The catalog caches the content ids of snapshots. A missing entry costs only time.

/// Must be created before the workflow reads data or lists snapshots, so that the monitors can
/// disregard its ids if data is lost or repaired meanwhile.
class ContentIdRecorder {
 public:
  explicit ContentIdRecorder(Session& session);

  /// Ignores a failure, as with a gateway's credential or before an upgrade is finalized.
  void cache_id(const VolumeReference& snapshot, ContentId id) const;

 private:
  Session& session_;
  std::uint64_t read_sequence_;
};

/// Returns the content id of `attached`, the workflow's attachment of `target`, which is `volume`
/// or one of its `snapshots`. If an earlier snapshot has a cached id, reads only the changes since.
Result<ContentId> obtain_content_id(VolumeAccess& access, const VolumeReference& volume,
                                    const proto::SnapshotList& snapshots,
                                    const VolumeReference& target, Volume& attached);

/// Attaches the changes from the snapshot `base` to `target`, a later snapshot or the volume that
/// the workflow holds, and runs `work`.
Result<void> use_changes(VolumeAccess& access, const proto::SnapshotInfo& base,
                         const VolumeReference& target, VolumeAccess::Work work);

}  // namespace kobalt
