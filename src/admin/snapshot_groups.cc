#include "admin/snapshot_groups.h"

#include <algorithm>

#include "admin/audit_log.h"
#include "admin/polling.h"
#include "admin/snapshots.h"
#include "protocol/messages/snapshot_group_methods.h"

namespace kobalt {
namespace {

/// Each new leader gives an open group its whole time again.
constexpr Duration kGroupTimeout = std::chrono::seconds(60);

VolumeReference select_volume(const VolumeReference& snapshot) {
  return {snapshot.name.substr(0, snapshot.name.find('@')), snapshot.volume_id};
}

std::string get_snapshot_name(const std::string& name) { return name.substr(name.find('@') + 1); }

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
Result<std::uint64_t> find_common_group(Session& session,
                                        const std::vector<VolumeReference>& snapshots) {
  std::uint64_t group_id = 0;
  for (const VolumeReference& member : snapshots) {
    const Result<proto::SnapshotList> list = list_snapshots(session, select_volume(member));
    if (!list && list.error().code != ErrorCode::kNotFound) {
      return forward_error(list);
    }
    const proto::SnapshotInfo* snapshot =
        list ? find_snapshot(*list, get_snapshot_name(member.name)) : nullptr;
    if (snapshot == nullptr || snapshot->group_id() == 0 ||
        (group_id != 0 && snapshot->group_id() != group_id)) {
      return 0;
    }
    group_id = snapshot->group_id();
  }
  return group_id;
}

/// Waits until the group of `snapshots` is closed. Returns whether all of them exist then, in the
/// group `own_id`, or with `may_exist` in the group that had them before the wait.
Result<bool> wait_for_group(Session& session, const std::vector<VolumeReference>& snapshots,
                            std::uint64_t own_id, bool may_exist) {
  return (may_exist ? find_common_group(session, snapshots) : Result<std::uint64_t>(own_id))
      .and_then([&](std::uint64_t expected_id) {
        return wait_until_closed(session, select_volume(snapshots.front()))
            .and_then([&] { return find_common_group(session, snapshots); })
            .map([&](std::uint64_t group_id) { return group_id != 0 && group_id == expected_id; });
      });
}

/// Fails, with the reason that the leader has logged, if it has aborted the closed group `group_id`
/// of `snapshot`. The catalog cannot tell that from a later deletion.
Result<void> check_not_aborted(Session& session, const VolumeReference& snapshot,
                               std::uint64_t group_id) {
  auto request = session.make_request<proto::ReadAuditLogRequest>(select_volume(snapshot).name);
  request.add_volume_ids(snapshot.volume_id);
  request.set_action_prefix("snapshot.");
  std::string reason = "another command has deleted one";
  // The log is visited backwards. An abort is the snapshot's next entry after its creation.
  proto::AuditEntry next_entry;
  const auto visit_entry = [&](const proto::AuditEntry& entry) {
    if (entry.volume_id() != snapshot.volume_id ||
        get_snapshot_name(entry.target()) != get_snapshot_name(snapshot.name)) {
      return true;
    }
    if (entry.detail() != format_group_detail(group_id)) {
      next_entry = entry;
      return true;
    }
    reason = next_entry.action() == "snapshot.abort" ? next_entry.detail() + ", so none was created"
                                                     : "";
    return false;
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

/// Leaves the id 0 for a name that selects no volume, which the leader then reports.
Result<void> resolve_volume_id(Session& session, VolumeReference& snapshot) {
  const Result<void> resolved = check_name_encoding(snapshot.name).and_then([&] {
    return session.fetch_volume(select_volume(snapshot)).map([&](const proto::VolumeInfo& volume) {
      snapshot.volume_id = volume.volume_id();
    });
  });
  return get_error_code(resolved) == ErrorCode::kNotFound ? Result<void>() : resolved;
}

/// Sets the volume ids of `snapshots`.
Result<void> open_group(Session& session, std::vector<VolumeReference>& snapshots,
                        std::uint64_t group_id) {
  proto::CreateSnapshotGroupRequest request;
  request.set_request_token(group_id);
  request.set_created_unix_seconds(std::time(nullptr));
  for (VolumeReference& snapshot : snapshots) {
    if (Result<void> resolved = resolve_volume_id(session, snapshot); !resolved) {
      return resolved;
    }
    request.add_names(snapshot.name);
    request.add_volume_ids(snapshot.volume_id);
  }
  return session.call_monitor(kCreateSnapshotGroup, request).and_then([&](const auto& reply) {
    Result<void> result;
    for (int index = 0; result && index < std::min(reply.volumes_size(), request.names_size());
         ++index) {
      result = snapshots[index].check_identity(reply.volumes(index));
      snapshots[index].volume_id = reply.volumes(index).volume_id();
    }
    return result;
  });
}

}  // namespace

Result<void> create_snapshots(Session& session, const std::vector<std::string>& names,
                              bool may_exist) {
  KOBALT_CHECK(!names.empty());
  if (names.size() == 1) {
    return may_exist ? ensure_snapshot(session, names.front())
                     : create_snapshot(session, names.front());
  }
  std::vector<VolumeReference> snapshots;
  snapshots.reserve(names.size());
  for (const std::string& name : names) {
    snapshots.push_back({name});
  }
  return create_grouped_snapshots(session, std::move(snapshots), may_exist)
      .and_then([&](const std::vector<VolumeReference>& volumes) {
        VolumeAccess access(session);
        return wait_for_grouped_snapshots(access, volumes);
      });
}

Result<void> wait_for_grouped_snapshots(VolumeAccess& access,
                                        const std::vector<VolumeReference>& volumes) {
  Result<void> result;
  for (const VolumeReference& volume : volumes) {
    result = result.and_then([&] { return wait_for_snapshots(access, volume); });
  }
  return result;
}

Result<std::vector<VolumeReference>> create_grouped_snapshots(
    Session& session, std::vector<VolumeReference> snapshots, bool may_exist) {
  const std::uint64_t group_id = session.take_request_token();
  Result<void> created = open_group(session, snapshots, group_id);
  if (!created && !(may_exist && created.error().code == ErrorCode::kAlreadyExists)) {
    return forward_error(created);
  }
  Result<void> result =
      wait_for_group(session, snapshots, group_id, may_exist).and_then([&](bool is_complete) {
        return is_complete ? Result<void>() : created.and_then([&] {
          return check_not_aborted(session, snapshots.front(), group_id);
        });
      });
  std::ranges::transform(snapshots, snapshots.begin(), select_volume);
  return result.map([&] { return std::move(snapshots); });
}

}  // namespace kobalt
