#pragma once

#include <string>

#include "monitor/catalog/lease_table.h"
#include "monitor/catalog/volume_record.h"
#include "protocol/messages/snapshot_group.pb.h"

namespace kobalt {

// The records of a snapshot of several volumes.
//
// A group is *open* until its point in time is fixed. Meanwhile each volume has a
// SnapshotGroupRecord, and its last snapshot is the group's and cannot become ready. Each *attempt*
// gives every volume a new top layer. It succeeds if there was an instant at which no attachment
// had started that layer and all held their writes: whatever a guest submits after an
// acknowledgement from a new layer then goes to a new layer too, on any of the volumes.
//
// A group is identified by any of its volumes, whose id is `member_id` below.

inline constexpr int kMaxGroupSize = 64;

/// Begins the first attempt. A failure leaves the draft unchanged.
Result<proto::CreateSnapshotGroupReply> create_snapshot_group(
    ChangeDraft& draft, const proto::CreateSnapshotGroupRequest& request);

/// Returns whether the volume is in an open group, of which every member exists and has its
/// snapshot. Release 0.3.0 could delete a member, and a recovery can repeat such a deletion.
bool is_group_intact(const ChangeDraft& draft, VolumeId member_id);

/// Deletes the snapshots of the committed groups that are not intact.
void abort_broken_groups(ChangeDraft& draft);

/// Returns whether the group is intact, and every volume has the attachment and the settings with
/// which the attempt began.
bool is_attempt_valid(const ChangeDraft& draft, VolumeId member_id);

// The following require that the group is intact.

/// Adds the layers of the failed attempt to the snapshots, and begins another one.
void restart_snapshot_group(ChangeDraft& draft, VolumeId member_id);

/// Makes the snapshots ordinary ones. Requires that the attempt has succeeded.
void complete_snapshot_group(ChangeDraft& draft, VolumeId member_id);

/// Deletes the snapshots.
void abort_snapshot_group(ChangeDraft& draft, VolumeId member_id, const std::string& reason);

}  // namespace kobalt
