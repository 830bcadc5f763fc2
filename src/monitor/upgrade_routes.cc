#include "monitor/upgrade_routes.h"

#include "monitor/upgrade/finalization.h"
#include "protocol/messages/upgrade_methods.h"

namespace kobalt {
namespace {

Result<proto::Empty> finalize_on_request(Leader& leader, ChangeDraft& draft,
                                         const proto::FinalizeUpgradeRequest& request) {
  if (draft.is_finalized()) {
    return {};
  }
  return leader.get_releases().check_request(request).map([&] {
    finalize_upgrade(draft);
    return proto::Empty();
  });
}

}  // namespace

void add_upgrade_routes(RequestRouter& router) {
  router.route_query(kGetUpgradeStatus, [](Leader& leader, const proto::Empty& /*request*/) {
    return leader.get_releases().build_status();
  });
  router.route_update(kFinalizeUpgrade, RequestRouter::Scope::kRecords, finalize_on_request);
}

}  // namespace kobalt
