#include "io/file_system.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <cerrno>

namespace kobalt {

bool is_in_memory_file_system(std::filesystem::path path) {
  struct statfs status{};
  while (::statfs(path.c_str(), &status) != 0) {
    if (errno != ENOENT || !path.has_relative_path()) {
      return false;
    }
    path = path.parent_path();
  }
  return status.f_type == TMPFS_MAGIC || status.f_type == RAMFS_MAGIC;
}

}  // namespace kobalt
