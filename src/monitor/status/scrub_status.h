#pragma once

#include <cstdint>

#include "monitor/servers/server_tracker.h"
#include "monitor/state/cluster_state.h"
#include "protocol/messages/admin.pb.h"

namespace kobalt {

proto::ScrubStatus build_scrub_status(const ClusterState& state, const ServerTracker& tracker,
                                      std::uint64_t round);

/// Adds a problem for each range of a volume that a server has reported, and makes a cluster
/// degraded if a guest cannot rely on one of them. Also sets the age of the last complete scrub.
void add_scrub_problems(const ClusterState& state, const ServerTracker& tracker,
                        proto::ClusterStatus& status);

}  // namespace kobalt
