#pragma once

#include <cstdint>

#include "monitor/servers/membership_policy.h"
#include "monitor/status/partition_survey.h"

namespace kobalt {

struct StatusInputs {
  const ClusterState& state;
  const ServerTracker& tracker;
  /// Null while the plan is unknown.
  const Assignment* assignment;
  const MembershipPolicy& membership;
  std::uint64_t check_round;
};

/// Leaves the leader's address and the rebuild progress unset.
proto::ClusterStatus build_cluster_status(const StatusInputs& inputs);

proto::ListServersReply build_server_list(const ClusterState& state, const ServerTracker& tracker);

}  // namespace kobalt
