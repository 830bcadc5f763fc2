#pragma once

#include "backup/backup_content.h"

// A volume keeps only the snapshot of its latest backup. When that backup is deleted, its
// predecessor gets a *bridge* to the snapshot, so that the next backup is still incremental.

namespace kobalt {

/// Precedes the deletion of `backup`. Does nothing unless it is the latest of several in its
/// family.
Result<void> write_bridge(const Repository& repository, const StoredBackup& backup);

Result<proto::BackupBridge> read_bridge(const Repository& repository, BackupId id);

/// Makes a BridgedSource read `ranges` too.
void add_bridge_ranges(std::vector<ByteRange> ranges, proto::BackupBridge& bridge);

/// Turns the changes since a bridge's snapshot into the changes since the bridge's backup.
class BridgedSource final : public BackupSource {
 public:
  /// The references outlive the object. `size_bytes` is that of the source's snapshot.
  BridgedSource(BackupSource& source, const proto::BackupBridge& bridge, std::uint64_t size_bytes)
      : source_(source), bridge_(bridge), size_bytes_(size_bytes) {}

  Result<void> visit_changes(ChangeVisitor visitor) override;
  Result<std::vector<Buffer>> read_ranges(std::span<const ByteRange> ranges) override {
    return source_.read_ranges(ranges);
  }

 private:
  BackupSource& source_;
  const proto::BackupBridge& bridge_;
  std::uint64_t size_bytes_;
};

}  // namespace kobalt
