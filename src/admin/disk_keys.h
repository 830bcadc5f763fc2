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
Result<void> wait_until_encrypted(Session& session, Duration timeout);

struct RestoreKeyOptions {
  ServerId server_id = 0;
  std::string recovery_key_path;
  /// Key directories of other servers, or copies of them. Without any, the monitors are asked.
  std::vector<std::string> source_directories;
};

/// Writes the keys of the server's disks to its key directory on this machine, and returns their
/// disk ids. `config_path` is as for select_config_path.
Result<std::vector<std::uint64_t>> restore_disk_keys(FrontEnd& front_end,
                                                     const std::string& config_path,
                                                     const RestoreKeyOptions& options);

/// Returns the disk ids whose keys the server has on this machine.
std::vector<std::uint64_t> list_local_keys(const ClusterConfig& config, ServerId server_id);

}  // namespace kobalt
