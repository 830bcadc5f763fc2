#include "monitor/gateways/exports.h"

#include "base/mutation.h"
#include "monitor/catalog/export_sessions.h"
#include "monitor/catalog/volume_record.h"
#include "protocol/messages/access_methods.h"
#include "protocol/messages/export_address.h"

namespace kobalt {
namespace {

tl::unexpected<Error> make_duplicate_error(const std::string& name,
                                           const std::string& gateway_name) {
  return make_error(ErrorCode::kInUse,
                    "volume '{}' is attached to another running gateway named {}; give each "
                    "machine its own host name or gateway_name",
                    name, gateway_name);
}

Result<void> check_identity(const proto::VolumeRecord& volume, LeaseTable& leases,
                            const GatewayTable& gateways, const proto::OpenExportRequest& request,
                            TimePoint now) {
  const proto::GatewayIdentity& sender = request.gateway();
  const bool is_attached_holder = volume.is_attached() && volume.holder() == sender.name();
  if (!is_member(volume, sender.name()) || (is_attached_holder && !volume.is_shareable())) {
    return make_error(ErrorCode::kFailedPrecondition, "volume '{}' is not attached to gateway {}",
                      volume.name(), sender.name());
  }
  if (const proto::ExportRecord* record = find_export_session(volume, sender.name())) {
    return has_lock(*record, sender.lock_id())
               ? Result<void>()
               : check_successor(volume.name(), record->gateway(), gateways, sender,
                                 request.is_duplicate());
  }
  // Without a record, only the attachment's lock and lease reveal another gateway.
  if (is_attached_holder && volume.lock_id() != sender.lock_id() &&
      !leases.is_holder_silent(volume, now)) {
    return make_duplicate_error(volume.name(), sender.name());
  }
  return {};
}

/// Adds the record of an attachment that release 0.1.0 has stored, which has none.
void add_missing_record(const ChangeDraft& draft, proto::VolumeRecord& volume,
                        const proto::GatewayIdentity& gateway) {
  begin_export_session(draft, volume, gateway.name(), gateway.lock_id());
  proto::ExportRecord* record = find_export_session(volume, gateway.name());
  record->clear_first_session_id();
  record->set_protocol(proto::PROTOCOL_NBD);
}

Result<proto::OpenExportReply> grant_access(ChangeDraft& draft, proto::VolumeRecord& volume,
                                            const proto::OpenExportRequest& request) {
  if (find_export_session(volume, request.gateway().name()) == nullptr) {
    add_missing_record(draft, volume, request.gateway());
  }
  proto::OpenExportReply reply;
  if (proto::ExportRecord* record = find_export_session(volume, request.gateway().name())) {
    reply.set_was_opened(record->phase() != proto::PHASE_RESERVED);
    select_socket_path(draft, volume, *record, request);
    if (!has_lock(*record, request.gateway().lock_id())) {
      record->set_session_id(draft.get_next_sequence());
    }
    *record->mutable_gateway() = request.gateway();
    record->set_phase(proto::PHASE_OPEN);
    record->clear_clients();
    volume.clear_released_protocol();
    const Result<void> applied = apply_export_settings(*record, request.settings()).and_then([&] {
      return volume.standby().empty() ? Result<void>()
                                      : check_migration_protocol(record->protocol());
    });
    if (!applied) {
      return forward_error(applied);
    }
    // A restart leaves the TCP address unset.
    if (request.settings().has_tcp_address()) {
      record->clear_is_unclaimed();
    }
    if (volume.access_token() == 0) {
      volume.set_access_token(request.proposed_access_token());
    }
    reply.set_access_token(volume.access_token());
    *reply.mutable_record() = *record;
    record_command(draft, volume, 0);
    // A repetition of an API request needs the token after a detach has ended the record.
    if ((record->attach_token() & kStageTokenMask) == kStageTokenMask) {
      draft.add_command(record->attach_token());
    }
    draft.put_volume(volume);
  }
  *reply.mutable_volume() = describe_volume(volume);
  return reply;
}

/// Of the two detaches that race when a migration is cancelled, only the first may proceed.
Result<void> check_peer_remains(const proto::VolumeRecord& volume, const std::string& peer_name) {
  if (!is_member(volume, peer_name)) {
    return make_error(ErrorCode::kFenced, "the migration of '{}' with {} has ended", volume.name(),
                      quote_text(peer_name));
  }
  if (const proto::ExportRecord* peer = find_export_session(volume, peer_name);
      peer != nullptr && peer->phase() == proto::PHASE_CLOSED) {
    return make_error(ErrorCode::kFenced,
                      "volume '{}' is being detached from {}; complete that detach first, with "
                      "--force if that gateway is down",
                      volume.name(), peer_name);
  }
  return {};
}

}  // namespace

Result<void> check_successor(const std::string& name, const proto::GatewayIdentity& recorded,
                             const GatewayTable& gateways, const proto::GatewayIdentity& sender,
                             bool is_duplicate) {
  const GatewayTable::Liveness liveness = gateways.get_liveness(recorded);
  if (liveness == GatewayTable::Liveness::kRunning &&
      !is_mutated("gateway_ignore_running_original")) {
    return make_duplicate_error(name, recorded.name());
  }
  if (liveness == GatewayTable::Liveness::kUnknown) {
    return make_error(ErrorCode::kUnavailable,
                      "the new leader does not know yet whether another gateway named {} runs",
                      recorded.name());
  }
  // A gateway that does not run as root cannot read the UUID.
  const std::string& hardware_id = sender.hardware_id();
  const bool is_other_machine = !hardware_id.empty() && !recorded.hardware_id().empty() &&
                                hardware_id != recorded.hardware_id() &&
                                !is_mutated("gateway_ignore_hardware_id");
  if (is_other_machine || is_duplicate) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{0}' is attached to another machine's gateway named {1}; if that "
                      "machine is gone, run `kobalt volume detach {0} --gateway {1} --force`",
                      name, recorded.name());
  }
  return {};
}

