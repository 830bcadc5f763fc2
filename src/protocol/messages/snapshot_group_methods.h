#pragma once

#include <fmt/format.h>

#include <string>

#include "protocol/messages/message.h"
#include "protocol/messages/snapshot_group.pb.h"

namespace kobalt {

// Methods of the leading monitor.

/// Adds all of the snapshots or none. They are pending, and disappear together if the attachments
/// do not agree on a point in time.
inline constexpr Method<proto::CreateSnapshotGroupRequest, proto::CreateSnapshotGroupReply>
    kCreateSnapshotGroup{177};

/// A barrier: for STAGE_PREPARED and STAGE_HOLDING, it succeeds once every attachment of the group
/// has reached that stage. It fails with kFailedPrecondition once the attempt has ended.
inline constexpr Method<proto::GroupStageReport, proto::Empty> kAwaitSnapshotGroup{178};

/// Returns the detail of the audit entries that record the creation of a group's snapshots.
inline std::string format_group_detail(std::uint64_t group_id) {
  return fmt::format("in group {:016x}", group_id);
}

}  // namespace kobalt
