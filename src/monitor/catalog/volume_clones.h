#pragma once

#include "monitor/catalog/volume_record.h"

namespace kobalt {

/// Clones a snapshot, or a volume's present content; see kCloneSnapshot. A failure leaves the draft
/// unchanged.
Result<proto::VolumeInfo> create_clone(ChangeDraft& draft, const proto::SnapshotRequest& request);

}  // namespace kobalt
