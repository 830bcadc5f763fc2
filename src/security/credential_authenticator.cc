#include "security/credential_authenticator.h"

#include <utility>

#include "security/tls/handshake_queue.h"

namespace kobalt {

CredentialAuthenticator::CredentialAuthenticator(EventLoop& loop, Credential credential,
                                                 SecurityMode mode,
                                                 std::size_t max_unverified_count)
    : context_{loop, std::make_shared<Credential>(std::move(credential)), mode,
               std::make_shared<HandshakeQueue>(loop)},
      max_unverified_count_(max_unverified_count) {}

std::unique_ptr<Stream> CredentialAuthenticator::secure_outbound_stream(
    std::unique_ptr<Stream> stream, PeerRole listener_role) {
  return std::make_unique<AuthenticatedStream>(
      context_, std::move(stream), ConnectionSide::kCaller,
      [listener_role](const SessionKeys& keys) -> Result<void> {
        if (get_base_role(keys.peer_role) != listener_role) {
          return make_error(ErrorCode::kPermissionDenied, "the peer has the role {}, not {}",
                            get_role_name(keys.peer_role), get_role_name(listener_role));
        }
        return {};
      });
}

std::unique_ptr<Stream> CredentialAuthenticator::secure_inbound_stream(
    std::unique_ptr<Stream> stream, CallerHandler caller_handler) {
  if (context_.unverified_streams.size() >= max_unverified_count_) {
    context_.unverified_streams.front()->close_with_error(
        {ErrorCode::kOverloaded, "too many connections await authentication"});
  }
  return std::make_unique<AuthenticatedStream>(
      context_, std::move(stream), ConnectionSide::kListener,
      [role = context_.credential->role, caller_handler = std::move(caller_handler)](
          const SessionKeys& keys) mutable -> Result<void> {
        // Such a listener is a gateway, and would attach any volume for its caller.
        if (role == PeerRole::kClient && keys.peer_role == PeerRole::kGateway) {
          return make_error(ErrorCode::kPermissionDenied,
                            "a gateway with a client credential refuses the role gateway");
        }
        caller_handler(
            {keys.peer_role, convert_to_number(keys.peer_id), keys.peer_newest_key_version});
        return {};
      });
}

void CredentialAuthenticator::replace_credential(Credential credential) {
  // Peers know a connection by the id in its handshake, and a gateway's previous id may be revoked.
  const bool has_new_id =
      credential.role == PeerRole::kGateway && credential.id != context_.credential->id;
  context_.credential = std::make_shared<Credential>(std::move(credential));
  std::list<AuthenticatedStream*>& streams = context_.other_streams;
  // A handler may destroy any stream, so the loop holds no iterator. Streams that the handlers open
  // are appended, and each visited stream moves to the end.
  for (std::size_t count = streams.size(); count > 0 && !streams.empty(); --count) {
    AuthenticatedStream& stream = *streams.front();
    streams.splice(streams.end(), streams, streams.begin());
    const KeyVersion version = stream.get_key_version();
    if (has_new_id) {
      stream.close_with_error({ErrorCode::kUnavailable, "the gateway has a new credential"});
    } else if (version != 0 && !context_.credential->key_sets.contains(version)) {
      stream.close_with_error(
          {ErrorCode::kUnavailable, fmt::format("key version {} is retired", version)});
    }
  }
}

}  // namespace kobalt
