#include <fmt/format.h>

#include <set>

#include "admin/dev_startup.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/terminal_front_end.h"
#include "dev/provisioning.h"

namespace kobalt {
namespace {

struct DevOptions {
  std::string directory;
  DevSettings settings;
  std::uint32_t added_server_count = 0;
  /// 0 selects the size that the cluster was created with.
  std::uint64_t added_disk_bytes = 0;
  std::vector<std::string> process_names;
  Duration timeout = std::chrono::minutes(2);
};

const char* get_state_name(ProcessStatus status) {
  if (status.state == ProcessState::kPaused) {
    return "paused";
  }
  return status.is_alive() ? "running" : "stopped";
}

/// Returns the status page of a monitor, and the metrics of a server or a gateway.
std::string get_http_url(const DevLayout& layout, const ProcessSpec& process) {
  if (process.http_port == 0) {
    return "";
  }
  return fmt::format("http://{}/{}", layout.get_address(process.http_port),
                     process.role == Role::kMonitor ? "" : "metrics");
}

Json convert_to_json(const DevLayout& layout, const std::vector<ProcessSpec>& processes) {
  Json entries = Json::array();
  for (const ProcessSpec& process : processes) {
    const ProcessStatus status = Supervisor(layout).get_status(process);
    entries.push_back(
        {{"name", process.get_name()},
         {"role", get_role_name(process.role)},
         {"id", process.number},
         {"site", layout.get_site(process)},
         {"pid", status.is_alive() ? Json(status.pid) : Json()},
         {"state", get_state_name(status)},
         {"address", process.port == 0 ? Json() : Json(layout.get_address(process.port))},
         {"http_address",
          process.http_port == 0 ? Json() : Json(layout.get_address(process.http_port))},
         {"disks", layout.get_disk_paths(process)},
         {"log", layout.get_log_path(process)}});
  }
  return entries;
}

Result<void> list_processes(const GlobalOptions& global, const DevOptions& options) {
  return load_layout(options.directory).map([&](const DevLayout& layout) {
    if (global.is_json) {
      print_json(convert_to_json(layout, layout.processes));
      return;
    }
    std::vector<TableRow> rows{{"NAME", "STATE", "PID", "ADDRESS", "HTTP", "LOG"}};
    for (const ProcessSpec& process : layout.processes) {
      const ProcessStatus status = Supervisor(layout).get_status(process);
      rows.push_back({process.get_name(), get_state_name(status),
                      status.is_alive() ? std::to_string(status.pid) : "",
                      process.port == 0 ? "" : layout.get_address(process.port),
                      get_http_url(layout, process), layout.get_log_path(process)});
    }
    print_table(rows);
  });
}

Result<DevLayout> load_or_provision_cluster(const DevOptions& options) {
  std::filesystem::create_directories(options.directory);
  const Result<FileDescriptor> lock = lock_cluster_directory(options.directory);
  if (!lock) {
    return forward_error(lock);
  }
  Result<DevLayout> layout = load_layout(options.directory);
  if (!layout && layout.error().code == ErrorCode::kNotFound) {
    return provision_cluster(options.directory, options.settings);
  }
  if (layout && options.settings != layout->settings && options.settings != DevSettings()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "{0} holds a cluster with other options; restart it with `kobalt dev up "
                      "--dir {0}`, or use another directory",
                      options.directory);
  }
  return layout;
}

Result<void> start_cluster(const GlobalOptions& global, const DevOptions& options) {
  const Result<DevLayout> layout = load_or_provision_cluster(options);
  if (!layout) {
    return forward_error(layout);
  }
  const std::string config_path = layout->get_config_path();
  return Session::open_session(get_terminal_front_end(), config_path)
      .and_then([&](const auto& session) -> Result<void> {
        DevStartup startup(*layout, *session, options.timeout);
        const Result<void> result = startup.start_processes(layout->processes).and_then([&] {
          return startup.wait_for_health();
        });
        if (!result) {
          return make_error(result.error().code,
                            "{}\n`kobalt dev down --dir {}` stops the processes that are running",
                            result.error().message, options.directory);
        }
        print_outcome(global.is_json, {{"config", config_path}},
                      fmt::format("The cluster is healthy. To use it: export KOBALT_CONFIG={}",
                                  quote_shell_word(config_path)));
        return {};
      });
}

Result<void> start_selected_processes(const GlobalOptions& global, const DevOptions& options,
                                      const DevLayout& layout,
                                      const std::vector<ProcessSpec>& processes) {
  return Session::open_session(get_terminal_front_end(), layout.get_config_path())
      .and_then([&](const auto& session) {
        DevStartup startup(layout, *session, options.timeout);
        return startup.start_processes(processes).map([&] {
          const std::vector<ProcessSpec>& started = startup.get_started_processes();
          std::vector<std::string> names(started.size());
          std::ranges::transform(started, names.begin(), &ProcessSpec::get_name);
          print_outcome(global.is_json, convert_to_json(layout, started),
                        started.empty() ? "Nothing to start."
                                        : fmt::format("Started {}.", fmt::join(names, ", ")));
        });
      });
}

Result<void> add_servers(const GlobalOptions& global, const DevOptions& options) {
  DevLayout layout;
  const auto provision = [&](const DevLayout& loaded) -> Result<std::vector<ProcessSpec>> {
    layout = loaded;
    if (!Supervisor(layout).is_control_plane_running()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the monitors or etcd are stopped; run `kobalt dev start --dir {}` first",
                        options.directory);
    }
    return provision_servers(
        layout, options.added_server_count,
        options.added_disk_bytes == 0 ? layout.settings.disk_bytes : options.added_disk_bytes);
  };
  const Result<std::vector<ProcessSpec>> servers =
      lock_cluster_directory(options.directory).and_then([&](const FileDescriptor& /*lock*/) {
        return load_layout(options.directory).and_then(provision);
      });
  if (!servers) {
    return forward_error(servers);
  }
  return start_selected_processes(global, options, layout, *servers);
}

