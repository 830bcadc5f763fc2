#pragma once

#include <vector>

#include "admin/session.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {

struct AcceptLossOptions {
  std::vector<PartitionId> partition_ids;
  std::vector<ServerId> given_up_server_ids;
  bool is_confirmed = false;
  /// Overrides the commit quorum even if that fences guests whose partitions all serve.
  bool accepts_outdated_archive = false;
};

/// Resumes stalled partitions from their surviving copies. Unless `is_confirmed`, changes nothing
/// and fails with a description of what would be lost. The result has no partition if only the
/// commit quorum was overridden.
Result<proto::AcceptLossReply> accept_loss(Session& session, const AcceptLossOptions& options);

/// Says in one sentence which kinds of copy the partitions of `reply` resume from.
std::string describe_loss(const proto::AcceptLossReply& reply);

}  // namespace kobalt
