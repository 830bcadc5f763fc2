#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <span>
#include <vector>

#include "backup/block_index.h"

// Moves the blocks of a backup between a volume and a repository.

namespace kobalt {

/// A snapshot, and the whole blocks in which it may differ from a base.
class BackupSource {
 public:
  /// Without `is_zero`, the range is read.
  using ChangeVisitor = absl::FunctionRef<Result<void>(ByteRange range, bool is_zero)>;

  virtual ~BackupSource() = default;

  /// Visits disjoint ranges in ascending order.
  virtual Result<void> visit_changes(ChangeVisitor visitor) = 0;
  /// Thread-safe. Each range has at most 1 MiB.
  virtual Result<std::vector<Buffer>> read_ranges(std::span<const ByteRange> ranges) = 0;
};

/// Uploads the changes, and updates the manifest's `root`, which starts as that of the base, and
/// its `uploaded_bytes`.
Result<void> upload_content(const Repository& repository, BackupSource& source,
                            StoredBackup& backup);

struct RestoredRange {
  std::uint64_t offset_bytes = 0;
  Buffer data;
};

/// Is called on several threads at once.
using RestoreSink = std::function<Result<void>(std::span<const RestoredRange>)>;

/// Passes every block that is not zeros to `sink`, once. Like the following functions, it marks a
/// pack with a damaged data frame as suspect.
Result<void> download_content(const Repository& repository, const StoredBackup& backup,
                              const RestoreSink& sink);

/// Like download_content, but continues after missing or damaged objects, and describes them.
Result<std::vector<std::string>> verify_content(const Repository& repository,
                                                const StoredBackup& backup,
                                                const RestoreSink& sink);

/// Reads the frames of `backup` that neither `predecessor` nor `verified_frames` has, and adds them
/// to the latter. After a success, `backup` restores if `predecessor` does.
Result<void> verify_added_content(const Repository& repository, const StoredBackup& predecessor,
                                  const StoredBackup& backup,
                                  absl::flat_hash_set<FrameKey>& verified_frames);

}  // namespace kobalt
