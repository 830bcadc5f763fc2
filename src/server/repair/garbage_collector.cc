#include "server/repair/garbage_collector.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/mutation.h"
#include "server/archive/archive_layout.h"

namespace kobalt {
namespace {

/// A disk's record is written whole, with every commit of the monitors.
constexpr std::size_t kMaxSavedDeletionBytes = 2048;
/// The costs, in blocks, of scanning for a batch and of folding or deleting one chunk.
constexpr std::size_t kBatchCost = 4;
constexpr std::size_t kChunkCost = 4;

}  // namespace

void GarbageCollector::update_deletions() {
  const ClusterView& view = context_.view;
  const std::uint64_t revision = view.get_generation_revision();
  std::uint64_t listed_revision = std::exchange(listed_revision_, revision);
  // The tombstone of several volumes can be split without a change of its revision.
  if (std::ranges::any_of(deletions_, &proto::GenerationEntry::preceding_count)) {
    listed_revision = 0;
  }
  std::erase_if(deletions_, [&](const proto::GenerationEntry& entry) {
    const std::uint64_t entry_revision = view.get_volume_revision(entry.volume_id());
    return entry_revision > listed_revision || entry_revision + kRecentRevisionCount <= revision;
  });
  std::ranges::move(
      list_recent_deletions(view, std::min(revision - listed_revision, kRecentRevisionCount)),
      std::back_inserter(deletions_));
  sort_deletions(deletions_);
  std::size_t count = 0;
  for (std::size_t size_bytes = 0; count < deletions_.size() && size_bytes < kMaxSavedDeletionBytes;
       ++count) {
    size_bytes += deletions_[count].ByteSizeLong();
  }
  deletions_.resize(count);
  deletions_.shrink_to_fit();
}

void GarbageCollector::save_deletions() {
  update_deletions();
  const auto are_equal = [](const auto& left, const auto& right) {
    return left.volume_id() == right.volume_id() && left.revision() == right.revision();
  };
  for (Disk* disk : context_.assignment.get_disks()) {
    if (!std::ranges::equal(deletions_, disk->get_record().deletions(), are_equal)) {
      disk->get_record().mutable_deletions()->Assign(deletions_.begin(), deletions_.end());
      // An error closes the disk.
      disk->save_record([](const Result<void>& /*result*/) {});
    }
  }
}

void GarbageCollector::collect_all_volumes() {
  save_deletions();
  for (const Disk* disk : context_.assignment.get_disks()) {
    for (const VolumeId volume_id : disk->get_store().list_volumes()) {
      collect_volume(*disk, volume_id);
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
      collect_volume(*disk, volume_id);
    }
  }
}

void GarbageCollector::collect_volume(const Disk& disk, VolumeId volume_id) {
  if (!context_.view.is_deleted(volume_id) &&
      context_.view.get_layer_map(volume_id).rules.empty()) {
    return;
  }
  DiskQueue& queue = queues_[disk.get_index()];
  const auto [pass, is_new] = queue.passes.try_emplace(volume_id);
  pass->second.is_repeated = !is_new;
  if (queue.worker.expired()) {
    const Worker worker = std::make_shared<std::uint16_t>(disk.get_index());
    queue.worker = worker;
    schedule_batch(worker, 1);
  }
}

void GarbageCollector::schedule_batch(const Worker& worker, std::size_t block_count) {
  context_.background.submit_work(Urgency::kBackground, block_count,
                                  context_.lifetime.guard([this, worker] { start_batch(worker); }));
}

void GarbageCollector::start_batch(const Worker& worker) {
  DiskQueue& queue = queues_.at(*worker);
  const DiskList& disks = context_.assignment.get_disks();
  const auto disk = std::ranges::find(disks, *worker, &Disk::get_index);
  // The work is requested again when a disk returns.
  if (disk == disks.end() || queue.passes.empty()) {
    queues_.erase(*worker);
    return;
  }
  auto pass = queue.passes.upper_bound(queue.last_volume_id);
  pass = pass == queue.passes.end() ? queue.passes.begin() : pass;
  const VolumeId volume_id = queue.last_volume_id = pass->first;
  pass->second.is_repeated &= pass->second.next_chunk_index > 0;
  (*disk)->get_store().collect_chunks(
      {volume_id, pass->second.next_chunk_index},
      context_.view.is_deleted(volume_id) ? std::nullopt
                                          : std::optional(context_.view.get_layer_map(volume_id)),
      context_.lifetime.guard(std::bind_front(&GarbageCollector::finish_batch, this, worker)));
}

void GarbageCollector::finish_batch(const Worker& worker,
                                    const Result<CollectionProgress>& progress) {
  DiskQueue& queue = queues_.at(*worker);
  Pass& pass = queue.passes.at(queue.last_volume_id);
  // An error closes the disk.
  if (progress && progress->next_key) {
    pass.next_chunk_index = progress->next_key->chunk_index;
  } else if (!std::exchange(pass, {}).is_repeated) {
    queue.passes.erase(queue.last_volume_id);
  }
  // The batch is paid for afterwards, when its cost is known.
  schedule_batch(worker, kBatchCost + (progress ? kChunkCost * progress->chunk_count : 0));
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
