#pragma once

#include <filesystem>
#include <string>

namespace kobalt {

/// Returns the serial number of the drive that holds the block device at `path`, or an empty string
/// if it reports none. For a regular file it returns "inode-" and that number.
std::string read_disk_serial(const std::string& path);

/// The same for the block device whose directory in sysfs is `directory`.
std::string read_sysfs_serial(const std::filesystem::path& directory);

}  // namespace kobalt
