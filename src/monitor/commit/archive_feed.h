#pragma once

#include <optional>
#include <span>

#include "base/units.h"
#include "io/event_loop.h"
#include "monitor/state/checkpoint_encoder.h"
#include "monitor/state/recent_changes.h"
#include "protocol/messages/commit.pb.h"

namespace kobalt {

/// What the archives are filled from. The references outlive the feeds.
struct ArchiveSource {
  EventLoop& loop;
  const ClusterState& state;
  /// Both include a commit that has not been applied to `state` yet.
  const proto::CommitHistory& commits;
  const RecentChanges& recent_changes;
};

/// Decides what one witness must add to its archive. It continues an archive of any earlier leader
/// that it can, and otherwise sends a new copy in parts, as it does when the archive has grown
/// long, or lacks more than one order holds. So a change of any size reaches the witness.
class ArchiveFeed {
 public:
  /// The limit of ArchiveOrder.content, well below that of a message.
  static constexpr std::size_t kMaxOrderBytes = 8 * kMiB;

  explicit ArchiveFeed(const ArchiveSource& source) : source_(source) {}

  /// Returns nothing if an archive on one of `disk_ids`, which is not empty, is current and short.
  std::optional<proto::ArchiveOrder> build_order(const proto::CommitReport& report,
                                                 std::span<const std::uint64_t> disk_ids);
  /// Whether the last order was a part of a copy. A copy that pauses delays no commit.
  [[nodiscard]] bool is_copying() const { return is_copying_; }

 private:
  struct Copy {
    std::uint64_t copy_id = 0;
    std::uint64_t disk_id = 0;
    /// The last commit that it holds, with `unsent_bytes`.
    std::uint64_t sequence = 0;
    /// Without `unsent_bytes`.
    std::uint64_t size_bytes = 0;
    CheckpointEncoder encoder;
    std::string unsent_bytes;
  };

  /// Returns the disk with the latest archive that can be continued, or null.
  [[nodiscard]] const proto::CommitDisk* find_archive(
      const proto::CommitReport& report, std::span<const std::uint64_t> disk_ids) const;
  proto::ArchiveOrder continue_copy();

  const ArchiveSource& source_;
  std::optional<Copy> copy_;
  std::uint64_t last_copy_bytes_ = 0;
  bool is_copying_ = false;
};

}  // namespace kobalt
