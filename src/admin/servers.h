#pragma once

#include <string>
#include <vector>

#include "admin/session.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {

/// Has either ids or labels.
struct ServerSelection {
  std::vector<ServerId> server_ids;
  std::string rack;
  std::string site;
};

/// Starts or cancels the servers' drain, or starts their removal, and returns their ids. Changes
/// nothing unless all of them can leave. Does not wait for the moves.
Result<std::vector<ServerId>> set_membership(Session& session, const ServerSelection& selection,
                                             proto::Membership membership,
                                             bool is_data_loss_confirmed = false);

/// Fails with kFailedPrecondition if stopping the servers would stall a partition.
Result<void> check_ok_to_stop(Session& session, const ServerSelection& selection);

/// Suspends or resumes the rebuild of the servers while they are down. Returns their ids.
Result<std::vector<ServerId>> set_maintenance(Session& session, const ServerSelection& selection,
                                              bool is_in_maintenance);

/// Returns false unless the monitors confirm that the id is retired.
bool is_server_removed(Session& session, ServerId server_id);

}  // namespace kobalt
