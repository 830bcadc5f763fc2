#pragma once

#include "monitor/catalog/lease_table.h"
#include "monitor/catalog/volume_record.h"
#include "protocol/messages/common.pb.h"

namespace kobalt {

/// Marks the id as deleted, so that the servers refuse it and delete its data.
void put_tombstone(ChangeDraft& draft, VolumeId volume_id);

/// Leaves a tombstone, releases the origin of a clone, and logs `action`. Requires that the volume
/// has no holder and no clone.
void erase_volume(ChangeDraft& draft, LeaseTable& leases, proto::VolumeRecord volume,
                  std::string action);

/// Erases a volume without snapshots. A failure leaves the draft unchanged.
Result<proto::Empty> delete_volume(ChangeDraft& draft, LeaseTable& leases,
                                   const proto::DeleteVolumeRequest& request);

}  // namespace kobalt
