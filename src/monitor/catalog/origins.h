#pragma once

#include "monitor/state/change_draft.h"

namespace kobalt {

// The snapshots that clones read, and their names. See also hidden_origins.h.

/// Appends a suffix that no valid name has.
std::string format_hidden_name(const std::string& name, std::uint64_t id);

/// The snapshot's new name starts with `name`. The caller has checked Feature::kHiddenOrigins.
void hide_snapshot(proto::SnapshotRecord& snapshot, const std::string& name);

/// Also finds a hidden snapshot. Returns null if `parent` lacks it.
proto::SnapshotRecord* find_origin_snapshot(proto::VolumeRecord& parent,
                                            const proto::Origin& origin);

/// Updates the names by which the clones of `parent` show their origins.
void rename_origins(ChangeDraft& draft, proto::VolumeRecord& parent);

}  // namespace kobalt
