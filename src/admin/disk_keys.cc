#include "admin/disk_keys.h"

#include <absl/strings/strip.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "admin/disks.h"
#include "admin/health.h"
#include "admin/polling.h"
#include "base/map_lookup.h"
#include "config/text_file.h"
#include "deploy/disk_check.h"
#include "deploy/service.h"
#include "dev/layout.h"
#include "security/disk_key.h"
#include "security/key_slot.h"
#include "security/key_store.h"

namespace kobalt {
namespace {

using SealedKeys = std::vector<proto::SealedKey>;

Result<SealedKeys> fetch_sealed_keys(Session& session, ServerId server_id) {
  proto::ListDiskKeysRequest request;
  request.set_server_id(server_id);
  request.set_includes_sealed_keys(true);
  return session.call_monitor(kListDiskKeys, request)
      .map([](const proto::ListDiskKeysReply& reply) {
        return SealedKeys(reply.sealed_keys().begin(), reply.sealed_keys().end());
      });
}

Result<SealedKeys> read_sealed_keys(const RestoreKeyOptions& options) {
  SealedKeys sealed_keys;
  for (const std::string& directory : options.source_directories) {
    const Result<KeyListing> listing = open_key_directory(directory)->read_files();
    if (!listing || listing->files.empty()) {
      return make_error(ErrorCode::kNotFound, "--from {}: {}", directory,
                        !listing ? listing.error().message
                        : listing->read_errors.empty()
                            ? "it is not a key directory"
                            : listing->read_errors.begin()->second.message);
    }
    for (const auto& [disk_id, content] : listing->files) {
      if (proto::KeyFile file;
          file.ParseFromString(content) && file.sealed().server_id() == options.server_id) {
        sealed_keys.push_back(file.sealed());
      }
    }
  }
  return sealed_keys;
}

/// Returns the paths of the server's disks that are recorded beside the configuration file.
std::vector<std::string> list_local_disk_paths(const std::filesystem::path& config_path,
                                               const ClusterConfig& config, ServerId server_id) {
  std::vector<std::string> paths;
  if (const Result<DevLayout> layout = load_layout(config_path.parent_path())) {
    for (const ProcessSpec& server : layout->select_processes(Role::kServer)) {
      paths = server.number == server_id ? layout->get_disk_paths(server) : paths;
    }
  }
  for (const std::string& argument : ServiceDirectory(config_path)
                                         .load_arguments(fmt::format("kobalt-server@{}", server_id))
                                         .value_or(std::vector<std::string>())) {
    if (absl::string_view path = argument; absl::ConsumePrefix(&path, "--disk=")) {
      paths.emplace_back(path);
    }
  }
  if (proto::DiskPaths changes;
      changes.ParseFromString(read_text_file(get_disk_path_file(config, server_id)).value_or(""))) {
    paths.insert(paths.end(), changes.added().begin(), changes.added().end());
  }
  return paths;
}

/// Collects the server's sealed keys from every source. A source that fails is an error only if the
/// operator has named it, or if no other has a key.
Result<SealedKeys> collect_sealed_keys(FrontEnd& front_end, const std::string& config_path,
                                       const ClusterConfig& config,
                                       const RestoreKeyOptions& options) {
  std::vector<std::string> paths = list_local_disk_paths(
      std::filesystem::absolute(select_config_path(config_path)), config, options.server_id);
  paths.insert(paths.end(), options.disk_paths.begin(), options.disk_paths.end());
  const auto ask_monitors = [&](const std::unique_ptr<Session>& session) {
    return fetch_sealed_keys(*session, options.server_id).map([&](SealedKeys fetched) {
      const proto::ListDisksReply reply =
          fetch_disks(*session, options.server_id).value_or(proto::ListDisksReply());
      paths.insert(paths.end(), reply.added_paths().begin(), reply.added_paths().end());
      return fetched;
    });
  };
  const Result<SealedKeys> copies =
      options.source_directories.empty()
          ? Session::open_session(front_end, config_path, {PeerRole::kAdmin, PeerRole::kServer})
                .and_then(ask_monitors)
          : read_sealed_keys(options);
  if (!copies && !options.source_directories.empty()) {
    return forward_error(copies);
  }
  SealedKeys sealed_keys = copies.value_or(SealedKeys());
  for (const std::string& path : paths) {
    const Result<SealedKeys> slots = read_key_slots(path);
    if (!slots && std::ranges::count(options.disk_paths, path) > 0) {
      return forward_error(slots);
    }
    std::ranges::copy_if(slots.value_or(SealedKeys()), std::back_inserter(sealed_keys),
                         [&, label = read_disk_label(path)](const proto::SealedKey& sealed) {
                           return label.cluster_id == config.cluster_id &&
                                  sealed.server_id() == options.server_id;
                         });
  }
  return sealed_keys.empty() ? copies : sealed_keys;
}

/// Describes a copy on a running server that is missing, or sealed to an earlier recovery key. Only
/// a disk's own server can seal its key, so a key is skipped while that server is down.
PendingWork find_pending_copy(const proto::ListDiskKeysReply& reply) {
  for (const proto::ListedKey& key : reply.keys()) {
    bool is_owner_running = false;
    std::vector<std::uint32_t> pending_server_ids;
    for (int index = 0; index < key.copy_states_size(); ++index) {
      const std::uint32_t server_id = key.record().copies(index).server_id();
      is_owner_running |=
          server_id == key.server_id() && key.copy_states(index) < proto::KEY_COPY_OFFLINE;
      if (key.copy_states(index) == proto::KEY_COPY_PENDING) {
        pending_server_ids.push_back(server_id);
      }
    }
    if (is_owner_running && !pending_server_ids.empty() && !key.record().is_retired()) {
      return fmt::format(
          "the key of disk {} is not sealed to the present recovery key on server {}; see `kobalt "
          "status`",
          format_disk_id(key.record().disk_id()), fmt::join(pending_server_ids, ", "));
    }
  }
  return std::nullopt;
}

Result<std::vector<std::uint64_t>> install_keys(KeyStore& store, const SealedKeys& sealed_keys,
                                                const Secret& recovery_key) {
  const Result<KeyListing> present = store.read_files();
  if (!present) {
    return forward_error(present);
  }
  std::vector<std::uint64_t> disk_ids;
  for (const proto::SealedKey& sealed : sealed_keys) {
    const std::uint64_t disk_id = sealed.disk_id();
    const auto disk_key = unseal_disk_key(sealed.ciphertext(), recovery_key, disk_id);
    const std::string* content = find_value(present->files, disk_id);
    if (!disk_key || std::ranges::count(disk_ids, disk_id) > 0 ||
        (content != nullptr && *content == kKeyTombstone)) {
      continue;
    }
    if (content == nullptr || !extract_disk_key(disk_id, *content)) {
      if (const auto written = store.write_file(disk_id, encode_key_file(sealed, disk_key));
          !written) {
        return forward_error(written);
      }
    }
    disk_ids.push_back(disk_id);
  }
  return disk_ids;
}

}  // namespace

Result<std::string> start_encryption(Session& session, const EncryptOptions& options) {
  proto::ListDiskKeysRequest query;
  query.set_server_id(UINT32_MAX);
  const Result<proto::ListDiskKeysReply> present = session.call_monitor(kListDiskKeys, query);
  if (!present) {
    return forward_error(present);
  }
  const bool has_key = !present->encryption().recovery_public_key().empty();
  std::string path = options.recovery_key_path;
  if (path.empty() && !has_key && !options.is_paused) {
    path = get_default_recovery_key_path(session.get_config());
  }
  proto::SetDiskEncryptionRequest request;
  request.mutable_encryption()->set_is_paused(options.is_paused);
  request.set_replaces_recovery_key(options.replaces_recovery_key);
  if (!path.empty()) {
    // A mistyped path must not leave a file that looks like the cluster's recovery key.
    const Result<std::string> public_key =
        has_key && !options.replaces_recovery_key
            ? load_recovery_key(path).map(derive_recovery_public_key)
            : obtain_recovery_public_key(path);
    if (!public_key) {
      return forward_error(public_key);
    }
    request.mutable_encryption()->set_recovery_public_key(*public_key);
  }
  return session.call_monitor(kSetDiskEncryption, request).map([&](const auto& /*reply*/) {
    return path;
  });
}

Result<void> wait_until_encrypted(Session& session, Duration timeout) {
  const auto count_disks = [](const proto::ListDisksReply& reply) -> PendingWork {
    const auto count = std::ranges::count_if(
        reply.disks(), [](const proto::ListedDisk& disk) { return disk.report().is_encrypted(); });
    return count == reply.disks_size()
               ? PendingWork()
               : fmt::format(
                     "{} of {} disks are encrypted; `kobalt status` shows what the others wait for",
                     count, reply.disks_size());
  };
  const ConditionProbe probe_health = make_health_probe(session);
  return poll_condition(
      session.get_front_end(), "every disk to be encrypted", timeout, [&](Duration probe_timeout) {
        return fetch_disks(session, 0)
            .map(count_disks)
            .and_then([&](const PendingWork& work) -> Result<PendingWork> {
              return work ? work : session.call_monitor(kListDiskKeys, {}).map(find_pending_copy);
            })
            .and_then([&](const PendingWork& work) -> Result<PendingWork> {
              return work ? work : probe_health(probe_timeout);
            });
      });
}

Result<std::vector<std::uint64_t>> restore_disk_keys(FrontEnd& front_end,
                                                     const std::string& config_path,
                                                     const RestoreKeyOptions& options) {
  const Result<ClusterConfig> config = load_cluster_config(config_path);
  const Result<Secret> recovery_key = config.and_then(
      [&](const ClusterConfig&) { return load_recovery_key(options.recovery_key_path); });
  const Result<SealedKeys> sealed_keys = recovery_key.and_then(
      [&](const Secret&) { return collect_sealed_keys(front_end, config_path, *config, options); });
  if (!sealed_keys) {
    return forward_error(sealed_keys);
  }
  if (sealed_keys->empty()) {
    return make_error(
        ErrorCode::kNotFound,
        "no sealed key of server {} was found; name its disks with --disk, start the "
        "servers that `kobalt disk key list` names, or pass their key directories with --from",
        options.server_id);
  }
  return install_keys(*open_key_directory(get_key_directory(*config, options.server_id)),
                      *sealed_keys, *recovery_key)
      .and_then([&](std::vector<std::uint64_t> disk_ids) -> Result<std::vector<std::uint64_t>> {
        if (disk_ids.empty()) {
          return make_error(ErrorCode::kInvalidArgument,
                            "the recovery key {} opens no key of server {}",
                            options.recovery_key_path, options.server_id);
        }
        return disk_ids;
      });
}

Result<std::vector<std::uint64_t>> list_local_keys(const ClusterConfig& config,
                                                   ServerId server_id) {
  return open_key_directory(get_key_directory(config, server_id))
      ->read_files()
      .map([](const KeyListing& listing) {
        std::vector<std::uint64_t> disk_ids;
        for (const auto& [disk_id, content] : listing.files) {
          if (extract_disk_key(disk_id, content)) {
            disk_ids.push_back(disk_id);
          }
        }
        return disk_ids;
      });
}

}  // namespace kobalt
