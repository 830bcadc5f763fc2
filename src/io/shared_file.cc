#include "io/shared_file.h"

#include <fcntl.h>
#include <sys/mman.h>

namespace kobalt {

Result<FileDescriptor> open_shared_file(const std::filesystem::path& path) {
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (!file.is_open()) {
    return make_system_error(ErrorCode::kIoError, "cannot create " + path.string());
  }
  return file;
}

Result<std::shared_ptr<void>> map_shared_bytes(const FileDescriptor& file,
                                               const std::filesystem::path& path,
                                               std::size_t size_bytes) {
  // On a full file system, an access to an unallocated page would raise SIGBUS.
  if (::fallocate(file.get_number(), 0, 0, static_cast<off_t>(size_bytes)) != 0) {
    return make_system_error(ErrorCode::kIoError, "cannot create " + path.string());
  }
  void* address =
      ::mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get_number(), 0);
  if (address == MAP_FAILED) {
    return make_system_error(ErrorCode::kIoError, "cannot map " + path.string());
  }
  return std::shared_ptr<void>(address,
                               [size_bytes](void* mapping) { ::munmap(mapping, size_bytes); });
}

}  // namespace kobalt
