#include "api/volume_operations.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "admin/attachments.h"
#include "admin/rename.h"
#include "admin/snapshot_groups.h"
#include "admin/snapshots.h"
#include "admin/trash.h"
#include "api/preconditions.h"
#include "api/request_parser.h"
#include "api/retries.h"
#include "base/layers.h"
#include "protocol/messages/access_methods.h"
#include "protocol/messages/export_address.h"
#include "protocol/messages/monitor_methods.h"
#include "protocol/messages/trash_methods.h"

namespace kobalt {
namespace {

/// Returns VOLUME or VOLUME@SNAPSHOT.
std::string get_target_name(const ApiCall& call) {
  return call.get_string("name") +
         (call.arguments.contains("snapshot") ? "@" + call.get_string("snapshot") : "");
}

/// For Result::map.
auto respond_with_name(std::string name, HttpStatus status = HttpStatus::ok) {
  return [name = std::move(name), status] { return make_json_response({{"name", name}}, status); };
}

/// An address holds a secret.
Json describe_volume(const ApiCall& call, const proto::VolumeInfo& volume) {
  Json json = convert_to_json(volume);
  if (call.token.is_read_only()) {
    json["address"] = nullptr;
  }
  return json;
}

Result<void> apply_if_exists(const ApiCall& call, const Result<void>& result) {
  // No volume has the name of a snapshot, but that snapshot may well exist.
  const bool may_be_absent =
      call.get_flag("if_exists") && !is_snapshot_name(call.get_string("name"));
  return may_be_absent && get_error_code(result) == ErrorCode::kNotFound
             ? Result<void>()
             : tolerate_repetition(call, result);
}

HttpResponse make_volume_page(const ApiCall& call, const proto::ListVolumesReply& reply) {
  const std::string prefix = call.get_string("prefix");
  const std::uint64_t limit = call.get_integer("limit");
  Json volumes = Json::array();
  bool has_more = reply.has_more();
  std::string cursor;
  for (const proto::VolumeInfo& volume : reply.volumes()) {
    if (volumes.size() == limit || !volume.name().starts_with(prefix)) {
      has_more = volume.name().starts_with(prefix);
      break;
    }
    volumes.push_back(describe_volume(call, volume));
    cursor = volume.name() + (volume.has_trash() ? fmt::format(":{}", volume.volume_id()) : "");
  }
  HttpResponse response = make_json_response(volumes);
  if (has_more) {
    response.headers.emplace_back("Link", format_next_link(call.request.target, cursor));
  }
  return response;
}

/// Returns a string that sorts before `prefix`, and after every name that does.
std::string get_predecessor(std::string prefix) {
  if (!prefix.empty() && absl::ascii_isgraph(prefix.back())) {
    --prefix.back();
    prefix += '~';
  }
  return prefix;
}

Result<HttpResponse> handle_list(const ApiCall& call) {
  proto::ListVolumesRequest request;
  request.set_holder(call.get_string("gateway"));
  request.set_start_after(
      std::max(call.get_string("cursor"), get_predecessor(call.get_string("prefix"))));
  request.set_max_count(call.get_integer("limit"));
  request.set_needs_usage(true);
  return call.session.call_monitor(kListVolumes, request)
      .map(std::bind_front(make_volume_page, call));
}

Result<proto::VolumeInfo> run_create(const ApiCall& call) {
  const std::string name = call.get_string("name");
  const std::uint64_t size_bytes = call.get_integer("size_bytes");
  if (call.get_flag("may_exist")) {
    const auto ensure = [&] { return ensure_volume(call.session, name, size_bytes); };
    // The leader also recognizes a volume whose creator has not recorded it as the target.
    if (Result<proto::VolumeInfo> volume = track_target(call, ensure, ensure);
        get_error_code(volume) != ErrorCode::kNotFound) {
      return volume;
    }
  }
  return create_volume(call.session, name, size_bytes);
}

Result<HttpResponse> handle_create(const ApiCall& call) {
  return run_create(call).map([](const proto::VolumeInfo& volume) {
    return make_json_response(convert_to_json(volume), HttpStatus::created);
  });
}

Result<HttpResponse> handle_get(const ApiCall& call) {
  return fetch_volume_with_usage(call.session, call.get_string("name"))
      .map([&](const auto& volume) { return make_json_response(describe_volume(call, volume)); });
}

Result<HttpResponse> handle_delete(const ApiCall& call) {
  const std::string name = call.get_string("name");
  const Result<void> result = pin_targets(call, {name}).and_then([&] {
    return delete_volume(call.session, name, call.get_flag("defer"));
  });
  return apply_if_exists(call, result).map(respond_with_name(name));
}

Result<HttpResponse> change_named_volume(const ApiCall& call, VolumeWorkflow change) {
  const std::string name = call.get_string("name");
  const auto fetch_target = [&] { return call.session.fetch_volume(name); };
  return pin_targets(call, {name})
      .and_then([&] { return track_target(call, fetch_target, change); })
      .map(kMakeObjectResponse);
}

Result<HttpResponse> handle_settings(const ApiCall& call) {
  auto request = call.session.make_request<proto::ChangeSettingsRequest>(call.get_string("name"));
  if (call.arguments.contains("size_bytes")) {
    request.set_size_bytes(call.get_integer("size_bytes"));
  }
  if (call.arguments.contains("iops_limit")) {
    request.set_iops(call.get_integer("iops_limit"));
  }
  if (call.arguments.contains("bandwidth_limit")) {
    request.set_bytes_per_second(call.get_integer("bandwidth_limit"));
  }
  return change_named_volume(call, [&] { return change_settings(call.session, request); });
}

Result<HttpResponse> handle_rename(const ApiCall& call) {
  return change_named_volume(call, [&] {
    return rename_volume(call.session, call.get_string("name"), call.get_string("new_name"));
  });
}

Result<HttpResponse> handle_flatten(const ApiCall& call) {
  const std::string name = call.get_string("name");
  // flatten_volume restarts a failed flatten with a new request token, which the leader executes.
  const auto flatten_clone = [&] {
    return check_same_targets(call, {name}).and_then([&] {
      return flatten_volume(call.session, name);
    });
  };
  return run_unless_completed(call, flatten_clone).map(respond_with_name(name));
}

bool may_have_taken_effect(CallProgress progress) {
  return progress != CallProgress::kFirstCopy && progress != CallProgress::kPending;
}

Result<HttpResponse> refuse_superseded_attach(const std::string& name) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "a later command has superseded this attach of volume '{}'", name);
}

