#include "server/nonmember_copy_finder.h"

#include <utility>

#include "base/map_lookup.h"
#include "protocol/messages/commit_methods.h"

namespace kobalt {

void NonmemberCopyFinder::add_to_report(proto::PartitionReport& report) {
  if (!spans_recovery(0, context_.view.get_epoch())) {
    return;
  }
  const DiskAssignment& assignment = context_.assignment;
  const auto previous_contents = std::exchange(contents_, {});
  absl::btree_map<std::uint16_t, std::vector<PartitionId>> new_ids_by_disk;
  for (PartitionId id = 0; id < context_.view.get_map().rows.size(); ++id) {
    if (context_.partitions.is_member(id) || !assignment.is_writable(id) ||
        assignment.is_failed(id)) {
      continue;
    }
    const Content* previous = find_value(previous_contents, id);
    const Content content = contents_[id] = previous == nullptr ? Content::kUnchecked : *previous;
    if (previous == nullptr) {
      new_ids_by_disk[assignment.find_disk(id)->get_index()].push_back(id);
    }
    if (content == Content::kData) {
      report.add_nonmember_copies(id);
    } else if (content == Content::kUnchecked) {
      report.set_has_unchecked_copies(true);
    }
  }
  for (const auto& [disk_index, partition_ids] : new_ids_by_disk) {
    check_copies(*assignment.find_disk(partition_ids.front()), partition_ids);
  }
}

// The rows that a server left before the first volume existed have empty copies without a record.
void NonmemberCopyFinder::check_copies(Disk& disk, const std::vector<PartitionId>& partition_ids) {
  // The digests include a deleted volume until its deletion ends. The next report then checks
  // again.
  for (const VolumeId volume_id : disk.get_store().list_volumes()) {
    const std::pair deletion(disk.get_index(), volume_id);
    if (context_.view.is_deleted(volume_id) && !ended_deletions_.contains(deletion)) {
      disk.get_store().delete_volume(
          volume_id,
          context_.lifetime.guard([this, deletion, partition_ids](const Result<void>& /*result*/) {
            ended_deletions_.insert(deletion);
            for (const PartitionId partition_id : partition_ids) {
              contents_.erase(partition_id);
            }
            context_.partitions.invalidate_report();
          }));
      return;
    }
  }
  disk.get_store().get_partition_digests(
      partition_ids,
      context_.lifetime.guard([this, partition_ids](const Result<std::vector<Digest>>& digests) {
        for (std::size_t index = 0; index < partition_ids.size(); ++index) {
          if (digests) {
            contents_[partition_ids[index]] =
                (*digests)[index] == 0 ? Content::kEmpty : Content::kData;
          } else {
            contents_.erase(partition_ids[index]);
          }
        }
        context_.partitions.invalidate_report();
      }));
}

}  // namespace kobalt
