#include "monitor/commit/outdated_decisions.h"

#include <algorithm>
#include <limits>

#include "base/map_lookup.h"
#include "monitor/backup/backup_jobs.h"
#include "monitor/gateways/gateway_authorizer.h"

namespace kobalt {
namespace {

constexpr const char* kAuditDetail = "by a recovery from an outdated state";

void revoke_tokens(ChangeDraft& draft) {
  for (const auto& [name, token] : draft.get_state().get_tokens()) {
    proto::TokenRecord revoked;
    revoked.set_name(name);
    draft.put_token(revoked);
    draft.log_action({"token.revoke", "token " + name, kAuditDetail});
  }
}

/// A lost change may have replaced the policy by one that keeps more.
void put_without_retention(ChangeDraft& draft, proto::BackupRecord record) {
  record.mutable_policy()->set_keep_count(std::numeric_limits<std::uint32_t>::max());
  draft.put_backup_record(record);
}

/// A lost change may have cancelled a deletion, or completed a restore whose volume has been used
/// since. So the job is neither repeated nor cleaned up.
void put_failed_job(ChangeDraft& draft, proto::BackupRecord record) {
  proto::BackupJob& job = *record.mutable_job();
  job.set_state(proto::BACKUP_JOB_FAILED);
  job.set_due_time(draft.get_author().unix_milliseconds);
  set_job_error(
      job, {ErrorCode::kFailedPrecondition, fmt::format("the job was ended {}", kAuditDetail)});
  draft.put_backup_record(record);
}

/// The server or the disk may have returned, and have acknowledged writes since.
void withdraw_loss_confirmations(ChangeDraft& draft) {
  for (const auto& [server_id, committed] : draft.get_state().get_servers()) {
    proto::ServerRecord& record = draft.edit_record(server_id);
    record.clear_is_data_loss_confirmed();
    for (proto::DiskDirective& directive : *record.mutable_disk_directives()) {
      directive.clear_is_data_loss_confirmed();
    }
  }
}

/// Returns what must replace `present`, if anything.
std::optional<proto::GatewayRevocation> merge_revocations(const ClusterState& state,
                                                          const proto::GatewayRevocation* present,
                                                          const ClusterState& archive,
                                                          proto::GatewayRevocation archived) {
  if (present == nullptr) {
    return archived;
  }
  if (present->exempt_credential_id() == archived.exempt_credential_id()) {
    return std::nullopt;
  }
  if (archive.get_commands().has_token(present->request_token())) {
    return archived;
  }
  if (state.get_commands().find_sequence(present->request_token()) > archive.get_sequence()) {
    return std::nullopt;
  }
  // The journals do not reach back far enough to order the two, so neither credential is exempt.
  archived.clear_exempt_credential_id();
  return archived;
}

}  // namespace

void withdraw_outdated_decisions(ChangeDraft& draft) {
  revoke_tokens(draft);
  withdraw_loss_confirmations(draft);
  for (const auto& [key, record] : draft.get_state().get_backup_records()) {
    if (record.has_policy()) {
      put_without_retention(draft, record);
    } else if (record.has_job() && !is_finished(record.job())) {
      put_failed_job(draft, record);
    }
  }
}

void adopt_decisions(ChangeDraft& draft, const ClusterState& archive) {
  const ClusterState& state = draft.get_state();
  for (const auto& [gateway_id, archived] : archive.get_revocations()) {
    const auto* present = find_value(state.get_revocations(), gateway_id);
    if (const auto revocation = merge_revocations(state, present, archive, archived)) {
      store_revocation(draft, *revocation);
    }
  }
  // After the acceptance, the operator may have deleted them.
  if (state.get_commits().lost_changes().is_accepted()) {
    return;
  }
  for (const auto& [key, record] : archive.get_backup_records()) {
    if (record.has_job() || draft.find_backup_record(key) != nullptr) {
      continue;
    }
    record.has_policy() ? put_without_retention(draft, record) : draft.put_backup_record(record);
  }
}

}  // namespace kobalt
