#include "admin/deployment.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "security/credential_codec.h"

namespace kobalt {
namespace {

struct InviteOptions {
  std::string role_name;
  std::string path;
  std::string gateway_name;
};

Result<void> run_init(const GlobalOptions& global, const InitOptions& options) {
  const std::string path = select_config_path(global.config_path);
  return initialize_cluster(path, options).map([&](const ClusterConfig& config) {
    const std::string cluster_id = fmt::format("{:016x}", config.cluster_id);
    print_outcome(global.is_json, {{"cluster_id", cluster_id}, {"config", path}},
                  fmt::format("Created cluster {} in {}. Back up {}{}. "
                              "Next: kobalt cluster invite monitor monitor.invitation",
                              cluster_id, path, config.credential_directory,
                              options.encrypts_disks ? ", which has the disks' recovery key" : ""));
  });
}

Result<void> run_invite(const GlobalOptions& global, const InviteOptions& options) {
  return parse_role_name(options.role_name)
      .and_then([&](PeerRole role) {
        return invite_machine(global.config_path, role, options.gateway_name, options.path);
      })
      .map([&](std::uint64_t id) {
        const std::string credential_id = fmt::format("{:016x}", id);
        print_outcome(
            global.is_json, {{"invitation", options.path}, {"credential_id", credential_id}},
            fmt::format("Wrote {}, which holds a {} credential with id {}. Copy it to the machine "
                        "and run `kobalt cluster join` there.",
                        options.path, options.role_name, credential_id));
      });
}

void add_init_command(const CommandGroup& group) {
  auto options = std::make_shared<InitOptions>();
  CLI::App& parser = group.add_command(
      {"init", "Create a cluster's configuration, authority and admin credential on this machine",
       "kobalt cluster init --monitor 192.0.2.1 --monitor 192.0.2.2 --monitor 192.0.2.3"},
      [options](const GlobalOptions& global) { return run_init(global, *options); });
  parser
      .add_option("--monitor", options->monitor_hosts,
                  "A machine for a monitor and an etcd member; repeat for 3 or 5 machines")
      ->type_name("IP")
      ->required();
  add_count_option(parser, "--monitor-port", options->monitor_port, {1, UINT16_MAX},
                   "The monitors' port");
  add_count_option(parser, "--etcd-port", options->etcd_port, {1, UINT16_MAX - 1},
                   "etcd's client port; its members also use the next one");
  add_count_option(parser, "--partitions", options->config.partition_count,
                   {1, kMaxConfiguredPartitionCount}, "Partitions; fixed for the cluster's life");
  add_duration_option(parser, "--rebuild-delay", options->config.rebuild_delay,
                      "How long a server is down before its rebuild starts");
  parser
      .add_option("--runtime-directory", options->config.runtime_directory, "For gateways' sockets")
      ->type_name("DIR")
      ->capture_default_str();
  parser.add_flag("!--no-tls", options->config.is_tls_enabled,
                  "Do not encrypt connections, and leave etcd open to everyone who can reach it");
  parser.add_flag("!--no-encrypt", options->encrypts_disks, "Do not encrypt the disks");
}

void add_invite_command(const CommandGroup& group) {
  auto options = std::make_shared<InviteOptions>();
  CLI::App& parser = group.add_command(
      {"invite", "Write the configuration and a new credential for another machine to a file",
       "kobalt cluster invite server server.invitation"},
      [options](const GlobalOptions& global) { return run_invite(global, *options); });
  parser
      .add_option("ROLE", options->role_name,
                  "monitor, server, gateway (a hypervisor), client (every volume) or admin")
      ->required();
  parser.add_option("FILE", options->path, "The file to write, with mode 0600")->required();
  parser.add_option("--name", options->gateway_name, "The name of a gateway")->type_name("NAME");
}

}  // namespace

void add_deployment_commands(const CommandGroup& cluster_group) {
  add_init_command(cluster_group);
  add_invite_command(cluster_group);
  add_join_command(cluster_group);
}

}  // namespace kobalt
