#pragma once

#include <unistd.h>

#include <filesystem>

#include "config/cluster_config.h"
#include "config/text_file.h"

namespace kobalt {

// The machine that creates a cluster's id holds the only permit to found the cluster in an empty
// etcd. Its first command that reaches the monitors does that, and deletes the permit. All block.

inline std::filesystem::path get_founding_permit_path(const ClusterConfig& config) {
  return std::filesystem::path(config.credential_directory) / "founding-permit";
}

inline Result<void> create_founding_permit(const ClusterConfig& config) {
  return write_private_file(get_founding_permit_path(config), "");
}

/// A permit that this user could not delete does not count.
inline bool has_founding_permit(const ClusterConfig& config) {
  const std::filesystem::path path = get_founding_permit_path(config);
  return ::access(path.c_str(), F_OK) == 0 && ::access(path.parent_path().c_str(), W_OK) == 0;
}

inline void delete_founding_permit(const ClusterConfig& config) {
  std::error_code ignored;
  std::filesystem::remove(get_founding_permit_path(config), ignored);
}

}  // namespace kobalt
