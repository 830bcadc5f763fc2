#include "server/disk/position_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>

#include <algorithm>

#include "io/file_descriptor.h"

namespace kobalt {
namespace {

/// After a recovery of etcd, only the nonce distinguishes two incarnations of one number.
std::uint64_t get_incarnation_key(const proto::IncarnationEntry& entry) {
  return entry.nonce() + entry.incarnation();
}

}  // namespace

Result<std::shared_ptr<PositionFile>> PositionFile::map_file(const std::filesystem::path& path) {
  std::error_code ignored;
  std::filesystem::create_directories(path.parent_path(), ignored);
  if (struct statfs status{};
      ::statfs(path.parent_path().c_str(), &status) != 0 || status.f_type != TMPFS_MAGIC) {
    return make_error(ErrorCode::kFailedPrecondition, "{} is not a directory on tmpfs",
                      path.parent_path().string());
  }
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  // On a full file system, an access to an unallocated page would raise SIGBUS.
  if (!file.is_open() || ::fallocate(file.get_number(), 0, 0, sizeof(PositionFile)) != 0) {
    return make_system_error(ErrorCode::kIoError, "cannot create " + path.string());
  }
  void* address = ::mmap(nullptr, sizeof(PositionFile), PROT_READ | PROT_WRITE, MAP_SHARED,
                         file.get_number(), 0);
  if (address == MAP_FAILED) {
    return make_system_error(ErrorCode::kIoError, "cannot map " + path.string());
  }
  return std::shared_ptr<PositionFile>(
      static_cast<PositionFile*>(address),
      [](PositionFile* mapping) { ::munmap(mapping, sizeof(PositionFile)); });
}

void PositionFile::start_incarnation(const proto::IncarnationEntry& entry) {
  // A crash between the two stores must not attribute the old position to the new incarnation.
  position_ = 0;
  incarnation_key_ = get_incarnation_key(entry);
}

bool PositionFile::has_lost_commit(const proto::DiskRecord& record,
                                   LogPosition dropped_position) const {
  return std::ranges::any_of(record.incarnations(), [&](const proto::IncarnationEntry& entry) {
    return get_incarnation_key(entry) == incarnation_key_ && entry.has_final_log_position() &&
           position_ > std::max(entry.final_log_position(), dropped_position);
  });
}

}  // namespace kobalt
