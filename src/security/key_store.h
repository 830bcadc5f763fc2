#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "config/cluster_config.h"
#include "protocol/messages/disk_keys.pb.h"
#include "security/secret.h"

namespace kobalt {

/// Replaces an erased key. It is not empty, because a damaged file may be.
inline constexpr std::string_view kKeyTombstone = "erased\n";

/// Serialized proto::KeyFile messages, or tombstones, by disk id.
using KeyFiles = std::map<std::uint64_t, std::string>;

struct KeyListing {
  KeyFiles files;
  /// Of the files that exist and cannot be read, by disk id.
  std::map<std::uint64_t, Error> read_errors;
};

/// Blocking access to the disk keys that one server holds outside its disks.
class KeyStore {
 public:
  virtual ~KeyStore() = default;

  /// A store that has not been created is empty.
  virtual Result<KeyListing> read_files() = 0;
  /// Replaces the file atomically and durably, and overwrites its previous content.
  virtual Result<void> write_file(std::uint64_t disk_id, const std::string& content) = 0;
};

std::filesystem::path get_key_directory(const ClusterConfig& config, ServerId server_id);
/// Returns the file with the server's added and removed disk paths, which is beside its keys.
std::filesystem::path get_disk_path_file(const ClusterConfig& config, ServerId server_id);
std::unique_ptr<KeyStore> open_key_directory(std::filesystem::path directory);

/// Returns the disk's key if `content` is a key file that has it intact.
std::optional<Secret> extract_disk_key(std::uint64_t disk_id, const std::string& content);
std::string encode_key_file(const proto::SealedKey& sealed, const std::optional<Secret>& disk_key);

}  // namespace kobalt
