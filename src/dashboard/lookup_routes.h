#pragma once

#include "metrics/http_server.h"
#include "protocol/rpc/monitor_channel.h"

namespace kobalt {

/// Adds the documents of the status page that each ask the leader: those of its search, and of one
/// volume. `monitors` outlives `server`.
void add_lookup_routes(HttpServer& server, MonitorChannel& monitors, Duration timeout);

}  // namespace kobalt
