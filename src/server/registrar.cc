#include "server/registrar.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/concurrent.h"
#include "base/mutation.h"
#include "protocol/messages/monitor_methods.h"
#include "server/archive/archive_layout.h"
#include "server/disk/rollback_check.h"

namespace kobalt {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(250);
constexpr Duration kMonitorTimeout = std::chrono::seconds(15);

/// A failed disk that the cluster has released counts only if the machine has no valid one.
const Disk* find_outdated_disk(const DiskSet& disks) {
  const DiskList failed_disks = select_disks(disks.get_disks(), [](const Disk* disk) {
    return disk->get_status() == DiskStatus::kFailed;
  });
  return failed_disks.empty() || !select_open_disks(disks.get_disks()).empty()
             ? disks.find_failed_disk()
             : failed_disks.front();
}

bool was_resumed(const DiskList& disks, Incarnation incarnation) {
  return std::ranges::any_of(disks, [&](const Disk* disk) {
    return std::ranges::any_of(disk->get_record().incarnations(), [&](const auto& entry) {
      return entry.incarnation() == incarnation && entry.was_resumed();
    });
  });
}

bool is_unanswered(const Error& error) {
  return error.code == ErrorCode::kTimeout || error.code == ErrorCode::kUnavailable;
}

}  // namespace

Result<void> check_refusal(const Error& error) {
  if (error.code == ErrorCode::kInvalidArgument || error.code == ErrorCode::kFailedPrecondition ||
      error.code == ErrorCode::kPermissionDenied) {
    return make_error(error.code, "the monitors refused the registration: {}", error.message);
  }
  return {};
}

Registrar::Registrar(EventLoop& loop, const ServerOptions& options, DiskSet& disks,
                     MonitorChannel& monitors, ClusterView& view, ArchiveUploader& uploader,
                     Handler handler)
    : options_(options),
      disks_(disks),
      monitors_(monitors),
      view_(view),
      uploader_(uploader),
      handler_(std::move(handler)),
      nonce_(loop.generate_random() | 1U),
      step_timer_(loop) {}

void Registrar::request_registration() {
  is_requested_ = true;
  update_registration();
}

void Registrar::update_registration() {
  if (!std::exchange(is_registering_, true)) {
    step_timer_.start({}, [this] { open_disks(); });
  }
}

void Registrar::open_disks() {
  disks_.open_new_paths(lifetime_.guard([this] { fetch_registration(); }));
}

void Registrar::fetch_registration() {
  // Only a start is refused: a running server outlasts a wrong or missing disk.
  if (!std::exchange(has_validated_paths_, true)) {
    if (const Result<void> valid = disks_.validate_paths(); !valid) {
      handler_(forward_error(valid));
      return;
    }
    opening_handler_();
  }
  proto::GetRegistrationRequest request;
  request.set_server_id(options_.server_id);
  request.set_address(options_.address);
  request.set_machine_id(options_.machine_id);
  *request.mutable_known_state() = get_known_state(view_, select_open_disks(disks_.get_disks()));
  monitors_.call_method(kGetRegistration, request, kMonitorTimeout,
                        lifetime_.guard([this](Result<proto::Registration> reply) {
                          if (reply) {
                            check_disks(std::move(*reply));
                          } else if (has_registered_ || !is_unanswered(reply.error())) {
                            handle_error(reply.error());
                          } else {
                            // Old images give the monitors no commit quorum, so they are not
                            // checked, and only opening them again finds a correction.
                            disks_.reopen_disks(lifetime_.guard(
                                [this, error = reply.error()] { handle_error(error); }));
                          }
                        }));
}

void Registrar::check_disks(proto::Registration registration) {
  if (decode_version(registration.cluster_version()) < kMinPeerVersion) {
    handler_(make_error(ErrorCode::kFailedPrecondition, "{}", kMigrationAdvice));
    return;
  }
  // The next process takes the steps of StartupGuard that this one has skipped.
  if (disks_.is_ownership_unconfirmed() && !registration.other_machine_address().empty()) {
    handler_(make_error(ErrorCode::kFailedPrecondition, "server_id={} belongs to the server at {}",
                        options_.server_id, registration.other_machine_address()));
    return;
  }
  view_.learn_version(registration.cluster_version());
  disks_.set_registration(std::move(registration));
  disks_.open_new_paths(lifetime_.guard([this] {
    if (const auto valid = has_registered_ ? Result<void>() : disks_.validate_keys(); !valid) {
      handler_(forward_error(valid));
      return;
    }
    if (const auto valid = validate_machine().and_then([&] { return validate_monitors(); });
        !valid) {
      handle_error(valid.error());
      return;
    }
    disks_.prepare_disks(lifetime_.guard([this] { store_pending_incarnation(); }));
  }));
}

