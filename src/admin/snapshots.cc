#include "admin/snapshots.h"

#include <algorithm>
#include <ctime>
#include <tuple>

#include "protocol/messages/import_methods.h"
#include "protocol/messages/layer_codec.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

Result<void> check_flattened(const proto::VolumeInfo& volume) {
  if (volume.origins().empty()) {
    return {};
  }
  const std::string summary =
      fmt::format("volume '{}' is still a clone of {}", volume.name(), volume.origins(0).name());
  switch (volume.flatten_failure()) {
    case proto::FLATTEN_NO_SPACE:
      return make_error(
          ErrorCode::kNoSpace,
          "{}: there is no space for its blocks. Free or add space, and repeat this command",
          summary);
    case proto::FLATTEN_DAMAGED_BLOCK:
      return make_error(ErrorCode::kCorrupted,
                        "{}: a block has no good copy. See `kobalt status`, overwrite that block "
                        "in the clone, and repeat this command",
                        summary);
    default:
      return make_error(ErrorCode::kFailedPrecondition,
                        "{}: the flatten has ended early; see the holder's log", summary);
  }
}

/// A trashed volume frees its name, which its clones keep in their origins.
Result<void> check_origin(const proto::VolumeInfo& volume, const VolumeReference& snapshot) {
  const std::string origin_name = volume.origins().empty() ? "" : volume.origins(0).name();
  if (is_snapshot_name(snapshot.name)
          ? origin_name != snapshot.name
          : !origin_name.starts_with(fmt::format("{}@{}~", snapshot.name, kCloneSnapshotPrefix))) {
    return make_error(ErrorCode::kAlreadyExists,
                      "volume '{}' already exists, and is not a clone of {}", volume.name(),
                      snapshot.name);
  }
  if (volume.origins(0).volume_id() != snapshot.volume_id ||
      (is_snapshot_name(snapshot.name) &&
       get_top_layer(volume.origins(0).layers()) + 1 != snapshot.snapshot_id)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "volume '{}' already exists as a clone of an earlier {}, with volume_id={}",
                      volume.name(), snapshot.name, volume.origins(0).volume_id());
  }
  return {};
}

/// Repeats `request` when the snapshot that it has taken of `parent` is ready. A final failure
/// deletes that snapshot. After a transient one, a repetition with the same token continues.
Result<void> complete_volume_clone(Session& session, proto::SnapshotRequest request,
                                   proto::VolumeInfo parent) {
  VolumeAccess access(session);
  request.set_volume_id(parent.volume_id());
  const VolumeReference volume = VolumeReference::from_volume(parent);
  Result<proto::VolumeInfo> reply = std::move(parent);
  while (reply && reply->snapshot_id() != 0) {
    reply = wait_for_snapshots(access, volume).and_then([&] {
      return session.call_monitor(kCloneSnapshot, request);
    });
  }
  if (!reply && !is_transient_error(reply.error())) {
    std::ignore = delete_snapshot(
        session, volume.select_snapshot(format_clone_snapshot_name(request.request_token())));
  }
  return reply.map(kIgnoreReply);
}

}  // namespace

Result<void> wait_for_snapshots(VolumeAccess& access, const VolumeReference& volume) {
  const Result<void> result = access.wait_for_holder(volume, "complete the snapshot",
                                                     &proto::VolumeInfo::has_pending_snapshot,
                                                     VolumeAccess::Takeover::kWheneverDetached);
  // A later command has trashed or deleted the volume, which does not undo the creation.
  return get_error_code(result) == ErrorCode::kNotFound ? Result<void>() : result;
}

Result<void> complete_import_marker(Session& session, const std::string& snapshot_name) {
  if (!snapshot_name.ends_with(fmt::format("@{}", kImportMarker))) {
    return {};
  }
  VolumeAccess access(session);
  return wait_for_snapshots(access, {snapshot_name.substr(0, snapshot_name.find('@'))});
}

Result<void> create_snapshot(Session& session, const std::string& snapshot_name) {
  VolumeAccess access(session);
  return create_snapshot(access, {snapshot_name}).map(kIgnoreReply);
}

Result<VolumeReference> create_snapshot(VolumeAccess& access, const VolumeReference& snapshot) {
  Session& session = access.get_session();
  auto request = session.make_request<proto::SnapshotRequest>(snapshot);
  request.set_created_unix_seconds(std::time(nullptr));
  return session.call_monitor(kCreateSnapshot, request)
      .and_then([&](const proto::VolumeInfo& volume) {
        return wait_for_snapshots(access, VolumeReference::from_volume(volume)).map([&] {
          return VolumeReference{snapshot.name, volume.volume_id(), volume.snapshot_id()};
        });
      });
}

