#pragma once

#include "protocol/messages/admin.pb.h"

namespace kobalt {

/// Adds a finding with the command that resumes the partitions of `preview`, and what it loses.
/// `preview` is the result of LossAcceptance::preview_loss.
void add_loss_advice(const proto::AcceptLossReply& preview, proto::ClusterStatus& status);

}  // namespace kobalt
