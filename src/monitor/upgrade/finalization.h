#pragma once

#include "base/result.h"
#include "monitor/state/change_draft.h"

namespace kobalt {

/// Makes `draft` the one commit that raises the schema version. Requires an unfinalized draft.
void finalize_upgrade(ChangeDraft& draft);

/// Fails with `code` if the upgrade is finalized and a server runs Release::kPrevious. That release
/// exits on kFailedPrecondition while it registers, before it changes a disk, and on kConflict in
/// reply to a heartbeat.
Result<void> check_server_release(bool is_finalized, Release release, ErrorCode code);

/// The same for the server whose registration edits `draft`.
Result<void> check_registering_release(const ChangeDraft& draft);

}  // namespace kobalt
