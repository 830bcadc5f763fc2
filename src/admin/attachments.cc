#include "admin/attachments.h"

#include "admin/cluster_version.h"
#include "admin/gateway_commands.h"
#include "admin/polling.h"
#include "admin/snapshots.h"
#include "admin/volumes.h"
#include "base/layers.h"
#include "protocol/access_policy.h"
#include "protocol/messages/access_methods.h"
#include "protocol/messages/export_address.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

/// Longer than two leases, because that of a forced attach starts when its predecessor's has ended.
constexpr Duration kReleaseTimeout = std::chrono::seconds(8);
constexpr int kMaxPermitCount = 8;

const std::string& get_gateway_name(Session& session, const AttachmentOptions& options) {
  return options.gateway_name.empty() ? session.get_config().gateway_name : options.gateway_name;
}

Result<void> check_encoding(const AttachmentOptions& options) {
  return check_name_encoding(options.name)
      .and_then([&] { return check_name_encoding(options.gateway_name); })
      .and_then([&] { return check_name_encoding(options.tcp_address); });
}

/// The gateway would find these errors only after it has attached the volume.
Result<void> check_protocol(Session& session, const AttachmentOptions& options) {
  const proto::ExportProtocol protocol = options.protocol.value_or(proto::PROTOCOL_NBD);
  if (protocol == proto::PROTOCOL_NBD) {
    return {};
  }
  if (!options.tcp_address.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--tcp needs --protocol nbd");
  }
  if (protocol == proto::PROTOCOL_DEVICE) {
    return check_enabled(session, Feature::kKernelDevices, "--protocol device");
  }
  return options.is_migrating ? check_migration_protocol(protocol) : Result<void>();
}

proto::AttachMode select_mode(const AttachmentOptions& options) {
  if (options.is_forced) {
    return proto::ATTACH_FORCE;
  }
  return options.is_migrating ? proto::ATTACH_HANDOVER : proto::ATTACH_EXCLUSIVE;
}

proto::GatewayAccessRequest make_access_request(Session& session,
                                                const AttachmentOptions& options) {
  auto request = session.make_request<proto::GatewayAccessRequest>(options.name);
  request.set_gateway_name(get_gateway_name(session, options));
  request.set_mode(select_mode(options));
  return request;
}

bool may_permit_attach(const Session& session) {
  return check_method_access(kPermitAttach.id, session.get_runtime().get_credential().role)
      .has_value();
}

/// Ends a snapshot's grant, which precedes its attachment record. A forced detach erases both.
Result<void> end_snapshot_access(Session& session, const AttachmentOptions& options,
                                 std::uint64_t start_sequence = 0) {
  if (!is_snapshot_name(options.name)) {
    return {};
  }
  proto::GatewayAccessRequest request = make_access_request(session, options);
  // The gateway's own detach is a later command, so `start_sequence` is the only condition.
  request.clear_known_sequence();
  request.set_start_sequence(start_sequence);
  request.set_is_forced(options.is_forced);
  const auto reply = session.call_monitor(kEndSnapshotAccess, request);
  // A gateway of the role client has no grant, so only a forced detach would have no effect.
  const std::optional<ErrorCode> code = get_error_code(reply);
  const bool has_no_grant = code == ErrorCode::kNotFound || code == ErrorCode::kUnsupported;
  return has_no_grant && !options.is_forced ? Result<void>() : reply.map(kIgnoreReply);
}

/// To a restricted gateway, the volume does not exist until the leader has an admin's permit. A
/// failover, or another command on the volume, ends the permit.
Result<proto::ExportInfo> run_permitted_command(Session& session, const AttachmentOptions& options,
                                                const proto::GatewayCommand& command) {
  const std::string& gateway_name = get_gateway_name(session, options);
  Result<proto::ExportInfo> info = run_gateway_command(session, gateway_name, command);
  for (int count = 0; count < kMaxPermitCount && get_error_code(info) == ErrorCode::kNotFound &&
                      may_permit_attach(session);
       ++count) {
    const auto permit = session.call_monitor(kPermitAttach, make_access_request(session, options));
    if (!permit) {
      return permit.error().code == ErrorCode::kUnsupported ? info : forward_error(permit);
    }
    info = run_gateway_command(session, gateway_name, command);
    // After the other errors, the gateway may be serving the snapshot.
    if (get_error_code(info) == ErrorCode::kInvalidArgument) {
      std::ignore =
          end_snapshot_access(session, {.name = options.name, .gateway_name = gateway_name});
    }
  }
  return info;
}

