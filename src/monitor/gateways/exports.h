#pragma once

#include "monitor/catalog/lease_table.h"
#include "monitor/gateways/gateway_table.h"
#include "monitor/state/change_draft.h"

namespace kobalt {

/// Decides whether `sender` may take the volume or snapshot `name` from `recorded`, which has its
/// name but another lock.
Result<void> check_successor(const std::string& name, const proto::GatewayIdentity& recorded,
                             const GatewayTable& gateways, const proto::GatewayIdentity& sender,
                             bool is_duplicate);

// See kOpenExport and kCloseExport. An operation that fails leaves the draft unchanged.

Result<proto::OpenExportReply> open_export(ChangeDraft& draft, LeaseTable& leases,
                                           const GatewayTable& gateways,
                                           const proto::OpenExportRequest& request, TimePoint now);

Result<proto::CloseExportReply> close_export(ChangeDraft& draft,
                                             const proto::CloseExportRequest& request);

}  // namespace kobalt
