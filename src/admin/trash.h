#pragma once

#include <string>

#include "admin/volumes.h"

namespace kobalt {

inline constexpr Duration kDefaultRetention = std::chrono::hours(24);

/// Moves a detached volume and its snapshots to the trash, which frees its name. It is purged once
/// `retention` has passed and it has no clone.
Result<proto::VolumeInfo> trash_volume(Session& session, const std::string& name,
                                       Duration retention);

/// Without an id, `trashed` selects the volume of that name which was trashed last.
Result<proto::VolumeInfo> fetch_trashed_volume(Session& session, const VolumeReference& trashed);

/// Restores the volume that fetch_trashed_volume selects. With an empty `new_name` it keeps its
/// name.
Result<proto::VolumeInfo> restore_volume(Session& session, const VolumeReference& trashed,
                                         const std::string& new_name);

/// Deletes a volume in the trash at once. `trashed` needs an id if several have its name.
Result<void> purge_volume(Session& session, const VolumeReference& trashed);

/// Calls `visitor` for every volume in the trash, with its `used_bytes`, in the order of the names.
/// Includes the hidden volumes.
Result<void> visit_trash(Session& session, VolumeVisitor visitor);

}  // namespace kobalt
