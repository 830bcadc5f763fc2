#include "protocol/rpc/negotiation.h"

#include <algorithm>

#include "protocol/messages/control_message.h"
#include "protocol/messages/upgrade.pb.h"

namespace kobalt {

std::string encode_negotiation(ClusterVersion own_version, std::uint64_t process_id) {
  proto::Negotiation negotiation;
  negotiation.set_version(static_cast<std::uint32_t>(own_version));
  negotiation.set_process_id(process_id);
  return negotiation.SerializeAsString();
}

PeerDescription decode_negotiation(ClusterVersion own_version, const Message& negotiation) {
  const auto peer = parse_control_message<proto::Negotiation>(negotiation);
  if (!peer || peer->version() == 0) {
    return {};
  }
  const std::uint32_t version = std::min(peer->version(), static_cast<std::uint32_t>(own_version));
  return {static_cast<ClusterVersion>(version), peer->process_id()};
}

Result<void> check_peer_version(ClusterVersion version, std::string_view peer_name) {
  if (version >= kMinPeerVersion) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} runs release 0.1.0, which is no longer supported; install the current "
                    "release there, or upgrade a running cluster to 0.2.0 and finalize that first",
                    peer_name);
}

}  // namespace kobalt
