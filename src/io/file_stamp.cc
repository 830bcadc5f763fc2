#include "io/file_stamp.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace kobalt {

std::optional<FileStamp> read_file_stamp(const FileDescriptor& file) {
  struct statx status{};
  if (::statx(file.get_number(), "", AT_EMPTY_PATH,
              STATX_INO | STATX_BTIME | STATX_CTIME | STATX_SIZE, &status) != 0) {
    return std::nullopt;
  }
  return FileStamp{status.stx_ino,
                   {status.stx_btime.tv_sec, status.stx_btime.tv_nsec},
                   {status.stx_ctime.tv_sec, status.stx_ctime.tv_nsec},
                   status.stx_size};
}

}  // namespace kobalt
