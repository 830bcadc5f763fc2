#include "monitor/commit/archive_feed.h"

#include <algorithm>

#include "base/units.h"
#include "monitor/state/commit_history.h"

namespace kobalt {
namespace {

/// A commit waits for at most one part.
constexpr std::size_t kPartBytes = 256 * kKiB;
/// All witnesses shorten their archives at the same time, which would occupy the leader for
/// seconds. So such a copy pauses at a change, until this many bytes of changes have followed its
/// last part.
constexpr std::size_t kChangeBytesPerPart = kPartBytes / 4;
constexpr std::uint64_t kMinChangeBytes = 64 * kKiB;

/// A disk that reports an archive's size without its commit is full, but has space for a new copy.
std::uint64_t select_copy_disk(const proto::CommitReport& report,
                               std::span<const std::uint64_t> disk_ids) {
  const auto full = std::ranges::find_if(report.disks(), [&](const proto::CommitDisk& disk) {
    return !disk.has_archive_commit() && disk.archive_bytes() > 0 &&
           absl::c_linear_search(disk_ids, disk.disk_id());
  });
  return full == report.disks().end() ? disk_ids.front() : full->disk_id();
}

}  // namespace

std::optional<proto::ArchiveOrder> ArchiveFeed::build_order(
    const proto::CommitReport& report, std::span<const std::uint64_t> disk_ids) {
  const RecentChanges& changes = source_.recent_changes;
  const proto::CommitDisk* disk = find_archive(report, disk_ids);
  is_copying_ = false;
  const std::size_t missing_bytes =
      disk == nullptr ? 0 : changes.count_bytes_after(disk->archive_commit().sequence());
  if (missing_bytes > 0 && missing_bytes <= kMaxOrderBytes) {
    proto::ArchiveOrder order;
    order.set_disk_id(disk->disk_id());
    order.set_offset_bytes(disk->archive_bytes());
    order.set_content(
        changes.encode_range(disk->archive_commit().sequence(), changes.get_last_sequence()));
    order.set_change_sequence(source_.commits.change_sequence());
    return order;
  }
  const std::uint64_t copy_bytes =
      std::max(last_copy_bytes_, source_.state.get_catalog_totals().record_bytes);
  if (disk != nullptr && missing_bytes == 0 &&
      disk->archive_bytes() <= 2 * copy_bytes + kMinChangeBytes) {
    return std::nullopt;
  }
  const std::uint64_t disk_id =
      disk == nullptr ? select_copy_disk(report, disk_ids) : disk->disk_id();
  if (!copy_ || copy_->copy_id != report.copy_id() || copy_->size_bytes != report.copy_bytes() ||
      copy_->disk_id != disk_id || !changes.has_changes_after(copy_->sequence)) {
    copy_ = {source_.loop.generate_random() | 1U, disk_id, source_.state.get_sequence()};
  } else if (const std::size_t change_bytes = changes.count_bytes_after(copy_->sequence);
             disk != nullptr && missing_bytes == 0 && change_bytes > 0 &&
             change_bytes < kChangeBytesPerPart) {
    return std::nullopt;
  }
  is_copying_ = true;
  return continue_copy();
}

const proto::CommitDisk* ArchiveFeed::find_archive(const proto::CommitReport& report,
                                                   std::span<const std::uint64_t> disk_ids) const {
  const proto::CommitDisk* latest = nullptr;
  for (const proto::CommitDisk& disk : report.disks()) {
    const proto::CommitId& commit = disk.archive_commit();
    if (absl::c_linear_search(disk_ids, disk.disk_id()) && lists_commit(source_.commits, commit) &&
        source_.recent_changes.has_changes_after(commit.sequence()) &&
        (latest == nullptr || commit.sequence() > latest->archive_commit().sequence())) {
      latest = &disk;
    }
  }
  return latest;
}

proto::ArchiveOrder ArchiveFeed::continue_copy() {
  const RecentChanges& changes = source_.recent_changes;
  const std::uint64_t state_sequence = source_.state.get_sequence();
  proto::ArchiveOrder order;
  order.set_disk_id(copy_->disk_id);
  order.set_copy_id(copy_->copy_id);
  order.set_offset_bytes(copy_->size_bytes);
  std::string& unsent = copy_->unsent_bytes;
  const auto add_changes = [&](std::uint64_t last_sequence) {
    unsent += changes.encode_range(std::exchange(copy_->sequence, last_sequence), last_sequence);
  };
  if (!copy_->encoder.is_complete()) {
    add_changes(state_sequence);
    // The copy advances at least as fast as the changes, which bounds its size.
    if (unsent.size() < kMaxOrderBytes) {
      unsent += copy_->encoder.encode_next_part(source_.state, std::max(kPartBytes, unsent.size()));
    }
  }
  if (copy_->encoder.is_complete()) {
    add_changes(changes.get_last_sequence());
  }
  order.set_content(unsent.substr(0, kMaxOrderBytes));
  unsent.erase(0, kMaxOrderBytes);
  copy_->size_bytes += order.content().size();
  if (copy_->encoder.is_complete() && unsent.empty()) {
    order.set_change_sequence(source_.commits.change_sequence());
    last_copy_bytes_ = copy_->size_bytes;
    copy_.reset();
  }
  return order;
}

}  // namespace kobalt
