#include "monitor/limit_routes.h"

#include "monitor/catalog/catalog.h"
#include "protocol/messages/limit_methods.h"

namespace kobalt {

void add_limit_routes(RequestRouter& router) {
  router.route_query(
      kGetDefaultLimits,
      [](Leader& leader, const proto::Empty& /*request*/) {
        return leader.get_state().get_default_limits();
      },
      kCheckFounded);
  router.route_update(kChangeDefaultLimits, RequestRouter::Scope::kRecords,
                      [](Leader& /*leader*/, ChangeDraft& draft, const auto& request) {
                        return change_default_limits(draft, request);
                      });
}

}  // namespace kobalt
