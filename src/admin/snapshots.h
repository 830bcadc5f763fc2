#pragma once

#include <string>

#include "admin/session.h"
#include "admin/volume_access.h"

namespace kobalt {

// `snapshot_name` is VOLUME@SNAPSHOT.

/// Creates the snapshot and waits until it is ready.
Result<void> create_snapshot(Session& session, const std::string& snapshot_name);
/// The same, as a step of a workflow that has a VolumeAccess. Returns `snapshot` with its ids.
Result<VolumeReference> create_snapshot(VolumeAccess& access, const VolumeReference& snapshot);

/// Like create_snapshot, but if the snapshot exists, only waits until it is ready.
Result<void> ensure_snapshot(Session& session, const std::string& snapshot_name);

/// With `is_deferred`, a snapshot that has clones is hidden until the last one is gone.
Result<void> delete_snapshot(Session& session, const VolumeReference& snapshot,
                             bool is_deferred = false);

/// Returns the snapshots from the oldest to the latest.
Result<proto::SnapshotList> list_snapshots(Session& session, const VolumeReference& volume);

/// The same, with `exclusive_bytes` unless some data has no running replica.
Result<proto::SnapshotList> list_snapshots_with_usage(Session& session,
                                                      const VolumeReference& volume);

/// Returns when the volume has no pending snapshot.
Result<void> wait_for_snapshots(VolumeAccess& access, const VolumeReference& volume);

/// Makes the snapshot ready if it is a pending kImportMarker. No guest can do that, because the
/// marker prevents its attachment.
Result<void> complete_import_marker(Session& session, const std::string& snapshot_name);

/// `name` lacks the volume's name. Returns null if there is no such snapshot.
const proto::SnapshotInfo* find_snapshot(const proto::SnapshotList& snapshots,
                                         const std::string& name);

/// Replaces the content of a detached volume with that of its snapshot.
Result<void> roll_back_volume(Session& session, const std::string& snapshot_name);

/// `source_name` is VOLUME@SNAPSHOT, or VOLUME for that volume's present content.
Result<void> clone_snapshot(Session& session, const std::string& source_name,
                            const std::string& clone_name);

/// Like clone_snapshot, but succeeds if `clone_name` exists with this origin.
Result<void> ensure_clone(Session& session, const std::string& source_name,
                          const std::string& clone_name);

/// Returns when the clone no longer depends on its origin.
Result<void> flatten_volume(Session& session, const std::string& clone_name);

}  // namespace kobalt
