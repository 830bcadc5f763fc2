#include "server/repair/garbage_collector.h"

#include "base/mutation.h"
#include "server/archive/archive_layout.h"

namespace kobalt {
namespace {

/// A disk's record is written whole, with every commit of the monitors.
constexpr std::size_t kMaxSavedDeletionBytes = 2048;

}  // namespace

void GarbageCollector::save_deletions() const {
  proto::DiskRecord latest;
  std::size_t size_bytes = 0;
  for (proto::GenerationEntry& entry : list_recent_deletions(context_.view)) {
    if (size_bytes < kMaxSavedDeletionBytes) {
      size_bytes += entry.ByteSizeLong();
      *latest.add_deletions() = std::move(entry);
    }
  }
  const auto are_equal = [](const auto& left, const auto& right) {
    return left.volume_id() == right.volume_id() && left.revision() == right.revision();
  };
  for (Disk* disk : context_.assignment.get_disks()) {
    if (!std::ranges::equal(latest.deletions(), disk->get_record().deletions(), are_equal)) {
      *disk->get_record().mutable_deletions() = latest.deletions();
      // An error closes the disk.
      disk->save_record([](const Result<void>& /*result*/) {});
    }
  }
}

void GarbageCollector::collect_all_volumes() {
  save_deletions();
  for (const Disk* disk : context_.assignment.get_disks()) {
    for (const VolumeId volume_id : disk->get_store().list_volumes()) {
      collect_volume(disk->get_store(), volume_id);
    }
  }
}

void GarbageCollector::collect_volumes(const std::vector<VolumeId>& volume_ids) {
  if (volume_ids.empty()) {
    return;
  }
  save_deletions();
  for (const Disk* disk : context_.assignment.get_disks()) {
    for (const VolumeId volume_id : volume_ids) {
      collect_volume(disk->get_store(), volume_id);
    }
  }
}

void GarbageCollector::collect_volume(DiskStore& store, VolumeId volume_id) const {
  // An error closes the disk, and the work is repeated when it returns.
  const auto ignore_result = [](const Result<void>& /*result*/) {};
  if (context_.view.is_deleted(volume_id)) {
    store.delete_volume(volume_id, ignore_result);
  } else if (const LayerMap& map = context_.view.get_layer_map(volume_id); !map.rules.empty()) {
    store.fold_volume(volume_id, map, ignore_result);
  }
}

void GarbageCollector::delete_copies(const CopyList& copies) {
  listed_copies_.Clear();
  for (const proto::RetainedCopy& copy : copies) {
    if (copy.partition_id() < context_.view.get_map().rows.size() &&
        copy.leave_epoch() <= context_.view.get_epoch() &&
        !context_.partitions.is_member(copy.partition_id()) &&
        !context_.partitions.is_held(copy.partition_id())) {
      *listed_copies_.Add() = copy;
    }
  }
  std::vector<PartitionId> partition_ids;
  for (const proto::RetainedCopy& copy : listed_copies_) {
    partition_ids.push_back(copy.partition_id());
  }
  context_.assignment.delete_copies(partition_ids);
}

GarbageCollector::CopyList GarbageCollector::get_deleted_copies() const {
  CopyList deleted;
  for (const proto::RetainedCopy& copy : listed_copies_) {
    if (context_.assignment.is_deleted(copy.partition_id())) {
      *deleted.Add() = copy;
    }
  }
  return deleted;
}

}  // namespace kobalt
