#pragma once

#include <vector>

#include "monitor/servers/server_tracker.h"
#include "protocol/messages/admin.pb.h"

namespace kobalt {

/// Names the site, or without sites the rack, whose loss would do the most harm, if the cluster
/// would not survive it. Also reports site labels that only some servers have.
std::vector<proto::Finding> list_layout_findings(const ClusterState& state);

/// Returns a finding for each site whose servers are all down, unless they are in maintenance.
std::vector<proto::Finding> list_site_outages(const ClusterState& state,
                                              const ServerTracker& tracker);

}  // namespace kobalt
