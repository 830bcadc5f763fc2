#include "cli/session.h"

#include <fmt/format.h>

#include <utility>

#include "base/units.h"
#include "placement/map_history.h"
#include "protocol/monitor_methods.h"

namespace kobalt {

Result<std::unique_ptr<Session>> Session::open_session(const std::string& config_path,
                                                       const std::vector<PeerRole>& roles) {
  return load_cluster_config(config_path).and_then([&](const ClusterConfig& config) {
    return ClusterRuntime::create(config, roles).map([&](std::unique_ptr<ClusterRuntime> runtime) {
      return std::make_unique<Session>(config, std::move(runtime));
    });
  });
}

Session::Session(ClusterConfig config, std::unique_ptr<ClusterRuntime> runtime)
    : config_(std::move(config)),
      runtime_(std::move(runtime)),
      monitors_(get_rpc_context(), config_.monitor_addresses) {}

Result<ClusterMap> Session::fetch_map() {
  MapHistory history;
  return call_monitor(kGetMonitorMap, {})
      .and_then([&](const auto& reply) { return history.apply_update(reply.map_update()); })
      .map([&] { return history.get_map(); });
}

Result<proto::VolumeInfo> Session::fetch_volume(const std::string& name) {
  return call_monitor(kGetVolume, make_request<proto::GetVolumeRequest>(name));
}

void Session::print_wait_notice() const {
  fmt::print(stderr, "Waiting up to {} for a reply from the monitors at {}\n",
             format_duration(kMonitorTimeout), fmt::join(config_.monitor_addresses, ", "));
}

Error Session::explain_monitor_error(Error error) {
  if (is_transient_error(error)) {
    error.message += "; check that a monitor and a majority of the etcd members are running";
  }
  return error;
}

bool is_transient_error(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout ||
         error.code == ErrorCode::kOverloaded;
}

}  // namespace kobalt
