#pragma once

#include "monitor/servers/server_tracker.h"
#include "protocol/messages/admin.pb.h"

namespace kobalt {

/// Adds a finding with the command that resumes the partitions of `preview`, and what it loses.
/// `preview` is the result of LossAcceptance::preview_loss. If one of its servers has tried to
/// start on another machine, the finding names the command that loses nothing instead.
void add_loss_advice(const proto::AcceptLossReply& preview, const ServerTracker& tracker,
                     proto::ClusterStatus& status);

}  // namespace kobalt