/// Clears `options.is_forced`. The earlier attach may have failed after it had taken the volume, so
/// its fence is confirmed.
Result<void> drop_force(const ApiCall& call, CallProgress progress, AttachmentOptions& options) {
  call.session.set_known_sequence(std::nullopt);
  if (!std::exchange(options.is_forced, false) || progress == CallProgress::kCompleted) {
    return {};
  }
  proto::GetVolumeRequest request;
  request.set_name(options.name);
  return call.session.call_monitor(kConfirmFence, request).map(kIgnoreReply);
}

/// Returns whether another command has attached `volume` to the gateway in a way that `options`
/// does not accept. Beside a standby, a forced attach would have fenced nobody.
bool has_conflicting_attachment(const proto::VolumeInfo& volume, const AttachmentOptions& options) {
  const auto entry = volume.attach_tokens().find(options.gateway_name);
  const std::uint64_t token = entry == volume.attach_tokens().end() ? 0 : entry->second;
  return token != options.attach_token &&
         ((token != 0 && !options.may_exist) || (options.is_forced && !volume.standby().empty()));
}

/// After a gateway's crash the record has no token, and the first attach that follows stores its
/// own.
Result<proto::ExportInfo> attach_and_confirm_token(const ApiCall& call, CallProgress progress,
                                                   const AttachmentOptions& options) {
  Result<proto::ExportInfo> info = attach_volume(call.session, options);
  if (!info) {
    return tl::unexpected(classify_gateway_conflict(call, info.error()));
  }
  if (!options.may_exist || call.get_flag("may_exist") || options.is_migrating ||
      progress == CallProgress::kCompleted) {
    return info;
  }
  const Result<proto::VolumeInfo> volume = call.session.fetch_volume(options.name);
  if (!volume) {
    return forward_error(volume);
  }
  if (has_conflicting_attachment(
          *volume, {.gateway_name = options.gateway_name, .attach_token = options.attach_token})) {
    return make_error(ErrorCode::kInUse, "another command has attached volume '{}' to {}",
                      options.name, options.gateway_name);
  }
  return info;
}

