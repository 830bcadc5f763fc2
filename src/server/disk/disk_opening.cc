// The steps of Disk::open_disk, in order.

#include <spdlog/spdlog.h>

#include "base/utf8.h"
#include "server/disk/disk.h"
#include "server/disk/key_ring.h"
#include "server/disk/position_file.h"
#include "server/disk/rollback_check.h"
#include "server/disk/unverified_marks.h"
#include "storage/format/superblock.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kIdlePollInterval = 1ms;
constexpr Duration kUserPollInterval = 20ms;
constexpr Duration kMinProbeInterval = 500ms;
constexpr Duration kMaxProbeInterval = 4s;
constexpr Duration kMinReopenInterval = 10s;
/// A probe of a failed disk replays its log, so it may take only this fraction of the time.
constexpr int kFailedProbeTimeDivisor = 10;

}  // namespace

bool Disk::is_probe_due() const {
  return open_requests_.empty() && is_quiescent() && context_.loop.get_time() >= next_probe_time_;
}

void Disk::open_disk(OpenMode mode, Task done) {
  open_requests_.emplace_back(mode, std::move(done));
  if (open_requests_.size() == 1) {
    step_timer_.start({}, [this] { start_opening(); });
  }
}

void Disk::reopen_disk(Task done) {
  const Duration interval =
      std::max(kMinReopenInterval, kFailedProbeTimeDivisor * (status_time_ - open_time_));
  if (status_ != DiskStatus::kOpen || is_serving_ || !open_requests_.empty() ||
      !device_->is_idle() || context_.loop.get_time() - status_time_ < interval) {
    open_disk(OpenMode::kProbe, std::move(done));
    return;
  }
  open_requests_.emplace_back(OpenMode::kProbe, std::move(done));
  close_disk({ErrorCode::kUnavailable, "it is opened again, in case it has been replaced"});
  wait_until_quiescent();
}

void Disk::wait_until_quiescent() {
  step_timer_.start(kIdlePollInterval, [this] {
    const bool is_overdue = context_.loop.get_time() - status_time_ >= kMaxProbeInterval;
    is_quiescent() || is_overdue ? start_opening() : wait_until_quiescent();
  });
}

Callback<void> Disk::continue_with(Step step) {
  return [this, step](Result<void> result) {
    step_timer_.start({}, [this, step, result = std::move(result)] { (this->*step)(result); });
  };
}

void Disk::create_store() {
  position_file_.reset();
  store_.reset();
  const std::optional<Secret> disk_key =
      is_encrypted() ? context_.keys.find_key(label_.disk_id) : std::nullopt;
  KOBALT_CHECK(disk_key.has_value() == is_encrypted());
  store_ = device_->create_store(disk_key, [this](const Error& error) {
    is_store_active_ = false;
    device_->disconnect_device();
    close_disk(error);
  });
  memory_limits_ = context_.get_memory_limits();
  store_->set_memory_limits(memory_limits_);
}

void Disk::start_opening() {
  if (!is_quiescent() || is_taken_over_ || context_.is_stopping) {
    finish_opening();
    return;
  }
  open_time_ = context_.loop.get_time();
  is_reinstated_ = false;
  maintained_size_bytes_ = 0;
  is_search_recorded_ = false;
  slot_key_.clear();
  is_updating_key_slots_ = false;
  store_.reset();
  device_.reset();
  // One unreadable block means little, so a write decides whether an idle disk still works.
  const auto test_write = [this] {
    if (is_serving_) {
      save_record();
    }
  };
  const auto handle_takeover = [this] {
    is_taken_over_ = true;
    close_disk({ErrorCode::kInUse, "another machine has taken it over"});
    context_.handle_change();
  };
  auto device = DeviceHandle::open_device(
      context_.loop, context_.options, device_path_,
      {[this](const Error& error) { close_disk(error); }, test_write}, handle_takeover);
  if (!device) {
    abort_opening(DiskStatus::kOffline, {ErrorCode::kUnavailable, device.error().message});
    return;
  }
  device_ = std::move(*device);
  size_bytes_ = device_->get_size_bytes();
  if (size_bytes_ < storage::Geometry::kMinDiskBytes) {
    abort_opening(DiskStatus::kOffline,
                  {ErrorCode::kInvalidArgument,
                   fmt::format("its size is {}, and a store needs at least {} bytes", size_bytes_,
                               storage::Geometry::kMinDiskBytes)});
    return;
  }
  device_->read_label([this, next = continue_with(&Disk::search_signatures)](
                          const Result<DiskLabel>& label) mutable {
    next(label.map([this](const DiskLabel& value) { label_ = value; }));
  });
}