Result<void> ensure_snapshot(Session& session, const std::string& snapshot_name) {
  VolumeAccess access(session);
  Result<void> created = create_snapshot(access, {snapshot_name}).map(kIgnoreReply);
  if (get_error_code(created) != ErrorCode::kAlreadyExists) {
    return created;
  }
  return wait_for_snapshots(access, {snapshot_name.substr(0, snapshot_name.find('@'))});
}

Result<void> delete_snapshot(Session& session, const VolumeReference& snapshot, bool is_deferred) {
  auto request = session.make_request<proto::SnapshotRequest>(snapshot);
  request.set_is_deferred(is_deferred);
  return session.call_monitor(kDeleteSnapshot, request).map(kIgnoreReply);
}

Result<proto::SnapshotList> list_snapshots(Session& session, const VolumeReference& volume) {
  return session.call_monitor(kListSnapshots,
                              session.make_request<proto::GetVolumeRequest>(volume));
}

Result<proto::SnapshotList> list_snapshots_with_usage(Session& session,
                                                      const VolumeReference& volume) {
  auto request = session.make_request<proto::GetVolumeRequest>(volume);
  request.set_needs_usage(true);
  return session.call_monitor(kListSnapshots, request);
}

const proto::SnapshotInfo* find_snapshot(const proto::SnapshotList& snapshots,
                                         const std::string& name) {
  const auto found = std::ranges::find(snapshots.snapshots(), name, &proto::SnapshotInfo::name);
  return found == snapshots.snapshots().end() ? nullptr : &*found;
}

Result<void> roll_back_volume(Session& session, const std::string& snapshot_name) {
  return complete_import_marker(session, snapshot_name).and_then([&] {
    const auto request = session.make_request<proto::SnapshotRequest>(snapshot_name);
    return session.call_monitor(kRollBackVolume, request).map(kIgnoreReply);
  });
}

Result<void> clone_snapshot(Session& session, const std::string& source_name,
                            const std::string& clone_name) {
  if (Result<void> completed = complete_import_marker(session, source_name); !completed) {
    return completed;
  }
  auto request = session.make_request<proto::SnapshotRequest>(source_name);
  request.set_clone_name(clone_name);
  request.set_created_unix_seconds(std::time(nullptr));
  return session.call_monitor(kCloneSnapshot, request).and_then([&](proto::VolumeInfo reply) {
    return reply.snapshot_id() == 0 ? Result<void>()
                                    : complete_volume_clone(session, request, std::move(reply));
  });
}

Result<void> ensure_clone(Session& session, const std::string& source_name,
                          const std::string& clone_name) {
  Result<void> created = clone_snapshot(session, source_name, clone_name);
  // For kNotFound, see ensure_volume.
  if (const auto code = get_error_code(created);
      code != ErrorCode::kAlreadyExists && code != ErrorCode::kNotFound) {
    return created;
  }
  const std::size_t separator = source_name.find('@');
  const Result<void> matched =
      list_snapshots(session, {source_name.substr(0, separator)})
          .and_then([&](const proto::SnapshotList& list) {
            const proto::SnapshotInfo* source =
                find_snapshot(list, source_name.substr(separator + 1));
            return session.fetch_volume(clone_name).and_then([&](const proto::VolumeInfo& clone) {
              return check_origin(clone, {source_name, list.volume_id(),
                                          source == nullptr ? 0 : source->snapshot_id()});
            });
          });
  return get_error_code(matched) == ErrorCode::kNotFound ? created : matched;
}

Result<void> flatten_volume(Session& session, const std::string& clone_name) {
  const auto request = session.make_request<proto::SnapshotRequest>(clone_name);
  // The leader ignores a repeated `request_token`, so the failure of the earlier attempt remains.
  const auto restart_if_failed = [&](const proto::VolumeInfo& volume) -> Result<proto::VolumeInfo> {
    if (volume.flatten_failure() == proto::FLATTEN_NO_FAILURE) {
      return volume;
    }
    return session.call_monitor(kFlattenVolume, session.make_request<proto::SnapshotRequest>(
                                                    VolumeReference::from_volume(volume)));
  };
  return session.call_monitor(kFlattenVolume, request)
      .and_then(restart_if_failed)
      .and_then([&](const proto::VolumeInfo& volume) {
        return VolumeAccess(session)
            .wait_for_holder(VolumeReference::from_volume(volume), "copy the origin's blocks",
                             &proto::VolumeInfo::is_flattening,
                             VolumeAccess::Takeover::kIfInitiallyDetached)
            .and_then([&] { return session.fetch_volume(VolumeReference::from_volume(volume)); })
            .and_then(check_flattened);
      });
}

}  // namespace kobalt
