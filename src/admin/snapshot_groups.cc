#include "admin/snapshot_groups.h"

#include "admin/audit_log.h"
#include "admin/polling.h"
#include "admin/snapshots.h"
#include "protocol/messages/snapshot_group_methods.h"

namespace kobalt {
namespace {

/// Each new leader gives an open group its whole time again.
constexpr Duration kGroupTimeout = std::chrono::seconds(60);

std::string get_volume_name(const std::string& name) { return name.substr(0, name.find('@')); }

Result<void> wait_until_closed(Session& session, const VolumeReference& member) {
  return poll_condition(session.get_front_end(), "the holders", kGroupTimeout, [&](Duration) {
    const Result<proto::VolumeInfo> found = session.fetch_volume(member);
    // A member of an open group cannot be trashed or deleted.
    return get_error_code(found) == ErrorCode::kNotFound
               ? Result<PendingWork>(PendingWork())
               : found.map([](const proto::VolumeInfo& volume) {
                   return volume.group_attempt_id() == 0
                              ? PendingWork()
                              : PendingWork("they have not paused together yet");
                 });
  });
}

/// Returns the group that all of the snapshots belong to, or 0 if there is none.
Result<std::uint64_t> find_common_group(Session& session, const std::vector<std::string>& names,
                                        const std::vector<VolumeReference>& volumes) {
  std::uint64_t group_id = 0;
  for (std::size_t index = 0; index < names.size(); ++index) {
    const Result<proto::SnapshotList> snapshots = list_snapshots(session, volumes[index]);
    if (!snapshots) {
      return forward_error(snapshots);
    }
    const proto::SnapshotInfo* snapshot =
        find_snapshot(*snapshots, names[index].substr(names[index].find('@') + 1));
    if (snapshot == nullptr || (index > 0 && snapshot->group_id() != group_id)) {
      return 0;
    }
    group_id = snapshot->group_id();
  }
  return group_id;
}

/// Fails, with the reason that the leader has logged, if it has aborted the group of snapshot
/// `name` of `volume`. The catalog cannot tell that from a later deletion.
Result<void> check_not_aborted(Session& session, const std::string& name,
                               const VolumeReference& volume) {
  auto request = session.make_request<proto::ReadAuditLogRequest>(volume.name);
  request.set_action_prefix("snapshot.");
  std::string reason = "another command has deleted one";
  const auto visit_entry = [&](const proto::AuditEntry& entry) {
    if (entry.target() != name) {
      return true;
    }
    if (entry.action() == "snapshot.abort") {
      reason = entry.detail() + ", so none was created";
      return false;
    }
    if (entry.action() == "snapshot.create") {
      reason.clear();
    }
    return !reason.empty();
  };
  return visit_audit_log(session, request, visit_entry).and_then([&]() -> Result<void> {
    if (reason.empty()) {
      return {};
    }
    return make_error(ErrorCode::kFailedPrecondition,
                      "the snapshots failed: {}; see `kobalt gateway list` and `kobalt status`",
                      reason);
  });
}

}  // namespace

Result<void> create_snapshots(Session& session, const std::vector<std::string>& names,
                              bool may_exist, const std::string& holder_name) {
  KOBALT_CHECK(!names.empty());
  if (names.size() == 1) {
    return may_exist ? ensure_snapshot(session, names.front())
                     : create_snapshot(session, names.front());
  }
  proto::CreateSnapshotGroupRequest request;
  request.set_request_token(session.take_request_token());
  request.set_created_unix_seconds(std::time(nullptr));
  std::vector<VolumeReference> volumes;
  for (const std::string& name : names) {
    if (Result<void> validity = check_name_encoding(name); !validity) {
      return validity;
    }
    request.add_names(name);
    volumes.push_back({get_volume_name(name)});
  }
  Result<void> created =
      session.call_monitor(kCreateSnapshotGroup, request).map([&](const auto& reply) {
        for (int index = 0; index < std::min(reply.volumes_size(), request.names_size()); ++index) {
          volumes[index].volume_id = reply.volumes(index).volume_id();
        }
      });
  if (!created && !(may_exist && created.error().code == ErrorCode::kAlreadyExists)) {
    return created;
  }
  const Result<std::uint64_t> group_id = wait_until_closed(session, volumes.front()).and_then([&] {
    return find_common_group(session, names, volumes);
  });
  if (!group_id && group_id.error().code != ErrorCode::kNotFound) {
    return forward_error(group_id);
  }
  VolumeAccess access(session, holder_name, {});
  Result<void> result;
  if (group_id.value_or(0) == 0) {
    result = created.and_then(
        [&] { return check_not_aborted(session, names.front(), volumes.front()); });
  }
  for (const VolumeReference& volume : volumes) {
    result = result.and_then([&] { return wait_for_snapshots(access, volume); });
  }
  return result;
}

}  // namespace kobalt
