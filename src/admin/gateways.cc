#include "admin/gateways.h"

#include <algorithm>

#include "protocol/messages/access_methods.h"

namespace kobalt {

Json convert_to_json(const proto::GatewayList& list) {
  Json gateways = Json::array();
  for (const proto::GatewayInfo& gateway : list.gateways()) {
    gateways.push_back({{"name", gateway.name()},
                        {"state", gateway.is_up() ? "up" : "down"},
                        {"version", gateway.version()},
                        {"volume_count", gateway.volume_count()},
                        {"snapshot_count", gateway.snapshot_count()},
                        {"is_duplicated", gateway.is_duplicated()}});
  }
  return gateways;
}

Result<void> revoke_credentials(Session& session, const std::string& gateway_name,
                                std::uint64_t exempt_credential_id) {
  proto::GatewayRevocation revocation;
  revocation.set_gateway_name(gateway_name);
  revocation.set_exempt_credential_id(exempt_credential_id);
  revocation.set_request_token(session.get_loop().generate_random());
  return check_name_encoding(gateway_name)
      .and_then([&] { return session.call_monitor(kListGateways, {}); })
      .and_then([&](const proto::GatewayList& list) {
        if (std::ranges::count(list.gateways(), gateway_name, &proto::GatewayInfo::name) == 0) {
          session.get_front_end().show_warning(fmt::format(
              "No gateway named {} is running or has a volume; check the name.", gateway_name));
        }
        return session.call_monitor(kRevokeGateway, revocation).map(kIgnoreReply);
      });
}

}  // namespace kobalt
