#include "admin/trash.h"

#include <algorithm>
#include <vector>

#include "protocol/messages/trash_methods.h"

namespace kobalt {
namespace {

using Volumes = std::vector<proto::VolumeInfo>;

Result<void> visit_pages(Session& session, proto::ListTrashRequest request, VolumeVisitor visitor) {
  Result<proto::ListVolumesReply> page;
  do {
    page = session.call_monitor(kListTrash, request);
    if (page && !page->volumes().empty()) {
      std::ranges::for_each(page->volumes(), visitor);
      request.set_start_after(page->volumes().rbegin()->name());
      request.set_start_after_volume_id(page->volumes().rbegin()->volume_id());
    }
  } while (page && page->has_more());
  return page.map(kIgnoreReply);
}

/// The result is not empty.
Result<Volumes> find_trashed_volumes(Session& session, const VolumeReference& trashed) {
  Volumes volumes;
  const auto add_match = [&](const proto::VolumeInfo& volume) {
    if (volume.name() == trashed.name && trashed.check_identity(volume)) {
      volumes.push_back(volume);
    }
  };
  return visit_pages(session, session.make_request<proto::ListTrashRequest>(trashed.name),
                     add_match)
      .and_then([&]() -> Result<Volumes> {
        if (volumes.empty()) {
          return make_error(
              ErrorCode::kNotFound,
              "the trash has no volume '{}'{}; see `kobalt volume list --trashed` and `kobalt log`",
              trashed.name,
              trashed.volume_id == 0 ? "" : fmt::format(" with id {}", trashed.volume_id));
        }
        return volumes;
      });
}

proto::TrashRequest make_trash_request(const Session& session, const proto::VolumeInfo& volume) {
  return session.make_request<proto::TrashRequest>(VolumeReference::from_volume(volume));
}

}  // namespace

Result<proto::VolumeInfo> trash_volume(Session& session, const std::string& name,
                                       Duration retention) {
  return session.fetch_volume(name).and_then([&](const proto::VolumeInfo& volume) {
    proto::TrashRequest request = make_trash_request(session, volume);
    request.set_retention_milliseconds(retention / std::chrono::milliseconds(1));
    return session.call_monitor(kTrashVolume, request);
  });
}

Result<proto::VolumeInfo> fetch_trashed_volume(Session& session, const VolumeReference& trashed) {
  return find_trashed_volumes(session, trashed).map([](const Volumes& volumes) {
    return *std::ranges::max_element(
        volumes, {}, [](const proto::VolumeInfo& volume) { return volume.trash().sequence(); });
  });
}

Result<proto::VolumeInfo> restore_volume(Session& session, const VolumeReference& trashed,
                                         const std::string& new_name) {
  return check_name_encoding(new_name)
      .and_then([&] { return fetch_trashed_volume(session, trashed); })
      .and_then([&](const proto::VolumeInfo& volume) {
        proto::TrashRequest request = make_trash_request(session, volume);
        request.set_new_name(new_name);
        return session.call_monitor(kRestoreVolume, request);
      });
}

Result<void> purge_volume(Session& session, const VolumeReference& trashed) {
  return find_trashed_volumes(session, trashed)
      .and_then([&](const Volumes& volumes) -> Result<void> {
        if (volumes.size() > 1) {
          return make_error(ErrorCode::kFailedPrecondition,
                            "the trash has {} volumes named '{}'; select one with --id, from "
                            "`kobalt volume list --trashed`",
                            volumes.size(), trashed.name);
        }
        return session.call_monitor(kPurgeVolume, make_trash_request(session, volumes.front()))
            .map(kIgnoreReply);
      });
}

Result<void> visit_trash(Session& session, VolumeVisitor visitor) {
  proto::ListTrashRequest request;
  request.set_needs_usage(true);
  request.set_includes_hidden(true);
  return visit_pages(session, request, visitor);
}

}  // namespace kobalt
