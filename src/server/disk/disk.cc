#include "server/disk/disk.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "base/mutation.h"
#include "base/utf8.h"
#include "security/key_slot.h"
#include "server/disk/key_ring.h"
#include "server/disk/partition_bitmap.h"
#include "server/disk/position_file.h"
#include "server/disk/unverified_marks.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// A disk has a defect after this many outages that are less than kOutageWindow apart, or after
/// this many blocks that it could not read or did not store.
constexpr std::uint32_t kDefectOutageCount = 8;
constexpr Duration kOutageWindow = 10min;
constexpr std::uint64_t kDefectBlockCount = 16;
/// After this time in service, the next outage is probed at the shortest interval again.
constexpr Duration kStableDuration = 30s;
/// Until then, a device that had a label and now reads as blank may have a passing fault.
constexpr Duration kBlankConfirmationDelay = 10s;
/// A loop, NBD or device-mapper device has size 0 until it is set up.
constexpr Duration kSizeConfirmationDelay = 30s;
constexpr Duration kKeySlotCheckInterval = 10s;

}  // namespace

Disk::Disk(const DiskContext& context, std::uint16_t index, std::string path)
    : context_(context),
      index_(index),
      device_path_(std::move(path)),
      path_(is_valid_utf8(device_path_) ? device_path_ : absl::CHexEscape(device_path_)),
      step_timer_(context.loop) {}

std::uint64_t Disk::get_formattable_bytes() const {
  const bool is_unused = status_ == DiskStatus::kBlank || status_ == DiskStatus::kFailed;
  return is_unused && signatures_ && signatures_->anywhere.empty() ? size_bytes_ : 0;
}

bool Disk::needs_erasure() const {
  return status_ == DiskStatus::kFailed && !is_encrypted() && context_.keys.is_enabled();
}

bool Disk::lacks_key() const {
  return has_own_label() && is_encrypted() && !context_.keys.find_key(label_.disk_id) &&
         !context_.keys.is_erased(label_.disk_id);
}

bool Disk::may_have_served() const {
  return status_ == DiskStatus::kFailed &&
         (is_record_lost_ ||
          std::ranges::any_of(record_.incarnations(), &proto::IncarnationEntry::is_registered));
}

bool Disk::can_salvage(PartitionId partition_id) const {
  // A record without incarnations was lost, and says nothing about the partitions.
  return (status_ == DiskStatus::kFailed || status_ == DiskStatus::kReadOnly) && is_readable_ &&
         (record_.incarnations().empty() || contains_partition(record_.partitions(), partition_id));
}

proto::DiskState Disk::build_state() const {
  const DiskUsage usage = status_ == DiskStatus::kOpen ? store_->get_usage() : last_usage_;
  proto::DiskState state;
  state.set_disk_id(disk_id_);
  state.set_log_position(store_ ? store_->get_log_position() : 0);
  state.set_capacity_bytes(usage.capacity_bytes);
  state.set_used_bytes(usage.used_bytes);
  state.set_is_full(usage.is_full);
  return state;
}

proto::DiskState Disk::build_served_state() const {
  if (is_serving_) {
    return build_state();
  }
  proto::DiskState state = last_served_state_;
  if (state.disk_id() != 0) {
    state.set_log_position(std::max(state.log_position(), published_position_));
  }
  return state;
}

proto::DiskReport Disk::build_report() const {
  const proto::DiskState state = build_state();
  proto::DiskReport report;
  report.set_disk_id(disk_id_);
  report.set_path(path_);
  report.set_is_encrypted(is_encrypted() && status_ != DiskStatus::kBlank);
  report.set_serial(signatures_ ? signatures_->serial : "");
  report.set_is_erasing(is_erasing_);
  report.set_capacity_bytes(state.capacity_bytes());
  report.set_used_bytes(state.used_bytes());
  if (is_serving_) {
    report.set_condition(proto::DISK_UP);
    report.set_latency_microseconds(device_->get_latency() / 1us);
    report.set_silence_milliseconds(static_cast<std::uint32_t>(device_->get_silence() / 1ms));
    report.set_defect(describe_defect());
    report.set_has_outdated_key_slots(slot_key_ != get_expected_slot_key());
    return report;
  }
  const Duration status_age = context_.loop.get_time() - status_time_;
  const bool is_wiped =
      status_ == DiskStatus::kBlank && (disk_id_ == 0 || status_age >= kBlankConfirmationDelay);
  const bool is_too_small =
      error_.code == ErrorCode::kInvalidArgument && status_age >= kSizeConfirmationDelay;
  const bool is_failed = is_wiped || is_too_small || error_.code == ErrorCode::kCorrupted;
  const bool is_open = status_ == DiskStatus::kOpen;
  report.set_condition(is_failed && !is_open ? proto::DISK_FAILED : proto::DISK_OFFLINE);
  report.set_error(is_open ? "it is being registered" : error_.message);
  return report;
}

