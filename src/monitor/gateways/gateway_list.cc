#include "monitor/gateways/gateway_list.h"

#include <map>

#include "monitor/catalog/export_sessions.h"

namespace kobalt {

proto::GatewayList build_gateway_list(const ClusterState& state, const GatewayTable& table) {
  std::map<std::string, proto::GatewayInfo> gateways;
  for (const proto::GatewayInfo& gateway : table.list_gateways()) {
    gateways.emplace(gateway.name(), gateway);
  }
  const auto count_volume = [&](const std::string& name) {
    proto::GatewayInfo& gateway = gateways[name];
    gateway.set_name(name);
    gateway.set_volume_count(gateway.volume_count() + 1);
  };
  for (const auto& [volume_id, volume] : state.get_volumes()) {
    if (!volume.standby().empty()) {
      count_volume(volume.standby());
    }
    if (!volume.holder().empty() &&
        (volume.is_shareable() || find_export_session(volume, volume.holder()) != nullptr)) {
      count_volume(volume.holder());
    }
  }
  for (const auto& [name, keys] : state.get_catalog_totals().attachments.get_keys_by_gateway()) {
    gateways[name].set_name(name);
    gateways[name].set_snapshot_count(static_cast<std::uint32_t>(std::count_if(
        keys.begin(), keys.end(), [](const auto& key) { return key.snapshot_id != 0; })));
  }
  proto::GatewayList list;
  for (auto& [name, gateway] : gateways) {
    *list.add_gateways() = std::move(gateway);
  }
  return list;
}

}  // namespace kobalt
