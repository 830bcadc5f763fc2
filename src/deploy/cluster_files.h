#pragma once

#include <span>
#include <string>

#include "config/cluster_config.h"
#include "protocol/peer_role.h"

namespace kobalt {

/// Saves a new cluster's configuration, its authority, credentials of `roles` and, if it
/// `encrypts_disks`, a recovery key. Returns the configuration as programs will load it.
Result<ClusterConfig> create_cluster_files(ClusterConfig config, const std::string& config_path,
                                           std::span<const PeerRole> roles, bool encrypts_disks);

}  // namespace kobalt
