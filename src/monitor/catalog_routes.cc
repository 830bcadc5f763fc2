#include "monitor/catalog_routes.h"

#include "monitor/audit/audit_query.h"
#include "monitor/backup/backup_status.h"
#include "monitor/backup/job_attachments.h"
#include "monitor/catalog/snapshot_groups.h"
#include "monitor/catalog/trash.h"
#include "monitor/catalog/volume_record.h"
#include "protocol/messages/audit_log_methods.h"
#include "protocol/messages/snapshot_group_methods.h"
#include "protocol/messages/trash_methods.h"

namespace kobalt {

using Scope = RequestRouter::Scope;

void add_trash_routes(RequestRouter& router) {
  router.route_update(
      kTrashVolume, Scope::kRecords, [](Leader& leader, ChangeDraft& draft, const auto& request) {
        displace_backup_job(draft, leader.get_leases(), request.name(), request.volume_id());
        return trash_volume(draft, request, leader.get_trash_time());
      });
  router.route_update(kRestoreVolume, Scope::kRecords,
                      [](Leader&, ChangeDraft& draft, const auto& request) {
                        return restore_volume(draft, request);
                      });
  router.route_update(kPurgeVolume, Scope::kRecords,
                      [](Leader& leader, ChangeDraft& draft, const auto& request) {
                        return purge_volume(draft, leader.get_leases(), request);
                      });
  router.route_usage_query(kListTrash, [](Leader& leader, ChangeDraft&, const auto& request) {
    return Result<proto::ListVolumesReply>(list_trash(leader.get_state(), request));
  });
}

void add_snapshot_group_routes(RequestRouter& router) {
  router.route_update(kCreateSnapshotGroup, Scope::kRecords,
                      [](Leader& /*leader*/, ChangeDraft& draft, const auto& request) {
                        return create_snapshot_group(draft, request);
                      });
  router.route_request(kAwaitSnapshotGroup,
                       [](Leader& leader, const auto& report, Responder responder) {
                         leader.get_snapshot_groups().handle_report(report, std::move(responder));
                       });
}

namespace {

/// A caller cannot forge an entry of a command that its role may not run, or that the leader logs.
Result<void> validate_logged_command(const proto::AuditEntry& entry, const Caller& caller) {
  constexpr std::size_t kMaxTextBytes = 1024;
  constexpr std::array<std::string_view, 6> kAdminActions{
      "credential.distribute",   "credential.retire",        "damage.accept-loss",
      "damage.export-abandoned", "damage.export-quarantine", "damage.clear-quarantine"};
  if (entry.action() != "volume.export" &&
      (caller.role == PeerRole::kClient ||
       std::ranges::count(kAdminActions, entry.action()) == 0)) {
    return make_error(ErrorCode::kPermissionDenied, "the role {} may not log the action {}",
                      get_role_name(caller.role), quote_text(entry.action()));
  }
  if (entry.target().size() + entry.detail().size() > kMaxTextBytes) {
    return make_error(ErrorCode::kInvalidArgument, "target and detail exceed {} bytes",
                      kMaxTextBytes);
  }
  return {};
}

void handle_logged_command(Leader& leader, const proto::AuditEntry& entry, Responder responder) {
  const Caller caller = responder.get_caller();
  responder.send_result(validate_logged_command(entry, caller).map([&] {
    EventRecorder& events = leader.get_events();
    events.record_event(
        make_audit_entry(events.make_author(caller, entry),
                         {entry.action(), entry.target(), entry.detail(), entry.volume_id()}));
    return proto::Empty();
  }));
}

}  // namespace

void add_audit_routes(RequestRouter& router) {
  router.route_request(kLogCommand, handle_logged_command);
  router.route_update(
      kReadAuditLog, Scope::kQuery, [](Leader& leader, ChangeDraft& draft, const auto& request) {
        return read_audit_log(draft, request, leader.get_options().read_unix_milliseconds());
      });
}

void add_backup_routes(RequestRouter& router) {
  router.route_update(kChangeBackups, Scope::kRecords,
                      [](Leader& leader, ChangeDraft& draft, const auto& request) {
                        return leader.get_backups().apply_command(draft, request);
                      });
  router.route_update(kQueryBackups, Scope::kQuery,
                      [](Leader& leader, ChangeDraft& draft, const auto& request) {
                        return query_backups(draft, leader.get_backups(), request,
                                             leader.get_options().read_unix_milliseconds());
                      });
}

}  // namespace kobalt
