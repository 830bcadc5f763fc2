#include "protocol/rpc/outbound_stream.h"

#include <utility>

#include "protocol/messages/upgrade_methods.h"
#include "protocol/rpc/negotiation.h"

namespace kobalt {
namespace {

/// RequestTable never issues this id.
constexpr std::uint64_t kNegotiationRequestId = 0;

}  // namespace

std::unique_ptr<FrameStream> open_outbound_stream(const RpcContext& context,
                                                  const std::string& address,
                                                  PeerRole listener_role, FrameHandler& handler) {
  std::unique_ptr<Stream> transport = context.network.connect(address);
  if (context.authenticator != nullptr) {
    transport = context.authenticator->secure_outbound_stream(std::move(transport), listener_role);
  }
  auto stream = std::make_unique<FrameStream>(context, std::move(transport), handler);
  stream->send_frame({FrameType::kRequest, kNegotiate.id, kNegotiationRequestId},
                     {to_byte_span(encode_negotiation(context.version, context.process_id))});
  return stream;
}

bool complete_negotiation(const RpcContext& context, FrameStream& stream, const Frame& frame) {
  if (frame.header.request_id != kNegotiationRequestId ||
      frame.header.type == FrameType::kKeepalive) {
    return false;
  }
  if (frame.header.type == FrameType::kReply) {
    stream.set_version(decode_negotiation(context.version, frame.message).version);
  }
  return true;
}

}  // namespace kobalt
