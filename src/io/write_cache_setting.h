#pragma once

#include <sys/types.h>

#include <string>

#include "io/file_descriptor.h"

namespace kobalt {

/// The queue/write_cache attribute of a block device. While it is "write through", the kernel
/// discards the device's flushes, so omitting one changes nothing but the latency.
class WriteCacheSetting {
 public:
  /// For a file that is no block device.
  WriteCacheSetting() = default;
  explicit WriteCacheSetting(dev_t device_number, const std::string& sysfs_directory = "/sys");

  /// Reads the attribute anew, because an administrator can change it. Returns false on an error.
  [[nodiscard]] bool is_write_through() const;

 private:
  FileDescriptor attribute_;
};

}  // namespace kobalt
