#include "deploy/cluster_files.h"

#include "security/credential_directory.h"
#include "security/disk_key.h"

namespace kobalt {

Result<ClusterConfig> create_cluster_files(ClusterConfig config, const std::string& config_path,
                                           std::span<const PeerRole> roles, bool encrypts_disks) {
  Secret recovery_key;
  generate_random_bytes(recovery_key);
  if (encrypts_disks) {
    config.recovery_public_key = derive_recovery_public_key(recovery_key);
  }
  return save_cluster_config(config, config_path).and_then([&](const ClusterConfig& saved) {
    return create_cluster_credentials(roles, saved)
        .and_then([&] {
          return encrypts_disks
                     ? save_recovery_key(get_default_recovery_key_path(saved), recovery_key)
                     : Result<void>();
        })
        .map([&] { return saved; });
  });
}

}  // namespace kobalt
