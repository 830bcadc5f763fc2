#include "monitor/key_routes.h"

#include "protocol/messages/disk_key_methods.h"

namespace kobalt {

void add_key_routes(RequestRouter& router) {
  router.route_status_query(kListDiskKeys, [](Leader& leader, const auto& request) {
    return leader.get_key_custody().list_keys(request);
  });
  router.route_update(kSetDiskEncryption, RequestRouter::Scope::kRecords,
                      [](Leader& leader, ChangeDraft& draft, const auto& request) {
                        return leader.get_key_custody().set_encryption(draft, request);
                      });
  router.route_update(kForgetKeyCopies, RequestRouter::Scope::kRecords,
                      [](Leader& leader, ChangeDraft& draft, const auto& request) {
                        return leader.get_key_custody().forget_copies(draft, request);
                      });
}

}  // namespace kobalt