std::uint64_t Disk::count_bad_blocks() const {
  const DiskErrorCounts counts = store_->get_error_counts();
  return counts.mismatched_block_count + counts.unreadable_block_count;
}

std::string Disk::describe_defect() const {
  if (count_bad_blocks() >= record_.accepted_bad_block_count() + kDefectBlockCount) {
    return fmt::format("it has lost or corrupted {} blocks", count_bad_blocks());
  }
  if (recent_outage_count_ >= kDefectOutageCount &&
      context_.loop.get_time() - last_outage_time_ < kOutageWindow) {
    return fmt::format("it went offline {} times", recent_outage_count_);
  }
  return record_.defect();
}

void Disk::close_disk(const Error& reason) {
  if (is_erasing_) {
    device_->disconnect_device();
  }
  if (is_closed()) {
    return;
  }
  const TimePoint now = context_.loop.get_time();
  last_served_state_ = build_served_state();
  if (is_serving_ && !context_.is_stopping && position_file_ != nullptr &&
      !is_mutated("r15_resume_closed_disk")) {
    position_file_->set_resumable(false);
  }
  // kNoSpace comes from the file system or thin pool beneath the disk, which is itself intact.
  if (std::exchange(is_serving_, false) && reason.code != ErrorCode::kNoSpace) {
    recent_outage_count_ = now - last_outage_time_ < kOutageWindow ? recent_outage_count_ + 1 : 1;
    last_outage_time_ = now;
  }
  if (now - status_time_ >= kStableDuration) {
    probe_interval_ = {};
  }
  open_time_ = now;
  const bool is_failed = reason.code == ErrorCode::kCorrupted;
  set_closed(is_failed ? DiskStatus::kFailed : DiskStatus::kOffline, reason);
  device_->disconnect_device();
  if (is_store_active_) {
    // The failure of this write makes the store fail all that it has queued.
    save_record();
  }
  context_.handle_change();
}

bool Disk::is_quiescent() const {
  return is_closed() && !is_store_active_ && (device_ == nullptr || device_->is_idle());
}

void Disk::release_device() {
  if (open_requests_.empty() && is_quiescent()) {
    store_.reset();
    device_.reset();
  }
}

void Disk::record_log_end(bool is_stopped) {
  // The rollback check has covered the end of a stopped disk's log.
  is_log_end_unknown_ &= !is_stopped || are_marks_pending(record_);
  if (is_log_end_unknown_) {
    record_.set_is_log_end_unverified(true);
  }
}

void Disk::start_serving(bool was_stopped_cleanly) {
  KOBALT_CHECK(status_ == DiskStatus::kOpen && !record_.incarnations().empty());
  record_.mutable_incarnations()->rbegin()->set_is_registered(true);
  if (position_file_ != nullptr) {
    position_file_->start_incarnation(*record_.incarnations().rbegin());
  }
  begin_service(was_stopped_cleanly);
}

const proto::IncarnationEntry* Disk::find_resumable_entry() const {
  return status_ == DiskStatus::kOpen && !is_serving_ && position_file_ != nullptr
             ? position_file_->find_resumable_entry(record_)
             : nullptr;
}

bool Disk::can_resume(Incarnation incarnation) const {
  const proto::IncarnationEntry* entry = find_resumable_entry();
  return entry != nullptr && entry->incarnation() == incarnation;
}

void Disk::prepare_resumption(Callback<void> callback) {
  for (proto::IncarnationEntry& entry : *record_.mutable_incarnations()) {
    if (&entry == find_resumable_entry()) {
      entry.clear_final_log_position();
      entry.set_was_resumed(true);
    }
  }
  save_record(std::move(callback));
}

void Disk::resume_serving() {
  if (const proto::IncarnationEntry* entry = find_resumable_entry();
      entry != nullptr && !entry->has_final_log_position()) {
    begin_service(false);
  }
}

