#include "server/archive/commit_voter.h"

#include <spdlog/spdlog.h>

#include "base/concurrent.h"
#include "protocol/messages/commit_methods.h"
#include "server/archive/archive_layout.h"

namespace kobalt {
namespace {

constexpr Duration kPollTimeout = std::chrono::seconds(5);
/// A check suspends each disk's loop, and a busy witness polls hundreds of times per second.
constexpr Duration kDamageCheckInterval = std::chrono::seconds(1);
constexpr Duration kRetryDelay = std::chrono::milliseconds(200);
/// The spare slot grows in steps of this size. A smaller archive relies on the disk's reserve.
constexpr std::uint64_t kPreallocationBytes = 256 << 10;
/// A server that is no witness relies on the reserve for an archive below this fraction of a disk.
constexpr std::uint64_t kReserveDivisor = 200;

tl::unexpected<Error> make_changed_error() {
  return make_error(ErrorCode::kConflict, "the disks have changed since the report");
}

/// The store reports a lost index page as kRecovering, and no peer can restore one of an archive.
bool is_archive_damaged(const Result<void>& result) {
  return get_error_code(result) == ErrorCode::kCorrupted ||
         get_error_code(result) == ErrorCode::kRecovering;
}

}  // namespace

CommitVoter::CommitVoter(EventLoop& loop, ServerId server_id, const DiskList& disks,
                         MonitorChannel& monitors, const ClusterView& view,
                         ArchiveUploader& uploader)
    : server_id_(server_id),
      disks_(disks),
      monitors_(monitors),
      view_(view),
      uploader_(uploader),
      timer_(loop),
      damage_check_timer_(loop) {
  timer_.start({}, [this] { send_poll(); });
}

proto::CommitReport CommitVoter::build_report() const {
  proto::CommitReport report = build_commit_report(server_id_, view_, select_open_disks(disks_));
  report.set_copy_id(copy_.copy_id);
  report.set_copy_bytes(copy_.size_bytes);
  for (proto::CommitDisk& disk : *report.mutable_disks()) {
    if (disk.disk_id() == full_disk_id_) {
      disk.clear_archive_commit();
    }
  }
  return report;
}

Disk* CommitVoter::find_open_disk(std::uint64_t disk_id) const {
  for (Disk* disk : select_open_disks(disks_)) {
    if (disk->get_store().get_label().disk_id == disk_id) {
      return disk;
    }
  }
  return nullptr;
}

bool CommitVoter::is_damaged_archive_replaced(Disk& disk) {
  proto::DiskRecord& record = disk.get_record();
  // The leader then sends a new copy to a witness, before any further commit.
  record.mutable_archive()->clear_commit();
  const std::uint64_t sequence = record.commit().sequence();
  return damage_sequences_.try_emplace(disk.get_disk_id(), sequence).first->second < sequence;
}

bool CommitVoter::erase_damaged_slot() {
  if (damage_check_timer_.is_pending()) {
    return false;
  }
  damage_check_timer_.start(kDamageCheckInterval, [] {});
  for (Disk* disk : select_disks(disks_, &Disk::is_serving)) {
    const absl::btree_set<VolumeId> damaged_slots = list_damaged_slots(disk->get_store());
    const bool is_second_slot = disk->get_record().archive().is_second_slot();
    VolumeId slot = get_archive_slot(is_second_slot);
    if (!damaged_slots.contains(slot)) {
      damage_sequences_.erase(disk->get_disk_id());
    }
    if (const VolumeId spare_slot = get_archive_slot(!is_second_slot);
        damaged_slots.contains(spare_slot)) {
      slot = spare_slot;
      copy_ = {};
      spare_slot_bytes_.erase(disk->get_disk_id());
    } else if (!damaged_slots.contains(slot) || !is_damaged_archive_replaced(*disk)) {
      continue;
    }
    spdlog::warn("erasing a damaged copy of the monitors' archive on disk {}", disk->get_path());
    erase_slot(disk->get_store(), {slot, 0},
               lifetime_.guard([this](const Result<void>& result) { finish_order(result); }));
    return true;
  }
  return false;
}

void CommitVoter::send_poll() {
  if (erase_damaged_slot()) {
    return;
  }
  const proto::CommitReport report = build_report();
  if (report.disks().empty()) {
    timer_.start(kRetryDelay, [this] { send_poll(); });
    return;
  }
  monitors_.call_method(kPollCommits, report, kPollTimeout,
                        lifetime_.guard([this, report](Result<proto::CommitOrder> order) {
                          order ? execute_order(report, std::move(*order))
                                : finish_order(forward_error(order));
                        }));
}

void CommitVoter::finish_order(const Result<void>& result) {
  if (!result) {
    spdlog::debug("no commit was stored: {}", result.error().message);
    copy_ = {};
  }
  if (get_error_code(result) == ErrorCode::kStaleMonitors) {
    uploader_.offer_archive();
  }
  timer_.start(result ? Duration::zero() : kRetryDelay, [this] { send_poll(); });
}

void CommitVoter::execute_order(const proto::CommitReport& report, proto::CommitOrder order) {
  proto::CommitReport present = build_report();
  present.mutable_known_state()->set_epoch(report.known_state().epoch());
  present.mutable_known_state()->set_generation_revision(
      report.known_state().generation_revision());
  if (!order.has_commit()) {
    prepare_for_first_copy(order.archive().offset_bytes());
  } else if (present.SerializeAsString() != report.SerializeAsString()) {
    finish_order({});
  } else if (order.has_archive()) {
    write_archive(std::move(order));
  } else {
    store_commit(order);
  }
}

void CommitVoter::write_archive(proto::CommitOrder order) {
  std::string content = std::exchange(*order.mutable_archive()->mutable_content(), {});
  const proto::ArchiveOrder archive = order.archive();
  const Disk* disk = find_open_disk(archive.disk_id());
  if (disk == nullptr || content.empty()) {
    finish_order(make_changed_error());
    return;
  }
  proto::ArchiveLocation location;
  location.set_sequence(archive.change_sequence());
  location.set_is_second_slot(disk->get_record().archive().is_second_slot() !=
                              (archive.copy_id() != 0));
  location.set_size_bytes(archive.offset_bytes() + content.size());
  *location.mutable_commit() = order.commit();
  append_to_slot(disk->get_store(), get_archive_slot(location.is_second_slot()),
                 archive.offset_bytes(), std::move(content),
                 lifetime_.guard([this, archive, location,
                                  order = std::move(order)](const Result<void>& result) mutable {
                   if (result && archive.has_change_sequence()) {
                     publish_archive(std::move(order), location);
                     return;
                   }
                   if (Disk* damaged = find_open_disk(archive.disk_id());
                       damaged != nullptr && archive.copy_id() == 0 && is_archive_damaged(result)) {
                     // The leader then sends a new copy.
                     damaged->get_record().mutable_archive()->clear_commit();
                   }
                   copy_ = {archive.copy_id(), location.size_bytes()};
                   if (get_error_code(result) == ErrorCode::kNoSpace) {
                     handle_full_disk(archive, result.error());
                     return;
                   }
                   finish_order(result);
                 }));
}

void CommitVoter::handle_full_disk(const proto::ArchiveOrder& archive, const Error& error) {
  if (archive.copy_id() == 0) {
    full_disk_id_ = archive.disk_id();
  } else if (full_disk_id_ != 0) {
    // The copy does not fit either, so only an append can store the commit.
    free_spare_slot(std::exchange(full_disk_id_, 0), error);
    return;
  }
  finish_order(tl::unexpected(error));
}

void CommitVoter::free_spare_slot(std::uint64_t disk_id, const Error& error) {
  const Disk* disk = find_open_disk(disk_id);
  if (disk == nullptr) {
    finish_order(make_changed_error());
    return;
  }
  if (std::exchange(full_archive_bytes_, disk->get_record().archive().size_bytes()) !=
      disk->get_record().archive().size_bytes()) {
    spdlog::warn("the monitors' archive lacks space on disk {:016x}: {}", disk_id, error.message);
  }
  spare_slot_bytes_.erase(disk_id);
  erase_slot(disk->get_store(),
             {get_archive_slot(!disk->get_record().archive().is_second_slot()), 0},
             lifetime_.guard([this, error](const Result<void>& /*erased*/) {
               finish_order(tl::unexpected(error));
             }));
}

void CommitVoter::publish_archive(proto::CommitOrder order,
                                  const proto::ArchiveLocation& location) {
  Disk* disk = find_open_disk(order.archive().disk_id());
  if (disk == nullptr) {
    finish_order(make_changed_error());
    return;
  }
  if (order.archive().copy_id() != 0) {
    copy_ = {};
    full_disk_id_ = 0;
    spare_slot_bytes_[order.archive().disk_id()] = disk->get_record().archive().size_bytes();
  }
  proto::DiskRecord& record = disk->get_record();
  *record.mutable_archive() = location;
  *record.mutable_commit() = order.commit();
  record.set_archived_sequence(location.sequence());
  // The other disks follow, so that none of them claims an archive that a power loss has dropped.
  disk->save_record(lifetime_.guard([this, size_bytes = location.size_bytes(),
                                     order = std::move(order)](const Result<void>& result) mutable {
    if (!result) {
      finish_order(result);
      return;
    }
    const std::uint64_t disk_id = order.archive().disk_id();
    extend_spare_slot(disk_id, size_bytes,
                      [this, order = std::move(order)] { store_commit(order); });
  }));
}

void CommitVoter::prepare_for_first_copy(std::uint64_t archive_bytes) {
  // The leader sends a first copy to the first disk.
  const DiskList disks = select_disks(disks_, &Disk::is_serving);
  if (archive_bytes < kPreallocationBytes || disks.empty() || copy_.copy_id != 0 ||
      archive_bytes < disks.front()->build_state().capacity_bytes() / kReserveDivisor) {
    finish_order({});
    return;
  }
  extend_spare_slot(disks.front()->get_disk_id(), archive_bytes, [this] { finish_order({}); });
}

void CommitVoter::extend_spare_slot(std::uint64_t disk_id, std::uint64_t archive_bytes, Task done) {
  const Disk* disk = find_open_disk(disk_id);
  // An incomplete copy must stay intact.
  const std::uint64_t offset_bytes =
      (std::max(spare_slot_bytes_[disk_id], copy_.size_bytes) + kBlockBytes - 1) / kBlockBytes *
      kBlockBytes;
  // A copy is no larger than the archive. The margin is for changes after the disk has become full.
  if (disk == nullptr || archive_bytes < kPreallocationBytes ||
      offset_bytes >= archive_bytes * 3 / 2) {
    done();
    return;
  }
  preallocate_slot(
      disk->get_store(), get_archive_slot(!disk->get_record().archive().is_second_slot()),
      offset_bytes, kPreallocationBytes,
      lifetime_.guard([=, this, done = std::move(done)](const Result<void>& result) mutable {
        if (result) {
          spare_slot_bytes_[disk_id] = offset_bytes + kPreallocationBytes;
          extend_spare_slot(disk_id, archive_bytes, std::move(done));
        } else {
          done();
        }
      }));
}

void CommitVoter::store_commit(const proto::CommitOrder& order) {
  const auto store_on_disk = [&](std::size_t index, Callback<void> callback) {
    const std::uint64_t disk_id = order.disk_ids(static_cast<int>(index));
    Disk* disk = find_open_disk(disk_id);
    if (disk == nullptr || disk_id == order.archive().disk_id()) {
      callback({});
      return;
    }
    proto::DiskRecord& record = disk->get_record();
    *record.mutable_commit() = order.commit();
    record.set_archived_sequence(
        std::max(record.archived_sequence(), order.archive().change_sequence()));
    disk->save_record(std::move(callback));
  };
  run_concurrently(order.disk_ids_size(), store_on_disk,
                   lifetime_.guard([this](const Result<void>& result) { finish_order(result); }));
}

}  // namespace kobalt
