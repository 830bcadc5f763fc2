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

const proto::SnapshotRecord* find_origin_snapshot(const proto::VolumeRecord& parent,
                                                  const proto::Origin& origin);

/// Sets the present names. A record stores those from its creation, and only the ids identify.
void resolve_origin_names(const ChangeDraft& draft,
                          google::protobuf::RepeatedPtrField<proto::Origin>& origins);

/// Updates the names in the records of the clones of `parent`, which a leader without
/// Feature::kResolvedOriginNames shows. Does nothing once that is enabled.
void rename_origins(ChangeDraft& draft, const proto::VolumeRecord& parent);

}  // namespace kobalt
