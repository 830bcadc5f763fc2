#pragma once

#include <vector>

#include "monitor/servers/server_tracker.h"
#include "monitor/state/change_draft.h"

namespace kobalt {

// The copies that an accepted loss went without (rule R13).

std::vector<PartitionId> list_abandoned_partitions(const ClusterState& state, ServerId server_id);

Result<proto::AbandonedCopiesReply> list_abandoned_copies(
    const ClusterState& state, const proto::AbandonedCopiesRequest& request);

/// Makes them ordinary retained copies, which their server deletes as rule R9 allows.
Result<proto::Empty> delete_abandoned_copies(ChangeDraft& draft,
                                             const proto::AbandonedCopiesRequest& request);

/// Abandons the copies that release 0.2.0 kept for a later merge, once the upgrade is finalized.
void abandon_unsalvaged_copies(ChangeDraft& draft);

/// Reports abandoned copies on servers that are up, unfinished salvages, and rows of one member.
std::vector<proto::Finding> list_loss_findings(const ClusterState& state,
                                               const ServerTracker& tracker);

}  // namespace kobalt
