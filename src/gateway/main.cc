#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "base/label.h"
#include "config/cluster_config.h"
#include "config/decimal_options.h"
#include "gateway/device/device_release.h"
#include "gateway/device/device_sweeper.h"
#include "gateway/gateway.h"
#include "gateway/host/linux_host.h"
#include "gateway/host/socket_listeners.h"
#include "gateway/worker_thread.h"
#include "io/daemon.h"
#include "io/linux_event_loop.h"
#include "io/polling_policy.h"
#include "io/socket_address.h"
#include "io/splice_sender.h"
#include "io/timer.h"
#include "metrics/metrics_endpoint.h"
#include "protocol/messages/gateway_methods.h"
#include "security/cluster_runtime.h"
#include "security/machine_agent.h"

namespace kobalt {
namespace {

constexpr unsigned kMaxDefaultThreadCount = 8;
constexpr unsigned kMaxThreadCount = 256;
constexpr const char* kDefaultHttpAddress = "127.0.0.1:17200";
constexpr const char* kDefaultSocketGroup = "kobalt";
/// After this long, a stopping gateway ends its remaining attachments as in a crash.
constexpr Duration kShutdownTimeout = std::chrono::seconds(5);
constexpr Duration kResizePollInterval = std::chrono::milliseconds(20);

struct Arguments {
  std::string config_path;
  std::string name;
  std::string socket_directory;
  std::string socket_group;
  std::string site;
  SpreadMode spread_mode = SpreadMode::kByLoad;
  bool forwards_every_write = false;
  bool ignores_libvirt = false;
  unsigned thread_count =
      std::clamp(std::thread::hardware_concurrency(), 1U, kMaxDefaultThreadCount);
  std::string busy_poll = "0s";
  std::string http_address;
  std::string log_level = "info";
};

Result<void> serve_until_signal(GatewayEnvironment& environment, const Arguments& arguments) {
  const ClusterConfig& config = environment.config;
  const std::string& name = environment.options.identity.name();
  const auto runtime = ClusterRuntime::create(config, {PeerRole::kGateway, PeerRole::kClient});
  if (!runtime) {
    return forward_error(runtime);
  }
  LinuxEventLoop& loop = (*runtime)->get_loop();
  environment.options.is_restricted = (*runtime)->get_credential().role == PeerRole::kGateway;
  MachineAgent agent(**runtime, "gateway " + name);

  // Declared before the threads, whose tasks refer to them.
  Result<void> outcome;
  bool is_stopping = false;
  std::unique_ptr<ExportDispatcher> dispatcher;
  std::unique_ptr<Gateway> gateway;
  std::vector<std::unique_ptr<WorkerThread>> threads;
  std::vector<GatewayWorker> workers;
  while (threads.size() < arguments.thread_count) {
    Result<std::unique_ptr<WorkerThread>> thread = WorkerThread::start(environment);
    if (!thread) {
      return forward_error(thread);
    }
    workers.push_back(threads.emplace_back(std::move(*thread))->get_worker());
  }
  dispatcher = std::make_unique<ExportDispatcher>(
      std::bind_front(&LinuxEventLoop::post_task, &loop), std::move(workers));
  device::DeviceSweeper sweeper(loop, environment.resources.devices);
  const auto handle_restoration = [&](const Result<void>& restored) {
    if (!restored && dispatcher->get_exports().empty()) {
      outcome = restored;
      loop.stop();
    } else {
      if (!is_stopping) {
        environment.resources.handoff.close_connections();
        sweeper.start_sweeping();
      }
      sd_notify(0, "READY=1");
    }
  };
  gateway = std::make_unique<Gateway>((*runtime)->get_context(), environment.options,
                                      environment.host, *dispatcher, handle_restoration);
  gateway->set_resumption_handler([] { sd_notify(0, "READY=1"); });
  Timer shutdown_timer(loop);
  const std::function<void()> suspend_exports = [&] {
    if (!environment.resources.devices.try_stop_resizes()) {
      shutdown_timer.start(kResizePollInterval, suspend_exports);
      return;
    }
    shutdown_timer.start(kShutdownTimeout, [&] { loop.stop(); });
    gateway->suspend_exports([&] { loop.stop(); });
  };
  const auto signal_watcher = watch_shutdown_signals(loop, [&] {
    if (!std::exchange(is_stopping, true)) {
      spdlog::info("stopping");
      sweeper.stop_sweeping();
      suspend_exports();
    }
  });
  if (!signal_watcher) {
    return forward_error(signal_watcher);
  }
  // From here on a SIGTERM passes the connections on. Their holder exits once this gateway listens.
  environment.resources.handoff.collect_connections([&](SuspendedConnection& connection) {
    if (connection.session.export_state().record().protocol() == proto::PROTOCOL_VHOST_USER) {
      environment.resources.keeper.add_connection(connection);
    }
  });
  const Result<std::string> address =
      gateway->listen(get_gateway_control_address(config.runtime_directory, name));
  if (!address) {
    return forward_error(address);
  }

  MetricsEndpoint endpoint(loop, [&](auto callback) {
    dispatcher->collect_statistics(
        [callback = std::move(callback)](const auto& statistics) mutable {
          callback(statistics.format_metrics());
        });
  });
  if (auto started = endpoint.start_listening(arguments.http_address, kDefaultHttpAddress);
      !started) {
    return started;
  }

  spdlog::info("{} listens at {} with thread_count={}", name, *address, threads.size());
  loop.run();
  return outcome;
}

/// Without a usable default group, only the gateway's user can open the sockets.
Result<std::optional<gid_t>> select_socket_group(const std::string& name,
                                                 const std::string& directory) {
  const Result<gid_t> group =
      find_socket_group(name.empty() ? kDefaultSocketGroup : name, directory);
  if (group || !name.empty()) {
    return group.map([](gid_t id) { return std::optional(id); });
  }
  spdlog::info("the sockets are private: {}", group.error().message);
  return std::nullopt;
}

/// Of several named gateways with one runtime directory, only the first keeps its sockets there.
/// The others could not share a volume with it otherwise.
std::string select_socket_directory(const ClusterConfig& config, const LinuxHost& host,
                                    const Arguments& arguments) {
  const std::filesystem::path runtime_directory = config.runtime_directory;
  if (!arguments.socket_directory.empty()) {
    return runtime_directory / arguments.socket_directory;
  }
  const std::string& name = host.get_identity().name();
  const std::filesystem::path owner_path = runtime_directory / ".owner";
  std::error_code error;
  std::filesystem::create_symlink(name, owner_path, error);
  return arguments.name.empty() || std::filesystem::read_symlink(owner_path, error) == name
             ? config.runtime_directory
             : host.get_directory();
}

Result<void> serve_on_host(const ClusterConfig& config, LinuxHost& host,
                           const Arguments& arguments) {
  const std::string socket_directory = select_socket_directory(config, host, arguments);
  if (std::error_code error; socket_directory.size() > kMaxGatewayDirectoryBytes ||
                             !std::filesystem::is_directory(socket_directory, error)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--socket-directory {} must exist, and its path have at most {} bytes",
                      socket_directory, kMaxGatewayDirectoryBytes);
  }
  return select_socket_group(arguments.socket_group, host.get_directory())
      .and_then([&](std::optional<gid_t> socket_group) {
        GatewayEnvironment environment{
            config,
            {config.monitor_addresses, host.get_identity(), KOBALT_VERSION, host.get_directory(),
             socket_directory},
            host,
            {socket_group, ConnectionHandoff(host.get_handoff_path()),
             device::DeviceRegistry(fmt::format("{} {}", config.cluster_id, host.get_directory())),
             !arguments.ignores_libvirt},
            ClientGroup(arguments.spread_mode)};
        environment.tuning.forwards_every_write = arguments.forwards_every_write;
        environment.options.crash_id = host.record_start() ? host.generate_secret() : 0;
        environment.tuning.site = arguments.site.empty() ? config.site : arguments.site;
        ConnectionHandoff& handoff = environment.resources.handoff;
        Result<void> outcome = serve_until_signal(environment, arguments);
        host.record_exit();
        const std::string control_address =
            get_gateway_control_address(config.runtime_directory, host.get_identity().name());
        if (const auto left =
                handoff.leave_connections(control_address.substr(kUnixAddressPrefix.size()));
            !left) {
          spdlog::warn("closing the NBD connections: {}", left.error().message);
        }
        return outcome;
      });
}

Result<void> run_gateway(const Arguments& arguments) {
  const Result<ClusterConfig> config =
      initialize_daemon("kobalt-gateway", arguments.log_level).and_then([&] {
        return load_cluster_config(arguments.config_path);
      });
  if (!config) {
    return forward_error(config);
  }
  SpliceSender::enable_pools();
  if (!is_valid_label(arguments.site)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--site needs at most {} bytes of UTF-8, without control characters",
                      kMaxLabelBytes);
  }
  if (Result<void> configured = PollingPolicy::set_fixed_duration(arguments.busy_poll);
      !configured) {
    return configured;
  }
  device::avoid_reclaim_deadlock();
  const std::string name = arguments.name.empty() ? config->gateway_name : arguments.name;
  return LinuxHost::acquire_directory(config->runtime_directory, name)
      .and_then([&](const auto& host) { return serve_on_host(*config, *host, arguments); });
}

}  // namespace
}  // namespace kobalt