void Disk::search_signatures(const Result<void>& label_read) {
  // The search has no timeout, so it must not start on a device that hangs.
  if (device_->is_disconnected()) {
    abort_opening(DiskStatus::kOffline, {ErrorCode::kTimeout, "it completes no read"});
    return;
  }
  const auto signatures = std::make_shared<Result<DeviceSignatures>>();
  context_.loop.run_in_background(
      [signatures, path = device_path_, find = context_.options.find_signatures] {
        *signatures = find(path);
      },
      lifetime_.guard([this, signatures, label_read] {
        signatures_ = *signatures;
        check_ownership(label_read);
      }));
}

void Disk::check_ownership(const Result<void>& label_read) {
  // A partition table leaves the label intact.
  if (!signatures_) {
    abort_opening(DiskStatus::kOffline, {ErrorCode::kIoError, signatures_.error().message});
    return;
  }
  const bool is_blank = get_error_code(label_read) == ErrorCode::kNotFound;
  if (const std::string& signature = is_blank ? signatures_->anywhere : signatures_->in_header;
      !signature.empty()) {
    abort_opening(DiskStatus::kOffline, {ErrorCode::kFailedPrecondition, "it holds " + signature});
  } else if (is_blank && used_file_id_ != 0 && signatures_->file_id == used_file_id_ &&
             size_bytes_ < used_size_bytes_) {
    // Writes that followed the truncation have extended it again, to an arbitrary size.
    abort_opening(DiskStatus::kOffline,
                  {ErrorCode::kFailedPrecondition,
                   fmt::format("the file was truncated from {} to {} bytes; restore its size",
                               used_size_bytes_, size_bytes_)});
  } else if (is_blank) {
    handle_unusable(DiskStatus::kBlank, label_read.error(), false);
  } else if (!label_read) {
    abort_opening(DiskStatus::kOffline, label_read.error());
  } else if (!has_own_label()) {
    abort_opening(DiskStatus::kOffline,
                  {ErrorCode::kFailedPrecondition,
                   fmt::format("it belongs to server {} of cluster {:016x}, not to server {} of "
                               "cluster {:016x}",
                               label_.server_id, label_.cluster_id, context_.options.server_id,
                               context_.cluster_id)});
  } else if (open_requests_.front().first == OpenMode::kInspect) {
    abort_opening(DiskStatus::kOffline, {ErrorCode::kTimeout, "the server waits for a monitor"});
  } else if (is_encrypted() && !context_.keys.find_key(label_.disk_id) &&
             !context_.is_retired(label_.disk_id)) {
    // kUnavailable on all disks ends the process before a monitor can confirm their retirement.
    abort_opening(
        DiskStatus::kOffline,
        {ErrorCode::kTimeout,
         context_.keys.is_erased(label_.disk_id)
             ? "its key has been destroyed"
             : fmt::format("it is encrypted, and this machine lacks its key; run `kobalt disk "
                           "key restore --server {} --recovery-key FILE` there",
                           context_.options.server_id)});
  } else {
    acquire_device();
  }
}

