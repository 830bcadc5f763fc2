#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/result.h"
#include "protocol/rpc/handshake.h"
#include "security/credential.h"

namespace kobalt {

enum class ConnectionSide : std::uint8_t { kCaller, kListener };

/// What each end sends first: a Handshake, the role, the credential id, the oldest and the newest
/// key version, and a nonce. docs/reference/wire-protocol.md has the layout.
using Hello = std::array<std::byte, 64>;

/// The outcome of an exchange of hellos. The secrets depend on both hellos, so they are useless for
/// any other connection. The peer is authentic once it has sent `peer_proof`.
struct SessionKeys {
  PeerRole peer_role = PeerRole::kClient;
  CredentialId peer_id{};
  KeyVersion key_version = 0;
  KeyVersion peer_newest_key_version = 0;
  Secret own_proof{};
  Secret peer_proof{};
  /// Never sent.
  Secret tls_key{};
};

Hello create_hello(const Credential& credential, SecurityMode mode);

/// Fails with kPermissionDenied if `peer_hello` is malformed or has no key version in common with
/// `credential`, from which `own_hello` was created. The caller validates the Handshake.
Result<SessionKeys> derive_session_keys(const Credential& credential, ConnectionSide side,
                                        const Hello& own_hello, const Hello& peer_hello);

}  // namespace kobalt
