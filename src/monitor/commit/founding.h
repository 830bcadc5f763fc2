#pragma once

#include "monitor/state/change_draft.h"

namespace kobalt {

// An erased etcd looks like that of a new cluster, so no server registers before kFoundCluster.

/// Fails with kStaleMonitors, on which a server offers its archive, unless the cluster is founded.
Result<void> check_founded(const ClusterState& state);

/// Has no effect if the cluster is founded.
void found_cluster(ChangeDraft& draft, std::uint64_t unix_milliseconds);

}  // namespace kobalt
