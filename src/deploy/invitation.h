#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"
#include "config/cluster_config.h"
#include "security/credential_directory.h"

namespace kobalt {

/// Everything that a machine needs to take one role in a cluster. It is a secret.
struct Invitation {
  PeerRole role = PeerRole::kClient;
  /// Without the settings that are specific to the inviting machine. A gateway's has its name.
  ClusterConfig config;
  CredentialFiles files;
  /// For a monitor; see etcd_token.h. Empty in an invitation of release 0.1.0.
  std::string etcd_token;
};

/// Issues a new credential. Requires this machine to hold the cluster's authority. Exactly the role
/// kGateway needs a `gateway_name`.
Result<Invitation> create_invitation(const ClusterConfig& config, PeerRole role,
                                     const std::string& gateway_name = {});

/// Replaces only an earlier invitation or an empty file.
Result<void> save_invitation(const Invitation& invitation, const std::filesystem::path& path);
Result<Invitation> load_invitation(const std::filesystem::path& path);

/// Fails if `offered` was issued before a step of a key rotation that `present` has taken.
Result<void> check_key_versions(const Credential& present, const Credential& offered);

/// Saves the credential, and the configuration unless `config_path` exists. Refuses a machine that
/// belongs to another cluster, whose gateway has another name, or, unless `is_forced`, that has
/// newer keys. Returns this machine's configuration.
Result<ClusterConfig> install_invitation(const Invitation& invitation,
                                         const std::string& config_path, bool is_forced = false);

}  // namespace kobalt