Result<void> Registrar::validate_machine() const {
  const proto::Registration& registration = disks_.get_registration();
  const std::string& other_address = registration.other_machine_address();
  if (other_address.empty()) {
    return {};
  }
  if (has_registered_ || registration.is_other_machine_live()) {
    return make_error(has_registered_ ? ErrorCode::kFailedPrecondition : ErrorCode::kConflict,
                      "server_id={} is in use by the server at {}; stop it, or wipe this machine's "
                      "disks and choose another id",
                      options_.server_id, other_address);
  }
  if (is_mutated("identity_outdated_copy_registers")) {
    return {};
  }
  if (const Disk* disk = find_outdated_disk(disks_)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "disk {} is damaged, or an outdated copy of a disk of the server at {}; if "
                      "the disks were moved here, start without it",
                      disk->get_path(), other_address);
  }
  if (other_address != options_.address && disks_.lacks_registered_disks()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "server_id={} belongs to the server at {}, and none of its disks is here; "
                      "join this machine without --id",
                      options_.server_id, other_address);
  }
  return {};
}

Result<void> Registrar::validate_monitors() const {
  const proto::Registration& registration = disks_.get_registration();
  if (view_.get_version() > decode_version(registration.cluster_version()) &&
      disks_.lacks_registered_disks()) {
    return make_error(ErrorCode::kConflict,
                      "the server's disks were used with a finalized state, and the upgrade is not "
                      "finalized; wipe them if they were formatted while etcd was lost, or run "
                      "`kobalt cluster finalize-upgrade --force`");
  }
  for (const Disk* disk : select_open_disks(disks_.get_disks())) {
    if (check_rollback(disk->get_record(), disk->build_state(), registration) ==
        RollbackVerdict::kAheadOfMonitors) {
      return make_error(ErrorCode::kConflict,
                        "disk {} is newer than the monitors' state, which has incarnation={}; was "
                        "etcd wiped or restored from a backup?",
                        disk->get_path(), registration.incarnation());
    }
  }
  if (const Disk* disk = disks_.find_forgotten_disk()) {
    return make_error(ErrorCode::kConflict,
                      "disk {} is damaged, and the monitors have no record of this server; was "
                      "etcd wiped or restored from a backup? If no cluster needs the disk, run "
                      "`kobalt disk erase --cluster-is-gone`",
                      disk->get_path());
  }
  return {};
}

void Registrar::store_pending_incarnation() {
  // This is the case after a format has failed.
  if (!is_requested_ && !has_pending_request_ && !disks_.needs_registration()) {
    is_registering_ = false;
    return;
  }
  const proto::Registration& registration = disks_.get_registration();
  open_disks_ = select_open_disks(disks_.get_disks());
  if (const Result<void> valid = validate_monitors();
      !valid || (open_disks_.empty() && registration.incarnation() == 0)) {
    handle_error(valid ? Error{ErrorCode::kIoError, "no disk is usable"} : valid.error());
    return;
  }
  is_requested_ = false;
  has_pending_request_ = true;
  request_.Clear();
  request_.set_incarnation(registration.incarnation() + 1);
  // Without a disk, the previous registration had nowhere to store the mark.
  bool has_failure = registration.incarnation() != 0 && registration.disks().empty();
  for (const Disk* disk : open_disks_) {
    const proto::DiskState& state = *request_.add_disks() = disk->build_state();
    const auto checked_position = find_checked_position(disk->get_record(), state, registration);
    if (disk->is_reinstated()) {
      request_.add_reinstated_disk_ids(state.disk_id());
    } else if (checked_position && !disk->is_serving()) {
      (*request_.add_checked_disks() = state).set_log_position(*checked_position);
    }
    // The mark of an unregistered disk is outdated: the registered ones have taken it over.
    has_failure |=
        disk->get_record().has_unassigned_failure() && (checked_position || disk->is_reinstated());
  }
  has_failure |= disks_.add_absent_disks(request_);
  for (Disk* disk : open_disks_) {
    proto::DiskRecord& record = disk->get_record();
    disk->record_log_end(std::ranges::count(registration.stopped_disk_ids(), disk->get_disk_id()) >
                         0);
    add_pending_incarnation(record, registration, disk->get_disk_id(), disk->get_index(), nonce_);
    record.mutable_incarnations()->rbegin()->set_position_key(options_.position_key ^ nonce_);
    record.set_has_unassigned_failure(has_failure);
    if (request_.has_disk_paths()) {
      *record.mutable_paths() = request_.disk_paths();
    }
  }
  run_concurrently(
      open_disks_.size(),
      [&](std::size_t index, Callback<void> finish) {
        open_disks_[index]->save_record(std::move(finish));
      },
      lifetime_.guard([this](const Result<void>& result) {
        result ? send_registration() : handle_error({ErrorCode::kIoError, result.error().message});
      }));
}