Result<HttpResponse> run_attach(const ApiCall& call, CallProgress progress) {
  AttachmentOptions options{.name = get_target_name(call),
                            .gateway_name = call.get_string("gateway"),
                            .tcp_address = call.get_string("tcp"),
                            .is_forced = call.get_flag("force"),
                            .is_migrating = call.get_flag("migrate"),
                            .may_exist = call.get_flag("may_exist"),
                            .attach_token = derive_attach_token(call)};
  if (call.arguments.contains("protocol")) {
    options.protocol = parse_protocol_name(call.get_string("protocol"));
  }
  if (options.is_forced && options.is_migrating) {
    return make_error(ErrorCode::kInvalidArgument, R"("force" excludes "migrate")");
  }
  if (progress == CallProgress::kSuperseded) {
    return refuse_superseded_attach(options.name);
  }
  if ((options.is_forced && options.may_exist) ||
      (progress != CallProgress::kFirstCopy && !is_snapshot_name(options.name))) {
    // Read before the volume, because an earlier copy may open the export in between.
    const Result<bool> was_exported = has_opened_export(call);
    const Result<proto::VolumeInfo> volume = was_exported.and_then(
        [&](bool /*value*/) { return call.session.fetch_volume(options.name); });
    if (!volume) {
      return forward_error(volume);
    }
    const bool is_holder = volume->holder() == options.gateway_name;
    const bool is_member = is_holder || volume->standby() == options.gateway_name;
    if (!is_member && (progress == CallProgress::kCompleted || *was_exported ||
                       (progress == CallProgress::kReattached && !volume->holder().empty()))) {
      return refuse_superseded_attach(options.name);
    }
    if (progress == CallProgress::kReattached && has_conflicting_attachment(*volume, options)) {
      return refuse_superseded_attach(options.name);
    }
    // A second forced attach would fence the guest that uses the first one's address.
    if (may_have_taken_effect(progress) ||
        (options.may_exist && is_holder && volume->standby().empty())) {
      if (const Result<void> fence = drop_force(call, progress, options); !fence) {
        return forward_error(fence);
      }
    }
    // An attachment from before the first copy is another caller's.
    options.may_exist |= may_have_taken_effect(progress) || !is_member;
  }
  return attach_and_confirm_token(call, progress, options).map([&](const proto::ExportInfo& info) {
    return make_json_response(
        {{"name", options.name}, {"address", info.address()}, {"uri", info.address()}});
  });
}

/// A gateway's restart is a command on the volume, but must not end a pending forced attach. So a
/// repetition that finds the attachment of its first copy continues with `current_sequence`.
Result<HttpResponse> continue_forced_attach(const ApiCall& call, std::uint64_t current_sequence) {
  return call.session.fetch_volume(call.get_string("name"))
      .and_then(std::bind_front(check_no_later_session, std::cref(call)))
      .and_then([&] {
        call.session.set_known_sequence(current_sequence);
        return run_attach(call, CallProgress::kPending);
      });
}

Result<HttpResponse> handle_attach(const ApiCall& call) {
  const bool is_forced = call.get_flag("force");
  // Read before the progress, which it must not be later than.
  const Result<proto::StateSequence> current =
      is_forced ? call.session.call_monitor(kGetSequence, {}) : proto::StateSequence();
  if (!current) {
    return forward_error(current);
  }
  Result<HttpResponse> response = track_progress(call, [&](CallProgress progress) {
    return is_forced && progress == CallProgress::kPending
               ? continue_forced_attach(call, current->sequence())
               : run_attach(call, progress);
  });
  if (get_error_code(response) != ErrorCode::kInUse) {
    return response;
  }
  // A gateway that restarts receives the command again, and finds the volume attached.
  return track_progress(call, [&](CallProgress progress) {
    if (progress != CallProgress::kReattached) {
      return response;
    }
    return call.session.fetch_volume(call.get_string("name")).and_then([&](const auto& volume) {
      const auto entry = volume.attach_tokens().find(call.get_string("gateway"));
      const bool is_own = entry != volume.attach_tokens().end() &&
                          (entry->second == 0 || entry->second == derive_attach_token(call));
      return is_own ? run_attach(call, progress) : response;
    });
  });
}

