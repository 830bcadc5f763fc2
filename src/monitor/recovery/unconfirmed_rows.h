#pragma once

#include "monitor/state/cluster_state.h"

namespace kobalt {

/// Makes the rows of `snapshot`, which a recovery has built from the possibly outdated `state`,
/// wait for the servers' inventories. Call it once the snapshot has its final map and servers. Has
/// no effect unless `state` has Feature::kStoredRows.
void mark_rows_unconfirmed(const ClusterState& state, proto::StateChange& snapshot);

}  // namespace kobalt
