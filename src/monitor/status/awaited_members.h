#pragma once

#include <vector>

#include "monitor/servers/server_tracker.h"
#include "protocol/messages/admin.pb.h"

// Rule R10: a copy that is unverified or has dropped writes waits for every other member. One that
// is down, or lacks its copy, is *awaited* until it returns or an operator gives it up.
namespace kobalt {

/// Returns whether the server's copy is unverified, and stays so while another member is absent.
bool is_verification_blocked(const ServerTracker& tracker, const PartitionRow& row,
                             ServerId server_id, PartitionId partition_id);

/// Returns whether a member that is up waits for the other members.
bool has_waiting_copy(const ServerTracker& tracker, const PartitionRow& row,
                      PartitionId partition_id);

/// Returns whether one member waits for another, which is up without a usable copy.
bool is_failed_copy_awaited(const ServerTracker& tracker, const PartitionRow& row,
                            PartitionId partition_id);

/// Returns one finding per awaited server or disk, with the command that gives it up.
std::vector<proto::Finding> list_awaited_members(const ClusterState& state,
                                                 const ServerTracker& tracker);

}  // namespace kobalt
