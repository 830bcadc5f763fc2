#pragma once

#include "monitor/gateways/gateway_table.h"
#include "monitor/state/cluster_state.h"

namespace kobalt {

/// Returns the gateways that have reported to this leader, and those that have volumes.
proto::GatewayList build_gateway_list(const ClusterState& state, const GatewayTable& table);

}  // namespace kobalt