bool Registrar::has_pending_incarnation(const Disk* disk) const {
  // A disk that has closed and opened again has ended it.
  const auto& entries = disk->get_record().incarnations();
  return disk->get_status() == DiskStatus::kOpen && !entries.empty() &&
         !entries.rbegin()->has_final_log_position();
}

void Registrar::send_registration() {
  for (int index = 0; index < std::ssize(open_disks_); ++index) {
    const Disk* disk = open_disks_[index];
    if (!has_pending_incarnation(disk)) {
      handle_error({ErrorCode::kIoError, "a disk has just closed"});
      return;
    }
    // No earlier image of the disk has this position.
    request_.mutable_disks(index)->set_log_position(disk->get_store().get_log_position());
    request_.mutable_disks(index)->set_nonce(disk->get_record().incarnations().rbegin()->nonce());
  }
  request_.set_server_id(options_.server_id);
  request_.set_address(options_.address);
  request_.set_machine_id(options_.machine_id);
  request_.set_host(options_.host);
  request_.set_rack(options_.rack);
  request_.set_site(options_.site);
  send_request();
}

void Registrar::send_request() {
  request_.set_known_epoch(view_.get_epoch());
  request_.set_generation_revision(view_.get_generation_revision());
  monitors_.call_method(kRegisterServer, request_, kMonitorTimeout,
                        lifetime_.guard([this](const Result<proto::RegisterServerReply>& reply) {
                          reply ? handle_reply(*reply) : handle_error(reply.error());
                        }));
}

void Registrar::handle_reply(const proto::RegisterServerReply& reply) {
  if (const Result<void> applied = view_.apply_update(reply.update()); !applied) {
    handle_error(applied.error());
    return;
  }
  if (reply.update().generations().is_partial()) {
    // A repetition changes nothing, and returns the next page.
    send_request();
    return;
  }
  const bool was_stopped_cleanly =
      reply.was_stopped_cleanly() && !was_resumed(open_disks_, request_.incarnation() - 1);
  for (Disk* disk : open_disks_) {
    if (has_pending_incarnation(disk)) {
      if (view_.is_enabled(Feature::kStoredRows)) {
        proto::Registration& stored = *disk->get_record().mutable_registration();
        stored.set_incarnation(request_.incarnation());
        *stored.mutable_disks() = request_.disks();
      }
      if (view_.get_version() >= ClusterVersion::kVersion4) {
        disk->get_record().set_founding_id(view_.get_founding_id().value_or(0));
      }
      if (was_stopped_cleanly) {
        drop_stopped_incarnations(disk->get_record(), request_.incarnation() - 1);
      }
      disk->start_serving(was_stopped_cleanly);
    }
  }
  disks_.finish_registration(request_);
  has_registered_ = true;
  has_pending_request_ = false;
  last_error_message_.clear();
  handler_(RegisteredIncarnation{request_.incarnation(), was_stopped_cleanly});
  is_registering_ = is_requested_ || disks_.needs_registration();
  if (is_registering_) {
    step_timer_.start(kRetryDelay, [this] { open_disks(); });
  }
}

void Registrar::handle_error(const Error& error) {
  if (const Result<void> accepted = check_refusal(error); !accepted) {
    handler_(forward_error(accepted));
    return;
  }
  if (error.code == ErrorCode::kStaleMonitors) {
    uploader_.offer_archive();
  }
  if (std::exchange(last_error_message_, error.message) != error.message) {
    spdlog::warn("registration will be retried: {}", error.message);
  }
  step_timer_.start(kRetryDelay, [this] { open_disks(); });
}

}  // namespace kobalt
