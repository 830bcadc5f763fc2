#pragma once

#include <cstdint>
#include <string>

#include "protocol/messages/message.h"
#include "protocol/peer_role.h"
#include "protocol/versions.h"

namespace kobalt {

/// The outcome of a negotiation. The default is that of a peer which does not negotiate.
struct PeerDescription {
  ClusterVersion version = ClusterVersion::kVersion1;
  /// See RpcContext::process_id.
  std::uint64_t process_id = 0;
};

/// Returns the metadata of this program's kNegotiate request or reply.
std::string encode_negotiation(ClusterVersion own_version, std::uint64_t process_id);
/// The result's version is at most `own_version`.
PeerDescription decode_negotiation(ClusterVersion own_version, const Message& negotiation);

/// Fails with kFailedPrecondition and the upgrade step if `version` is below kMinPeerVersion.
/// `peer_name` begins the message.
Result<void> check_peer_version(ClusterVersion version, std::string_view peer_name);

/// A listener that owes a reply is never silent for two of these intervals. Guests wait for
/// servers, whereas monitors hold thousands of long polls.
constexpr Duration get_keepalive_interval(PeerRole listener_role) {
  return std::chrono::milliseconds(listener_role == PeerRole::kServer ? 50 : 200);
}

}  // namespace kobalt
