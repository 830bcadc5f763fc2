#pragma once

#include "placement/replica_table.h"

namespace kobalt {

/// Makes the moves that are mandatory: fills empty slots, vacates servers of weight 0 and separates
/// replicas that share a failure domain, each with the least loaded eligible server. If no failure
/// domain is eligible, redundancy has priority and a weaker separation suffices. A row that cannot
/// reach three hosts is left unchanged.
void repair_rows(ReplicaTable& table);

}  // namespace kobalt
