#include "server/partition_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <iterator>

#include "base/mutation.h"
#include "server/disk/partition_bitmap.h"
#include "server/disk/unverified_marks.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxRecoveredChunks = 1 << 18;

bool is_recovering(const PartitionProgress& progress) {
  return progress.get_recovery() != RecoveryState::kNone;
}

}  // namespace

PartitionTable::PartitionTable(ServerId server_id, const ClusterView& view,
                               DiskAssignment& assignment, bool trusts_flushes)
    : server_id_(server_id),
      view_(view),
      assignment_(assignment),
      row_store_(server_id, view, assignment, [this] { invalidate_report(); }),
      trusts_flushes_(trusts_flushes),
      is_member_(view.get_map().rows.size()),
      is_held_(view.get_map().rows.size()),
      copy_revisions_(view.get_map().rows.size()),
      progress_(view.get_map().rows.size()),
      moving_rows_(view.get_map().rows.size()) {}

std::vector<RowChange> PartitionTable::follow_map(RecoveryState recovery) {
  const std::vector<PartitionRow>& rows = view_.get_map().rows;
  std::vector<PartitionId> changed;
  std::vector<PartitionId> left;
  const std::vector<PartitionId> all_changed =
      view_.get_history().list_changed_partitions(followed_epoch_);
  changed_row_count_ = followed_epoch_ == 0 ? 0 : all_changed.size();
  for (const PartitionId partition_id : all_changed) {
    if (rows[partition_id].has_member(server_id_)) {
      changed.push_back(partition_id);
    } else if (is_member_[partition_id]) {
      recovering_count_ -= is_recovering(progress_[partition_id]) ? 1 : 0;
      is_member_[partition_id] = false;
      moving_rows_.erase_value(partition_id);
      left.push_back(partition_id);
    }
  }
  update_partition_list(changed, left);
  row_store_.follow_map(all_changed);
  assignment_.assign_partitions(partitions_, view_.get_history().get_unconfirmed_count() == 0);
  std::vector<PartitionId> restarted = assignment_.take_changed_partitions();
  std::erase_if(restarted, [&](PartitionId partition_id) { return !is_member_[partition_id]; });
  for (const PartitionId partition_id : restarted) {
    reset_progress(partition_id, is_mutated("r10_return_without_recovery")
                                     ? RecoveryState::kNone
                                     : RecoveryState::kDiskPassed);
  }
  if (!restarted.empty()) {
    recovered_chunks_ = {};
    changed.insert(changed.end(), restarted.begin(), restarted.end());
    std::ranges::sort(changed);
    changed.erase(std::ranges::unique(changed).begin(), changed.end());
  }
  std::vector<RowChange> changes;
  changes.reserve(changed.size());
  for (const PartitionId partition_id : changed) {
    if (!is_member_[partition_id]) {
      reset_progress(partition_id, recovery);
    }
    changes.push_back(follow_row(partition_id));
  }
  followed_epoch_ = view_.get_epoch();
  ++change_count_;
  return changes;
}

void PartitionTable::update_partition_list(std::span<const PartitionId> changed,
                                           std::span<const PartitionId> left) {
  if (!left.empty()) {
    const auto first = std::ranges::lower_bound(partitions_, left.front());
    const auto last = std::ranges::upper_bound(partitions_, left.back());
    partitions_.erase(std::remove_if(first, last, [&](PartitionId id) { return !is_member_[id]; }),
                      last);
  }
  std::vector<PartitionId> joined;
  std::ranges::copy_if(changed, std::back_inserter(joined),
                       [&](PartitionId id) { return !is_member_[id]; });
  if (!joined.empty()) {
    const auto first = std::ranges::lower_bound(partitions_, joined.front());
    const auto last = std::ranges::lower_bound(partitions_, joined.back());
    std::vector<PartitionId> merged(joined.size() + (last - first));
    std::merge(first, last, joined.begin(), joined.end(), merged.begin());
    partitions_.insert(partitions_.erase(first, last), merged.begin(), merged.end());
  }
}

std::vector<RowChange> PartitionTable::restart_partitions(
    std::span<const PartitionId> partition_ids, RecoveryState recovery) {
  std::vector<RowChange> changes;
  for (const PartitionId partition_id : partition_ids) {
    if (is_member(partition_id)) {
      reset_progress(partition_id, is_recovering(progress_[partition_id])
                                       ? RecoveryState::kDiskPassed
                                       : recovery);
      changes.push_back(follow_row(partition_id));
    }
  }
  if (recovery != RecoveryState::kNone) {
    recovered_chunks_ = {};
  }
  ++change_count_;
  return changes;
}

