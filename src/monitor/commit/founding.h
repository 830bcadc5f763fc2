#pragma once

#include "monitor/state/change_draft.h"

namespace kobalt {

// An erased etcd looks like that of a new cluster, so no server registers before kFoundCluster.

/// Fails with kStaleMonitors, on which a server offers its archive, unless the cluster is founded.
Result<void> check_founded(const ClusterState& state);

/// Returns the id that clients get with a map. It is empty until the cluster is founded, and until
/// every server accepts requests that carry it.
std::optional<std::uint64_t> find_client_founding_id(const ClusterState& state);

/// Fails with kFailedPrecondition if a client with `founding_id` belongs to an earlier cluster.
Result<void> check_client_founding(const ClusterState& state,
                                   std::optional<std::uint64_t> founding_id);

/// Has no effect if the cluster is founded.
void found_cluster(ChangeDraft& draft, std::uint64_t unix_milliseconds);

}  // namespace kobalt