Result<proto::ExportInfo> request_export(Session& session, const AttachmentOptions& options,
                                         std::uint64_t attach_token) {
  proto::GatewayCommand command;
  proto::AttachExportRequest& request = *command.mutable_attach();
  request.set_volume_name(options.name);
  const VolumeReference pinned = session.resolve_pins(options.name);
  request.set_volume_id(pinned.volume_id);
  request.set_snapshot_id(pinned.snapshot_id);
  request.set_tcp_address(options.tcp_address);
  request.set_mode(select_mode(options));
  request.set_may_exist(options.may_exist);
  request.set_attach_token(attach_token);
  if (options.protocol) {
    request.set_protocol(*options.protocol);
  }
  if (const std::optional<std::uint64_t> known_sequence = session.get_known_sequence()) {
    request.set_known_sequence(*known_sequence);
  } else if (options.is_forced || is_snapshot_name(options.name)) {
    // Read here, because a paused or cut-off gateway may proceed after this command has ended.
    const Result<proto::StateSequence> known = session.call_monitor(kGetSequence, {});
    if (!known) {
      return forward_error(known);
    }
    request.set_known_sequence(known->sequence());
  }
  return run_permitted_command(session, options, command);
}

/// Takes the volume from a gateway without its cooperation, unless it still renews its lease.
Result<void> remove_gateway(Session& session, const AttachmentOptions& options) {
  Result<proto::VolumeInfo> volume = session.fetch_volume(options.name);
  if (!volume) {
    return forward_error(volume);
  }
  auto request = session.make_request<proto::SharingRequest>(options.name);
  request.set_volume_id(volume->volume_id());
  request.set_holder(get_gateway_name(session, options));
  if (!volume->holder().empty() && volume->holder() != request.holder() &&
      volume->standby() != request.holder()) {
    return make_error(
        ErrorCode::kNotFound,
        "volume '{}' is attached to {}, and not to {}; name the holder with --gateway",
        volume->name(), volume->holder(), request.holder());
  }
  const auto release_method = options.is_machine_off ? kReleaseEndedHolder : kReleaseVolume;
  // A restricted gateway may only leave a volume that it has not attached.
  const bool may_release =
      check_method_access(release_method.id, session.get_runtime().get_credential().role)
          .has_value();
  volume = session.call_monitor(may_release ? release_method : kLeaveVolume, request);
  if (get_error_code(volume) == ErrorCode::kInUse) {
    std::ignore = poll_condition(
        session.get_front_end(), "the lease to expire", kReleaseTimeout, [&](Duration /*timeout*/) {
          volume = session.call_monitor(release_method, request);
          return get_error_code(volume) == ErrorCode::kInUse ? PendingWork(request.holder())
                                                             : PendingWork();
        });
  }
  if (volume && !volume->holder().empty()) {
    session.get_front_end().show_warning(
        fmt::format("Volume {} remains attached to {}.", volume->name(), volume->holder()));
  }
  return volume.map(kIgnoreReply);
}

}  // namespace

Result<proto::ExportInfo> attach_volume(Session& session, const AttachmentOptions& options) {
  const std::uint64_t attach_token =
      options.attach_token != 0 ? options.attach_token : session.get_loop().generate_random() | 1U;
  Result<proto::ExportInfo> info =
      check_encoding(options)
          .and_then([&] { return check_protocol(session, options); })
          .and_then([&] { return complete_import_marker(session, options.name); })
          .and_then([&] {
            return retry_on_conflict(
                [&] { return request_export(session, options, attach_token); });
          });
  if (info && options.is_migrating && !is_snapshot_name(options.name)) {
    // From then on the holder reacts to a request for the volume at once.
    wait_for_settings(session, options.name);
  }
  return info;
}

Result<void> detach_volume(Session& session, const AttachmentOptions& options) {
  proto::GatewayCommand command;
  command.mutable_detach()->set_volume_name(options.name);
  command.mutable_detach()->set_start_sequence(options.start_sequence);
  command.mutable_detach()->set_volume_id(options.volume_id);
  command.mutable_detach()->set_peer_name(options.peer_name);
  command.mutable_detach()->set_detach_token(session.get_loop().generate_random());
  const auto request_detach = [&] {
    return run_gateway_command(session, get_gateway_name(session, options), command)
        .map(kIgnoreReply);
  };
  return check_encoding(options).and_then([&] {
    if (options.is_forced) {
      return is_snapshot_name(options.name)
                 ? end_snapshot_access(session, options, options.start_sequence)
                 : remove_gateway(session, options);
    }
    Result<void> detached = retry_on_conflict(request_detach);
    // A grant can be later than its export, and must not outlast it.
    const std::uint64_t start_sequence = detached ? 0 : options.start_sequence;
    return detached || detached.error().code == ErrorCode::kNotFound
               ? end_snapshot_access(session, options, start_sequence).and_then([&] {
                   return detached;
                 })
               : detached;
  });
}

}  // namespace kobalt
