#pragma once

#include <cstdint>
#include <string>

#include "protocol/messages/message.h"
#include "protocol/peer_role.h"
#include "protocol/release.h"

namespace kobalt {

/// The outcome of a negotiation. The default is that of a peer which does not negotiate.
struct PeerDescription {
  Release release = Release::kPrevious;
  /// See RpcContext::process_id.
  std::uint64_t process_id = 0;
};

/// Returns the metadata of this program's kNegotiate request or reply.
std::string encode_negotiation(std::uint64_t process_id);
PeerDescription decode_negotiation(const Message& negotiation);

/// A listener that owes a reply is never silent for two of these intervals. Guests wait for
/// servers, whereas monitors hold thousands of long polls.
constexpr Duration get_keepalive_interval(PeerRole listener_role, Release release) {
  const bool is_short = listener_role == PeerRole::kServer && release == Release::kCurrent;
  return std::chrono::milliseconds(is_short ? 50 : 200);
}

}  // namespace kobalt