void PartitionTable::hold_partitions(std::span<const PartitionId> partition_ids) {
  is_held_.assign(is_held_.size(), false);
  for (const PartitionId partition_id : partition_ids) {
    is_held_[partition_id] = true;
  }
  ++change_count_;
}

bool PartitionTable::is_settled() const {
  return moving_rows_.empty() && std::ranges::all_of(partitions_, [&](PartitionId partition_id) {
           return progress_[partition_id].is_complete();
         });
}

void PartitionTable::reset_progress(PartitionId partition_id, RecoveryState recovery) {
  recovering_count_ -= is_member_[partition_id] && is_recovering(progress_[partition_id]) ? 1 : 0;
  is_member_[partition_id] = true;
  ++copy_revisions_[partition_id];
  unmerged_chunks_.erase(partition_id);
  const Disk* disk = assignment_.find_disk(partition_id);
  const bool is_failed =
      disk == nullptr || !disk->is_serving() || assignment_.is_failed(partition_id);
  const bool is_mark_ignored =
      trusts_flushes_ ? is_mutated("r10_skip_recovery") || is_mutated("r10_return_without_recovery")
                      : is_mutated("r10_verify_only_if_finalized") &&
                            !view_.is_enabled(Feature::kAwaitedMembers);
  if (!is_failed && assignment_.is_unverified(partition_id) && !is_mark_ignored) {
    recovery = trusts_flushes_ ? RecoveryState::kTrusted : RecoveryState::kUnverified;
  }
  progress_[partition_id] = PartitionProgress(is_failed ? RecoveryState::kDiskFailed : recovery);
  recovering_count_ += is_recovering(progress_[partition_id]) ? 1 : 0;
}

RowChange PartitionTable::follow_row(PartitionId partition_id) {
  const PartitionRow& row = view_.get_map().rows[partition_id];
  const Move* move = moving_rows_.find_value(partition_id);
  const PartitionRow previous_row =
      move == nullptr ? PartitionRow() : PartitionRow{move->replicas, move->target};
  if (row.is_moving()) {
    moving_rows_.put_value(partition_id, {row.replicas, row.target});
  } else {
    moving_rows_.erase_value(partition_id);
  }
  RowChange change{partition_id, progress_[partition_id].select_sources(previous_row, row)};
  // No commit waits for a member that leaves, and each source may cost it a connection.
  if (const PartitionProgress& progress = progress_[partition_id];
      row.is_moving() && !row.target.contains(server_id_) && progress.is_complete() &&
      !progress.has_outstanding_merge()) {
    change.source_ids.clear();
  }
  // A pinned move may have committed, after which only its target received writes.
  if (row.is_pinned || is_frozen(partition_id)) {
    change.source_ids = is_frozen(partition_id) ? MemberList() : row.get_members();
  }
  update_progress(partition_id,
                  [&](PartitionProgress& progress) { progress.set_row(row, server_id_); });
  return change;
}

void PartitionTable::verify_copies(std::uint64_t required_revision) {
  for (const PartitionId partition_id : partitions_) {
    if (const RecoveryState recovery = get_recovery(partition_id);
        (recovery == RecoveryState::kUnverified || recovery == RecoveryState::kTrusted) &&
        get_settled_revision(get_disk(partition_id).get_record(), partition_id) >=
            required_revision) {
      update_progress(partition_id, std::mem_fn(&PartitionProgress::mark_verified));
    }
  }
}

void PartitionTable::mark_chunk_recovered(const ChunkKey& key) {
  if (recovered_chunks_.size() == kMaxRecoveredChunks) {
    recovered_chunks_.clear();
  }
  recovered_chunks_.insert(key);
}

void PartitionTable::add_unmerged_chunks(PartitionId partition_id, std::span<const ChunkKey> keys) {
  if (const PartitionProgress& progress = progress_[partition_id];
      progress.get_recovery() == RecoveryState::kUnverified && !progress.is_partially_recovered()) {
    unmerged_chunks_[partition_id].insert(keys.begin(), keys.end());
  }
}

