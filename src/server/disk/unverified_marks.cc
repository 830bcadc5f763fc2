#include "server/disk/unverified_marks.h"

#include <algorithm>

#include "base/mutation.h"
#include "server/disk/partition_bitmap.h"

namespace kobalt {
namespace {

/// The copies of further restarts count as those of the first.
constexpr int kMaxLaterRestartCount = 8;

/// Includes a copy whose listing the disk may have lost.
bool has_unverified_copy(const proto::DiskRecord& record) {
  return record.is_log_end_unverified() || has_any_partition(record.unverified_partitions());
}

void erase_verified_groups(proto::DiskRecord& record) {
  auto& groups = *record.mutable_later_unverified_copies();
  const auto is_verified = [](const proto::UnverifiedCopies& group) {
    return !has_any_partition(group.partitions());
  };
  groups.erase(std::remove_if(groups.begin(), groups.end(), is_verified), groups.end());
}

}  // namespace

void mark_listed_copies(proto::DiskRecord& record) {
  erase_verified_groups(record);
  if (record.latest_settled_revision() != 0 &&
      record.later_unverified_copies_size() < kMaxLaterRestartCount) {
    proto::UnverifiedCopies& group = *record.add_later_unverified_copies();
    group.set_settled_revision(record.latest_settled_revision());
    group.set_partitions(record.partitions());
    const std::size_t partition_count = 8 * record.unverified_partitions().size();
    for (const PartitionId partition_id :
         list_partitions(record.unverified_partitions(), partition_count)) {
      set_partition(*group.mutable_partitions(), partition_id,
                    is_mutated("r10_later_restart_raises_revision"));
    }
  }
  record.set_unverified_partitions(record.partitions());
}

void mark_unsettled_copy(proto::DiskRecord& record, PartitionId partition_id) {
  clear_unverified_mark(record, partition_id);
  set_partition(*record.mutable_unverified_partitions(), partition_id, true);
  auto& groups = *record.mutable_later_unverified_copies();
  const auto group = std::ranges::find(groups, 0U, &proto::UnverifiedCopies::settled_revision);
  set_partition(*(group == groups.end() ? *groups.Add() : *group).mutable_partitions(),
                partition_id, true);
}

void clear_unverified_mark(proto::DiskRecord& record, PartitionId partition_id) {
  set_partition(*record.mutable_unverified_partitions(), partition_id, false);
  for (proto::UnverifiedCopies& group : *record.mutable_later_unverified_copies()) {
    set_partition(*group.mutable_partitions(), partition_id, false);
  }
}

void clear_unverified_marks(proto::DiskRecord& record) {
  record.set_is_log_end_unverified(false);
  record.clear_unverified_partitions();
  record.clear_later_unverified_copies();
}

bool are_marks_pending(const proto::DiskRecord& record) {
  return record.is_log_end_unverified() &&
         (record.incarnations().empty() || !record.incarnations().rbegin()->is_registered());
}

std::optional<std::uint64_t> get_settled_revision(const proto::DiskRecord& record,
                                                  PartitionId partition_id) {
  const auto& groups = record.later_unverified_copies();
  const auto group = std::ranges::find_if(groups, [&](const proto::UnverifiedCopies& copies) {
    return contains_partition(copies.partitions(), partition_id);
  });
  if (group == groups.end()) {
    return record.settled_generation_revision();
  }
  return group->settled_revision() == 0 ? std::nullopt : std::optional(group->settled_revision());
}

bool can_settle_revision(const proto::DiskRecord& record, std::uint64_t revision,
                         bool may_store_later_revision) {
  if (!has_unverified_copy(record)) {
    return record.settled_generation_revision() != revision ||
           record.latest_settled_revision() != 0;
  }
  return may_store_later_revision && record.latest_settled_revision() != revision &&
         (record.latest_settled_revision() != 0 ||
          record.settled_generation_revision() != revision);
}

void settle_revision(proto::DiskRecord& record, std::uint64_t revision) {
  erase_verified_groups(record);
  if (has_unverified_copy(record)) {
    record.set_latest_settled_revision(revision);
  } else {
    record.set_settled_generation_revision(revision);
    record.clear_latest_settled_revision();
  }
}

}  // namespace kobalt
