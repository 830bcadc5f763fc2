#include "admin/deployment.h"

#include <filesystem>
#include <set>

#include "base/host_port.h"
#include "deploy/cluster_files.h"
#include "io/socket_address.h"
#include "security/credential_codec.h"

namespace kobalt {

Result<ClusterConfig> initialize_cluster(const std::string& config_path,
                                         const InitOptions& options) {
  const std::string path = select_config_path(config_path);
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
  return create_cluster_files(config, path, std::array{PeerRole::kAdmin}, options.encrypts_disks);
}

Result<std::uint64_t> invite_machine(const std::string& config_path, PeerRole role,
                                     const std::string& gateway_name,
                                     const std::string& invitation_path) {
  const Result<Invitation> invitation =
      load_cluster_config(config_path).and_then([&](const ClusterConfig& config) {
        return create_invitation(config, role, gateway_name);
      });
  if (!invitation) {
    return forward_error(invitation);
  }
  return save_invitation(*invitation, invitation_path)
      .and_then(
          [&] { return parse_credential(invitation->files.at(get_credential_file_name(role))); })
      .map([](const Credential& credential) { return convert_to_number(credential.id); });
}

}  // namespace kobalt