Result<std::string> select_detached_gateway(const ApiCall& call) {
  if (call.arguments.contains("gateway")) {
    return call.get_string("gateway");
  }
  const Result<proto::VolumeInfo> volume = call.session.fetch_volume(call.get_string("name"));
  if (volume && volume->holder().empty()) {
    return make_error(ErrorCode::kNotFound, "volume '{}' is not attached", volume->name());
  }
  if (volume && !volume->standby().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      R"(volume '{}' is attached to {} and {}; select one with "gateway")",
                      volume->name(), volume->holder(), volume->standby());
  }
  return volume.map([](const proto::VolumeInfo& info) { return info.holder(); });
}

/// Returns the options with which a gateway spares an export that the caller has not seen.
Result<AttachmentOptions> build_detach_options(const ApiCall& call, CallProgress progress) {
  AttachmentOptions options{.name = get_target_name(call),
                            .is_forced = call.get_flag("force"),
                            .start_sequence = call.session.get_known_sequence().value_or(0) + 1};
  const bool is_pending = progress == CallProgress::kPending;
  if (is_snapshot_name(options.name)) {
    // `progress` does not reveal a later attachment of a snapshot.
    return !is_pending ? options : fetch_start_sequence(call).map([&](std::uint64_t sequence) {
      options.start_sequence = std::min(options.start_sequence, sequence);
      return options;
    });
  }
  return call.session.fetch_volume(options.name).and_then([&](const proto::VolumeInfo& volume) {
    options.volume_id = volume.volume_id();
    const std::string gateway_name = call.get_string("gateway");
    if (!volume.standby().empty() &&
        (gateway_name == volume.holder() || gateway_name == volume.standby())) {
      options.peer_name = gateway_name == volume.holder() ? volume.standby() : volume.holder();
    }
    // The first copy has passed the check, and may have changed the volume itself.
    return (is_pending ? check_same_gateways(call, volume) : check_volume_unchanged(call, volume))
        .map([&] { return options; });
  });
}

Result<void> request_detach(const ApiCall& call, CallProgress progress,
                            const AttachmentOptions& options) {
  Result<void> result = detach_volume(call.session, options);
  const std::optional<ErrorCode> code = get_error_code(result);
  if (code == ErrorCode::kFenced) {
    // The first copy may have ended the attachment that preceded this one.
    return progress == CallProgress::kPending && is_snapshot_name(options.name)
               ? Result<void>()
               : make_error(ErrorCode::kConflict, "{}", result.error().message);
  }
  // Only the leader's refusal of a forced detach is final.
  if (code == ErrorCode::kConflict && !options.is_forced) {
    result.error().code = ErrorCode::kUnavailable;
  }
  return result;
}

Result<void> run_detach(const ApiCall& call, CallProgress progress) {
  Result<AttachmentOptions> options = build_detach_options(call, progress);
  const Result<bool> was_attached =
      options.and_then([&](const auto& /*options*/) { return record_detach_start(call); });
  Result<void> result =
      was_attached.and_then([&](bool /*value*/) { return select_detached_gateway(call); })
          .and_then([&](const std::string& gateway_name) {
            options->gateway_name = gateway_name;
            return request_detach(call, progress, *options);
          });
  if (get_error_code(result) != ErrorCode::kNotFound) {
    return result;
  }
  if (call.get_flag("if_exists") || was_attached.value_or(false)) {
    return {};
  }
  return has_concurrent_detach(call).and_then(
      [&](bool is_concurrent) { return is_concurrent ? Result<void>() : result; });
}

Result<HttpResponse> handle_detach(const ApiCall& call) {
  return track_progress(call, [&](CallProgress progress) {
    return (may_have_taken_effect(progress) ? Result<void>() : run_detach(call, progress))
        .map(respond_with_name(get_target_name(call)));
  });
}

Result<HttpResponse> handle_snapshot_list(const ApiCall& call) {
  return list_snapshots_with_usage(call.session, {call.get_string("name")})
      .map([](const proto::SnapshotList& list) { return make_array_response(list.snapshots()); });
}

Result<HttpResponse> handle_snapshot_create(const ApiCall& call) {
  const std::string name = get_target_name(call);
  return pin_targets(call, {call.get_string("name")})
      .and_then([&] {
        return report_pending_effect(
            call, create_snapshots(call.session, {name}, call.get_flag("may_exist")));
      })
      .map(respond_with_name(name, HttpStatus::created));
}

