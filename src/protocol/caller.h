#pragma once

#include <cstdint>

#include "protocol/peer_role.h"
#include "protocol/versions.h"

namespace kobalt {

/// The sender of a request. The role and the credential are authenticated. Without an
/// Authenticator, as in simulations, they keep their default values.
struct Caller {
  PeerRole role = PeerRole::kAdmin;
  /// Formatted with {:016x}, it equals the `id` in the credential's file.
  std::uint64_t credential_id = 0;
  /// The newest key version in the sender's handshake. The connection may use an older one.
  std::uint32_t key_version = 0;
  /// The lower of the two ends' versions.
  ClusterVersion version = kCurrentVersion;
  /// Unique within the RpcServer.
  std::uint64_t connection_id = 0;
};

}  // namespace kobalt
