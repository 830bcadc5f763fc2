#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "config/cluster_config.h"
#include "security/secret.h"

namespace kobalt {

/// Returns nothing unless `bytes` has the size of a Secret.
std::optional<Secret> parse_secret(std::string_view bytes);

/// An encrypted disk's id is a fingerprint of its key, so no wrong key is ever applied to a disk.
std::uint64_t derive_disk_id(const Secret& disk_key);

/// Returns the 32 bytes of the X25519 public key.
std::string derive_recovery_public_key(const Secret& recovery_key);

/// The result depends only on the arguments. Fails if `recovery_public_key` is invalid.
Result<std::string> seal_disk_key(const Secret& disk_key, std::string_view recovery_public_key);
/// Returns nothing unless `ciphertext` is the key of `disk_id`, sealed to `recovery_key`.
std::optional<Secret> unseal_disk_key(std::string_view ciphertext, const Secret& recovery_key,
                                      std::uint64_t disk_id);

std::filesystem::path get_default_recovery_key_path(const ClusterConfig& config);
/// Fails with kNotFound if `path` does not exist.
Result<Secret> load_recovery_key(const std::filesystem::path& path);
Result<void> save_recovery_key(const std::filesystem::path& path, const Secret& recovery_key);
/// Creates the file with a random key unless it exists, and returns the public key.
Result<std::string> obtain_recovery_public_key(const std::filesystem::path& path);

}  // namespace kobalt
