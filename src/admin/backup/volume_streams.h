#pragma once

#include "admin/backup/job_attempt.h"
#include "backup/backup_content.h"

// Give the threads of BackupAttempt::run_blocking access to attached volumes.

namespace kobalt {

class SnapshotSource final : public BackupSource {
 public:
  /// What a discarded extent of `changes` means.
  enum class Discards : std::uint8_t { kUnchanged, kZero, kUnknown };

  /// The written extents of `changes` are the changes. If it is null, there are none.
  SnapshotSource(BackupAttempt& attempt, Volume& content, Volume* changes, Discards discards)
      : attempt_(attempt),
        content_(content),
        changes_(changes),
        discards_(discards),
        size_bytes_(content.get_size_bytes()) {}

  Result<void> visit_changes(ChangeVisitor visitor) override;
  Result<std::vector<Buffer>> read_ranges(std::span<const ByteRange> ranges) override;

 private:
  Result<std::vector<AllocationExtent>> read_allocation(ByteRange range);
  /// `extents` cover a prefix of `range`.
  Result<void> visit_segment(ByteRange range, std::vector<AllocationExtent> extents,
                             ChangeVisitor visitor);

  BackupAttempt& attempt_;
  Volume& content_;
  Volume* changes_;
  Discards discards_;
  std::uint64_t size_bytes_;
};

RestoreSink make_volume_sink(BackupAttempt& attempt, Volume& volume);

}  // namespace kobalt
