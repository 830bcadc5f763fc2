#pragma once

#include <string>

#include "monitor/catalog/lease_table.h"
#include "monitor/state/change_draft.h"
#include "protocol/messages/volume.pb.h"

namespace kobalt {

// Two clients that share a volume through handovers: the holder and the standby. See
// docs/integrate/migration.md.

Result<proto::VolumeInfo> join_volume(ChangeDraft& draft, const proto::SharingRequest& request);

/// Succeeds if the client does not share the volume, and fails while it is attached.
Result<proto::VolumeInfo> leave_volume(ChangeDraft& draft, const proto::SharingRequest& request);

/// Requires an ATTACH_HANDOVER request.
Result<void> validate_handover(const proto::VolumeRecord& volume,
                               const proto::AttachVolumeRequest& request);

/// Makes the sender of `request`, which is being granted, the holder.
void assign_holder(const ChangeDraft& draft, proto::VolumeRecord& volume,
                   const proto::AttachVolumeRequest& request);

/// Makes the standby, if there is one, the holder of the detached volume.
void remove_holder(const ChangeDraft& draft, proto::VolumeRecord& volume);

/// Stores the settings of the session that the same commit begins, so that a restart of the gateway
/// completes the attach as it was requested. A failure leaves `volume` partly changed.
Result<void> record_export_settings(proto::VolumeRecord& volume, const std::string& gateway_name,
                                    std::uint64_t lock_id, const proto::ExportSettings& settings);

}  // namespace kobalt
