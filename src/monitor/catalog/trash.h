#pragma once

#include "monitor/catalog/lease_table.h"
#include "monitor/catalog/volume_record.h"
#include "protocol/messages/trash.pb.h"

namespace kobalt {

// See trash_methods.h. An operation that fails leaves the draft unchanged.
//
// Retention is measured on the *trash clock*, which runs while a leader has a commit quorum. So a
// monitor with a wrong date purges nothing early, and neither does the start after an outage.

Result<proto::VolumeInfo> trash_volume(ChangeDraft& draft, const proto::TrashRequest& request,
                                       Duration trash_time);
Result<proto::VolumeInfo> restore_volume(ChangeDraft& draft, const proto::TrashRequest& request);
Result<proto::Empty> purge_volume(ChangeDraft& draft, LeaseTable& leases,
                                  const proto::TrashRequest& request);
proto::ListVolumesReply list_trash(const ClusterState& state,
                                   const proto::ListTrashRequest& request);

/// Purges a bounded number of expired volumes without clones. `draft` has edited no trashed volume.
void purge_expired_volumes(ChangeDraft& draft, LeaseTable& leases, Duration trash_time);

/// Saves the clock if that is due. A failover prolongs every retention by the unsaved time.
void save_trash_time(ChangeDraft& draft, Duration trash_time);

}  // namespace kobalt
