#include "monitor/upgrade_routes.h"

#include "monitor/upgrade/finalization.h"
#include "protocol/messages/upgrade_methods.h"

namespace kobalt {
namespace {

Result<proto::Empty> finalize_on_request(Leader& leader, ChangeDraft& draft,
                                         const proto::FinalizeUpgradeRequest& request) {
  if (draft.get_version() == kCurrentVersion) {
    return {};
  }
  // Such a caller means the upgrade to its own release.
  if (draft.get_caller().version < kCurrentVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a command line of the previous release cannot finalize this upgrade; "
                      "install the current release");
  }
  return leader.get_releases().check_request(request).map([&] {
    finalize_upgrade(draft);
    return proto::Empty();
  });
}

/// An outdated caller asks whether the features of its own release are enabled.
proto::UpgradeStatus build_upgrade_status(Leader& leader, ClusterVersion caller_version) {
  if (caller_version == kCurrentVersion) {
    return leader.get_releases().build_status();
  }
  const ClusterVersion version = std::min(leader.get_state().get_version(), caller_version);
  proto::UpgradeStatus status;
  status.set_cluster_version(encode_version(version));
  status.set_is_finalized(version == caller_version);
  return status;
}

}  // namespace

void add_upgrade_routes(RequestRouter& router) {
  router.route_request(kGetUpgradeStatus, [](Leader& leader, proto::Empty request,
                                             Responder responder) {
    const ClusterVersion caller_version = responder.get_caller().version;
    RequestRouter::submit_query(leader, std::move(request), std::move(responder),
                                [caller_version](Leader& self, const proto::Empty& /*request*/) {
                                  return build_upgrade_status(self, caller_version);
                                });
  });
  router.route_update(kFinalizeUpgrade, RequestRouter::Scope::kRecords, finalize_on_request);
}

}  // namespace kobalt
