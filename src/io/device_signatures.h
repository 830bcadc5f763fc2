#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace kobalt {

/// What other programs have stored on a device, such as "a partition table of type gpt". Both are
/// empty if there is nothing.
struct DeviceSignatures {
  /// In the first MiB, where a Kobalt disk never has a guest's data.
  std::string in_header;
  /// On a disk of format version 1 this may belong to a guest.
  std::string anywhere;
  /// The inode number if the device is a regular file, and otherwise 0.
  std::uint64_t file_id = 0;
  /// See read_disk_serial.
  std::string serial;
  /// At some offsets after the first MiB, where a file system without a partition table may start.
  /// On an unencrypted disk they may be a guest's. Unset if an offset could not be read.
  std::optional<std::vector<std::string>> embedded;
};

}  // namespace kobalt