Result<HttpResponse> handle_snapshot_group(const ApiCall& call) {
  const std::vector<std::string> names = call.arguments.at("names");
  std::vector<std::string> volume_names = names;
  for (std::string& name : volume_names) {
    name = name.substr(0, name.find('@'));
  }
  const auto create_group = [&] {
    return pin_targets(call, volume_names).and_then([&] {
      return create_snapshots(call.session, names, call.get_flag("may_exist"));
    });
  };
  return run_unless_completed(call, create_group).map([&] {
    return make_json_response({{"names", names}}, HttpStatus::created);
  });
}

Result<HttpResponse> handle_snapshot_delete(const ApiCall& call) {
  const std::string name = get_target_name(call);
  const Result<void> result = pin_targets(call, {name}).and_then([&] {
    return delete_snapshot(call.session, {name}, call.get_flag("defer"));
  });
  return apply_if_exists(call, result).map(respond_with_name(name));
}

Result<HttpResponse> handle_rollback(const ApiCall& call) {
  const std::string name = get_target_name(call);
  return pin_targets(call, {name})
      .and_then([&] { return roll_back_volume(call.session, name); })
      .map(respond_with_name(name));
}

Result<HttpResponse> handle_clone(const ApiCall& call) {
  const std::string clone_name = call.get_string("new_name");
  const auto workflow = call.get_flag("may_exist") ? ensure_clone : clone_snapshot;
  const std::string name = get_target_name(call);
  return pin_targets(call, {name})
      .and_then([&] { return workflow(call.session, name, clone_name); })
      .map(respond_with_name(clone_name, HttpStatus::created));
}

Result<HttpResponse> handle_trash(const ApiCall& call) {
  const std::string name = call.get_string("name");
  const std::chrono::seconds retention(call.get_integer("retention_seconds"));
  const Result<proto::VolumeInfo> trashed = pin_targets(call, {name}).and_then([&] {
    return trash_volume(call.session, name, retention);
  });
  return apply_if_exists(call, trashed.map(kIgnoreReply)).map(respond_with_name(name));
}

Result<HttpResponse> handle_trash_list(const ApiCall& call) {
  const std::pair<std::string, std::string> cursor = absl::StrSplit(call.get_string("cursor"), ':');
  proto::ListTrashRequest request;
  request.set_needs_usage(true);
  request.set_start_after(cursor.first);
  if (VolumeId volume_id = 0; absl::SimpleAtoi(cursor.second, &volume_id)) {
    request.set_start_after_volume_id(volume_id);
  }
  return call.session.call_monitor(kListTrash, request)
      .map(std::bind_front(make_volume_page, call));
}

Result<HttpResponse> handle_restore(const ApiCall& call) {
  const VolumeReference trashed{call.get_string("name"), call.get_integer("id")};
  if (const Result<void> pinned = pin_trashed_volume(call, trashed); !pinned) {
    return forward_error(pinned);
  }
  return track_target(
             call, [&] { return fetch_trashed_volume(call.session, trashed); },
             [&] { return restore_volume(call.session, trashed, call.get_string("new_name")); })
      .map(kMakeObjectResponse);
}

Result<HttpResponse> handle_purge(const ApiCall& call) {
  const VolumeReference trashed{call.get_string("name"), call.get_integer("id")};
  // `if_exists` does not apply to a reused name, because the earlier volume may be in the trash
  // too.
  return pin_trashed_volume(call, trashed)
      .and_then([&] { return apply_if_exists(call, purge_volume(call.session, trashed)); })
      .map(respond_with_name(trashed.name));
}

}  // namespace

OperationTable list_volume_operations() {
  return {{"list_volumes", handle_list},
          {"create_volume", handle_create},
          {"get_volume", handle_get},
          {"delete_volume", handle_delete},
          {"resize_volume", handle_settings},
          {"limit_volume", handle_settings},
          {"rename_volume", handle_rename},
          {"clone_volume", handle_clone},
          {"flatten_volume", handle_flatten},
          {"attach_volume", handle_attach},
          {"detach_volume", handle_detach},
          {"list_snapshots", handle_snapshot_list},
          {"create_snapshot", handle_snapshot_create},
          {"create_snapshot_group", handle_snapshot_group},
          {"delete_snapshot", handle_snapshot_delete},
          {"roll_back_volume", handle_rollback},
          {"clone_snapshot", handle_clone},
          {"attach_snapshot", handle_attach},
          {"detach_snapshot", handle_detach},
          {"trash_volume", handle_trash},
          {"list_trash", handle_trash_list},
          {"restore_volume", handle_restore},
          {"purge_volume", handle_purge}};
}

}  // namespace kobalt