void Disk::acquire_device() {
  // Opening a store writes, and two paths may lead to one device.
  if (const Disk* user = context_.find_user(label_.disk_id); user == nullptr) {
    opening_disk_id_ = label_.disk_id;
    // If this process has used the disk, a foreign mark must stop it at its first write.
    disk_id_ == label_.disk_id || context_.is_ownership_unconfirmed
        ? check_embedded_signatures({})
        : device_->acquire_device(context_.follows_other_machine,
                                  continue_with(&Disk::check_embedded_signatures));
  } else if (user->is_closed()) {
    step_timer_.start(kUserPollInterval, [this] { acquire_device(); });
  } else {
    abort_opening(DiskStatus::kOffline,
                  {ErrorCode::kFailedPrecondition,
                   "it is a copy of another listed disk, " + user->get_path()});
  }
}

void Disk::check_embedded_signatures(const Result<void>& acquired) {
  acquired ? device_->check_signatures(signatures_->embedded, is_encrypted(),
                                       continue_with(&Disk::open_store))
           : open_store(acquired);
}

void Disk::open_store(const Result<void>& checked) {
  if (!checked) {
    abort_opening(DiskStatus::kOffline, checked.error());
    return;
  }
  if (open_requests_.front().first == OpenMode::kEraseKeySlots && is_encrypted() &&
      label_.disk_id == disk_id_ && context_.is_retired(disk_id_)) {
    device_->write_key_slots(Buffer::allocate_zeroed(kBlockBytes),
                             continue_with(&Disk::handle_key_slots_erased));
    return;
  }
  if (is_encrypted() && !context_.keys.find_key(label_.disk_id)) {
    adopt_label();
    record_.Clear();
    is_record_lost_ = false;
    handle_unusable(DiskStatus::kFailed, {ErrorCode::kCorrupted, "its key has been destroyed"},
                    false);
    return;
  }
  create_store();
  store_->open_disk(continue_with(&Disk::handle_opened));
}

void Disk::handle_key_slots_erased(const Result<void>& result) {
  if (result) {
    spdlog::info("the key slots of disk {} are erased", path_);
  }
  open_requests_.front().first = OpenMode::kProbe;
  open_store(result);
}

void Disk::adopt_label() {
  if (std::exchange(disk_id_, label_.disk_id) != label_.disk_id) {
    // The request was meant for another disk.
    open_requests_.front().first = OpenMode::kProbe;
    goal_ = proto::DISK_GOAL_USE;
  }
}

void Disk::handle_opened(const Result<void>& result) {
  if (!result && result.error().code != ErrorCode::kCorrupted) {
    abort_opening(DiskStatus::kOffline, result.error());
    return;
  }
  const DiskLabel& label = store_->get_label();
  if (label.disk_id != label_.disk_id) {
    abort_opening(DiskStatus::kOffline,
                  {ErrorCode::kIoError, "its label changed while it was being opened"});
    return;
  }
  adopt_label();
  is_record_lost_ = !result || !record_.ParseFromString(std::string(store_->get_owner_record()));
  if (is_record_lost_) {
    handle_unusable(
        DiskStatus::kFailed,
        result ? Error{ErrorCode::kCorrupted, "its record is malformed"} : result.error(), false);
    return;
  }
  is_readable_ = true;
  last_usage_ = store_->get_usage();
  end_incarnations(record_, store_->get_log_position());
  if (const Result<void> verdict = context_.check_disk(*this); verdict) {
    activate_store({});
  } else if (verdict.error().code == ErrorCode::kCorrupted) {
    handle_unusable(DiskStatus::kFailed, verdict.error(), true);
  } else {
    abort_opening(DiskStatus::kOffline, verdict.error());
  }
}

void Disk::handle_unusable(DiskStatus status, Error reason, bool is_store_intact) {
  const OpenMode mode = status == status_ ? open_requests_.front().first : OpenMode::kProbe;
  set_closed(status, reason);
  if (mode == (needs_erasure() ? OpenMode::kErase : OpenMode::kFormat) &&
      get_formattable_bytes() > 0) {
    store_.reset();
    status == DiskStatus::kBlank&& context_.keys.is_enabled() && !was_erased_ ? check_blank_device()
                                                                              : format_device();
  } else if (mode == OpenMode::kLabelForErasure && get_formattable_bytes() > 0) {
    store_.reset();
    label_for_erasure();
  } else if (status == DiskStatus::kFailed && is_encrypted() &&
             !context_.keys.find_key(label_.disk_id)) {
    is_readable_ = false;
    abort_opening(status, std::move(reason));
  } else if (status == DiskStatus::kFailed && !is_store_intact) {
    create_store();
    store_->salvage_disk(continue_with(&Disk::handle_salvaged));
  } else if (status == DiskStatus::kFailed && mode == OpenMode::kSalvage) {
    reinstate_disk();
  } else {
    abort_opening(status, std::move(reason));
  }
}

