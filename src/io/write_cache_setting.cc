#include "io/write_cache_setting.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <array>
#include <string_view>

namespace kobalt {

WriteCacheSetting::WriteCacheSetting(dev_t device_number, const std::string& sysfs_directory) {
  const std::string directory = fmt::format("{}/dev/block/{}:{}", sysfs_directory,
                                            major(device_number), minor(device_number));
  // A partition uses the queue of its disk.
  const bool is_partition = ::access((directory + "/partition").c_str(), F_OK) == 0;
  const std::string path = directory + (is_partition ? "/.." : "") + "/queue/write_cache";
  attribute_ = FileDescriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

bool WriteCacheSetting::is_write_through() const {
  std::array<char, 32> text{};
  return attribute_.is_open() &&
         ::pread(attribute_.get_number(), text.data(), text.size() - 1, 0) > 0 &&
         std::string_view(text.data()) == "write through\n";
}

}  // namespace kobalt