void Disk::begin_service(bool was_stopped_cleanly) {
  if (position_file_ != nullptr && !is_serving_) {
    store_->set_position_observer(std::bind_front(&PositionFile::record_commit, position_file_));
    position_file_->set_resumable(true);
  }
  // After a clean stop, the rollback check has covered the end of the log.
  if (!is_serving_ && was_stopped_cleanly) {
    clear_unverified_marks(record_);
  } else if (!is_serving_ && is_log_end_unknown_) {
    mark_listed_copies(record_);
  } else if (!is_serving_ && is_mutated("r10_forget_unverified_copies")) {
    record_.clear_unverified_partitions();
  }
  is_serving_ = true;
  published_position_ = 0;
  is_log_end_unknown_ = false;
  is_reinstated_ = false;
  save_record();
  maintain_store();
}

void Disk::settle_generations(std::uint64_t revision, bool may_store_later_revision) {
  const auto may_advance = [=, this] {
    return is_serving_ && can_settle_revision(record_, revision, may_store_later_revision);
  };
  if (!may_advance()) {
    return;
  }
  store_->wait_for_mutations([=, this](const Result<void>& result) {
    if (result && may_advance()) {
      settle_revision(record_, revision);
      save_record();
    }
  });
}

LogPosition Disk::publish_position() const {
  const LogPosition position = store_->get_log_position();
  if (position_file_ != nullptr) {
    position_file_->record_position(position);
  }
  published_position_ = position;
  return position;
}

std::string Disk::get_expected_slot_key() const {
  return context_.keys.find_sealed_key(disk_id_).value_or(proto::SealedKey()).SerializeAsString();
}

void Disk::update_key_slots() {
  const TimePoint now = context_.loop.get_time();
  const std::optional<proto::SealedKey> sealed = context_.keys.find_sealed_key(disk_id_);
  if (!sealed || is_updating_key_slots_ ||
      (slot_key_ == sealed->SerializeAsString() &&
       now - slot_check_time_ < kKeySlotCheckInterval)) {
    return;
  }
  is_updating_key_slots_ = true;
  slot_check_time_ = now;
  device_->write_key_slots(encode_key_slot(*sealed), [this, sealed](const Result<void>& result) {
    is_updating_key_slots_ = false;
    if (result) {
      slot_key_ = sealed->SerializeAsString();
    } else {
      close_disk({result.error().code, "cannot write its key slots: " + result.error().message});
    }
  });
}

void Disk::maintain_store() {
  update_key_slots();
  if (context_.may_record_signatures && !std::exchange(is_search_recorded_, true)) {
    device_->record_search(signatures_->embedded);
  }
  if (const MemoryLimits limits = context_.get_memory_limits();
      std::exchange(memory_limits_, limits) != limits) {
    store_->set_memory_limits(limits);
  }
  const std::uint64_t size_bytes = device_->get_size_bytes();
  if (!context_.is_finalized || context_.options.keeps_first_disk_format ||
      std::exchange(maintained_size_bytes_, size_bytes) == size_bytes) {
    return;
  }
  // An error closes the disk, and both steps are repeated when it has returned.
  store_->upgrade_format([this](const Result<void>& upgraded) {
    if (upgraded) {
      store_->grow_disk([](const Result<void>& /*grown*/) {});
    }
  });
}

void Disk::apply_directive(const proto::DiskDirective& directive) {
  goal_ = directive.goal();
  if (goal_ == proto::DISK_GOAL_USE && directive.sequence() > record_.directive_sequence()) {
    record_.set_directive_sequence(directive.sequence());
    record_.set_accepted_bad_block_count(count_bad_blocks());
    record_.clear_defect();
    recent_outage_count_ = 0;
    save_record();
  }
}

void Disk::save_record(Callback<void> callback) {
  store_->write_owner_record(record_.SerializeAsString(), std::move(callback));
}

DiskList select_open_disks(const DiskList& disks) {
  return select_disks(disks,
                      [](const Disk* disk) { return disk->get_status() == DiskStatus::kOpen; });
}

proto::Registration derive_registration(const DiskList& open_disks) {
  proto::Registration registration;
  for (const Disk* disk : open_disks) {
    for (const proto::IncarnationEntry& entry : disk->get_record().incarnations()) {
      registration.set_incarnation(std::max(registration.incarnation(),
                                            entry.incarnation() - (entry.is_registered() ? 0 : 1)));
    }
  }
  for (const Disk* disk : open_disks) {
    proto::DiskState state = disk->build_state();
    state.set_log_position(0);
    if (std::ranges::count(disk->get_record().incarnations(), registration.incarnation(),
                           &proto::IncarnationEntry::incarnation) > 0) {
      *registration.add_disks() = state;
    }
  }
  return registration;
}

}  // namespace kobalt
