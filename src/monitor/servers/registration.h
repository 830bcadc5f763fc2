#pragma once

#include "monitor/servers/server_tracker.h"
#include "monitor/state/change_draft.h"
#include "protocol/messages/common.pb.h"

namespace kobalt {

// The monitor's part of rule R10. An operation that fails changes nothing but log positions.

/// Fails unless the id is a valid ServerId.
Result<ServerId> parse_server_id(std::uint32_t server_id);

/// Fails with kConflict unless `incarnation` is the one in `entry`, which may be null.
Result<void> validate_incarnation(const ServerEntry* entry, std::uint32_t server_id,
                                  Incarnation incarnation);

/// Copies the server's highest known log positions into its record, if they have changed.
void save_positions(ChangeDraft& draft, const ServerTracker& tracker, ServerId server_id);

/// Does the same for its outage times, so that changes of the leader do not postpone a rebuild.
void save_outage_times(ChangeDraft& draft, const ServerTracker& tracker, ServerId server_id);

/// Erases the retained copies that the server reports as deleted. Its positions are saved with
/// that, so that a disk that reverts to before the deletion fails the rollback check.
void save_deletions(ChangeDraft& draft, const ServerTracker& tracker, ServerId server_id);

/// Creates an empty record, which has no entry in the map until its server registers.
Result<proto::ReserveServerIdReply> reserve_server_id(ChangeDraft& draft);

Result<proto::Registration> get_registration(ChangeDraft& draft, ServerTracker& tracker,
                                             const proto::GetRegistrationRequest& request);

/// The reply lacks the update, which must be built after the commit.
Result<proto::RegisterServerReply> register_server(ChangeDraft& draft, const ServerTracker& tracker,
                                                   const proto::RegisterServerRequest& request);

Result<proto::Empty> stop_server(ChangeDraft& draft, const ServerTracker& tracker,
                                 const proto::StopServerRequest& request);

/// Returns the capacity, in MiB, that the planner may fill.
std::uint32_t compute_weight(const proto::ServerRecord& record);

/// Sets the weight in the map from the server's record.
void update_weight(ChangeDraft& draft, ServerId server_id);

}  // namespace kobalt
