#pragma once

#include <memory>
#include <string>

#include "protocol/rpc/frame_stream.h"

namespace kobalt {

/// Connects to `address`, and queues the negotiation if this process's release has one.
std::unique_ptr<FrameStream> open_outbound_stream(const RpcContext& context,
                                                  const std::string& address,
                                                  PeerRole listener_role, FrameHandler& handler);

/// If `frame` answers the negotiation, sets the release of `stream` and returns true.
bool complete_negotiation(const RpcContext& context, FrameStream& stream, const Frame& frame);

}  // namespace kobalt
