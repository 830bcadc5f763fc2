#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <utility>

#include "base/content_hash.h"
#include "base/units.h"
#include "base/utf8.h"
#include "config/cluster_config.h"
#include "config/decimal_options.h"
#include "config/text_file.h"
#include "deploy/disk_check.h"
#include "io/cpu_affinity.h"
#include "io/daemon.h"
#include "io/file_block_device.h"
#include "io/file_system.h"
#include "io/linux_event_loop.h"
#include "io/socket_address.h"
#include "io/spare_core_detector.h"
#include "io/throttled_block_device.h"
#include "metrics/metrics_endpoint.h"
#include "metrics/metrics_writer.h"
#include "protocol/rpc/memory_budget.h"
#include "security/cluster_runtime.h"
#include "security/key_store.h"
#include "security/machine_agent.h"
#include "security/secret.h"
#include "server/disk/position_file.h"
#include "server/journal_file.h"
#include "server/machine_id.h"
#include "server/machine_memory.h"
#include "server/server.h"
#include "server/server_loops.h"

namespace kobalt {
namespace {

/// A killed process holds its locks until its last writes have ended. Only a server that
/// has just started waits for that, because waiting blocks the event loop.
constexpr Duration kFirstLockTimeout = std::chrono::seconds(2);
/// The main loop cannot keep more threads busy with small requests.
constexpr int kMaxDefaultThreadCount = 8;
constexpr int kMaxThreadCount = 64;

struct Arguments {
  std::string config_path;
  std::string index_cache = "1G";
  std::string read_index = "auto";
  std::string request_memory = fmt::format("{}M", MemoryBudget::kDefaultLimitBytes / kMiB);
  int thread_count = std::min(count_allowed_cores(), kMaxDefaultThreadCount);
  /// Keeps each thread's state in one core's cache. It is off because threads that are pinned to a
  /// shared core cannot evade its other users. Turn it on for dedicated cores. See
  /// journal/server-threads.md.
  bool should_pin_threads = false;
  /// Saves the wake-up of a sleeping thread, which is over half of the latency at queue depth 1. It
  /// is off because each thread then uses a whole core under a light load. Turn it on for dedicated
  /// cores. See journal/server-threads.md.
  std::string busy_poll = "0s";
  std::string http_address;
  std::string log_level = "info";
  /// Slows the disks down, so it is only for the failure benchmark. See journal/repair.md.
  bool should_throttle_disks = false;
  ServerOptions options;
};

void define_arguments(CLI::App& app, Arguments& arguments) {
  ServerOptions& options = arguments.options;
  app.add_option("--config", arguments.config_path, "The cluster's kobalt.toml");
  app.add_option("--id", options.server_id, "This server's id, unique in the cluster")
      ->required()
      ->check(CLI::Range(1, 65535));
  app.add_option("--address", options.address, "HOST:PORT at which others reach this server")
      ->required();
  app.add_option("--host", options.host, "The machine; a partition has one replica per machine")
      ->required();
  app.add_option("--rack", options.rack, "The rack; replicas are spread over racks");
  app.add_option("--site", options.site,
                 "The site; replicas are spread over sites (default: `site` in kobalt.toml)");
  app.add_option("--take-over-incarnation", options.takeover_incarnation,
                 "Confirms that the machine which ran this incarnation of the server is off")
      ->type_name("NUMBER");
  app.add_option("--disk", options.disk_paths, "A block device or file; repeat for each disk")
      ->required()
      ->expected(1, kMaxDiskCount);
  app.add_option("--index-cache", arguments.index_cache,
                 "Memory for the index and the hot blocks of all disks")
      ->capture_default_str();
  app.add_option("--read-index", arguments.read_index,
                 "The most memory that saves cold reads their index page, 0 for none. At most "
                 "1.5 GB per stored TB is used; auto allows half of the machine's memory")
      ->capture_default_str();
  app.add_option("--request-memory", arguments.request_memory,
                 "Memory for the requests of all connections; beyond it, senders are slowed down")
      ->capture_default_str();
  app.add_option("--threads", arguments.thread_count,
                 fmt::format("The most cores that requests may use; default: all, up to {}",
                             kMaxDefaultThreadCount))
      ->check(CLI::Range(1, kMaxThreadCount));
  app.add_flag("--pin-threads", arguments.should_pin_threads,
               "Bind each thread to one of the process's cores; for dedicated cores");
  app.add_option("--busy-poll", arguments.busy_poll,
                 "Poll this long before sleeping, such as 2ms; for dedicated cores")
      ->type_name("DURATION");
  app.add_option("--http-address", arguments.http_address,
                 "HOST:PORT of the metrics, or off; default: 127.0.0.1, the port plus 10000");
  app.add_flag("!--no-pacing", options.is_pacing_enabled,
               "Repair at full speed whatever guests see; only for benchmarks");
  app.add_flag("--throttle-disks", arguments.should_throttle_disks,
               "Emulate the speed that each DISK.throttle file states; only for benchmarks");
  app.add_option("--log-level", arguments.log_level, "trace, debug, info, warn or error")
      ->capture_default_str();
  app.footer(
      "Example:\n  kobalt-server --id 3 --address 192.0.2.3:7401 --host storage-3 "
      "--disk /dev/nvme1n1");
}

/// The file holds bytes per second and microseconds per operation. A missing value is no limit.
DiskThrottle load_disk_throttle(const std::string& disk_path) {
  std::uint64_t bytes_per_second = 0;
  std::uint32_t latency_microseconds = 0;
  std::ifstream(disk_path + ".throttle") >> bytes_per_second >> latency_microseconds;
  return {bytes_per_second, std::chrono::microseconds(latency_microseconds)};
}

Result<std::unique_ptr<BlockDevice>> open_disk(LinuxEventLoop& loop, const std::string& path,
                                               Duration lock_timeout, bool should_throttle) {
  Result<std::unique_ptr<BlockDevice>> device = open_block_device(loop, path, lock_timeout);
  if (!device || !should_throttle) {
    return device;
  }
  return std::make_unique<ThrottledBlockDevice>(loop, std::move(*device),
                                                [path] { return load_disk_throttle(path); });
}

Result<std::shared_ptr<MemoryBudget>> create_memory_budget(const std::string& size) {
  constexpr std::uint64_t kMinLimitBytes = 16 * kMiB;
  return parse_size(size).and_then(
      [&](std::uint64_t limit_bytes) -> Result<std::shared_ptr<MemoryBudget>> {
        if (limit_bytes < kMinLimitBytes) {
          return make_error(ErrorCode::kInvalidArgument,
                            "--request-memory {} is below the minimum of {}", size,
                            format_size(kMinLimitBytes));
        }
        return std::make_shared<MemoryBudget>(limit_bytes);
      });
}

std::string format_budget_metrics(const MemoryBudget& budget) {
  MetricsWriter writer;
  writer.add_gauge("kobalt_server_request_memory_bytes",
                   "The part of --request-memory that is in use.", budget.get_used_bytes());
  writer
      .begin_family("kobalt_server_busy_replies_total", MetricType::kCounter,
                    "Requests refused for lack of request memory.")
      .add_sample({}, budget.get_refusal_count());
  return writer.get_text();
}

/// With one thread, remote loops would only add work, so everything stays on the main loop.
Result<void> assign_loops(ServerLoops& loops, int thread_count, const RpcContext& context,
                          ServerOptions& options) {
  if (thread_count == 1) {
    return {};
  }
  options.get_disk_loop = std::bind_front(&ServerLoops::get_disk_loop, &loops);
  return loops.add_connection_loops(thread_count, context).map([&](auto connection_loops) {
    options.connection_loops = std::move(connection_loops);
  });
}

/// The credential directory is the only one that the service may write.
void configure_path_file(const ClusterConfig& config, ServerOptions& options) {
  const std::filesystem::path path = get_disk_path_file(config, options.server_id);
  options.saved_path_changes = read_text_file(path).value_or("");
  options.save_path_changes = [path](const std::string& encoded) {
    if (read_text_file(path).value_or("") == encoded) {
      return;
    }
    if (const Result<void> written = write_private_file(path, encoded); !written) {
      spdlog::warn("the added disks are not saved: {}", written.error().message);
    }
  };
}

std::shared_ptr<PositionFile> open_position_file(const std::filesystem::path& directory,
                                                 std::uint64_t disk_id) {
  const auto file = PositionFile::map_file(directory / fmt::format("{:016x}", disk_id));
  if (!file) {
    spdlog::info("the log position of disk_id={:016x} is not kept across a crash: {}", disk_id,
                 file.error().message);
  }
  return file.value_or(nullptr);
}

/// These files prove that the disks have lost nothing, so they must not roll back with the disks.
/// The result must live as long as the server.
std::optional<NamespaceIdFile> configure_runtime_files(const ClusterConfig& config,
                                                       ServerOptions& options) {
  const auto directory = std::filesystem::path(config.runtime_directory) / ".positions";
  if (!is_in_memory_file_system(directory)) {
    spdlog::warn("a restart will count as a reboot, because runtime_directory={} is not on tmpfs",
                 config.runtime_directory);
    return std::nullopt;
  }
  options.open_position_file = std::bind_front(open_position_file, directory);
  const std::string name = fmt::format("{:016x}-{}-{:016x}", config.cluster_id, options.server_id,
                                       compute_content_hash(to_byte_span(options.address)));
  options.view_file = JournalFile::create(directory / ("view-" + name));
  return NamespaceIdFile(directory / ("namespace-" + name), read_network_namespace_id(),
                         kFirstLockTimeout);
}

Result<void> configure_read_index(const std::string& size, std::uint64_t other_budget_bytes,
                                  ServerOptions& options) {
  const bool is_automatic = size == "auto";
  const Result<std::uint64_t> size_bytes =
      is_automatic ? compute_read_index_bytes(measure_machine_memory(), other_budget_bytes)
                   : parse_size(size);
  return size_bytes.map([&](std::uint64_t total_bytes) {
    options.store.read_index_bytes = total_bytes / options.disk_paths.size();
    options.store.has_spare_memory = is_automatic ? has_spare_memory : nullptr;
  });
}

Result<void> run_server(Arguments arguments) {
  const Result<ClusterConfig> config = load_cluster_config(arguments.config_path);
  if (!config) {
    return forward_error(config);
  }
  if (!is_valid_utf8(arguments.options.host) || !is_valid_utf8(arguments.options.rack) ||
      !is_valid_utf8(arguments.options.site)) {
    return make_error(ErrorCode::kInvalidArgument, "--host, --rack and --site must be UTF-8");
  }
  const Result<std::uint64_t> index_cache_bytes = parse_size(arguments.index_cache);
  if (!index_cache_bytes) {
    return forward_error(index_cache_bytes);
  }
  if (const auto address =
          resolve_advertised_address(arguments.options.address, NameLookup::kAllowed);
      !address) {
    return forward_error(address);
  }
  const auto budget = create_memory_budget(arguments.request_memory);
  if (!budget) {
    return forward_error(budget);
  }
  if (auto configured = PollingPolicy::set_fixed_duration(arguments.busy_poll); !configured) {
    return configured;
  }
  // It outlives the main loop, whose pending tasks may hold the Responders of remote connections.
  const auto pool = LoopPool::create(arguments.thread_count, arguments.should_pin_threads);
  if (!pool) {
    return forward_error(pool);
  }
  const auto runtime = ClusterRuntime::create(*config, {PeerRole::kServer});
  if (!runtime) {
    return forward_error(runtime);
  }
  LinuxEventLoop& loop = (*runtime)->get_loop();
  ServerLoops loops(**pool, **runtime);

  ServerOptions& options = arguments.options;
  options.monitor_addresses = config->monitor_addresses;
  if (options.site.empty()) {
    options.site = config->site;
  }
  options.store.index_cache_bytes = *index_cache_bytes / options.disk_paths.size();
  if (auto result =
          configure_read_index(arguments.read_index,
                               *index_cache_bytes + *parse_size(arguments.request_memory), options);
      !result) {
    return result;
  }
  generate_random_bytes(std::as_writable_bytes(std::span(&options.position_key, 1)));
  configure_path_file(*config, options);
  options.key_store = open_key_directory(get_key_directory(*config, options.server_id));
  options.was_cluster_founded_encrypted = !config->recovery_public_key.empty();
  const std::optional<NamespaceIdFile> namespace_file = configure_runtime_files(*config, options);
  options.machine_id =
      build_machine_id(namespace_file ? namespace_file->get_id() : read_network_namespace_id());
  options.rebuild_delay = config->rebuild_delay;
  options.trusts_flushes = config->trusts_flushes;
  options.has_spare_cores =
      std::bind_front(&SpareCoreDetector::has_spare_cores,
                      std::make_shared<SpareCoreDetector>(std::chrono::milliseconds(250)));
  options.find_signatures = find_device_signatures;
  options.open_device = [&, deadline = TimePoint::clock::now() +
                                       kFirstLockTimeout](const std::string& path) {
    return open_disk(loops.get_device_loop(path), path, deadline - TimePoint::clock::now(),
                     arguments.should_throttle_disks);
  };
  const std::string default_http_address = derive_http_address(options.address);
  MachineAgent agent(**runtime, fmt::format("server {}", options.server_id));
  RpcContext context = (*runtime)->get_context();
  context.memory_budget = *budget;
  if (auto assigned = assign_loops(loops, arguments.thread_count, context, options); !assigned) {
    return assigned;
  }
  Server server(context, std::move(options));
  const auto signal_watcher = watch_shutdown_signals(loop, [&] { server.stop_server(); });
  if (!signal_watcher) {
    return forward_error(signal_watcher);
  }
  MetricsEndpoint endpoint(loop, [&](auto callback) {
    callback(server.format_metrics() + format_budget_metrics(**budget));
  });
  if (auto started = endpoint.start_listening(arguments.http_address, default_http_address);
      !started) {
    return started;
  }
  Result<void> exit_result;
  server.start_server([&](Result<void> result) {
    exit_result = std::move(result);
    loop.stop();
  });
  if (arguments.thread_count > 1) {
    (*pool)->run(loop);
    return exit_result;
  }
  if (arguments.should_pin_threads) {
    pin_thread(0);
  }
  loop.run();
  return exit_result;
}

}  // namespace
}  // namespace kobalt

int main(int argc, char** argv) {
  CLI::App app("Stores replicas of Kobalt volumes on local disks.", "kobalt-server");
  app.set_version_flag("--version", "kobalt-server " KOBALT_VERSION);
  kobalt::Arguments arguments;
  kobalt::define_arguments(app, arguments);
  kobalt::require_decimal_integers(app);
  CLI11_PARSE(app, argc, argv);
  const kobalt::Result<void> result =
      kobalt::initialize_daemon("kobalt-server", arguments.log_level).and_then([&] {
        return kobalt::run_server(std::move(arguments));
      });
  if (!result) {
    spdlog::critical("{}", result.error().message);
  }
  return result ? 0 : 1;
}
