#include "dashboard/lookup_routes.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "dashboard/status_json.h"
#include "protocol/messages/dashboard_methods.h"
#include "protocol/messages/gateway_methods.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

/// No name has other characters, and a protocol buffer must hold valid UTF-8.
std::string sanitize_name(std::string_view query) {
  return std::ranges::all_of(query, absl::ascii_isgraph) ? std::string(query) : "?";
}

proto::VolumeSearch make_search(std::string_view query, bool is_exact) {
  proto::VolumeSearch search;
  search.set_prefix(sanitize_name(query));
  search.set_is_exact(is_exact);
  return search;
}

proto::GetVolumeRequest make_usage_request(std::string_view query) {
  proto::GetVolumeRequest request;
  request.set_name(sanitize_name(query));
  request.set_needs_usage(true);
  return request;
}

proto::ListVolumesRequest make_holder_request(std::string_view query) {
  proto::ListVolumesRequest request;
  request.set_holder(query.empty() ? "?" : sanitize_name(query));
  return request;
}

Json list_backups(const proto::VolumeMatches::Match& match, std::uint64_t now) {
  Json backups = Json::array();
  for (const proto::VolumeBackupStatus& backup : match.backups()) {
    const proto::VolumeBackupState& state = backup.state();
    const std::uint64_t age_seconds = (now - std::min(now, state.backup_time())) / 1000;
    backups.push_back({{"target", state.target_name()},
                       {"policy", state.policy_name()},
                       {"age_seconds", state.backup_id().empty() ? Json() : Json(age_seconds)},
                       {"is_overdue", backup.is_overdue()},
                       {"error", state.error_message()}});
  }
  return backups;
}

Json build_document(const proto::VolumeMatches& matches) {
  Json volumes = Json::array();
  for (const proto::VolumeMatches::Match& match : matches.matches()) {
    const proto::VolumeInfo& info = match.info();
    volumes.push_back(
        {{"name", info.name()},
         {"id", info.volume_id()},
         {"size_bytes", info.size_bytes()},
         {"holder", info.holder()},
         {"standby", info.standby()},
         {"snapshot_count", info.snapshot_count()},
         {"origin", info.origins().empty() ? "" : info.origins(0).name()},
         {"iops_limit", info.limits().iops()},
         {"bandwidth_limit", info.limits().bytes_per_second()},
         {"activity", match.has_activity() ? convert_to_json(match.activity()) : Json()},
         {"backups", list_backups(match, matches.current_time())}});
  }
  return {{"volumes", std::move(volumes)}, {"has_more", matches.has_more()}};
}

Json build_document(const proto::VolumeInfo& info) {
  return {{"used_bytes", info.has_used_bytes() ? Json(info.used_bytes()) : Json()}};
}

Json build_document(const proto::ListVolumesReply& list) {
  Json names = Json::array();
  for (const proto::VolumeInfo& volume : list.volumes()) {
    names.push_back(volume.name());
  }
  return {{"names", std::move(names)}, {"has_more", list.has_more()}};
}

Json build_document(const proto::GatewayList& list) {
  Json gateways = Json::array();
  for (const proto::GatewayInfo& gateway : list.gateways()) {
    gateways.push_back({{"name", gateway.name()},
                        {"is_up", gateway.is_up()},
                        {"version", gateway.version()},
                        {"volume_count", gateway.volume_count()}});
  }
  return {{"gateways", std::move(gateways)}};
}

}  // namespace

void add_lookup_routes(HttpServer& server, MonitorChannel& monitors, Duration timeout) {
  const auto add_route = [&](const std::string& path, auto method, auto make_request) {
    auto handle_query = [&monitors, timeout, method, make_request](
                            std::string_view query, HttpServer::BodyCallback callback) {
      monitors.call_method(method, make_request(query), timeout,
                           [callback = std::move(callback)](const auto& reply) mutable {
                             const Json json = reply ? build_document(*reply)
                                                     : Json{{"error", reply.error().message}};
                             callback(json.dump(-1, ' ', false, Json::error_handler_t::replace));
                           });
    };
    server.add_query_route(path, "application/json", std::move(handle_query));
  };
  add_route("/volumes.json", kSearchVolumes,
            [](std::string_view query) { return make_search(query, false); });
  add_route("/volume.json", kSearchVolumes,
            [](std::string_view query) { return make_search(query, true); });
  add_route("/usage.json", kGetVolume, make_usage_request);
  add_route("/held-volumes.json", kListVolumes, make_holder_request);
  add_route("/gateways.json", kListGateways, [](std::string_view) { return proto::Empty(); });
}

}  // namespace kobalt
