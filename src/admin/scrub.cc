#include "admin/scrub.h"

#include "admin/polling.h"
#include "admin/volume_access.h"
#include "admin/volumes.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

/// Reading a chunk's versions reconciles it (rule R6).
Result<void> reconcile_every_chunk(Session& session, VolumeAccess& access, Volume& volume) {
  for (std::uint64_t offset = 0; offset < volume.get_size_bytes();) {
    const auto extents = access.report_progress("Resolving interrupted writes").and_then([&] {
      return session.get_loop().wait_for_result<std::vector<AllocationExtent>>([&](auto callback) {
        volume.get_allocation(offset, volume.get_size_bytes() - offset, std::move(callback));
      });
    });
    if (!extents) {
      return forward_error(extents);
    }
    for (const AllocationExtent& extent : *extents) {
      offset += extent.size_bytes;
    }
  }
  return {};
}

}  // namespace

Result<proto::Round> start_scrub(Session& session) { return session.call_monitor(kStartScrub, {}); }

Result<proto::ScrubStatus> wait_for_scrub(Session& session, const proto::Round& round,
                                          Duration timeout) {
  proto::ScrubStatus last_status;
  const auto describe_pending_work = [&](const proto::ScrubStatus& status) -> PendingWork {
    last_status = status;
    if (status.pending_server_count() == 0) {
      return std::nullopt;
    }
    return fmt::format("{} blocks checked, {} servers unfinished", status.checked_blocks(),
                       status.pending_server_count());
  };
  const auto probe = [&](Duration probe_timeout) {
    return session.call_monitor(kGetScrubStatus, round, probe_timeout).map(describe_pending_work);
  };
  return poll_condition(session.get_front_end(), "the scrub", timeout, probe).map([&] {
    return last_status;
  });
}

Result<void> resolve_interrupted_writes(Session& session) {
  std::vector<VolumeReference> references;
  Result<void> result = visit_volumes(session, [&](const proto::VolumeInfo& volume) {
    if (!volume.is_clean() && !volume.is_unverified() && volume.holder().empty()) {
      references.push_back(VolumeReference::from_volume(volume));
    }
  });
  VolumeAccess access(session);
  for (const VolumeReference& reference : references) {
    result = result.and_then([&] {
      return access.use_volume(reference, [&](Volume& volume) {
        return reconcile_every_chunk(session, access, volume);
      });
    });
  }
  return result;
}

}  // namespace kobalt
