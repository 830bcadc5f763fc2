#pragma once

#include "monitor/catalog/lease_table.h"
#include "monitor/state/change_draft.h"
#include "protocol/messages/archive.pb.h"

namespace kobalt {

// A volume is *unverified* if its record comes from a state that may not have been the latest. It
// has no attachment, and can only be accepted, deleted, or replaced by a later archive's record.

/// Exceeds the generations, layers and settings revisions of one volume that a recovery can lose.
inline constexpr std::uint32_t kPerVolumeGap = 1 << 12;

/// Makes the next generation exceed any lost one, and refuses the commands from before `sequence`.
void skip_generations(proto::VolumeRecord& volume, std::uint64_t sequence);

/// Makes a volume safe to use although some of its attachments and snapshots may be unknown.
void assume_unarchived_changes(ChangeDraft& draft, proto::VolumeRecord volume);

/// The same, but fences the attachments, folds no layer, and makes the volume unverified.
void mark_unverified(ChangeDraft& draft, LeaseTable& leases, proto::VolumeRecord volume);

Result<proto::AcceptVolumesReply> accept_volumes(ChangeDraft& draft,
                                                 const proto::AcceptVolumesRequest& request);

/// Takes from `archive` the records of the volumes that are unknown or unverified. They stay
/// unverified, because a still later archive may exist.
void adopt_volumes(ChangeDraft& draft, LeaseTable& leases, const ClusterState& archive);

}  // namespace kobalt