void Disk::check_blank_device() {
  device_->check_blank_device([this](const Result<bool>& has_data) {
    step_timer_.start(
        {}, [this, has_data] { has_data.value_or(true) ? label_for_erasure() : format_device(); });
  });
}

void Disk::format_device() {
  // A write of the previous store, such as its superblock, must not land after the new one's.
  if (!device_->is_idle() && !device_->is_disconnected()) {
    step_timer_.start(kIdlePollInterval, [this] { format_device(); });
    return;
  }
  if (needs_erasure()) {
    spdlog::info("erasing the unencrypted data of disk {}", path_);
    is_erasing_ = true;
    device_->erase_device(continue_with(&Disk::handle_erased));
  } else if (context_.keys.is_enabled()) {
    reserve_key()
        ? create_empty_store({})
        : context_.keys.save_keys(lifetime_.guard(continue_with(&Disk::create_empty_store)));
  } else {
    create_empty_store({});
  }
}

bool Disk::reserve_key() {
  if (unused_key_id_ == 0 || !context_.keys.find_key(unused_key_id_)) {
    unused_key_id_ = context_.keys.create_key(signatures_->serial);
  }
  return context_.keys.is_saved(unused_key_id_);
}

void Disk::label_for_erasure() {
  spdlog::info("disk {} looks blank, but may have unencrypted data", path_);
  set_new_label((context_.loop.generate_random() | 1U) << 1U, /*has_key=*/false);
  store_->format_disk(label_, DiskFormat::kVersion2, continue_with(&Disk::handle_labeled));
}

void Disk::handle_labeled(const Result<void>& result) {
  is_readable_ = false;
  result ? abort_opening(DiskStatus::kFailed, {ErrorCode::kCorrupted, "it is not erased yet"})
         : abort_opening(DiskStatus::kOffline, result.error());
}

void Disk::handle_erased(const Result<void>& result) {
  is_erasing_ = false;
  was_erased_ = result.has_value();
  is_readable_ = false;
  if (result) {
    abort_opening(DiskStatus::kBlank, {ErrorCode::kNotFound, "the disk is blank"});
  } else {
    abort_opening(DiskStatus::kOffline, result.error());
  }
}

void Disk::set_new_label(std::uint64_t disk_id, bool has_key) {
  record_.Clear();
  is_record_lost_ = false;
  disk_id_ = opening_disk_id_ = disk_id;
  label_ = {context_.cluster_id, context_.options.server_id, disk_id, has_key};
  goal_ = proto::DISK_GOAL_USE;
  recent_outage_count_ = status_ == DiskStatus::kBlank ? 0 : recent_outage_count_;
  create_store();
}

void Disk::create_empty_store(const Result<void>& key_saved) {
  if (!key_saved) {
    abort_opening(DiskStatus::kOffline,
                  {ErrorCode::kIoError, "its key cannot be saved: " + key_saved.error().message});
    return;
  }
  spdlog::info("formatting disk {}", path_);
  const bool has_key = context_.keys.is_enabled();
  set_new_label(has_key ? unused_key_id_ : context_.loop.generate_random() | 1U, has_key);
  store_->format_disk(label_,
                      context_.options.keeps_first_disk_format && !has_key ? DiskFormat::kVersion1
                                                                           : DiskFormat::kVersion2,
                      continue_with(&Disk::activate_store));
}

