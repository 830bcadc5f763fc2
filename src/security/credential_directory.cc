#include "security/credential_directory.h"

#include <sys/stat.h>
#include <unistd.h>

#include "config/founding_permit.h"
#include "config/text_file.h"
#include "io/file_descriptor.h"
#include "security/credential_codec.h"
#include "security/etcd_certificates.h"

namespace kobalt {
namespace {

constexpr const char* kAuthorityFileName = "authority.key";
constexpr const char* kEtcdIdentityFileName = "etcd.pem";
constexpr const char* kEtcdTrustFileName = "etcd-ca.pem";

template <typename File>
Result<File> load_file(const std::filesystem::path& path, ClusterId cluster_id,
                       Result<File> (*parse)(const std::string&)) {
  const Result<std::string> text = read_private_file(path);
  if (!text) {
    return forward_error(text);
  }
  Result<File> file = parse(*text);
  if (!file) {
    return make_error(file.error().code, "{}: {}", path.string(), file.error().message);
  }
  if (file->cluster_id != cluster_id) {
    return make_error(ErrorCode::kPermissionDenied,
                      "{} belongs to cluster {:016x}, not to cluster {:016x}", path.string(),
                      file->cluster_id, cluster_id);
  }
  return file;
}

bool is_authority_outdated(const Authority& authority, const Credential& credential) {
  return authority.root_secrets.rbegin()->first < credential.key_sets.rbegin()->first;
}

}  // namespace

std::string get_credential_file_name(PeerRole role) {
  return fmt::format("{}.key", get_role_name(role));
}

Result<Credential> CredentialDirectory::load_credential(PeerRole role) const {
  if (role == PeerRole::kApi) {
    return load_credential(PeerRole::kMonitor).map([](Credential credential) {
      credential.role = PeerRole::kApi;
      return credential;
    });
  }
  const std::filesystem::path path = path_ / get_credential_file_name(role);
  Result<Credential> credential = load_file(path, cluster_id_, parse_credential);
  if (credential && credential->role != role) {
    return make_error(ErrorCode::kPermissionDenied, "{} holds a credential of the role {}",
                      path.string(), get_role_name(credential->role));
  }
  return credential;
}

Result<Credential> CredentialDirectory::load_first_credential(
    std::span<const PeerRole> roles) const {
  for (const PeerRole role : roles) {
    Result<Credential> credential = load_credential(role);
    if (credential || credential.error().code != ErrorCode::kNotFound) {
      return credential;
    }
  }
  return make_error(ErrorCode::kPermissionDenied,
                    "no credential: {} does not exist; obtain it with `kobalt cluster invite`",
                    (path_ / get_credential_file_name(roles.front())).string());
}

bool CredentialDirectory::has_credential(PeerRole role) const {
  return std::filesystem::exists(path_ / get_credential_file_name(role));
}

Result<Authority> CredentialDirectory::load_authority() const {
  return load_file(path_ / kAuthorityFileName, cluster_id_, parse_authority)
      .map_error([](Error error) {
        if (error.code == ErrorCode::kNotFound) {
          error.message += "; run this command on the machine of `kobalt cluster init`";
        }
        return error;
      })
      .and_then([this](Authority authority) -> Result<Authority> {
        for (const PeerRole role : kPeerRoles) {
          if (const auto credential = load_credential(role);
              credential && is_authority_outdated(authority, *credential)) {
            return make_error(ErrorCode::kFailedPrecondition,
                              "{} lacks key version {} of {}; restore a backup from after the last "
                              "`kobalt credential rotate`",
                              (path_ / kAuthorityFileName).string(),
                              credential->key_sets.rbegin()->first, get_credential_file_name(role));
          }
        }
        return authority;
      });
}

Result<void> CredentialDirectory::save_authority(const Authority& authority) const {
  return save_files({{kAuthorityFileName, format_authority(authority)}});
}

Result<void> CredentialDirectory::save_files(const CredentialFiles& files) const {
  struct stat status{};
  if ((::mkdir(path_.c_str(), S_IRWXU) != 0 && errno != EEXIST) ||
      ::stat(path_.c_str(), &status) != 0) {
    return make_system_error(ErrorCode::kIoError, "cannot create " + path_.string());
  }
  // Root installs the credential of a daemon that runs as the directory's owner.
  const auto set_owner = [&](const std::filesystem::path& path) -> Result<void> {
    if (::lchown(path.c_str(), status.st_uid, static_cast<gid_t>(-1)) != 0) {
      return make_system_error(ErrorCode::kIoError, "cannot set the owner of " + path.string());
    }
    return {};
  };
  Result<void> result;
  for (const auto& file : files) {
    const std::filesystem::path path = path_ / std::filesystem::path(file.first).filename();
    result = result.and_then([&] { return write_private_file(path, file.second); }).and_then([&] {
      return set_owner(path);
    });
  }
  return result;
}

Result<void> CredentialDirectory::drop_old_versions(PeerRole role, KeyVersion min_version) const {
  return load_credential(role).and_then([&](Credential credential) -> Result<void> {
    const auto first_kept = credential.key_sets.find(min_version);
    if (first_kept == credential.key_sets.begin() || first_kept == credential.key_sets.end()) {
      return {};
    }
    credential.key_sets.erase(credential.key_sets.begin(), first_kept);
    CredentialFiles files{{get_credential_file_name(role), format_credential(credential)}};
    if (const auto trusted = read_private_file(get_etcd_trust_path());
        trusted && role == PeerRole::kMonitor) {
      files[kEtcdTrustFileName] = select_newest_authority(*trusted);
    }
    return save_files(files);
  });
}

std::filesystem::path CredentialDirectory::get_etcd_identity_path() const {
  return path_ / kEtcdIdentityFileName;
}

std::filesystem::path CredentialDirectory::get_etcd_trust_path() const {
  return path_ / kEtcdTrustFileName;
}

Result<CredentialFiles> issue_credential_files(const Authority& authority, PeerRole role,
                                               const ClusterConfig& config,
                                               std::optional<std::uint64_t> id) {
  CredentialFiles files{
      {get_credential_file_name(role), format_credential(issue_credential(authority, role, id))}};
  if (role != PeerRole::kMonitor || !config.is_tls_enabled) {
    return files;
  }
  return issue_etcd_certificates(authority, config.etcd_endpoints)
      .map([&](const EtcdCertificates& certificates) {
        files[kEtcdIdentityFileName] = certificates.identity;
        files[kEtcdTrustFileName] = certificates.trusted_authorities;
        return files;
      });
}

Result<void> issue_local_credentials(const Authority& authority, std::span<const PeerRole> roles,
                                     const ClusterConfig& config) {
  Result<void> result;
  for (const PeerRole role : roles) {
    result = result.and_then([&] { return issue_credential_files(authority, role, config); })
                 .and_then([&](const CredentialFiles& files) {
                   return CredentialDirectory(config).save_files(files);
                 });
  }
  return result;
}

Result<void> create_cluster_credentials(std::span<const PeerRole> roles,
                                        const ClusterConfig& config) {
  const Authority authority = create_authority(config.cluster_id);
  return CredentialDirectory(config)
      .save_authority(authority)
      .and_then([&] { return issue_local_credentials(authority, roles, config); })
      .and_then([&] { return create_founding_permit(config); });
}

}  // namespace kobalt
