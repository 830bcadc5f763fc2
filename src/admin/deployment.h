#pragma once

#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "deploy/invitation.h"

namespace kobalt {

// `config_path` is as for select_config_path.

struct InitOptions {
  std::vector<std::string> monitor_hosts;
  std::uint32_t monitor_port = 7400;
  std::uint32_t etcd_port = 7379;
  bool encrypts_disks = true;
  ClusterConfig config;
};

/// Creates a cluster's configuration, authority and admin credential on this machine.
Result<ClusterConfig> initialize_cluster(const std::string& config_path,
                                         const InitOptions& options);

/// Writes the configuration and a new credential for another machine to `invitation_path`.
/// Returns the credential's id. `gateway_name` is as for create_invitation.
Result<std::uint64_t> invite_machine(const std::string& config_path, PeerRole role,
                                     const std::string& gateway_name,
                                     const std::string& invitation_path);

}  // namespace kobalt
