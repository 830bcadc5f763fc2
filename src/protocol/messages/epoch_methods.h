#pragma once

#include "protocol/messages/common.pb.h"
#include "protocol/messages/message.h"

namespace kobalt {

/// Returns the update from `known_epoch` as soon as the server is about to refuse that epoch. The
/// update is empty if that does not happen within a few seconds, if the server already has a later
/// epoch, or if too many callers wait.
inline constexpr Method<proto::GetMapRequest, proto::GetMapReply> kAwaitEpoch{236};

}  // namespace kobalt
