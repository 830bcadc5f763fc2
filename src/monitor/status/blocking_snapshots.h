#pragma once

#include "monitor/commit/update_distributor.h"
#include "protocol/messages/admin.pb.h"

namespace kobalt {

/// Names the pending snapshots for which an attach waits, because an earlier holder may still write
/// to them until every chunk has had a quorum. `status` has its counts of partitions.
void add_blocking_snapshots(const ClusterState& state, const UpdateDistributor& distributor,
                            proto::ClusterStatus& status);

}  // namespace kobalt
