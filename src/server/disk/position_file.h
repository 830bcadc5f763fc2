#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>

#include "base/result.h"
#include "base/types.h"
#include "server/disk_record.pb.h"

namespace kobalt {

/// Rule R10: the highest log position of one disk that a reply has carried. It is in shared memory
/// that outlives the process, so it exposes a commit that the disk lost in the process's crash.
class PositionFile {
 public:
  /// Creates `path` and its directory if necessary, and discards the content of a restored copy.
  /// They must be on tmpfs, which neither outlasts a boot nor changes a file's times for the stores
  /// to a resident page.
  static Result<std::shared_ptr<PositionFile>> map_file(const std::filesystem::path& path);

  void start_incarnation(const proto::IncarnationEntry& entry);
  void record_position(LogPosition position) {
    if (position > position_) {
      position_.store(position, std::memory_order_release);
    }
  }
  /// Returns whether the disk was opened below the recorded position. A commit at
  /// `dropped_position` does not count, because the store knows which chunks it changed.
  [[nodiscard]] bool has_lost_commit(const proto::DiskRecord& record,
                                     LogPosition dropped_position) const;
  /// Returns whether the position is that of the last incarnation in which the disk served.
  [[nodiscard]] bool covers_last_incarnation(const proto::DiskRecord& record) const;

  // Rule R15.

  /// May run on another thread than the other methods.
  void record_commit(LogPosition position) {
    commit_position_.store(position, std::memory_order_release);
  }
  /// While set, record_commit has received every commit of the disk.
  void set_resumable(bool is_resumable) { is_resumable_ = is_resumable ? 1 : 0; }
  /// Returns the entry of the recorded incarnation, if the disk served until the process ended and
  /// was opened with every commit. Otherwise returns null.
  [[nodiscard]] const proto::IncarnationEntry* find_resumable_entry(
      const proto::DiskRecord& record) const;

 private:
  /// Identifies the IncarnationEntry to which `position_` belongs.
  std::atomic<std::uint64_t> incarnation_key_;
  std::atomic<LogPosition> position_;
  /// A hash of the file's inode and change time, which no copy can set. Release 0.2.0 leaves it 0.
  std::atomic<std::uint64_t> stamp_;
  std::atomic<LogPosition> commit_position_;
  std::atomic<std::uint64_t> is_resumable_;
  /// While map_file runs, a hash of the inode and of the second in which it began. Otherwise 0.
  std::atomic<std::uint64_t> announced_stamp_;
};

}  // namespace kobalt
