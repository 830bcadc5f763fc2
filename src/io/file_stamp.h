#pragma once

#include <cstdint>
#include <ctime>
#include <optional>

#include "io/file_descriptor.h"

namespace kobalt {

/// Tells a file from its copies. No program can set these fields.
///
/// A file that is updated in place must be verified with `change_time`, because a restore in place
/// keeps the rest. One that is replaced may omit it, so that a new hard link leaves it valid, but
/// must then be emptied when it is superseded.
struct FileStamp {
  std::uint64_t inode = 0;
  /// Distinguishes the files that had the same inode number.
  timespec birth_time{};
  timespec change_time{};
  std::uint64_t size_bytes = 0;
};

/// Sets errno if it returns nothing.
std::optional<FileStamp> read_file_stamp(const FileDescriptor& file);

}  // namespace kobalt
