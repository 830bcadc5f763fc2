#include "security/key_exchange.h"

#include <algorithm>

#include "base/byte_codec.h"

namespace kobalt {

Hello create_hello(const Credential& credential, SecurityMode mode) {
  Hello hello{};
  SpanWriter writer(hello);
  writer.write_bytes(encode_handshake(credential.cluster_id, mode));
  writer.write_fixed(static_cast<std::uint32_t>(credential.role));
  writer.write_bytes(credential.id);
  writer.write_fixed(credential.key_sets.begin()->first);
  writer.write_fixed(credential.key_sets.rbegin()->first);
  generate_random_bytes(std::span(hello).subspan(writer.get_offset_bytes()));
  return hello;
}

Result<SessionKeys> derive_session_keys(const Credential& credential, ConnectionSide side,
                                        const Hello& own_hello, const Hello& peer_hello) {
  ByteReader reader(ByteSpan(peer_hello).subspan(sizeof(Handshake)));
  const auto role_number = reader.read_fixed<std::uint32_t>();
  CredentialId peer_id{};
  copy_bytes(reader.read_bytes(peer_id.size()), peer_id.data());
  const auto oldest_version = reader.read_fixed<KeyVersion>();
  const auto newest_version = reader.read_fixed<KeyVersion>();
  if (role_number >= kRoleNames.size()) {
    return make_error(ErrorCode::kPermissionDenied, "the peer has the unknown role {}",
                      role_number);
  }
  const KeyVersion own_newest_version = credential.key_sets.rbegin()->first;
  const KeyVersion version = std::min(own_newest_version, newest_version);
  if (version < oldest_version || !credential.key_sets.contains(version)) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the peer's credential has key versions {} to {}, but the local one has {} "
                      "to {}; replace the older credential",
                      oldest_version, newest_version, credential.key_sets.begin()->first,
                      own_newest_version);
  }

  const bool is_caller = side == ConnectionSide::kCaller;
  const std::array transcript{is_caller ? own_hello : peer_hello,
                              is_caller ? peer_hello : own_hello};
  const auto peer_role = static_cast<PeerRole>(role_number);
  const Secret shared_key = credential.get_shared_key(version, peer_role, peer_id);
  const auto derive = [&](std::string_view label) {
    return derive_secret(shared_key, label, std::as_bytes(std::span(transcript)));
  };
  return SessionKeys{.peer_role = peer_role,
                     .peer_id = peer_id,
                     .key_version = version,
                     .peer_newest_key_version = newest_version,
                     .own_proof = derive(is_caller ? "caller" : "listener"),
                     .peer_proof = derive(is_caller ? "listener" : "caller"),
                     .tls_key = derive("tls")};
}

}  // namespace kobalt
