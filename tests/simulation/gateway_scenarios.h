#pragma once

#include "sim/scheduler.h"

namespace kobalt {

// The fencing scenarios that run the product's gateway.

void converge_on_attachment_records(Scheduler& scheduler);
void reconnect_stale_clients(Scheduler& scheduler);
void start_gateway_under_used_name(Scheduler& scheduler);

}  // namespace kobalt
