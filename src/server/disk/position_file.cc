#include "server/disk/position_file.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <ctime>
#include <span>
#include <tuple>

#include "base/content_hash.h"
#include "base/mutation.h"
#include "io/file_stamp.h"
#include "io/shared_file.h"

namespace kobalt {
namespace {

/// After a recovery of etcd, only the nonce distinguishes two incarnations of one number.
std::uint64_t get_incarnation_key(const proto::IncarnationEntry& entry) {
  return entry.nonce() + entry.incarnation();
}

std::uint64_t hash_stamp(std::uint64_t inode, timespec time) {
  const std::array<std::uint64_t, 3> fields{inode, static_cast<std::uint64_t>(time.tv_sec),
                                            static_cast<std::uint64_t>(time.tv_nsec)};
  return compute_content_hash(std::as_bytes(std::span(fields))) | 1U;
}

}  // namespace

Result<std::shared_ptr<PositionFile>> PositionFile::map_file(const std::filesystem::path& path) {
  std::error_code ignored;
  std::filesystem::create_directories(path.parent_path(), ignored);
  const Result<FileDescriptor> file = open_shared_file(path);
  if (!file) {
    return forward_error(file);
  }
  const FileStamp previous = read_file_stamp(*file).value_or(FileStamp());
  const auto read_field = [&](off_t offset_bytes) {
    std::uint64_t value = 0;
    std::ignore = ::pread(file->get_number(), &value, sizeof(value), offset_bytes);
    return value;
  };
  const std::uint64_t stamp = read_field(offsetof(PositionFile, stamp_));
  const auto is_announced = [&](std::time_t delay_seconds) {
    return read_field(offsetof(PositionFile, announced_stamp_)) ==
           hash_stamp(previous.inode, {previous.change_time.tv_sec - delay_seconds, 0});
  };
  const bool is_original = stamp == 0 ||
                           stamp == hash_stamp(previous.inode, previous.change_time) ||
                           is_announced(0) || is_announced(1);
  // The following steps change the file's time, and the process may be killed before the last.
  if (const std::uint64_t announced = hash_stamp(previous.inode, {std::time(nullptr), 0});
      is_original) {
    std::ignore = ::pwrite(file->get_number(), &announced, sizeof(announced),
                           offsetof(PositionFile, announced_stamp_));
  }
  Result<std::shared_ptr<PositionFile>> mapping = map_shared_file<PositionFile>(*file, path);
  if (!mapping) {
    return mapping;
  }
  PositionFile* position_file = mapping->get();
  // A store to a page that was swapped out would change the file's times, as the first one does.
  std::ignore = ::mlock(position_file, sizeof(PositionFile));
  position_file->incarnation_key_ = is_original ? position_file->incarnation_key_.load() : 0;
  const FileStamp present = read_file_stamp(*file).value_or(FileStamp());
  position_file->stamp_ = hash_stamp(present.inode, present.change_time);
  position_file->announced_stamp_ = 0;
  return mapping;
}

void PositionFile::start_incarnation(const proto::IncarnationEntry& entry) {
  // A crash between the two stores must not attribute the old position to the new incarnation.
  position_ = 0;
  incarnation_key_ = get_incarnation_key(entry);
}

bool PositionFile::covers_last_incarnation(const proto::DiskRecord& record) const {
  bool is_covered = false;
  for (const proto::IncarnationEntry& entry : record.incarnations()) {
    is_covered =
        get_incarnation_key(entry) == incarnation_key_ || (is_covered && !entry.is_registered());
  }
  return is_covered;
}

const proto::IncarnationEntry* PositionFile::find_resumable_entry(
    const proto::DiskRecord& record) const {
  const auto entry =
      std::ranges::find(record.incarnations(), incarnation_key_.load(), get_incarnation_key);
  const bool is_resumable =
      is_resumable_ != 0 && entry != record.incarnations().end() && entry->is_registered() &&
      covers_last_incarnation(record) &&
      (!entry->has_final_log_position() || entry->final_log_position() >= commit_position_ ||
       is_mutated("r15_skip_position_check"));
  return is_resumable ? &*entry : nullptr;
}

bool PositionFile::has_lost_commit(const proto::DiskRecord& record,
                                   LogPosition dropped_position) const {
  return std::ranges::any_of(record.incarnations(), [&](const proto::IncarnationEntry& entry) {
    return get_incarnation_key(entry) == incarnation_key_ && entry.has_final_log_position() &&
           position_ > std::max(entry.final_log_position(), dropped_position);
  });
}

}  // namespace kobalt
