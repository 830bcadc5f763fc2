#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "admin/session.h"
#include "protocol/messages/disk_key_methods.h"

namespace kobalt {

struct EncryptOptions {
  /// Empty keeps the cluster's recovery key, or else selects the default path.
  std::string recovery_key_path;
  bool replaces_recovery_key = false;
  bool is_paused = false;
};

/// Makes the cluster encrypt its disks. Returns the recovery key's path if it has used a file.
Result<std::string> start_encryption(Session& session, const EncryptOptions& options);
/// Also waits until no running server has a key that is sealed to an earlier recovery key.
Result<void> wait_until_encrypted(Session& session, Duration timeout);

struct RestoreKeyOptions {
  ServerId server_id = 0;
  std::string recovery_key_path;
  /// Key directories of other servers, or copies of them. Without any, the monitors are asked.
  std::vector<std::string> source_directories;
  /// Disks whose key slots are read, besides those at the paths that this machine or the monitors
  /// have recorded for the server.
  std::vector<std::string> disk_paths;
};

/// Writes the keys of the server's disks to its key directory on this machine, and returns their
/// disk ids. `config_path` is as for select_config_path.
Result<std::vector<std::uint64_t>> restore_disk_keys(FrontEnd& front_end,
                                                     const std::string& config_path,
                                                     const RestoreKeyOptions& options);

/// Returns the disk ids whose keys the server has on this machine.
Result<std::vector<std::uint64_t>> list_local_keys(const ClusterConfig& config, ServerId server_id);

}  // namespace kobalt
