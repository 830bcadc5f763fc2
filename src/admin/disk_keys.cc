#include "admin/disk_keys.h"

#include <algorithm>

#include "admin/disks.h"
#include "admin/health.h"
#include "admin/polling.h"
#include "base/map_lookup.h"
#include "security/disk_key.h"
#include "security/key_store.h"

namespace kobalt {
namespace {

using SealedKeys = std::vector<proto::SealedKey>;

Result<SealedKeys> fetch_sealed_keys(FrontEnd& front_end, const std::string& config_path,
                                     ServerId server_id) {
  proto::ListDiskKeysRequest request;
  request.set_server_id(server_id);
  request.set_includes_sealed_keys(true);
  return Session::open_session(front_end, config_path, {PeerRole::kAdmin, PeerRole::kServer})
      .and_then([&](const auto& session) { return session->call_monitor(kListDiskKeys, request); })
      .map([](const proto::ListDiskKeysReply& reply) {
        return SealedKeys(reply.sealed_keys().begin(), reply.sealed_keys().end());
      });
}

Result<SealedKeys> read_sealed_keys(const RestoreKeyOptions& options) {
  SealedKeys sealed_keys;
  for (const std::string& directory : options.source_directories) {
    const Result<KeyFiles> files = open_key_directory(directory)->read_files();
    if (!files || files->empty()) {
      return make_error(ErrorCode::kNotFound, "--from {}: {}", directory,
                        files ? "it is not a key directory" : files.error().message);
    }
    for (const auto& [disk_id, content] : *files) {
      if (proto::KeyFile file;
          file.ParseFromString(content) && file.sealed().server_id() == options.server_id) {
        sealed_keys.push_back(file.sealed());
      }
    }
  }
  return sealed_keys;
}

Result<std::vector<std::uint64_t>> install_keys(KeyStore& store, const SealedKeys& sealed_keys,
                                                const Secret& recovery_key) {
  const Result<KeyFiles> present = store.read_files();
  if (!present) {
    return forward_error(present);
  }
  std::vector<std::uint64_t> disk_ids;
  for (const proto::SealedKey& sealed : sealed_keys) {
    const std::uint64_t disk_id = sealed.disk_id();
    const auto disk_key = unseal_disk_key(sealed.ciphertext(), recovery_key, disk_id);
    const std::string* content = find_value(*present, disk_id);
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
  return poll_condition(session.get_front_end(), "every disk to be encrypted", timeout,
                        [&](Duration probe_timeout) {
                          return fetch_disks(session, 0)
                              .map(count_disks)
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
  const Result<SealedKeys> sealed_keys = recovery_key.and_then([&](const Secret&) {
    return options.source_directories.empty()
               ? fetch_sealed_keys(front_end, config_path, options.server_id)
               : read_sealed_keys(options);
  });
  if (!sealed_keys) {
    return forward_error(sealed_keys);
  }
  if (sealed_keys->empty()) {
    return make_error(ErrorCode::kNotFound,
                      "no sealed key of server {} was found; start the servers that `kobalt disk "
                      "key list` names, or pass their key directories with --from",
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

std::vector<std::uint64_t> list_local_keys(const ClusterConfig& config, ServerId server_id) {
  std::vector<std::uint64_t> disk_ids;
  for (const auto& [disk_id, content] : open_key_directory(get_key_directory(config, server_id))
                                            ->read_files()
                                            .value_or(KeyFiles())) {
    if (extract_disk_key(disk_id, content)) {
      disk_ids.push_back(disk_id);
    }
  }
  return disk_ids;
}

}  // namespace kobalt
