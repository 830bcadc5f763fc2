#pragma once

#include <absl/container/btree_set.h>

#include "monitor/servers/server_tracker.h"

// Without one of three racks, a rebuild puts two copies of each partition into another. If the rack
// is only cut off from that one, its guests then lose the quorums that they had.

namespace kobalt {

/// Sets ServerAssessment::needs_probe for the servers whose replacement could give up the
/// separation of racks. Returns those of them whose rack has answered a probe.
absl::btree_set<ServerId> assess_split_racks(const ClusterState& state, ServerTracker& tracker);

/// Returns whether the server is down and needs a probe, of which this leader can have no result
/// yet.
bool awaits_probe(const ClusterState& state, const ServerTracker& tracker, ServerId server_id,
                  Duration failure_timeout);

}  // namespace kobalt
