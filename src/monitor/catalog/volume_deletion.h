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

/// Hides a volume that has clones (hidden_origins.h), and erases any other.
Result<void> erase_or_hide_volume(ChangeDraft& draft, LeaseTable& leases,
                                  proto::VolumeRecord volume, std::string action);

/// Deletes a volume without snapshots, or with `is_deferred` one whose snapshots all have clones. A
/// failure leaves the draft unchanged.
Result<proto::Empty> delete_volume(ChangeDraft& draft, LeaseTable& leases,
                                   const proto::DeleteVolumeRequest& request);

/// Erases the hidden snapshots and volumes that have no clone, in a bounded number of volumes.
void release_hidden_origins(ChangeDraft& draft, LeaseTable& leases);

}  // namespace kobalt