Result<void> start_named_processes(const GlobalOptions& global, const DevOptions& options) {
  const Result<DevLayout> layout = load_layout(options.directory);
  if (!layout) {
    return forward_error(layout);
  }
  std::vector<ProcessSpec> processes;
  for (const std::string& name :
       std::set(options.process_names.begin(), options.process_names.end())) {
    const Result<ProcessSpec> process = layout->find_process(name);
    if (!process) {
      return forward_error(process);
    }
    processes.push_back(*process);
  }
  return start_selected_processes(global, options, *layout,
                                  processes.empty() ? layout->processes : processes);
}

Result<void> stop_cluster(const GlobalOptions& global, const DevOptions& options) {
  return load_layout(options.directory).and_then([&](const DevLayout& layout) {
    return Supervisor(layout).stop_processes().map([&] {
      print_outcome(global.is_json, convert_to_json(layout, layout.processes),
                    fmt::format("Stopped the cluster. Its data remains in {}.", options.directory));
    });
  });
}

void add_settings_options(CLI::App& parser, DevSettings& settings) {
  const auto add_count = [&](const char* name, std::uint32_t& count, std::uint32_t minimum,
                             std::uint32_t maximum, const char* description) {
    add_count_option(parser, name, count, {minimum, maximum}, description);
  };
  add_count("--servers", settings.server_count, kReplicaCount, kMaxDevServerCount, "Servers");
  add_count("--disks", settings.disk_count, 1, 64, "Disk files per server");
  add_size_option(parser, "--disk-size", settings.disk_bytes, "The size of each disk, from 64M");
  add_count("--racks", settings.rack_count, 0, kMaxDevServerCount, "Racks, filled in rotation");
  add_count("--sites", settings.site_count, 0, 64, "Sites, filled in rotation");
  add_count("--monitors", settings.monitor_count, 1, 7, "Monitors, each with an etcd member");
  add_count("--gateways", settings.gateway_count, 0, 64, "Gateways");
  add_count("--partitions", settings.partition_count, 1, kMaxConfiguredPartitionCount,
            "Partitions");
  add_duration_option(parser, "--rebuild-delay", settings.rebuild_delay,
                      "How long a server is down before its rebuild starts");
  parser.add_flag("--tls", settings.is_tls_enabled, "Encrypt every connection, as in production");
  parser.add_flag("--encrypt", settings.encrypts_disks, "Encrypt the disks, as in production");
  parser.add_flag("--restricted-gateways", settings.has_restricted_gateways,
                  "Give each gateway a credential for its own volumes only");
  parser.add_flag("--sparse", settings.is_sparse, "Do not preallocate the disks");
  add_size_option(parser, "--index-cache", settings.index_cache_bytes,
                  "Per server (default: 1/128 of its disks, from 2M to 256M)");
  parser
      .add_option("--server-argument", settings.server_arguments,
                  "Append to each server's command line; write --server-argument=--FLAG")
      ->type_name("TEXT");
}

}  // namespace

void add_dev_commands(const CommandGroup& root) {
  const CommandGroup group = root.add_group(
      {"dev", "Run a development cluster on this machine", "kobalt dev up --dir /var/tmp/kobalt"});
  auto options = std::make_shared<DevOptions>();
  const auto add_command = [&](const char* name, const char* description, const char* arguments,
                               auto function) -> CLI::App& {
    CLI::App& parser = group.add_command(
        {name, description, fmt::format("kobalt dev {} --dir /var/tmp/kobalt{}", name, arguments)},
        [options, function](const GlobalOptions& global) { return function(global, *options); });
    parser.add_option("--dir", options->directory, "Holds the configuration, disks and logs")
        ->type_name("DIR")
        ->required();
    return parser;
  };

  CLI::App& up = add_command("up", "Create or restart a cluster, and wait until it is healthy",
                             " --servers 6 --disk-size 1G", start_cluster);
  add_settings_options(up, options->settings);

  CLI::App& add = add_command("add", "Add servers, and wait until they have joined the map",
                              " --servers 2", add_servers);
  add_count_option(add, "--servers", options->added_server_count, {1, kMaxDevServerCount},
                   "Servers to add")
      ->required();
  add_size_option(add, "--disk-size", options->added_disk_bytes,
                  "The size of each new disk (default: as given to `dev up`)");

  CLI::App& start = add_command("start", "Start stopped processes; a missing disk is created blank",
                                " server-3", start_named_processes);
  start.add_option("NAME", options->process_names, "The processes (default: all)");

  for (CLI::App* parser : {&up, &add, &start}) {
    add_duration_option(*parser, "--timeout", options->timeout, "The limit for each startup phase");
  }
  add_command("list", "List the processes", " --json", list_processes);
  add_command("down", "Stop every process and keep the data", "", stop_cluster);
}

}  // namespace kobalt
