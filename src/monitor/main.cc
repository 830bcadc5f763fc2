#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdio>
#include <string>

#include "api/api_server.h"
#include "config/cluster_config.h"
#include "config/public_key.h"
#include "config/text_file.h"
#include "dashboard/dashboard.h"
#include "io/daemon.h"
#include "io/linux_event_loop.h"
#include "metrics/metrics_endpoint.h"
#include "monitor/log/etcd_store.h"
#include "monitor/machines/machine_service.h"
#include "monitor/monitor.h"
#include "monitor/upgrade/migration_guard.h"
#include "security/cluster_runtime.h"
#include "security/machine_agent.h"

namespace kobalt {
namespace {

/// Lets running API requests finish on the next leader. Without one, they would retry for minutes.
constexpr Duration kExitTimeout = std::chrono::seconds(5);

/// Reports whether `kobalt monitor remove` has removed this monitor, which must then not lead.
bool check_removal(const MonitorSet& monitors, const std::string& address) {
  const bool is_removed =
      monitors.revision > 0 && std::ranges::count(monitors.addresses, address) == 0;
  if (is_removed) {
    spdlog::warn("exiting, because {} is not one of the cluster's monitors", address);
  }
  return is_removed;
}

Result<ClusterConfig> load_monitor_config(const std::string& path,
                                          const std::string& recovery_key_digits) {
  Result<ClusterConfig> config = load_cluster_config(path);
  if (config && !recovery_key_digits.empty()) {
    const Result<std::string> key = parse_public_key(recovery_key_digits);
    if (!key) {
      return make_error(key.error().code, "--disk-recovery-public-key: {}", key.error().message);
    }
    config->recovery_public_key = *key;
  }
  return config;
}

Result<void> run_monitor(const ClusterConfig& config, const std::string& address,
                         const std::string& http_address, const std::string& api_address,
                         bool has_fixed_volume_ids) {
  if (check_removal(config.get_monitors(), address)) {
    return {};
  }
  const auto runtime = ClusterRuntime::create(config, {PeerRole::kMonitor});
  if (!runtime) {
    return forward_error(runtime);
  }
  LinuxEventLoop& loop = (*runtime)->get_loop();
  const auto watcher = watch_shutdown_signals(loop, [&] { loop.stop(); });
  if (!watcher) {
    return forward_error(watcher);
  }
  const CredentialDirectory credentials(config);
  const EtcdTlsFiles tls_files{credentials.get_etcd_identity_path(),
                               credentials.get_etcd_trust_path()};
  if (const Result<std::string> identity = read_private_file(tls_files.identity_path);
      get_error_code(identity) == ErrorCode::kPermissionDenied) {
    return forward_error(identity);
  }
  const auto store = EtcdStore::create(loop, config.etcd_endpoints, tls_files);
  if (!store) {
    return forward_error(store);
  }
  // Destroyed after the monitor, so that its running requests turn to the next leader.
  ApiServer api(**runtime);
  Monitor monitor((*runtime)->get_context(), **store,
                  {.address = address,
                   .monitor_addresses = config.monitor_addresses,
                   .partition_count = config.partition_count,
                   .has_random_volume_ids = !has_fixed_volume_ids,
                   .recovery_public_key = config.recovery_public_key,
                   .rebuild_delay = config.rebuild_delay});
  MachineService machines(
      **runtime, monitor.get_rpc_server(), [&] { return monitor.is_leader(); },
      [&](const Caller& caller) { return monitor.check_caller(caller); });
  MachineAgent agent(**runtime, "monitor " + address);
  (*runtime)->add_observer([&] {
    const MonitorSet& monitors = (*runtime)->get_monitors();
    if (check_removal(monitors, address)) {
      loop.stop();
    } else if (const auto changed = (*store)->set_endpoints(monitors.etcd_endpoints, tls_files);
               !changed) {
      spdlog::warn("keeping the previous connections to etcd: {}", changed.error().message);
    }
  });
  Dashboard dashboard((*runtime)->get_context(), config.monitor_addresses);
  MetricsEndpoint endpoint(
      loop, [&](auto callback) { callback(dashboard.format_metrics(monitor.is_leader())); });
  dashboard.add_routes(endpoint.get_http_server());
  api.register_methods(monitor.get_rpc_server());
  api.set_sequence_source([&] { return monitor.get_known_sequence(); });
  Result<void> outcome;
  const auto migration_guard = std::make_unique<MigrationGuard>(
      (*runtime)->get_context(), **store, config.monitor_addresses, [&] {
        outcome = make_error(ErrorCode::kFailedPrecondition, "{}", kMigrationAdvice);
        loop.stop();
      });
  return monitor.start_monitor()
      .and_then([&] { return api.start_serving(api_address, address); })
      .and_then(
          [&] { return endpoint.start_listening(http_address, derive_http_address(address)); })
      .and_then([&] {
        loop.run();
        start_exit_timeout(kExitTimeout);
        return outcome;
      });
}

}  // namespace
}  // namespace kobalt

int main(int argc, char** argv) {
  CLI::App parser("Keeps a Kobalt cluster's map and volume catalog in etcd.", "kobalt-monitor");
  parser.set_version_flag("--version", "kobalt-monitor " KOBALT_VERSION);
  parser.footer("Example:\n  kobalt-monitor --config kobalt.toml --address 10.0.0.1:7400");
  std::string config_path;
  std::string address;
  std::string http_address;
  std::string api_address;
  std::string log_level = "info";
  parser.add_option("--config", config_path,
                    "Cluster file; default: $KOBALT_CONFIG or /etc/kobalt/kobalt.toml");
  parser.add_option("--address", address, "HOST:PORT to listen on")->required();
  parser.add_option("--http-address", http_address,
                    "HOST:PORT of the status page and the metrics, or off; default: 127.0.0.1, the "
                    "port plus 10000");
  parser.add_option(
      "--api-address", api_address,
      "HOST:PORT of the management API, or off; default: 127.0.0.1, the port plus 1000");
  parser.add_option("--log-level", log_level, "debug, info (default), warn or error");
  std::string recovery_key_digits;
  parser.add_option("--disk-recovery-public-key", recovery_key_digits,
                    "Overrides disk_recovery_public_key in the cluster file");
  bool has_fixed_volume_ids = false;
  parser
      .add_flag("--fixed-volume-ids", has_fixed_volume_ids,
                "For tests: a new cluster's volume ids start at 1, so that its placement repeats")
      ->envname("KOBALT_FIXED_VOLUME_IDS");
  CLI11_PARSE(parser, argc, argv);

  const kobalt::Result<void> result =
      kobalt::initialize_daemon("kobalt-monitor", log_level)
          .and_then([&] { return kobalt::load_monitor_config(config_path, recovery_key_digits); })
          .and_then([&](const auto& config) {
            return kobalt::run_monitor(config, address, http_address, api_address,
                                       has_fixed_volume_ids);
          });
  if (!result) {
    fmt::print(stderr, "kobalt-monitor: {}\n", result.error().message);
    return 1;
  }
  return 0;
}
