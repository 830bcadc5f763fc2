#include "monitor/backup/backup_status.h"

#include <algorithm>
#include <utility>

#include "monitor/status/findings.h"

namespace kobalt {
namespace {

constexpr int kMaxPageVolumeCount = 4096;
/// Covers the duration of a job if the interval is short.
constexpr std::uint64_t kMinGraceMilliseconds = 10'000;

std::uint64_t get_age_milliseconds(const proto::VolumeBackupState* state, std::uint64_t now) {
  return state == nullptr ? 0 : now - std::min(now, state->backup_time());
}

bool is_overdue(const proto::VolumeBackupState* state, const proto::BackupPolicy& policy,
                std::uint64_t now) {
  const std::uint64_t interval = policy.interval_milliseconds();
  return get_age_milliseconds(state, now) > interval + std::max(interval, kMinGraceMilliseconds) ||
         (state != nullptr && state->backup_id().empty() && state->error_time() != 0);
}

void add_volume_status(const proto::VolumeRecord& volume, const BackupCatalog& catalog,
                       proto::BackupReply& reply) {
  const auto add_entry = [&](const proto::VolumeBackupState& state) {
    proto::VolumeBackupStatus* entry = reply.add_volumes();
    entry->set_name(volume.name());
    entry->set_volume_id(volume.volume_id());
    *entry->mutable_state() = state;
    return entry;
  };
  for (const proto::BackupPolicy* policy : catalog.policies) {
    if (volume.name().starts_with(policy->prefix())) {
      const auto* state = find_backup_state(volume, *policy);
      proto::VolumeBackupState initial;
      initial.set_target_name(policy->target_name());
      initial.set_policy_name(policy->name());
      add_entry(state == nullptr ? initial : *state)
          ->set_is_overdue(is_overdue(state, *policy, reply.current_time()));
    }
  }
  for (const proto::BackupTarget* target : catalog.targets) {
    if (const auto* state = find_backup_state(volume, *target)) {
      add_entry(*state);
    }
  }
}

proto::BackupPolicyStatus assess_policy(const ClusterState& state,
                                        const proto::BackupPolicy& policy, std::uint64_t now) {
  proto::BackupPolicyStatus status;
  status.set_name(policy.name());
  const auto& volume_ids = state.get_volume_ids();
  for (auto entry = volume_ids.lower_bound(policy.prefix());
       entry != volume_ids.end() && entry->first.starts_with(policy.prefix()); ++entry) {
    const proto::VolumeBackupState* backup =
        find_backup_state(state.get_volumes().at(entry->second), policy);
    status.set_volume_count(status.volume_count() + 1);
    status.set_overdue_volume_count(status.overdue_volume_count() +
                                    (is_overdue(backup, policy, now) ? 1 : 0));
    if (backup != nullptr && backup->error_time() == 0 && !backup->error_message().empty()) {
      status.set_failed_retention_volume_count(status.failed_retention_volume_count() + 1);
    }
    status.set_max_age_seconds(
        std::max(status.max_age_seconds(), get_age_milliseconds(backup, now) / 1000));
  }
  return status;
}

}  // namespace

Result<proto::BackupReply> query_backups(const ChangeDraft& draft, const BackupScheduler& scheduler,
                                         const proto::BackupQuery& query, std::uint64_t now) {
  proto::BackupReply reply;
  reply.set_current_time(now);
  for (std::string& name : scheduler.get_workers().list_workers()) {
    reply.add_worker_names(std::move(name));
  }
  for (const std::string& name : scheduler.list_expiring_policies()) {
    reply.add_expiring_policy_names(name);
  }
  if (query.job_id() != 0) {
    return load_backup_job(draft, query.job_id()).map([&](proto::BackupJob job) {
      *reply.add_jobs() = std::move(job);
      return reply;
    });
  }
  BackupCatalog catalog = read_backup_catalog(draft);
  for (const proto::BackupTarget* target : catalog.targets) {
    *reply.add_targets() = *target;
  }
  for (const proto::BackupPolicy* policy : catalog.policies) {
    *reply.add_policies() = *policy;
  }
  if (query.needs_jobs()) {
    std::ranges::sort(catalog.jobs, {}, &proto::BackupJob::submit_time);
    for (const proto::BackupJob* job : catalog.jobs) {
      *reply.add_jobs() = *job;
    }
  }
  const auto& volume_ids = draft.get_state().get_volume_ids();
  for (auto entry = volume_ids.upper_bound(query.start_after());
       query.needs_volumes() && entry != volume_ids.end(); ++entry) {
    if (reply.volumes_size() >= kMaxPageVolumeCount) {
      reply.set_has_more_volumes(true);
      break;
    }
    add_volume_status(draft.get_state().get_volumes().at(entry->second), catalog, reply);
  }
  return reply;
}

google::protobuf::RepeatedPtrField<proto::VolumeBackupStatus> list_volume_backups(
    const ChangeDraft& draft, const proto::VolumeRecord& volume, std::uint64_t now) {
  proto::BackupReply reply;
  reply.set_current_time(now);
  add_volume_status(volume, read_backup_catalog(draft), reply);
  return reply.volumes();
}

void BackupSurvey::add_to_status(const ClusterState& state, const BackupScheduler& scheduler,
                                 std::uint64_t now, proto::ClusterStatus& status) {
  std::map<std::string, Assessment> previous_assessments = std::exchange(assessments_, {});
  std::vector<proto::Finding> findings;
  bool needs_worker = false;
  for (const auto& [key, record] : state.get_backup_records()) {
    needs_worker |= record.has_policy() ||
                    (record.has_job() && record.job().state() == proto::BACKUP_JOB_QUEUED &&
                     record.job().due_time() <= now) ||
                    (record.job().state() == proto::BACKUP_JOB_RUNNING &&
                     !scheduler.has_valid_lease(record.job().job_id()));
    if (!record.has_policy()) {
      continue;
    }
    const std::string policy_bytes = record.policy().SerializeAsString();
    Assessment& assessment = assessments_[policy_bytes] =
        std::move(previous_assessments[policy_bytes]);
    if (now < assessment.time || now >= assessment.time + (assessment.status.volume_count() /
                                                           kVolumesPerCachedMillisecond)) {
      assessment = {assess_policy(state, record.policy(), now), now};
    }
    const auto& policy = *status.add_backup_policies() = assessment.status;
    if (policy.overdue_volume_count() > 0) {
      findings.push_back(make_finding(
          "backup_overdue", "backup policy " + policy.name(),
          fmt::format("has no recent backup of {} volume(s); see `kobalt backup status`",
                      policy.overdue_volume_count())));
    }
    if (policy.failed_retention_volume_count() > 0) {
      findings.push_back(make_finding(
          "backup_retention_failed", "backup policy " + policy.name(),
          fmt::format(
              "cannot delete the expired backups of {} volume(s); see `kobalt backup status`",
              policy.failed_retention_volume_count())));
    }
  }
  if (needs_worker && !scheduler.get_workers().may_have_workers()) {
    findings.push_back(make_finding("no_backup_worker", "the cluster",
                                    "has no backup worker; start `kobalt backup worker`"));
  }
  add_findings(findings, status);
}

}  // namespace kobalt
