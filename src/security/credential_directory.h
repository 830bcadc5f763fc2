#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "config/cluster_config.h"
#include "security/credential.h"

namespace kobalt {

/// The contents of secret files, by file name.
using CredentialFiles = std::map<std::string, std::string>;

std::string get_credential_file_name(PeerRole role);

/// Blocking access to the secrets that one machine holds for a cluster. Every file has mode 0600,
/// and one that other users can access is refused.
class CredentialDirectory {
 public:
  explicit CredentialDirectory(const ClusterConfig& config)
      : path_(config.credential_directory), cluster_id_(config.cluster_id) {}

  /// Fails with kNotFound if this machine has no credential of the role.
  [[nodiscard]] Result<Credential> load_credential(PeerRole role) const;
  /// Loads the first of `roles` for which this machine has a credential.
  [[nodiscard]] Result<Credential> load_first_credential(std::span<const PeerRole> roles) const;
  [[nodiscard]] bool has_credential(PeerRole role) const;

  /// Fails if a credential of this machine has a later key version.
  [[nodiscard]] Result<Authority> load_authority() const;
  [[nodiscard]] Result<void> save_authority(const Authority& authority) const;

  /// Creates the directory if necessary, and replaces each file atomically.
  [[nodiscard]] Result<void> save_files(const CredentialFiles& files) const;

  /// Removes the key versions below `min_version` from a credential that has that version.
  [[nodiscard]] Result<void> drop_old_versions(PeerRole role, KeyVersion min_version) const;

  /// The certificate chain and private key of this machine's etcd member and monitor.
  [[nodiscard]] std::filesystem::path get_etcd_identity_path() const;
  /// The certificates of the authorities that they trust.
  [[nodiscard]] std::filesystem::path get_etcd_trust_path() const;

 private:
  std::filesystem::path path_;
  ClusterId cluster_id_;
};

/// Returns the files that a machine of `role` needs. A monitor's include the certificates for the
/// etcd endpoints of `config` if those use TLS. `id` is as for issue_credential.
Result<CredentialFiles> issue_credential_files(const Authority& authority, PeerRole role,
                                               const ClusterConfig& config,
                                               std::optional<std::uint64_t> id = std::nullopt);

/// Issues credentials of `roles` into the credential directory of `config`.
Result<void> issue_local_credentials(const Authority& authority, std::span<const PeerRole> roles,
                                     const ClusterConfig& config);

/// Saves the authority of a new cluster, and credentials of `roles`.
Result<void> create_cluster_credentials(std::span<const PeerRole> roles,
                                        const ClusterConfig& config);

}  // namespace kobalt
