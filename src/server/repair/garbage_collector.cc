#include "server/repair/garbage_collector.h"

#include <algorithm>
#include <utility>

#include "base/mutation.h"

namespace kobalt {
namespace {

/// A disk's record is written whole, with every commit of the monitors.
constexpr std::size_t kMaxSavedDeletionBytes = 2048;
/// The costs, in blocks, of scanning for a batch and of folding or deleting one chunk.
constexpr std::size_t kBatchCost = 4;
constexpr std::size_t kChunkCost = 4;
/// A selection costs about as much as the passes of this many volumes without garbage.
constexpr std::size_t kMinSelectionVolumes = 4;
constexpr std::size_t kMaxSelectionVolumes = 256;
constexpr std::size_t kSelectionVolumesPerBlock = 16;

}  // namespace

void GarbageCollector::save_deletions() {
  const std::vector<proto::GenerationEntry> deletions =
      context_.view.list_recent_deletions(kMaxSavedDeletionBytes);
  const auto are_equal = [](const auto& left, const auto& right) {
    return left.volume_id() == right.volume_id() && left.revision() == right.revision();
  };
  for (Disk* disk : context_.assignment.get_disks()) {
    if (!std::ranges::equal(deletions, disk->get_record().deletions(), are_equal)) {
      disk->get_record().mutable_deletions()->Assign(deletions.begin(), deletions.end());
      // An error closes the disk.
      disk->save_record([](const Result<void>& /*result*/) {});
    }
  }
}

void GarbageCollector::collect_all_volumes() {
  save_deletions();
  for (const Disk* disk : context_.assignment.get_disks()) {
    collect_after_logging(*disk, disk->get_store().list_volumes());
  }
}

void GarbageCollector::collect_volumes(const std::vector<VolumeId>& volume_ids) {
  if (volume_ids.empty()) {
    return;
  }
  save_deletions();
  for (const Disk* disk : context_.assignment.get_disks()) {
    collect_after_logging(*disk, volume_ids);
  }
}

void GarbageCollector::collect_after_logging(const Disk& disk, std::vector<VolumeId> volume_ids) {
  deletion_log_.save_deletions(disk, [this, &disk, volume_ids = std::move(volume_ids)]() mutable {
    request_collection(disk, std::move(volume_ids));
  });
}

void GarbageCollector::request_collection(const Disk& disk, std::vector<VolumeId> volume_ids) {
  std::erase_if(volume_ids, [&](VolumeId volume_id) {
    return context_.view.get_layer_map(volume_id).rules.empty() &&
           !context_.view.is_deleted(volume_id);
  });
  if (volume_ids.empty()) {
    return;
  }
  DiskQueue& queue = queues_[disk.get_index()];
  if (volume_ids.size() < kMinSelectionVolumes) {
    queue.add_passes(volume_ids);
  } else {
    queue.candidate_ids.insert(volume_ids.begin(), volume_ids.end());
  }
  if (queue.worker.expired()) {
    const Worker worker = std::make_shared<std::uint16_t>(disk.get_index());
    queue.worker = worker;
    schedule_batch(worker, 1);
  }
}

void GarbageCollector::DiskQueue::add_passes(const std::vector<VolumeId>& volume_ids) {
  for (const VolumeId volume_id : volume_ids) {
    const auto [pass, is_new] = passes.try_emplace(volume_id);
    pass->second.is_repeated = !is_new;
  }
}

std::optional<LayerMap> GarbageCollector::copy_layer_map(VolumeId volume_id) const {
  return context_.view.is_deleted(volume_id)
             ? std::nullopt
             : std::optional(context_.view.get_layer_map(volume_id));
}

void GarbageCollector::select_candidates(const Worker& worker, DiskStore& store) {
  absl::btree_set<VolumeId>& candidate_ids = queues_.at(*worker).candidate_ids;
  std::vector<VolumeGarbage> volumes;
  auto next = candidate_ids.begin();
  for (; next != candidate_ids.end() && volumes.size() < kMaxSelectionVolumes; ++next) {
    volumes.push_back({*next, copy_layer_map(*next)});
  }
  candidate_ids.erase(candidate_ids.begin(), next);
  const std::size_t cost = kBatchCost + (volumes.size() / kSelectionVolumesPerBlock);
  store.select_collectable_volumes(
      std::move(volumes),
      context_.lifetime.guard([this, worker, cost](const Result<std::vector<VolumeId>>& selected) {
        // An error closes the disk.
        if (selected) {
          queues_.at(*worker).add_passes(*selected);
        }
        schedule_batch(worker, cost);
      }));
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
  if (disk == disks.end() || (queue.passes.empty() && queue.candidate_ids.empty())) {
    queues_.erase(*worker);
    return;
  }
  if (!queue.candidate_ids.empty()) {
    select_candidates(worker, (*disk)->get_store());
    return;
  }
  auto pass = queue.passes.upper_bound(queue.last_volume_id);
  pass = pass == queue.passes.end() ? queue.passes.begin() : pass;
  const VolumeId volume_id = queue.last_volume_id = pass->first;
  pass->second.is_repeated &= pass->second.next_chunk_index > 0;
  (*disk)->get_store().collect_chunks(
      {volume_id, pass->second.next_chunk_index}, copy_layer_map(volume_id),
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
