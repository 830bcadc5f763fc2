#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/types.h"
#include "protocol/peer_role.h"
#include "security/secret.h"

namespace kobalt {

/// Numbers a cluster's root secrets from 1. Two are valid during a rotation.
using KeyVersion = std::uint32_t;

/// Random, and different for each issued credential. It is not a secret.
using CredentialId = std::array<std::byte, 8>;

/// Returns the number whose hexadecimal digits are those of `id`.
std::uint64_t convert_to_number(const CredentialId& id);

/// The secrets from which all credentials of a cluster are derived. No daemon needs them.
struct Authority {
  ClusterId cluster_id = 0;
  /// Not empty.
  std::map<KeyVersion, Secret> root_secrets;
  /// The credentials that every rotation leaves out, as by convert_to_number.
  std::set<std::uint64_t> excluded_ids;
  /// See extend_etcd_chain.
  std::string etcd_chain;
};

/// Each pair of roles has a key, derived from the root secret. The higher role of the pair holds
/// that key, and the lower role only the key's HMAC of its own credential id, which is the key of
/// their connections. A credential therefore cannot pose as a higher role to any other credential,
/// and a listener verifies every credential without a list of them. A gateway ranks below all four
/// roles: each of its keys is an HMAC of its id under the key that the peer shares with clients.
struct Credential {
  /// Indexed by the peer's base role.
  using KeySet = std::array<Secret, kPeerRoles.size()>;

  ClusterId cluster_id = 0;
  PeerRole role = PeerRole::kClient;
  CredentialId id{};
  /// Not empty.
  std::map<KeyVersion, KeySet> key_sets;

  /// Returns the key that the peer computes for this credential. Requires `version` in `key_sets`.
  [[nodiscard]] Secret get_shared_key(KeyVersion version, PeerRole peer_role,
                                      const CredentialId& peer_id) const;

  friend bool operator==(const Credential&, const Credential&) = default;
};

Authority create_authority(ClusterId cluster_id);

/// Adds a random root secret with the next version.
void add_root_secret(Authority& authority);

/// Returns a new id for a credential of the role kGateway. See GatewayId.
std::uint64_t generate_gateway_credential_id(std::string_view gateway_name);

/// Without `id`, which is as by convert_to_number, the credential gets a random one.
Credential issue_credential(const Authority& authority, PeerRole role,
                            std::optional<std::uint64_t> id = std::nullopt);

}  // namespace kobalt
