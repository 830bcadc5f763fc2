#pragma once

#include <absl/container/btree_map.h>

#include <span>
#include <vector>

#include "placement/cluster_map.h"
#include "placement/plan_constraints.h"

namespace kobalt {

struct Plan {
  /// Indexed by partition id. A row is either identical to the input or has three servers on
  /// different hosts; a server that stays in a three-server row keeps its index in it.
  std::vector<ServerSet> assignment;
  /// The blocked replicas that the planner needs, sorted. Plan again when they are unblocked.
  std::vector<ReplicaKey> requested_replicas;
};

/// Returns the assignment that gives each of `servers` a share of the replicas in proportion to its
/// weight and is reached from `current` with few moves. Deterministic; planning the result
/// again with the same arguments changes nothing.
///
/// Rows of `current` may be empty or short, and name only servers of `servers`. A server of weight
/// 0 is vacated, except from rows for which no replacement exists. Replicas are on different hosts.
/// As far as servers can receive them, they are in three sites if three have weight, and in both of
/// two; the same holds for racks. Topology defines those domains.
Plan plan_assignment(const absl::btree_map<ServerId, ServerEntry>& servers,
                     std::span<const ServerSet> current, const PlanConstraints& constraints = {});

}  // namespace kobalt
