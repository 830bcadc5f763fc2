#include "admin/audit_log.h"

#include <algorithm>

#include "protocol/messages/audit_log_methods.h"

namespace kobalt {

Result<void> visit_audit_log(Session& session, proto::ReadAuditLogRequest request,
                             absl::FunctionRef<bool(const proto::AuditEntry&)> visitor) {
  while (true) {
    const Result<proto::AuditLogPage> page = session.call_monitor(kReadAuditLog, request);
    if (!page || !std::ranges::all_of(page->entries(), visitor) || page->next_end_entry_id() == 0) {
      return page.map(kIgnoreReply);
    }
    request.set_end_entry_id(page->next_end_entry_id());
    *request.mutable_volume_ids() = page->volume_ids();
  }
}

void log_command(Session& session, const std::string& action, const std::string& target,
                 const std::string& detail, VolumeId volume_id) {
  proto::AuditEntry entry;
  entry.set_action(action);
  entry.set_target(target);
  entry.set_detail(detail);
  entry.set_volume_id(volume_id);
  // A leader of an earlier release lacks the method, and a restricted gateway the permission.
  if (const auto reply = session.call_monitor(kLogCommand, entry);
      !reply && is_transient_error(reply.error())) {
    session.get_front_end().show_warning(
        fmt::format("The audit log lacks this command: {}", reply.error().message));
  }
}

Result<void> log_volume_command(Session& session, const std::string& action,
                                const std::string& name) {
  const Result<proto::VolumeInfo> volume = session.fetch_volume(name.substr(0, name.find('@')));
  if (volume) {
    log_command(session, action, name, {}, volume->volume_id());
  } else if (is_transient_error(volume.error())) {
    return forward_error(volume);
  }
  return {};
}

}  // namespace kobalt
