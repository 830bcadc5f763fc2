#pragma once

#include "simulation/cluster.h"

namespace kobalt {

// A simulated process of the previous release runs today's code, and so would accept today's
// formats. These functions check what that release itself could read.

/// Returns whether the head in etcd has a schema version that the previous release refuses.
bool is_schema_raised(const SimulatedEtcd& etcd);

/// Reports a violation if etcd has a key or a field that `version` lacks.
void require_previous_schema(ClusterVersion version, const SimulatedEtcd& etcd);

/// Reports a violation if a disk of `server` holds something that the initial release lacks.
void require_previous_disk_format(const Parameters& parameters, ServerNode& server);

}  // namespace kobalt
