#include "server/disk/disk_assignment.h"

#include <algorithm>
#include <numeric>

#include "base/mutation.h"
#include "server/disk/partition_bitmap.h"
#include "server/disk/unverified_marks.h"

namespace kobalt {
namespace {

constexpr Duration kSaveDelay = std::chrono::milliseconds(100);

bool has_unassigned_failure(const Disk* disk) {
  return disk->get_record().has_unassigned_failure();
}

bool is_log_end_unverified(const Disk* disk) { return disk->get_record().is_log_end_unverified(); }

void unlist_partition(proto::DiskRecord& record, PartitionId partition_id) {
  set_partition(*record.mutable_partitions(), partition_id, false);
  set_partition(*record.mutable_failed_partitions(), partition_id, false);
  clear_unverified_mark(record, partition_id);
}

}  // namespace

DiskAssignment::DiskAssignment(EventLoop& loop, std::size_t partition_count, Task deletion_handler)
    : deletion_handler_(std::move(deletion_handler)),
      disk_indexes_(partition_count, kNoDisk),
      is_locked_(partition_count),
      save_timer_(loop) {}

void DiskAssignment::set_disks(const DiskList& all_disks, bool has_absent_disk) {
  KOBALT_CHECK(move_ == nullptr);
  disks_ = select_disks(all_disks, &Disk::is_serving);
  has_absent_disk_ = has_absent_disk && !is_mutated("r10_recreate_missing_replica");
  recent_spaces_.clear();
  is_failure_assigned_ = false;
  disks_by_index_ = {};
  const std::vector<std::uint8_t> previous_indexes =
      std::exchange(disk_indexes_, std::vector(disk_indexes_.size(), kNoDisk));
  for (Disk* disk : disks_) {
    disks_by_index_[disk->get_index()] = disk;
    for (const PartitionId partition_id :
         list_partitions(disk->get_record().partitions(), disk_indexes_.size())) {
      add_listed_copy(*disk, partition_id);
    }
  }
  const DiskList read_only_disks = select_disks(
      all_disks, [](const Disk* disk) { return disk->get_status() == DiskStatus::kReadOnly; });
  for (PartitionId partition_id = 0; partition_id < disk_indexes_.size(); ++partition_id) {
    for (Disk* disk : read_only_disks) {
      if (disk_indexes_[partition_id] == kNoDisk && disk->can_salvage(partition_id)) {
        disks_by_index_[disk->get_index()] = disk;
        disk_indexes_[partition_id] = disk->get_index();
      }
    }
    if (disk_indexes_[partition_id] != previous_indexes[partition_id]) {
      changed_.push_back(partition_id);
    }
  }
}

void DiskAssignment::add_listed_copy(Disk& disk, PartitionId partition_id) {
  if (is_locked_[partition_id]) {
    return;
  }
  Disk* kept = &disk;
  // A reinstated disk may list a partition that moved after the state to which it rolled back.
  if (Disk* discarded = find_disk(partition_id)) {
    if (!is_failed(partition_id)) {
      std::swap(kept, discarded);
    }
    unlist_partition(edit_record(*discarded), partition_id);
    set_partition(*edit_record(*discarded).mutable_garbage_partitions(), partition_id, true);
  }
  disk_indexes_[partition_id] = kept->get_index();
}

std::vector<DiskLoad> DiskAssignment::compute_loads(
    std::span<const PartitionId> member_partitions) const {
  recent_spaces_.clear();
  for (const Disk* disk : disks_) {
    const DiskUsage usage = disk->get_store().get_usage();
    recent_spaces_.push_back({usage.capacity_bytes, usage.used_bytes});
  }
  return estimate_loads(member_partitions);
}

std::vector<DiskLoad> DiskAssignment::estimate_loads(
    std::span<const PartitionId> member_partitions) const {
  // With one counter per disk, each increment would wait for the previous one.
  std::array<std::array<std::uint32_t, 8>, kMaxDiskCount + 1> counts{};
  for (std::size_t index = 0; index < member_partitions.size(); ++index) {
    ++counts[disk_indexes_[member_partitions[index]]][index % counts.front().size()];
  }
  std::vector<DiskLoad> loads;
  for (const Disk* disk : disks_) {
    const auto& disk_counts = counts[disk->get_index()];
    loads.push_back({recent_spaces_[loads.size()],
                     std::reduce(disk_counts.begin(), disk_counts.end()), disk->is_draining()});
  }
  return loads;
}

void DiskAssignment::list_partition(Disk& disk, PartitionId partition_id) {
  disk_indexes_[partition_id] = disk.get_index();
  set_partition(*edit_record(disk).mutable_partitions(), partition_id, true);
  // The commit that first listed the partition may be among those that a disk has lost.
  if (std::ranges::any_of(disks_, is_log_end_unverified)) {
    set_partition(*disk.get_record().mutable_unverified_partitions(), partition_id, true);
    // It may have been the commit of a move between disks, whose source is deleted.
    if (disks_.size() > 1) {
      mark_unsettled_copy(disk.get_record(), partition_id);
    }
  }
}

void DiskAssignment::assign_partitions(std::span<const PartitionId> member_partitions,
                                       bool is_list_complete) {
  if (is_list_complete && !is_mutated("r10_keep_marks_of_left_copies")) {
    unmark_left_copies(member_partitions);
  }
  if (has_absent_disk_) {
    save_records();
    return;
  }
  const bool are_lost =
      std::ranges::any_of(disks_, has_unassigned_failure) && !is_mutated("r10_forget_disk_failure");
  resolve_outgoing_copies(member_partitions, are_lost);
  std::vector<DiskLoad> loads;
  is_failure_assigned_ = is_list_complete;
  for (const PartitionId partition_id : member_partitions) {
    if (find_disk(partition_id) != nullptr) {
      continue;
    }
    if (loads.empty()) {
      loads = recent_spaces_.empty() ? compute_loads(member_partitions)
                                     : estimate_loads(member_partitions);
    }
    DiskLoad* best = nullptr;
    for (std::size_t index = 0; index < disks_.size() && !is_locked_[partition_id]; ++index) {
      if (!contains_partition(disks_[index]->get_record().garbage_partitions(), partition_id) &&
          (best == nullptr || loads[index].get_placement_cost() < best->get_placement_cost())) {
        best = &loads[index];
      }
    }
    if (best == nullptr) {
      is_failure_assigned_ = false;
      continue;
    }
    ++best->partition_count;
    Disk& disk = *disks_[best - loads.data()];
    list_partition(disk, partition_id);
    set_partition(*edit_record(disk).mutable_failed_partitions(), partition_id, are_lost);
    changed_.push_back(partition_id);
  }
  if (is_failure_assigned_ && !disks_.empty() &&
      (has_unassigned_failure(disks_.front()) ||
       std::ranges::any_of(disks_, is_log_end_unverified))) {
    edit_record(*disks_.front());
  }
  save_records();
  delete_garbage();
}

// The members of a row have all its writes, so no quorum depends on a copy that has left it.
void DiskAssignment::unmark_left_copies(std::span<const PartitionId> member_partitions) {
  for (Disk* disk : disks_) {
    for (const PartitionId partition_id :
         list_partitions(disk->get_record().unverified_partitions(), disk_indexes_.size())) {
      if (!std::ranges::binary_search(member_partitions, partition_id)) {
        clear_unverified_mark(edit_record(*disk), partition_id);
      }
    }
  }
}

void DiskAssignment::mark_unassigned_failure() {
  is_failure_assigned_ = false;
  for (Disk* disk : disks_) {
    edit_record(*disk).set_has_unassigned_failure(true);
  }
}

void DiskAssignment::resolve_outgoing_copies(std::span<const PartitionId> member_partitions,
                                             bool are_lost) {
  for (Disk* disk : move_ == nullptr ? disks_ : DiskList()) {
    for (const PartitionId partition_id :
         list_partitions(disk->get_record().outgoing_partitions(), disk_indexes_.size())) {
      // A target that does not list the partition has acknowledged no write to it.
      const bool is_restored = find_disk(partition_id) == nullptr && !is_locked_[partition_id] &&
                               std::ranges::binary_search(member_partitions, partition_id) &&
                               !is_mutated("local_move_forgets_outgoing_copy");
      // Otherwise the copy stays until the target's record is durable.
      if (!is_restored && find_disk(partition_id) != nullptr && outstanding_save_count_ > 0) {
        continue;
      }
      proto::DiskRecord& record = edit_record(*disk);
      set_partition(*record.mutable_outgoing_partitions(), partition_id, false);
      if (is_restored) {
        list_partition(*disk, partition_id);
        set_partition(*record.mutable_failed_partitions(), partition_id, are_lost);
        changed_.push_back(partition_id);
      } else {
        set_partition(*record.mutable_garbage_partitions(), partition_id, true);
      }
    }
  }
}

void DiskAssignment::delete_copies(std::span<const PartitionId> partition_ids) {
  for (Disk* disk : disks_) {
    std::vector<PartitionId> selected;
    std::ranges::copy_if(partition_ids, std::back_inserter(selected), [&](PartitionId id) {
      return find_disk(id) == disk &&
             (move_ == nullptr || !std::ranges::binary_search(move_->partition_ids, id));
    });
    if (selected.empty()) {
      continue;
    }
    set_locked(selected, true);
    for (const PartitionId partition_id : selected) {
      disk_indexes_[partition_id] = kNoDisk;
      // After a crash, what remains of the copy must not pass for a whole one.
      set_partition(*edit_record(*disk).mutable_failed_partitions(), partition_id, true);
    }
    save_records();
    disk->get_store().delete_partitions(
        is_mutated("r9_keep_old_copy") ? std::vector<PartitionId>() : selected,
        lifetime_.guard([this, disk, selected](const Result<void>& result) {
          finish_deletion(*disk, selected, result.has_value());
        }));
  }
}

void DiskAssignment::finish_deletion(Disk& disk, std::span<const PartitionId> partition_ids,
                                     bool is_deleted) {
  set_locked(partition_ids, false);
  if (!disk.is_serving()) {
    return;
  }
  for (const PartitionId partition_id : partition_ids) {
    is_deleted ? unlist_partition(edit_record(disk), partition_id)
               : list_partition(disk, partition_id);
  }
  // Another disk may list the partitions only once this one has stopped doing so durably.
  set_locked(partition_ids, is_deleted);
  disk.save_record(lifetime_.guard(
      [this, ids = std::vector(partition_ids.begin(), partition_ids.end())](const auto& saved) {
        set_locked(ids, false);
        if (saved) {
          deletion_handler_();
        }
      }));
}

void DiskAssignment::delete_garbage() {
  for (Disk* disk : move_ == nullptr ? disks_ : DiskList()) {
    const std::vector<PartitionId> garbage =
        list_partitions(disk->get_record().garbage_partitions(), disk_indexes_.size());
    if (garbage.empty() || !collecting_disks_.insert(disk->get_index()).second) {
      continue;
    }
    disk->get_store().delete_partitions(
        garbage, lifetime_.guard([this, disk, garbage](const Result<void>& result) {
          collecting_disks_.erase(disk->get_index());
          if (!result || !disk->is_serving()) {
            return;
          }
          for (const PartitionId partition_id : garbage) {
            set_partition(*edit_record(*disk).mutable_garbage_partitions(), partition_id, false);
          }
          deletion_handler_();
        }));
  }
}

bool DiskAssignment::is_failed(PartitionId partition_id) const {
  return contains_partition(find_disk(partition_id)->get_record().failed_partitions(),
                            partition_id);
}

void DiskAssignment::mark_failures(std::span<const PartitionId> partition_ids) {
  for (const PartitionId partition_id : partition_ids) {
    set_partition(*edit_record(*find_disk(partition_id)).mutable_failed_partitions(), partition_id,
                  true);
  }
  save_records();
}

bool DiskAssignment::is_unverified(PartitionId partition_id) const {
  return contains_partition(find_disk(partition_id)->get_record().unverified_partitions(),
                            partition_id);
}

void DiskAssignment::clear_failure(PartitionId partition_id) {
  proto::DiskRecord& record = edit_record(*find_disk(partition_id));
  clear_unverified_mark(record, partition_id);
  set_partition(*record.mutable_failed_partitions(), partition_id, false);
  if (!save_timer_.is_pending()) {
    save_timer_.start(kSaveDelay, [this] { save_records(); });
  }
}

bool DiskAssignment::can_begin_move() const {
  return !has_absent_disk_ && move_ == nullptr &&
         std::ranges::none_of(disks_, [](const Disk* disk) {
           return has_any_partition(disk->get_record().garbage_partitions()) ||
                  has_any_partition(disk->get_record().outgoing_partitions());
         });
}

void DiskAssignment::begin_move(std::vector<PartitionId> partition_ids, Disk& source,
                                Disk& target) {
  KOBALT_CHECK(can_begin_move() && &source != &target);
  for (const PartitionId partition_id : partition_ids) {
    KOBALT_CHECK(find_disk(partition_id) == &source);
    set_partition(*edit_record(target).mutable_garbage_partitions(), partition_id, true);
  }
  move_ = std::make_unique<Move>();
  move_->partition_ids = std::move(partition_ids);
  move_->source = &source;
  move_->target = &target;
  save_records();
}

void DiskAssignment::lock_move() {
  set_locked(move_->partition_ids, !is_mutated("local_move_accepts_writes"));
}

void DiskAssignment::commit_move(std::vector<PartitionId> copied_partitions, Task done) {
  proto::DiskRecord& source_record = move_->source->get_record();
  for (const PartitionId partition_id : copied_partitions) {
    set_partition(*source_record.mutable_partitions(), partition_id, false);
    set_partition(*source_record.mutable_outgoing_partitions(), partition_id, true);
  }
  move_->unlisted_partitions = std::move(copied_partitions);
  // After an error the source closes, which ends the move.
  move_->source->save_record(move_->lifetime.guard([this, done = std::move(done)](
                                                       const Result<void>& saved) mutable {
    if (!saved) {
      return;
    }
    for (const PartitionId partition_id : std::exchange(move_->unlisted_partitions, {})) {
      list_partition(*move_->target, partition_id);
      set_partition(*edit_record(*move_->target).mutable_garbage_partitions(), partition_id, false);
    }
    save_records();
    set_locked(move_->partition_ids, false);
    done();
  }));
}

void DiskAssignment::end_move() {
  const std::unique_ptr<Move> move = std::move(move_);
  set_locked(move->partition_ids, false);
  if (move->source->is_serving()) {
    for (const PartitionId partition_id : move->unlisted_partitions) {
      list_partition(*move->source, partition_id);
      set_partition(*edit_record(*move->source).mutable_outgoing_partitions(), partition_id, false);
    }
  }
  save_records();
}

void DiskAssignment::set_locked(std::span<const PartitionId> partition_ids, bool is_locked) {
  for (const PartitionId partition_id : partition_ids) {
    is_locked_[partition_id] = is_locked;
  }
}

proto::DiskRecord& DiskAssignment::edit_record(Disk& disk) {
  modified_disks_.insert(disk.get_index());
  return disk.get_record();
}

bool DiskAssignment::is_saved() const {
  return outstanding_save_count_ == 0 && !save_timer_.is_pending();
}

void DiskAssignment::request_save(const Disk& disk, Callback<void> callback) {
  KOBALT_CHECK(disks_by_index_[disk.get_index()] == &disk);
  const bool is_new = save_callbacks_.emplace(disk.get_index(), std::move(callback)).second;
  KOBALT_CHECK(is_new);
}

void DiskAssignment::save_records() {
  save_timer_.cancel();
  auto callbacks = std::exchange(save_callbacks_, {});
  for (const std::uint16_t index : std::exchange(modified_disks_, {})) {
    if (Disk* disk = disks_by_index_[index]; disk != nullptr && disk->is_serving()) {
      ++outstanding_save_count_;
      auto request = callbacks.extract(index);
      disk->save_record(lifetime_.guard(
          [this, callback = request ? std::move(request.mapped())
                                    : Callback<void>()](const Result<void>& result) mutable {
            if (callback) {
              callback(result);
            }
            is_failure_assigned_ &= result.has_value();
            if (--outstanding_save_count_ == 0) {
              handle_saved();
            }
          }));
    }
  }
  for (auto& [index, callback] : callbacks) {
    disks_by_index_[index]->save_record(std::move(callback));
  }
}

void DiskAssignment::handle_saved() {
  if (!is_failure_assigned_) {
    return;
  }
  for (Disk* disk : select_disks(disks_, has_unassigned_failure)) {
    edit_record(*disk).set_has_unassigned_failure(false);
  }
  for (Disk* disk : select_disks(disks_, is_log_end_unverified)) {
    edit_record(*disk).set_is_log_end_unverified(false);
  }
  save_records();
}

}  // namespace kobalt
