#pragma once

#include "protocol/messages/audit_log.pb.h"
#include "protocol/messages/common.pb.h"
#include "protocol/messages/message.h"

namespace kobalt {

/// A method of the leading monitor. Each call examines a bounded number of entries.
inline constexpr Method<proto::ReadAuditLogRequest, proto::AuditLogPage> kReadAuditLog{176};

/// Logs a command that changes nothing in the monitors' state, which needs no commit quorum. The
/// leader takes only the action, the target, the detail and the volume id from the request.
inline constexpr Method<proto::AuditEntry, proto::Empty> kLogCommand{192};

}  // namespace kobalt
