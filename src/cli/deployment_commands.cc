#include <set>

#include "base/host_port.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "deploy/invitation.h"
#include "io/socket_address.h"
#include "security/credential_codec.h"

namespace kobalt {
namespace {

struct InitOptions {
  std::vector<std::string> monitor_hosts;
  std::uint32_t monitor_port = 7400;
  std::uint32_t etcd_port = 7379;
  ClusterConfig config;
};

struct InviteOptions {
  std::string role_name;
  std::string path;
};

Result<void> initialize_cluster(const GlobalOptions& global, const InitOptions& options) {
  const std::string path = select_config_path(global.config_path);
  const std::filesystem::path credential_directory =
      std::filesystem::path(path).replace_filename(kDefaultCredentialDirectoryName);
  for (const std::string& existing_path : {path, credential_directory.string()}) {
    if (std::filesystem::exists(existing_path)) {
      return make_error(ErrorCode::kAlreadyExists,
                        "{} exists, so this machine already belongs to a cluster", existing_path);
    }
  }
  const std::vector<std::string>& hosts = options.monitor_hosts;
  if (std::set(hosts.begin(), hosts.end()).size() != hosts.size()) {
    return make_error(ErrorCode::kInvalidArgument, "--monitor names the same machine twice");
  }
  ClusterConfig config = options.config;
  config.cluster_id = generate_cluster_id();
  for (const std::string& host : hosts) {
    config.monitor_addresses.push_back(format_host_port(host, options.monitor_port));
    if (!resolve_advertised_address(config.monitor_addresses.back(), NameLookup::kForbidden)) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "--monitor {} is not a machine's IP address, such as 192.0.2.1 or [2001:db8::1]", host);
    }
    config.etcd_endpoints.push_back(fmt::format("{}://{}", config.is_tls_enabled ? "https" : "http",
                                                format_host_port(host, options.etcd_port)));
  }
  return save_cluster_config(config, path)
      .and_then([](const ClusterConfig& saved) {
        return create_cluster_credentials(std::array{PeerRole::kAdmin}, saved);
      })
      .map([&] {
        const std::string cluster_id = fmt::format("{:016x}", config.cluster_id);
        print_outcome(global.is_json, {{"cluster_id", cluster_id}, {"config", path}},
                      fmt::format("Created cluster {} in {}. Back up {}. "
                                  "Next: kobalt cluster invite monitor monitor.invitation",
                                  cluster_id, path, credential_directory.string()));
      });
}

Result<void> invite_machine(const GlobalOptions& global, const InviteOptions& options) {
  const Result<PeerRole> role = parse_role_name(options.role_name);
  if (!role) {
    return forward_error(role);
  }
  return load_cluster_config(global.config_path)
      .and_then([&](const ClusterConfig& config) { return create_invitation(config, *role); })
      .and_then(
          [&](const Invitation& invitation) { return save_invitation(invitation, options.path); })
      .map([&] {
        print_outcome(global.is_json, {{"invitation", options.path}},
                      fmt::format("Wrote {}, which holds a {} credential. Copy it to the machine "
                                  "and run `kobalt cluster join` there.",
                                  options.path, options.role_name));
      });
}

void add_init_command(const CommandGroup& group) {
  auto options = std::make_shared<InitOptions>();
  CLI::App& parser = group.add_command(
      {"init", "Create a cluster's configuration, authority and admin credential on this machine",
       "kobalt cluster init --monitor 192.0.2.1 --monitor 192.0.2.2 --monitor 192.0.2.3"},
      [options](const GlobalOptions& global) { return initialize_cluster(global, *options); });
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
                  "Do not encrypt, and leave etcd open to everyone who can reach it");
}

void add_invite_command(const CommandGroup& group) {
  auto options = std::make_shared<InviteOptions>();
  CLI::App& parser = group.add_command(
      {"invite", "Write the configuration and a new credential for another machine to a file",
       "kobalt cluster invite server server.invitation"},
      [options](const GlobalOptions& global) { return invite_machine(global, *options); });
  parser.add_option("ROLE", options->role_name, "monitor, server, client (a hypervisor) or admin")
      ->required();
  parser.add_option("FILE", options->path, "The file to write, with mode 0600")->required();
}

}  // namespace

void add_deployment_commands(const CommandGroup& cluster_group) {
  add_init_command(cluster_group);
  add_invite_command(cluster_group);
  add_join_command(cluster_group);
}

}  // namespace kobalt
