#pragma once

#include "storage/device/device_access.h"
#include "storage/format/log_block.h"
#include "storage/format/log_record.h"
#include "storage/format/superblock.h"

namespace kobalt::storage {

struct LogCommit {
  LogPoint point;
  std::uint64_t block_count = 0;
  /// That of its first block.
  LogBlockHeader header;
  /// Whether the device returned one of its log blocks with a flipped bit.
  bool is_corrected = false;
  LogPayload payload;
};

/// Reads the log from the superblock's start to the first incomplete commit.
///
/// A commit is written only after its predecessor is durable. So any intact block of a later commit
/// *confirms* a commit, and proves that an incomplete commit is damaged rather than torn.
///
/// The block at which the log seems to end is read repeatedly, so that no passing error shortens
/// it. A block with one flipped bit does not end the log either: in the last commit it is
/// corrected, and in a confirmed one it is damage.
class LogScanner {
 public:
  /// With `should_skip_damage`, a damaged commit is omitted instead of being an error.
  LogScanner(DeviceAccess& device, const Superblock& superblock, bool should_skip_damage)
      : device_(device),
        superblock_(superblock),
        should_skip_damage_(should_skip_damage),
        next_offset_(superblock.log_start.offset),
        partial_commit_{superblock.log_start} {}

  /// Returns the next confirmed commits, possibly none. Requires that the scan is not finished.
  void read_commits(Callback<std::vector<LogCommit>> callback);
  [[nodiscard]] bool is_finished() const { return next_offset_ >= get_end_offset(); }
  /// After the scan, returns the last commit if it is complete but not confirmed.
  std::optional<LogCommit> take_unconfirmed_commit() {
    return std::exchange(unconfirmed_commit_, {});
  }

 private:
  [[nodiscard]] LogOffset get_end_offset() const;
  Result<void> process_window(const VerifiedBlocks& window);
  Result<void> process_block(const std::optional<LogBlock>& block, bool is_corrected);
  Result<void> confirm_last_commit();
  Result<void> finish_scan();

  DeviceAccess& device_;
  Superblock superblock_;
  bool should_skip_damage_;
  LogOffset next_offset_;
  /// Whether the block at `next_offset_` was invalid in the previous read.
  bool is_rereading_ = false;
  /// The windows that a salvage has read repeatedly.
  std::uint32_t reread_count_ = 0;
  /// The first block that does not continue the log. Later ones are only searched for commits.
  std::optional<LogOffset> log_end_offset_;
  /// Set if that block is unreadable. It may become readable, so it does not prove damage.
  std::optional<Error> end_read_error_;
  std::vector<LogCommit> confirmed_commits_;
  std::optional<LogCommit> unconfirmed_commit_;
  LogCommit partial_commit_;
};

}  // namespace kobalt::storage
