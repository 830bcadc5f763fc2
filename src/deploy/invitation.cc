#include "deploy/invitation.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "config/text_file.h"
#include "deploy/etcd_token.h"
#include "security/credential_codec.h"

namespace kobalt {
namespace {

using Json = nlohmann::json;

ClusterConfig replace_local_settings(ClusterConfig config, const std::string& gateway_name) {
  config.gateway_name = gateway_name;
  config.site.clear();
  config.credential_directory.clear();
  return config;
}

bool is_plain_file_name(const CredentialFiles::value_type& file) {
  return file.first.find('/') == std::string::npos;
}

bool is_replaceable(const std::filesystem::path& path) {
  const std::filesystem::file_status status = std::filesystem::symlink_status(path);
  if (!std::filesystem::is_regular_file(status)) {
    return !std::filesystem::exists(status);
  }
  const Result<std::string> text = read_text_file(path);
  if (!text || text->empty()) {
    return text.has_value();
  }
  const Json json = Json::parse(*text, nullptr, false);
  return json.contains("role") && json.contains("config") && json.contains("files");
}

}  // namespace

Result<Invitation> create_invitation(const ClusterConfig& config, PeerRole role,
                                     const std::string& gateway_name) {
  if ((role == PeerRole::kGateway) == gateway_name.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the role gateway needs --name, and the other roles take none");
  }
  ClusterConfig invited_config = replace_local_settings(config, gateway_name);
  // A hypervisor may run release 0.2.0, which refuses this setting.
  if (get_base_role(role) == PeerRole::kClient) {
    invited_config.recovery_public_key.clear();
  }
  if (const auto valid = parse_cluster_config(format_cluster_config(invited_config), "--name");
      !valid) {
    return forward_error(valid);
  }
  const std::optional<std::uint64_t> id =
      gateway_name.empty() ? std::nullopt
                           : std::optional(generate_gateway_credential_id(gateway_name));
  return CredentialDirectory(config)
      .load_authority()
      .and_then([&](const Authority& authority) {
        return issue_credential_files(authority, role, config, id);
      })
      .and_then([&](const CredentialFiles& files) {
        return (role == PeerRole::kMonitor ? obtain_etcd_token(config) : std::string())
            .map([&](const std::string& etcd_token) {
              return Invitation{role, invited_config, files, etcd_token};
            });
      });
}

Result<void> save_invitation(const Invitation& invitation, const std::filesystem::path& path) {
  if (!is_replaceable(path)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "{} exists and is not an invitation; choose another file", path.string());
  }
  const Json json{{"role", get_role_name(invitation.role)},
                  {"config", format_cluster_config(invitation.config)},
                  {"files", invitation.files},
                  {"etcd_token", invitation.etcd_token}};
  return write_private_file(path, json.dump(2) + '\n');
}

Result<Invitation> load_invitation(const std::filesystem::path& path) {
  const Result<std::string> text = read_private_file(path);
  if (!text) {
    return forward_error(text);
  }
  const auto malformed =
      make_error(ErrorCode::kInvalidArgument,
                 "{} is not a complete output of `kobalt cluster invite`", path.string());
  try {
    const Json json = Json::parse(*text);
    const Result<PeerRole> role = parse_role_name(json.at("role").get<std::string>());
    const auto config = parse_cluster_config(json.at("config").get<std::string>(), path);
    const auto files = json.at("files").get<CredentialFiles>();
    if (!role || !config || !std::ranges::all_of(files, is_plain_file_name)) {
      return malformed;
    }
    if (const auto file = files.find(get_credential_file_name(*role));
        file == files.end() || !parse_credential(file->second)) {
      return malformed;
    }
    return Invitation{
        *role,
        replace_local_settings(*config, *role == PeerRole::kGateway ? config->gateway_name : ""),
        files, json.value("etcd_token", "")};
  } catch (const Json::exception&) {
    return malformed;  // The exception's message can contain a key.
  }
}

Result<void> check_key_versions(const Credential& present, const Credential& offered) {
  const auto get_range = [](const Credential& credential) {
    return std::pair(credential.key_sets.begin()->first, credential.key_sets.rbegin()->first);
  };
  const auto [oldest, newest] = get_range(offered);
  const auto [present_oldest, present_newest] = get_range(present);
  if (oldest < present_oldest || newest < present_newest) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the invitation has key versions {} to {}, and this machine already has {} to {}; "
        "make a new invitation",
        oldest, newest, present_oldest, present_newest);
  }
  return {};
}

Result<ClusterConfig> install_invitation(const Invitation& invitation,
                                         const std::string& config_path, bool is_forced) {
  Result<ClusterConfig> config = std::filesystem::exists(config_path)
                                     ? load_cluster_config(config_path)
                                     : save_cluster_config(invitation.config, config_path);
  if (!config) {
    return config;
  }
  if (config->cluster_id != invitation.config.cluster_id) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the invitation is for cluster {:016x}, but {} belongs to cluster {:016x}",
                      invitation.config.cluster_id, config_path, config->cluster_id);
  }
  if (invitation.role == PeerRole::kGateway &&
      config->gateway_name != invitation.config.gateway_name) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the invitation is for gateway {}, but this machine's is {}; invite that "
                      "name, or set gateway_name in {}",
                      invitation.config.gateway_name, config->gateway_name, config_path);
  }
  const CredentialDirectory directory(*config);
  const Result<Credential> present = directory.load_credential(invitation.role);
  Result<void> checked;
  for (const auto& [name, content] : invitation.files) {
    if (const Result<Credential> offered = parse_credential(content);
        offered && present && checked && !is_forced) {
      checked = check_key_versions(*present, *offered);
    }
  }
  return checked.and_then([&] { return directory.save_files(invitation.files); }).map([&] {
    return *config;
  });
}

}  // namespace kobalt