bool PartitionTable::is_chunk_recovered(PartitionId partition_id, const ChunkKey& key) const {
  return recovered_chunks_.contains(key) || (progress_[partition_id].is_partially_recovered() &&
                                             (!unmerged_chunks_.at(partition_id).contains(key) ||
                                              is_mutated("r10_unmerged_chunk_votes")));
}

bool PartitionTable::has_dropped_writes(PartitionId partition_id) const {
  const Disk* disk = assignment_.find_disk(partition_id);
  return disk != nullptr && disk->is_serving() && !is_mutated("r9_count_dropped_writes") &&
         std::ranges::count(disk->get_store().list_chunks_with_dropped_writes(), partition_id,
                            &ListedChunk::partition_id) > 0;
}

proto::PartitionReport PartitionTable::build_report(const DiskList& all_disks) const {
  proto::PartitionReport report;
  report.set_epoch(followed_epoch_);
  for (const PartitionId partition_id : partitions_) {
    add_to_report(partition_id, report);
  }
  for (PartitionId partition_id = 0;
       assignment_.has_absent_disk() && partition_id < is_member_.size(); ++partition_id) {
    const auto can_salvage = [&](const Disk* disk) { return disk->can_salvage(partition_id); };
    if (assignment_.is_writable(partition_id) ? !is_member_[partition_id]
                                              : std::ranges::any_of(all_disks, can_salvage)) {
      report.add_salvageable(partition_id);
    }
  }
  // A reinstated disk may have forgotten that it deleted these, and only the monitors can tell.
  for (const Disk* disk : assignment_.has_absent_disk() ? DiskList() : assignment_.get_disks()) {
    for (const PartitionId partition_id :
         list_partitions(disk->get_record().failed_partitions(), is_member_.size())) {
      if (!is_member_[partition_id] && assignment_.is_writable(partition_id)) {
        report.add_salvageable(partition_id);
      }
    }
  }
  return report;
}

void PartitionTable::add_to_report(PartitionId partition_id, proto::PartitionReport& report) const {
  const PartitionProgress& progress = progress_[partition_id];
  const Disk* disk = assignment_.find_disk(partition_id);
  const bool is_missing = disk == nullptr || !disk->is_serving();
  const bool is_failed = is_missing || is_held_[partition_id] ||
                         row_store_.is_forked(partition_id) ||
                         progress.get_recovery() == RecoveryState::kDiskFailed;
  if (view_.get_map().rows[partition_id].target.contains(server_id_) && !is_frozen(partition_id) &&
      is_move_stored(partition_id) && progress.is_synchronized(has_dropped_writes(partition_id)) &&
      !is_missing) {
    report.add_synchronized(partition_id);
  }
  if (is_failed || !progress.is_complete()) {
    report.add_incomplete(partition_id);
  }
  if (is_failed || is_recovering(progress)) {
    report.add_recovering(partition_id);
  }
  if (progress.get_recovery() == RecoveryState::kUnverified) {
    report.add_unverified(partition_id);
  }
  if (progress.has_dropped_writes()) {
    report.add_with_dropped_writes(partition_id);
  }
  if (is_failed) {
    report.add_failed(partition_id);
  }
  if (is_missing) {
    report.add_missing(partition_id);
  } else if (disk->is_draining()) {
    report.add_draining(partition_id);
  }
}

void PartitionTable::account_change(PartitionId partition_id, const PartitionProgress& previous) {
  const PartitionProgress& current = progress_[partition_id];
  if (current.get_recovery() != previous.get_recovery()) {
    if (previous.get_recovery() >= RecoveryState::kTrusted &&
        assignment_.is_writable(partition_id)) {
      assignment_.clear_failure(partition_id);
    }
    ++change_count_;
  }
  if (is_recovering(previous) && !is_recovering(current)) {
    unmerged_chunks_.erase(partition_id);
    if (--recovering_count_ == 0) {
      spdlog::info("finished recovery; every partition counts in quorums");
      recovered_chunks_ = {};
    }
  }
  if (current.is_complete() != previous.is_complete() ||
      current.is_partially_recovered() != previous.is_partially_recovered() ||
      current.has_dropped_writes() != previous.has_dropped_writes() ||
      current.is_synchronized() != previous.is_synchronized()) {
    ++change_count_;
  }
}

}  // namespace kobalt
