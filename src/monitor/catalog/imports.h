#pragma once

#include "monitor/catalog/volume_record.h"
#include "protocol/messages/import.pb.h"

namespace kobalt {

// An import's writes become visible to other clients only through its commit. An import into an
// existing volume writes to a layer of its own, which is discarded if its attachment ends first. A
// volume that is created for an import is unusable until the commit.

/// Starts the import's layer. The holder must not write while `has_pending_snapshot` is set.
Result<proto::VolumeInfo> begin_import(ChangeDraft& draft, const proto::ImportRequest& request);

/// Also takes the request's snapshots. The reply has the `snapshot_id` of the result.
Result<proto::VolumeInfo> commit_import(ChangeDraft& draft, const proto::ImportRequest& request);

/// Returns `volume` to its content from before an uncommitted import, if there is one. It must be
/// called whenever an attachment ends. The caller puts `volume` into the draft.
void abort_import(ChangeDraft& draft, proto::VolumeRecord& volume);

/// Fails if `request` would expose an uncommitted import.
Result<void> check_import_hidden(const proto::VolumeRecord& volume,
                                 const proto::AttachVolumeRequest& request);

}  // namespace kobalt