int main(int argc, char** argv) {
  if (argc == 3 && std::string_view(argv[1]) == kobalt::ConnectionKeeper::kChildOption) {
    kobalt::ConnectionKeeper::run_child(argv[2]);
    return EXIT_SUCCESS;
  }
  if (argc == 3 && argv[1] == kobalt::device::kFlushChildOption) {
    return kobalt::device::run_flush_child(argv[2]);
  }
  kobalt::Arguments arguments;
  CLI::App app("Exports Kobalt volumes to guests.", "kobalt-gateway");
  app.set_version_flag("--version", "kobalt-gateway " KOBALT_VERSION);
  app.footer("Example:\n  kobalt-gateway --config /etc/kobalt/kobalt.toml");
  app.add_option("--config", arguments.config_path,
                 "The cluster's kobalt.toml; default: $KOBALT_CONFIG, /etc/kobalt/kobalt.toml");
  app.add_option("--name", arguments.name,
                 "Unique in the cluster; default: gateway_name in kobalt.toml, the host name");
  app.add_option("--site", arguments.site,
                 "Reads prefer its servers; default: site in kobalt.toml");
  app.add_option(
      "--socket-directory", arguments.socket_directory,
      "For the volumes' sockets, relative to runtime_directory; default: that directory");
  app.add_option(
      "--socket-group", arguments.socket_group,
      fmt::format("The group that may open the volumes' sockets; default: {}, if it exists",
                  kobalt::kDefaultSocketGroup));
  app.add_flag("--no-libvirt", arguments.ignores_libvirt,
               "Do not run virsh to resume NBD guests after a restart, or to grow their disks");
  app.add_option("--threads", arguments.thread_count, "The threads that share the volumes")
      ->check(CLI::Range(1U, kobalt::kMaxThreadCount))
      ->capture_default_str();
  app.add_option("--busy-poll", arguments.busy_poll,
                 "Poll this long before sleeping, such as 2ms; for dedicated cores")
      ->envname("KOBALT_GATEWAY_BUSY_POLL")
      ->type_name("DURATION");
  const std::map<std::string, kobalt::SpreadMode> spread_modes{
      {"load", kobalt::SpreadMode::kByLoad},
      {"never", kobalt::SpreadMode::kNever},
      {"rotate", kobalt::SpreadMode::kRotating}};
  app.add_option_function<std::string>(
         "--spread",
         [&](const std::string& name) { arguments.spread_mode = spread_modes.at(name); },
         "When a volume uses several threads; default: load")
      ->envname("KOBALT_SPREAD")
      ->check(CLI::IsMember(spread_modes));
  app.add_flag("--forward-every-write", arguments.forwards_every_write,
               "For tests: servers forward every write, even if this host's link is not full")
      ->envname("KOBALT_FORWARD_EVERY_WRITE");
  app.add_option(
      "--http-address", arguments.http_address,
      fmt::format("HOST:PORT of the metrics, or off; default: {}", kobalt::kDefaultHttpAddress));
  app.add_option("--log-level", arguments.log_level, "trace, debug, info, warn or error")
      ->capture_default_str();
  kobalt::require_decimal_integers(app);
  CLI11_PARSE(app, argc, argv);

  if (const kobalt::Result<void> result = kobalt::run_gateway(arguments); !result) {
    fmt::print(stderr, "kobalt-gateway: {}\n", result.error().message);
    return EXIT_FAILURE;
  }
  return EXIT_SUCCESS;
}
