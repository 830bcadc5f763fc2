#pragma once

#include "monitor/state/change_draft.h"

namespace kobalt {

// An outdated state may hold permissions that were withdrawn, and orders that were cancelled.

/// Revokes every API token, ends every backup job, makes every backup policy keep all of its
/// backups, and withdraws the confirmations that a server or a disk is lost.
void withdraw_outdated_decisions(ChangeDraft& draft);

/// Takes over the revocations of gateways from an archive that the recovery has lacked, and the
/// backup targets and policies that the state lacks.
void adopt_decisions(ChangeDraft& draft, const ClusterState& archive);

}  // namespace kobalt
