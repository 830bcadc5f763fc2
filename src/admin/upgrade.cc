#include "admin/upgrade.h"

#include "admin/cluster_version.h"
#include "base/units.h"
#include "protocol/messages/upgrade_methods.h"

namespace kobalt {
namespace {

std::string summarize_processes(const google::protobuf::RepeatedPtrField<std::string>& names) {
  return names.size() == 1 ? names[0] : fmt::format("{} and {} more", names[0], names.size() - 1);
}

}  // namespace

Result<void> request_finalization(Session& session, bool ignores_down_processes) {
  proto::FinalizeUpgradeRequest request;
  request.set_ignores_down_processes(ignores_down_processes);
  return session.call_monitor(kFinalizeUpgrade, request)
      .and_then([&](const proto::Empty& /*reply*/) { return fetch_cluster_version(session); })
      .and_then([](ClusterVersion version) -> Result<void> {
        // An outdated leader confirms the upgrade to its own release.
        if (version < kCurrentVersion) {
          return make_error(ErrorCode::kFailedPrecondition,
                            "the leading monitor runs the previous release; upgrade every monitor "
                            "and server first");
        }
        return {};
      });
}

std::string describe_upgrade(const proto::UpgradeStatus& status) {
  if (!status.outdated_processes().empty()) {
    return "in progress; the previous release runs on " +
           summarize_processes(status.outdated_processes());
  }
  if (!status.down_processes().empty()) {
    return "not finalized; down: " + summarize_processes(status.down_processes());
  }
  return fmt::format("finalizes in {}, or with `kobalt cluster finalize-upgrade`",
                     format_duration(std::chrono::seconds(status.remaining_seconds())));
}

}  // namespace kobalt
