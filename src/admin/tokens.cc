#include "admin/tokens.h"

#include <algorithm>

#include "config/text_file.h"
#include "protocol/messages/access_methods.h"
#include "protocol/messages/monitor_methods.h"
#include "security/http_token.h"

namespace kobalt {
namespace {

/// Fails on an erased etcd, whose recovery would restore the tokens that seem absent.
Result<void> check_catalog_known(Session& session) {
  proto::ListVolumesRequest request;
  request.set_max_count(1);
  return session.call_monitor(kListVolumes, request).map(kIgnoreReply);
}

}  // namespace

Result<std::string> create_token(Session& session, const std::string& name, bool is_read_only) {
  std::string token = generate_http_token();
  proto::TokenRecord record;
  record.set_name(name);
  record.set_is_read_only(is_read_only);
  record.set_digest(compute_token_digest(token));
  return session.call_monitor(kCreateToken, record).map([&](const proto::Empty&) {
    return std::move(token);
  });
}

Result<proto::TokenList> list_tokens(Session& session) {
  return session.call_monitor(kListTokens, {}).and_then([&](const proto::TokenList& list) {
    return (list.tokens().empty() ? check_catalog_known(session) : Result<void>()).map([&] {
      return list;
    });
  });
}

Result<void> revoke_token(Session& session, const std::string& name) {
  return session.call_monitor(kListTokens, {})
      .and_then([&](const proto::TokenList& list) -> Result<void> {
        const auto token = std::ranges::find(list.tokens(), name, &proto::TokenRecord::name);
        if (token == list.tokens().end()) {
          return check_catalog_known(session).and_then([&]() -> Result<void> {
            return make_error(ErrorCode::kNotFound,
                              "token '{}' does not exist; see `kobalt token list`", name);
          });
        }
        return session.call_monitor(kRevokeToken, *token).map(kIgnoreReply);
      });
}

Result<ApiLocation> locate_api(Session& session) {
  ApiLocation location;
  std::string authorities;
  for (const std::string& address : session.get_config().monitor_addresses) {
    RpcChannel channel(session.get_rpc_context(), address);
    const auto endpoint =
        session.get_loop().wait_for_result<proto::ApiEndpoint>([&](auto callback) {
          channel.call_method(kDescribeApi, {}, Session::kMonitorTimeout, std::move(callback));
        });
    if (endpoint) {
      location.urls.push_back(endpoint->url());
      authorities = endpoint->certificate_authorities();
    }
  }
  if (authorities.empty()) {
    return location;
  }
  location.ca_path =
      std::filesystem::absolute(session.get_config().credential_directory) / "api-ca.pem";
  return write_private_file(location.ca_path, authorities).map([&] { return location; });
}

}  // namespace kobalt
