#include "gateway/host/state_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <string>

#include "io/file_descriptor.h"

namespace kobalt {
namespace {

std::string get_spare_path(const std::filesystem::path& path) { return path.string() + ".tmp"; }

/// Reuses the file's blocks, which O_TRUNC would free.
bool overwrite_file(const std::string& path, std::string_view content) {
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open()) {
    return false;
  }
  // A short write sets no error number.
  errno = ENOSPC;
  return ::write(file.get_number(), content.data(), content.size()) == std::ssize(content) &&
         ::ftruncate(file.get_number(), std::ssize(content)) == 0;
}

}  // namespace

Result<void> write_state_file(const std::filesystem::path& path, std::string_view content) {
  const std::string spare_path = get_spare_path(path);
  if (overwrite_file(spare_path, content)) {
    if (::renameat2(AT_FDCWD, spare_path.c_str(), AT_FDCWD, path.c_str(), RENAME_EXCHANGE) == 0) {
      return {};
    }
    // `path` does not exist yet.
    if (std::rename(spare_path.c_str(), path.c_str()) == 0) {
      overwrite_file(spare_path, content);
      return {};
    }
  }
  return make_system_error(ErrorCode::kIoError, "cannot write " + path.string());
}

void remove_state_file(const std::filesystem::path& path) {
  ::unlink(get_spare_path(path).c_str());
  ::unlink(path.c_str());
}

}  // namespace kobalt
