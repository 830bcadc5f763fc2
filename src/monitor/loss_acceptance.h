#pragma once

#include "monitor/change_draft.h"
#include "monitor/server_tracker.h"

namespace kobalt {

/// Shrinks each selected row to its surviving replicas, which are then a quorum by themselves. A
/// rebuild restores three replicas afterwards. On failure the draft is unchanged.
Result<proto::AcceptLossReply> accept_loss(ChangeDraft& draft, ServerTracker& tracker,
                                           std::uint64_t outage_token,
                                           const proto::AcceptLossRequest& request);

}  // namespace kobalt
