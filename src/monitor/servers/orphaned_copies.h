#pragma once

#include <vector>

#include "monitor/servers/server_tracker.h"
#include "monitor/state/change_draft.h"

namespace kobalt {

// An *orphaned* copy is the target of a move that a recovery has lost. It may be newer than the
// replicas, so it is kept until an accepted loss merges or abandons it.

bool is_orphaned(const ClusterState& state, ReplicaKey copy);
absl::btree_set<PartitionId> list_orphaned_partitions(const ClusterState& state);

/// Returns the sorted copies that servers report, but that are neither in a row nor retained.
std::vector<ReplicaKey> list_unrecorded_copies(const ClusterState& state,
                                               const ServerTracker& tracker);

/// Records those as orphaned, or as abandoned if their partition's loss was accepted after the
/// recovery. Returns whether there was one, in which case no row of the draft may be edited.
bool record_orphaned_copies(ChangeDraft& draft, const ServerTracker& tracker);

void unmark_orphaned_copy(ChangeDraft& draft, ReplicaKey copy);

}  // namespace kobalt
