#pragma once

#include <absl/container/btree_set.h>

#include "monitor/servers/server_tracker.h"

// Without one of three racks, a rebuild puts two copies of each partition into another. If the rack
// is only cut off from that one, its guests then lose the quorums that they had.

namespace kobalt {

/// Servers whose replacement could give up the separation of racks, and which therefore stay.
struct SplitRacks {
  /// Their rack has answered a probe.
  absl::btree_set<ServerId> reachable_ids;
  /// No probe could have shown that yet, because a server has just failed or returned, or because a
  /// second rack is down.
  absl::btree_set<ServerId> undecided_ids;
};

/// Also sets ServerAssessment::needs_probe.
SplitRacks assess_split_racks(const ClusterState& state, ServerTracker& tracker,
                              Duration failure_timeout);

}  // namespace kobalt