Result<proto::OpenExportReply> open_export(ChangeDraft& draft, LeaseTable& leases,
                                           const GatewayTable& gateways,
                                           const proto::OpenExportRequest& request, TimePoint now) {
  Result<proto::VolumeRecord> volume = validate_holder(request.gateway().name()).and_then([&] {
    return load_volume(draft, request.volume_name(), request.volume_id());
  });
  if (!volume) {
    return forward_error(volume);
  }
  return check_identity(*volume, leases, gateways, request, now)
      .and_then([&] { return check_not_superseded(draft, *volume, request.known_sequence()); })
      .and_then([&] { return grant_access(draft, *volume, request); });
}

Result<proto::CloseExportReply> close_export(ChangeDraft& draft,
                                             const proto::CloseExportRequest& request) {
  proto::CloseExportReply reply;
  Result<proto::VolumeRecord> volume =
      load_volume(draft, request.volume_name(), request.volume_id());
  if (!volume || !is_member(*volume, request.gateway().name())) {
    return reply;
  }
  proto::ExportRecord* record = find_export_session(*volume, request.gateway().name());
  reply.set_is_member(record == nullptr || has_lock(*record, request.gateway().lock_id()));
  if (record == nullptr || !reply.is_member()) {
    return reply;
  }
  if (!request.peer_name().empty() && record->phase() != proto::PHASE_CLOSED) {
    if (const Result<void> validity = check_peer_remains(*volume, request.peer_name()); !validity) {
      return forward_error(validity);
    }
  }
  return check_not_superseded(draft, *volume, request.known_sequence()).map([&] {
    record->set_phase(proto::PHASE_CLOSED);
    record->mutable_clients()->set_has_running_process(request.clients().has_running_process());
    record->mutable_clients()->set_has_unknown_client(request.clients().has_unknown_client());
    record_command(draft, *volume, 0);
    draft.put_volume(*volume);
    return reply;
  });
}

}  // namespace kobalt
