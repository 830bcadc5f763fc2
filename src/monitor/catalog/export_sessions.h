#pragma once

#include <cstdint>
#include <string>

#include "monitor/state/change_draft.h"
#include "protocol/messages/gateway.pb.h"

namespace kobalt {

// The access token and the export records of a volume, as gateways become and cease to be its
// members: its holder or its standby. See "Access tokens" in docs/operate/gateway.md.

bool is_member(const proto::VolumeRecord& volume, const std::string& gateway_name);

/// Both return null unless the gateway is a member with a record.
const proto::ExportRecord* find_export_session(const proto::VolumeRecord& volume,
                                               const std::string& gateway_name);
proto::ExportRecord* find_export_session(proto::VolumeRecord& volume,
                                         const std::string& gateway_name);

/// Returns whether the session belongs to the runtime directory with `lock_id`.
bool has_lock(const proto::ExportRecord& record, std::uint64_t lock_id);

/// Records that the gateway has just become a member. `lock_id` is 0 if it is not known yet.
void begin_export_session(const ChangeDraft& draft, proto::VolumeRecord& volume,
                          const std::string& gateway_name, std::uint64_t lock_id);

/// Runs before `request` opens `record`, one of the volume's. Gives a new session a socket path
/// that no client of an ended one has.
void select_socket_path(const ChangeDraft& draft, proto::VolumeRecord& volume,
                        proto::ExportRecord& record, const proto::OpenExportRequest& request);

/// Ends the records of the gateways that are no longer members, and revokes their clients.
void end_export_sessions(const ChangeDraft& draft, proto::VolumeRecord& volume);

/// Makes every address of the volume invalid.
void discard_access_token(proto::VolumeRecord& volume);

/// Returns the address at which the holder serves the volume, or an empty string.
std::string get_holder_address(const proto::VolumeRecord& volume);

}  // namespace kobalt
