#pragma once

#include "monitor/servers/server_tracker.h"
#include "monitor/state/change_draft.h"

namespace kobalt {

/// Checks the edits since ChangeDraft::begin_command, and undoes them on a failure:
/// - kFailedPrecondition if they break an invariant of the catalog, or exceed the size of a change.
///   Each command has its own checks, so this shows a defect.
/// - kNoSpace if they add a volume or a snapshot while the witnesses need their free space to store
///   the deletions and the new servers that end a shortage.
Result<void> validate_command(ChangeDraft& draft, const ServerTracker& tracker);

}  // namespace kobalt
