#include "server/row_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/mutation.h"
#include "base/units.h"

namespace kobalt {
namespace {

/// Returns the part of a disk's record of at most 1 MiB that its bitmaps and other fields leave.
std::size_t get_max_record_bytes(std::size_t partition_count) {
  constexpr std::size_t kBitmapCount = 6;
  return (960 * kKiB) - (kBitmapCount * partition_count / 8);
}

}  // namespace

RowStore::RowStore(ServerId server_id, const ClusterView& view, DiskAssignment& assignment,
                   Task save_handler)
    : server_id_(server_id),
      view_(view),
      assignment_(assignment),
      save_handler_(std::move(save_handler)),
      records_(view.get_map().rows.size()),
      is_forked_(view.get_map().rows.size()) {}

void RowStore::follow_map(std::span<const PartitionId> changed_partitions) {
  if (!view_.is_enabled(Feature::kStoredRows)) {
    return;
  }
  const bool has_new_disk = load_disks();
  bool is_changed = detect_lost_records() || has_new_disk;
  if (has_new_disk) {
    for (PartitionId partition_id = 0; partition_id < is_forked_.size(); ++partition_id) {
      update_record(partition_id);
    }
  }
  for (const PartitionId partition_id : changed_partitions) {
    is_changed |= update_record(partition_id);
  }
  if (is_changed) {
    publish_records();
  }
  for (Disk* disk : assignment_.get_disks()) {
    if (Callback<void> callback = begin_save(*disk)) {
      assignment_.request_save(*disk, std::move(callback));
    }
  }
  check_invariants();
}

bool RowStore::load_disks() {
  bool has_new_disk = false;
  for (Disk* disk : assignment_.get_disks()) {
    const proto::StoredRows& rows = disk->get_record().rows();
    if (rows.epoch() != 0 && rows.epoch() == stored_rows_.epoch() &&
        rows.first_epoch() == stored_rows_.first_epoch() &&
        rows.records() == stored_rows_.records()) {
      // A save that failed may have taken effect. The disk is still marked as modified.
      continue;
    }
    has_new_disk = true;
    disk_progress_[disk->get_index()].saved_epoch = rows.epoch();
    if (rows.epoch() != 0 && !has_loaded_all_disks_) {
      merge_rows(rows);
    }
  }
  return has_new_disk;
}

void RowStore::merge_rows(const proto::StoredRows& rows) {
  const Result<ReplicaRecords> records =
      decode_replica_records(rows.records(), rows.epoch(), is_forked_.size());
  if (!records || rows.epoch() > view_.get_epoch()) {
    spdlog::error("discarding the stored rows of epoch={}, which do not fit the map of epoch={}",
                  rows.epoch(), view_.get_epoch());
    stored_rows_.set_first_epoch(view_.get_epoch());
    return;
  }
  stored_rows_.set_first_epoch(std::max(stored_rows_.first_epoch(), rows.first_epoch()));
  for (const auto& [partition_id, record] : *records) {
    const ReplicaRecord* known = records_.find_record(partition_id);
    // While this disk was absent, the server could not tell that its copy is forked.
    if (known == nullptr || record.epoch > known->epoch ||
        (record.row.forced_epoch > known->row.forced_epoch && !known->is_divergent)) {
      records_.put_record(partition_id, record);
    }
  }
}

bool RowStore::detect_lost_records() {
  const bool is_empty = stored_rows_.first_epoch() == 0;
  if (is_empty && view_.get_history().get_unconfirmed_count() > 0) {
    // A row that is confirmed later may name an earlier server with this id.
    assignment_.mark_unassigned_failure();
  }
  const bool has_lost_disk =
      !has_loaded_all_disks_ && std::ranges::any_of(assignment_.get_disks(), [](const Disk* disk) {
        return disk->get_record().has_unassigned_failure();
      });
  has_loaded_all_disks_ |= !assignment_.has_absent_disk();
  if ((!is_empty && !has_lost_disk) || stored_rows_.first_epoch() == view_.get_epoch()) {
    return false;
  }
  stored_rows_.set_first_epoch(view_.get_epoch());
  return true;
}

bool RowStore::update_record(PartitionId partition_id) {
  const PartitionRow& row = view_.get_map().rows[partition_id];
  const ReplicaRecord* previous = records_.find_record(partition_id);
  const bool is_member = row.has_member(server_id_);
  const bool was_member = previous != nullptr && previous->row.has_member(server_id_);
  // The monitors make a server a target only once they have deleted its earlier copy.
  is_forked_[partition_id] = row.is_serving() && previous != nullptr &&
                             previous->row.forced_epoch > row.forced_epoch &&
                             (row.is_pinned ? is_member : row.replicas.contains(server_id_)) &&
                             !is_mutated("rows_forked_copy_votes");
  if (!row.is_serving() || is_forked_[partition_id] || (!is_member && !was_member)) {
    return false;
  }
  const bool is_divergent = !is_member && previous->row.forced_epoch != row.forced_epoch;
  records_.put_record(partition_id, {row, view_.get_epoch(), is_divergent});
  return true;
}

void RowStore::publish_records() {
  stored_rows_.set_epoch(view_.get_epoch());
  const std::size_t max_size_bytes = get_max_record_bytes(is_forked_.size());
  stored_rows_.set_records(records_.encode_records(view_.get_epoch(), max_size_bytes));
  if (stored_rows_.records().size() > max_size_bytes) {
    // The server then confirms no row, like one that has lost its disks.
    stored_rows_.set_records(encode_replica_records({}, view_.get_epoch()));
    stored_rows_.set_first_epoch(view_.get_epoch());
  }
  for (Disk* disk : assignment_.get_disks()) {
    *disk->get_record().mutable_rows() = stored_rows_;
    disk->get_record().set_epoch(view_.get_epoch());
    disk_progress_[disk->get_index()].is_modified = true;
  }
}

Callback<void> RowStore::begin_save(Disk& disk) {
  DiskProgress& progress = disk_progress_[disk.get_index()];
  if (progress.is_saving || !std::exchange(progress.is_modified, false)) {
    return nullptr;
  }
  progress.is_saving = true;
  return lifetime_.guard([this, &disk, &progress,
                          epoch = disk.get_record().rows().epoch()](const Result<void>& result) {
    progress.is_saving = false;
    if (!result || !disk.is_serving()) {
      progress.is_modified = true;
      return;
    }
    progress.saved_epoch = epoch;
    save_disk(disk);
    save_handler_();
  });
}

void RowStore::save_disk(Disk& disk) {
  if (Callback<void> callback = begin_save(disk)) {
    disk.save_record(std::move(callback));
  }
}

bool RowStore::is_stored(PartitionId partition_id, Epoch epoch) const {
  if (epoch == 0 || stored_rows_.epoch() == 0) {
    return true;
  }
  const Disk* disk = assignment_.find_disk(partition_id);
  return disk == nullptr || !disk->is_serving() ||
         disk_progress_[disk->get_index()].saved_epoch >= epoch;
}

std::optional<proto::ReplicaInventory> RowStore::build_inventory(Epoch min_epoch) {
  if (view_.get_epoch() < min_epoch || stored_rows_.epoch() == 0) {
    return std::nullopt;
  }
  if (stored_rows_.epoch() < min_epoch) {
    publish_records();
    for (Disk* disk : assignment_.get_disks()) {
      save_disk(*disk);
    }
  }
  if (std::ranges::any_of(assignment_.get_disks(), [&](const Disk* disk) {
        return disk_progress_[disk->get_index()].saved_epoch < min_epoch;
      })) {
    return std::nullopt;
  }
  proto::ReplicaInventory inventory;
  *inventory.mutable_rows() = stored_rows_;
  inventory.set_has_absent_disk(assignment_.has_absent_disk());
  for (PartitionId partition_id = 0; partition_id < is_forked_.size(); ++partition_id) {
    if (const Disk* disk = assignment_.find_disk(partition_id);
        disk != nullptr && disk->is_serving()) {
      inventory.add_copies(partition_id);
      if (assignment_.is_failed(partition_id)) {
        inventory.add_failed_copies(partition_id);
      }
    }
  }
  return inventory;
}

void RowStore::check_invariants() const {
  KOBALT_CHECK(stored_rows_.first_epoch() != 0);
  KOBALT_CHECK(stored_rows_.first_epoch() <= stored_rows_.epoch());
  KOBALT_CHECK(stored_rows_.epoch() <= view_.get_epoch());
  for (const Disk* disk : assignment_.get_disks()) {
    KOBALT_CHECK(disk->get_record().rows().epoch() == stored_rows_.epoch());
  }
}

}  // namespace kobalt
