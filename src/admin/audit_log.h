#pragma once

#include <absl/functional/function_ref.h>

#include "admin/session.h"
#include "protocol/messages/audit_log.pb.h"

namespace kobalt {

/// Calls `visitor` for the entries that `request` selects, the latest first, until it returns
/// false.
Result<void> visit_audit_log(Session& session, proto::ReadAuditLogRequest request,
                             absl::FunctionRef<bool(const proto::AuditEntry&)> visitor);

/// Logs a command that the monitors do not carry out. The command continues after a failure, of
/// which it shows a warning.
void log_command(Session& session, const std::string& action, const std::string& target,
                 const std::string& detail = {}, VolumeId volume_id = 0);

/// The same for a VOLUME or VOLUME@SNAPSHOT. It has no effect unless the volume exists, and fails
/// if the monitors do not answer.
Result<void> log_volume_command(Session& session, const std::string& action,
                                const std::string& name);

}  // namespace kobalt