void Disk::handle_salvaged(const Result<void>& result) {
  is_readable_ = result && !device_->is_disconnected();
  if (!is_readable_ || !record_.ParseFromString(std::string(store_->get_owner_record()))) {
    record_.Clear();
  }
  is_record_lost_ = record_.incarnations().empty();
  if (is_readable_ && open_requests_.front().first == OpenMode::kSalvage) {
    status_ = DiskStatus::kReadOnly;
    finish_opening();
  } else {
    abort_opening(DiskStatus::kFailed, error_);
  }
}

void Disk::reinstate_disk() {
  spdlog::warn("disk {} is used again, because an operator has accepted the loss", path_);
  is_reinstated_ = true;
  mark_copies_failed();
  // Clients' positions in the lost incarnations must not fail the disk again.
  record_.clear_incarnations();
  last_served_state_.Clear();
  activate_store({});
}

void Disk::check_position_file() {
  position_file_ = context_.options.open_position_file(disk_id_);
  if (position_file_ != nullptr &&
      position_file_->has_lost_commit(record_, store_->get_dropped_position())) {
    spdlog::warn("disk {} has lost its last commits, so its copies wait for the other members",
                 path_);
    mark_copies_failed();
  }
  // The commits of this process must not make up for lost ones.
  if (position_file_ != nullptr && position_file_->find_resumable_entry(record_) == nullptr) {
    position_file_->set_resumable(false);
  }
  const bool is_last_position_known =
      record_.incarnations().empty() || last_served_state_.disk_id() == disk_id_ ||
      (position_file_ != nullptr && position_file_->covers_last_incarnation(record_));
  is_log_end_unknown_ = !is_last_position_known || are_marks_pending(record_);
}

void Disk::mark_copies_failed() {
  // No copy votes before it has merged from the other members, and neither does a copy that the
  // disk has forgotten.
  record_.set_failed_partitions(record_.partitions());
  record_.set_has_unassigned_failure(true);
}

void Disk::activate_store(const Result<void>& result) {
  if (!result || device_->is_disconnected()) {
    abort_opening(DiskStatus::kOffline,
                  result ? Error{ErrorCode::kIoError, "it failed while it was being opened"}
                         : result.error());
    return;
  }
  check_position_file();
  unused_key_id_ = is_encrypted() ? 0 : unused_key_id_;
  was_erased_ = false;
  used_file_id_ = signatures_ ? signatures_->file_id : 0;
  used_size_bytes_ = size_bytes_;
  status_ = DiskStatus::kOpen;
  status_time_ = context_.loop.get_time();
  is_store_active_ = true;
  finish_opening();
}

void Disk::set_closed(DiskStatus status, Error reason) {
  const TimePoint now = context_.loop.get_time();
  reason.message = replace_invalid_utf8(reason.message);
  if (status_ == DiskStatus::kOpen) {
    last_usage_ = store_->get_usage();
  }
  if ((status != status_ || error_.message != reason.message) && status != DiskStatus::kBlank &&
      !context_.is_stopping) {
    spdlog::error("disk {} is not in use: {}", path_, reason.message);
  }
  if (std::exchange(status_, status) != status || error_.code != reason.code) {
    status_time_ = now;
  }
  error_ = std::move(reason);
  probe_interval_ = std::clamp(2 * probe_interval_, kMinProbeInterval, kMaxProbeInterval);
  const bool was_replayed = status == DiskStatus::kFailed;
  const Duration replay_time = was_replayed ? now - open_time_ : Duration();
  next_probe_time_ = now + std::max(probe_interval_, kFailedProbeTimeDivisor * replay_time);
}

void Disk::abort_opening(DiskStatus status, Error reason) {
  set_closed(status, std::move(reason));
  store_.reset();
  if (device_ != nullptr) {
    device_->disconnect_device();
    // The lock would keep an operator from erasing or correcting the device.
    if (device_->is_idle()) {
      device_.reset();
    }
  }
  finish_opening();
}

void Disk::finish_opening() {
  opening_disk_id_ = 0;
  Task done = std::move(open_requests_.front().second);
  open_requests_.pop_front();
  if (!open_requests_.empty()) {
    step_timer_.start({}, [this] { start_opening(); });
  }
  context_.handle_change();
  done();
}

}  // namespace kobalt
