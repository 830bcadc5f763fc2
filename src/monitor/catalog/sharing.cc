#include "monitor/catalog/sharing.h"

#include "base/mutation.h"
#include "monitor/catalog/export_sessions.h"
#include "monitor/catalog/volume_record.h"
#include "protocol/messages/export_address.h"

namespace kobalt {
namespace {

Result<void> add_member(const ChangeDraft& draft, proto::VolumeRecord& volume,
                        const std::string& name) {
  if (is_member(volume, name)) {
    return {};
  }
  // The gateway would get no handover. A leader of release 0.2.0 may have attached a volume that
  // has the import marker.
  const bool may_be_importing = volume.holder().empty() || !volume.importer().empty();
  if (Result<void> validity = check_verified(volume).and_then(
          [&] { return may_be_importing ? check_no_import(volume) : Result<void>(); });
      !validity) {
    return validity;
  }
  if (volume.holder().empty()) {
    volume.set_holder(name);
    begin_export_session(draft, volume, name, 0);
    return {};
  }
  if (!volume.standby().empty()) {
    return make_error(ErrorCode::kInUse,
                      "volume '{}' is already migrating between {} and {}; detach it from one of "
                      "them, with --force if that gateway is down",
                      volume.name(), volume.holder(), volume.standby());
  }
  if (volume.is_attached() && !volume.is_shareable()) {
    return make_error(ErrorCode::kInUse,
                      "volume '{}' is attached to {}, which is not a gateway and cannot migrate it",
                      volume.name(), volume.holder());
  }
  if (const proto::ExportRecord* record = find_export_session(volume, volume.holder())) {
    if (Result<void> validity = check_migration_protocol(record->protocol()); !validity) {
      return validity;
    }
  }
  volume.set_standby(name);
  begin_export_session(draft, volume, name, 0);
  return {};
}

void assign_writer(proto::VolumeRecord& volume, const std::string& name) {
  if (volume.writer() != name) {
    volume.set_previous_writer_generation(volume.writer_generation());
    volume.set_writer_generation(volume.generation());
  }
  volume.set_writer(name);
}

Result<void> remove_member(const ChangeDraft& draft, proto::VolumeRecord& volume,
                           const std::string& name) {
  if (volume.holder() == name) {
    if (volume.is_attached()) {
      return make_error(ErrorCode::kInUse,
                        "volume '{}' is attached to {}; detach it there, or fence it with "
                        "`kobalt volume attach --force`",
                        volume.name(), name);
    }
    remove_holder(draft, volume);
  } else if (volume.standby() == name) {
    volume.clear_standby();
    volume.set_is_handover_requested(false);
    // A holder that is not attached may have interrupted writes, and must see who wrote last.
    if (volume.is_attached()) {
      assign_writer(volume, volume.holder());
    }
    end_export_sessions(draft, volume);
  }
  return {};
}

Result<proto::VolumeInfo> edit_members(ChangeDraft& draft, const proto::SharingRequest& request,
                                       VolumeEdit edit) {
  return validate_holder(request.holder()).and_then([&] {
    return update_volume(draft, VolumeCommand::from_request(request), edit);
  });
}

}  // namespace

Result<proto::VolumeInfo> join_volume(ChangeDraft& draft, const proto::SharingRequest& request) {
  return edit_members(draft, request, [&](proto::VolumeRecord& volume) {
    const bool is_new = !is_member(volume, request.holder()) && request.has_export_settings();
    return add_member(draft, volume, request.holder()).and_then([&] {
      return is_new ? record_export_settings(volume, request.holder(), request.lock_id(),
                                             request.export_settings())
                    : Result<void>();
    });
  });
}

Result<void> record_export_settings(proto::VolumeRecord& volume, const std::string& gateway_name,
                                    std::uint64_t lock_id, const proto::ExportSettings& settings) {
  proto::ExportRecord* record = find_export_session(volume, gateway_name);
  if (record == nullptr || record->phase() != proto::PHASE_RESERVED ||
      is_mutated("attachment_omit_settings")) {
    return {};
  }
  record->mutable_gateway()->set_lock_id(lock_id);
  record->set_is_unclaimed(true);
  if (settings.tcp_address().empty() && volume.standby().empty()) {
    record->set_protocol(volume.released_protocol());
  }
  return apply_export_settings(*record, settings).and_then([&] {
    return volume.standby().empty() ? Result<void>() : check_migration_protocol(record->protocol());
  });
}

Result<proto::VolumeInfo> leave_volume(ChangeDraft& draft, const proto::SharingRequest& request) {
  return edit_members(draft, request,
                      [&](auto& volume) { return remove_member(draft, volume, request.holder()); });
}

Result<void> validate_handover(const proto::VolumeRecord& volume,
                               const proto::AttachVolumeRequest& request) {
  if (!is_member(volume, request.holder())) {
    return make_error(ErrorCode::kFailedPrecondition, "{} does not share volume '{}'",
                      request.holder(), volume.name());
  }
  if (request.known_generation() != volume.generation()) {
    return make_error(ErrorCode::kFailedPrecondition, "volume '{}' has generation={}, not {}",
                      volume.name(), volume.generation(), request.known_generation());
  }
  return {};
}

void assign_holder(const ChangeDraft& draft, proto::VolumeRecord& volume,
                   const proto::AttachVolumeRequest& request) {
  // A writer that has handed the volume over has no interrupted write for which to fence itself.
  const bool has_writer_yielded =
      volume.is_handover_requested() && !volume.is_attached() && volume.writer() == volume.holder();
  if (request.mode() != proto::ATTACH_HANDOVER) {
    volume.clear_standby();
    volume.set_exclusive_generation(volume.generation());
  } else if (volume.standby() == request.holder()) {
    volume.set_standby(volume.holder());
  }
  if (volume.standby().empty() || request.has_writes() || has_writer_yielded) {
    assign_writer(volume, request.holder());
  }
  volume.set_holder(request.holder());
  volume.set_lock_id(request.lock_id());
  volume.set_is_shareable(request.is_shareable());
  volume.set_is_handover_requested(false);
  if (request.mode() == proto::ATTACH_FORCE && !is_mutated("token_kept_by_forced_attach")) {
    discard_access_token(volume);
  }
  end_export_sessions(draft, volume);
  if (request.is_shareable() &&
      (request.mode() == proto::ATTACH_FORCE || request.mode() == proto::ATTACH_EXCLUSIVE)) {
    begin_export_session(draft, volume, request.holder(), request.lock_id());
  }
}

void remove_holder(const ChangeDraft& draft, proto::VolumeRecord& volume) {
  if (const proto::ExportRecord* record = find_export_session(volume, volume.holder())) {
    volume.set_released_protocol(record->phase() == proto::PHASE_CLOSED ? proto::PROTOCOL_NBD
                                                                        : record->protocol());
  }
  volume.set_holder(volume.standby());
  volume.clear_standby();
  volume.set_is_handover_requested(false);
  end_export_sessions(draft, volume);
}

}  // namespace kobalt
