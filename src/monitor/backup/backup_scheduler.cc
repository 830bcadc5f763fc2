#include "monitor/backup/backup_scheduler.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "base/content_hash.h"
#include "monitor/backup/backup_jobs.h"
#include "monitor/catalog/volume_record.h"
#include "protocol/messages/access_methods.h"

namespace kobalt {
namespace {

/// These follow kMaxBackupAttemptCount.
constexpr std::uint32_t kMaxCleanupAttemptCount = 3;
/// Multiplied by the number of attempts.
constexpr std::uint64_t kRetryDelayMilliseconds = 2000;
constexpr std::uint64_t kSubmitterPriorityMilliseconds = 5000;
constexpr std::uint64_t kPolicyRetryDelayMilliseconds = 60'000;
/// Bounds the time that one claim takes on the leader.
constexpr int kMaxSearchedVolumeCount = 2000;

bool is_due(const proto::VolumeRecord& volume, const proto::BackupPolicy& policy,
            std::uint64_t now) {
  const proto::VolumeBackupState* state = find_backup_state(volume, policy);
  const std::uint64_t interval = policy.interval_milliseconds();
  // After a step of the clock in either direction, the unsigned differences are large.
  return volume.importer().empty() && !volume.has_import_base() &&
         (state == nullptr ||
          ((state->backup_id().empty() || now - state->submit_time() >= interval) &&
           now - state->error_time() >= std::min(interval, kPolicyRetryDelayMilliseconds)));
}

/// Records that the submission with `request_token` has joined the job.
std::uint64_t derive_join_token(std::uint64_t request_token, std::uint64_t job_id) {
  const std::array ids{request_token, job_id};
  return compute_content_hash(std::as_bytes(std::span(ids))) | kStageTokenMask;
}

/// Returns the job that an earlier copy of `command` has queued or joined, or null.
const proto::BackupJob* find_submitted_job(const ChangeDraft& draft,
                                           const proto::BackupCommand& command) {
  const std::vector<const proto::BackupJob*> jobs = read_backup_catalog(draft).jobs;
  const auto found = std::ranges::find_if(jobs, [&](const proto::BackupJob* job) {
    return job->job_id() == command.submit_job().job_id() ||
           draft.has_command(derive_join_token(command.request_token(), job->job_id()));
  });
  return found == jobs.end() ? nullptr : *found;
}

/// Returns whether an attempt may have left something in the target, or a snapshot.
bool needs_cleanup(const proto::BackupJob& job) {
  return job.attempt() > 0 &&
         (job.kind() == proto::BACKUP_JOB_CREATE || job.kind() == proto::BACKUP_JOB_RESTORE);
}

}  // namespace

BackupScheduler::BackupScheduler(EventLoop& loop, const MonitorOptions& options,
                                 const ClusterState& state, LeaseTable& volume_leases)
    : loop_(loop), options_(options), volume_leases_(volume_leases), workers_(loop) {
  for (const auto& [key, record] : state.get_backup_records()) {
    if (record.job().state() == proto::BACKUP_JOB_RUNNING) {
      grant_lease(record.job());
    }
  }
}

Result<proto::BackupReply> BackupScheduler::apply_command(ChangeDraft& draft,
                                                          const proto::BackupCommand& command) {
  proto::BackupReply reply;
  const Result<void> result = check_enabled(draft, Feature::kBackups, "a backup").and_then([&] {
    if (!draft.has_command(command.request_token())) {
      return apply_once(draft, command, reply).map([&] {
        draft.add_command(command.request_token());
      });
    }
    if (const proto::BackupJob* job = find_submitted_job(draft, command)) {
      *reply.add_jobs() = *job;
    }
    return Result<void>();
  });
  if (!reply.jobs().empty()) {
    check_invariants(draft);
  }
  return result.map([&] { return reply; });
}

Result<void> BackupScheduler::apply_once(ChangeDraft& draft, const proto::BackupCommand& command,
                                         proto::BackupReply& reply) {
  const auto add_job = [&](const proto::BackupJob& job) { *reply.add_jobs() = job; };
  const std::uint64_t now = options_.read_unix_milliseconds();
  switch (command.command_case()) {
    case proto::BackupCommand::kAddTarget:
      return command.is_trial() ? check_backup_target(draft, command.add_target())
                                : add_backup_target(draft, command.add_target());
    case proto::BackupCommand::kRemoveTarget:
      return remove_backup_target(draft, command.remove_target());
    case proto::BackupCommand::kCreatePolicy:
      return create_backup_policy(draft, command.create_policy());
    case proto::BackupCommand::kDeletePolicy:
      search_positions_.erase(command.delete_policy());
      return delete_backup_policy(draft, command.delete_policy());
    case proto::BackupCommand::kSubmitJob:
      return load_backup_job(draft, command.submit_job().job_id())
          .or_else([&](const Error& /*absence*/) {
            return check_backup_use(draft, command.submit_job()).and_then([&] {
              return queue_backup_job(
                  draft, command.submit_job(), now,
                  command.will_claim() ? now + kSubmitterPriorityMilliseconds : 0);
            });
          })
          .map([&](const proto::BackupJob& job) {
            add_job(job);
            if (job.job_id() != command.submit_job().job_id()) {
              draft.add_command(derive_join_token(command.request_token(), job.job_id()));
            }
          });
    case proto::BackupCommand::kCancelJob:
      return cancel_job(draft, command.cancel_job()).map(add_job);
    case proto::BackupCommand::kClaimJobs:
      return validate_holder(command.claim_jobs().worker_name()).map([&] {
        claim_jobs(draft, command.claim_jobs(), reply);
      });
    case proto::BackupCommand::kReportJob:
      return apply_report(draft, command.report_job()).map([&](const proto::BackupJob& job) {
        add_job(job);
        if (command.report_job().has_expiry() && !command.report_job().has_outcome()) {
          grant_expiry(draft, job, command.report_job().expiry(), reply);
        }
      });
    case proto::BackupCommand::COMMAND_NOT_SET:
      break;
  }
  return make_error(ErrorCode::kInvalidArgument, "the backup command is empty or unknown");
}

void BackupScheduler::claim_jobs(ChangeDraft& draft, proto::BackupClaim claim,
                                 proto::BackupReply& reply) {
  const bool is_worker = claim.job_id() == 0;
  if (is_worker) {
    workers_.record_claim(claim);
  }
  const BackupCatalog catalog = read_backup_catalog(draft);
  for (const proto::BackupTarget* target : catalog.targets) {
    *reply.add_targets() = *target;
  }
  std::vector<proto::BackupPolicy> policies;
  policies.reserve(catalog.policies.size());
  for (const proto::BackupPolicy* policy : catalog.policies) {
    policies.push_back(*policy);
  }
  const std::set<VolumeId> reserved_ids = claim_queued_jobs(draft, claim, reply);
  // The policies take turns at being first.
  ++claim_count_;
  for (std::size_t index = 0; is_worker && index < policies.size(); ++index) {
    claim_policy_jobs(draft, policies[(claim_count_ + index) % policies.size()], reserved_ids,
                      claim, reply);
  }
}

std::set<VolumeId> BackupScheduler::claim_queued_jobs(ChangeDraft& draft, proto::BackupClaim& claim,
                                                      proto::BackupReply& reply) {
  const std::uint64_t now = options_.read_unix_milliseconds();
  std::vector<const proto::BackupJob*> jobs = read_backup_catalog(draft).jobs;
  // Before the first attempt, `due_time` only gives the submitter its priority over the workers.
  std::erase_if(jobs, [&](const proto::BackupJob* job) {
    return is_finished(*job) || has_valid_lease(job->job_id()) ||
           (job->attempt() > 0 && job->due_time() > now);
  });
  std::ranges::sort(jobs, {}, &proto::BackupJob::submit_time);
  std::set<VolumeId> locked_ids;
  for (const auto& [job_id, lease] : leases_) {
    if (has_valid_lease(job_id)) {
      locked_ids.insert(lease.volume_ids.begin(), lease.volume_ids.end());
      locked_ids.insert(lease.origin_ids.begin(), lease.origin_ids.end());
    }
  }
  std::set<VolumeId> reserved_ids;
  std::vector<proto::BackupJob> selected_jobs;
  for (const proto::BackupJob* job : jobs) {
    const auto has_volume_in = [&](const std::set<VolumeId>& ids) {
      return std::ranges::any_of(
          job->volumes(), [&](const auto& volume) { return ids.contains(volume.volume_id()); });
    };
    const auto add_volumes_to = [&](std::set<VolumeId>& ids) {
      for (const proto::BackupJobVolume& volume : job->volumes()) {
        ids.insert(volume.volume_id());
      }
    };
    if (has_volume_in(locked_ids)) {
      add_volumes_to(reserved_ids);
    } else if ((claim.job_id() == 0 ? job->due_time() <= now : job->job_id() == claim.job_id()) &&
               !has_volume_in(reserved_ids) &&
               workers_.accepts_job(claim, job->target_name(), job->kind())) {
      add_volumes_to(locked_ids);
      subtract_job(claim, job->target_name());
      selected_jobs.push_back(*job);
    }
  }
  for (proto::BackupJob& job : selected_jobs) {
    if (job.attempt() < kMaxBackupAttemptCount + kMaxCleanupAttemptCount) {
      *reply.add_jobs() = start_attempt(draft, std::move(job), claim.worker_name());
    } else {
      set_job_error(job, {ErrorCode::kUnavailable,
                          fmt::format("the workers of {} attempts have stopped", job.attempt())});
      finish_job(draft, std::move(job));
    }
  }
  return reserved_ids;
}

void BackupScheduler::claim_policy_jobs(ChangeDraft& draft, const proto::BackupPolicy& policy,
                                        const std::set<VolumeId>& reserved_ids,
                                        proto::BackupClaim& claim, proto::BackupReply& reply) {
  const std::uint64_t now = options_.read_unix_milliseconds();
  const auto& volume_ids = draft.get_state().get_volume_ids();
  std::string& position = search_positions_[policy.name()];
  auto entry =
      position.empty() ? volume_ids.lower_bound(policy.prefix()) : volume_ids.upper_bound(position);
  const auto accepts_job = [&] {
    return workers_.accepts_job(claim, policy.target_name(), proto::BACKUP_JOB_CREATE);
  };
  for (int count = 0; count < kMaxSearchedVolumeCount && accepts_job(); ++count, ++entry) {
    if (entry == volume_ids.end() || !entry->first.starts_with(policy.prefix())) {
      position.clear();
      return;
    }
    position = entry->first;
    const proto::VolumeRecord* volume = draft.find_volume(entry->second);
    // Each unfinished job of a policy has a lease, because only an expiry repeats it.
    if (volume == nullptr || !is_due(*volume, policy, now) ||
        reserved_ids.contains(entry->second) ||
        std::ranges::any_of(leases_, [&](const auto& lease) {
          return lease.second.volume_ids.contains(entry->second) ||
                 (lease.second.origin_ids.contains(entry->second) && has_valid_lease(lease.first));
        })) {
      continue;
    }
    proto::BackupJob job;
    job.set_job_id(loop_.generate_random() | 1U);
    job.set_target_name(policy.target_name());
    job.set_policy_name(policy.name());
    job.set_keep_count(policy.keep_count());
    job.set_submit_time(now);
    job.add_volumes()->set_name(entry->first);
    job.mutable_volumes(0)->set_volume_id(entry->second);
    record_backup_job(draft, job, now);
    subtract_job(claim, policy.target_name());
    *reply.add_jobs() = start_attempt(draft, std::move(job), claim.worker_name());
  }
}

proto::BackupJob BackupScheduler::start_attempt(ChangeDraft& draft, proto::BackupJob job,
                                                const std::string& worker_name) {
  job.set_state(proto::BACKUP_JOB_RUNNING);
  job.set_attempt(job.attempt() + 1);
  job.set_worker_name(worker_name);
  job.set_due_time(0);
  put_backup_job(draft, job);
  grant_lease(job);
  return job;
}

Result<proto::BackupJob> BackupScheduler::apply_report(ChangeDraft& draft,
                                                       const proto::BackupJobReport& report) {
  Result<proto::BackupJob> job = load_backup_job(draft, report.job_id());
  if (!job || job->attempt() != report.attempt() || job->state() != proto::BACKUP_JOB_RUNNING) {
    return make_error(ErrorCode::kFenced, "attempt {} of job {} has ended", report.attempt(),
                      format_job_id(report.job_id()));
  }
  if (!report.has_outcome()) {
    return renew_lease(draft, report).map([&] { return *job; });
  }
  const bool has_failed = report.outcome().error_code() != 0;
  if (!has_failed && job->kind() == proto::BACKUP_JOB_CREATE &&
      report.outcome().backups_size() != job->volumes_size()) {
    return make_error(ErrorCode::kInvalidArgument, "the report has {} backups, expected {}",
                      report.outcome().backups_size(), job->volumes_size());
  }
  *job->mutable_outcome() = report.outcome();
  record_damaged_backups(draft, *job, report.expiry(), options_.read_unix_milliseconds());
  // The worker may not have learned of the cancellation, but only a restore can still be undone.
  if (job->is_cancelled() && job->kind() == proto::BACKUP_JOB_RESTORE) {
    set_job_error(*job, {ErrorCode::kFailedPrecondition, "the job was cancelled"});
  }
  if (!has_failed || !report.should_retry() || !job->policy_name().empty()) {
    return finish_job(draft, std::move(*job));
  }
  job->set_state(proto::BACKUP_JOB_QUEUED);
  // The next attempt of a cancelled job cleans up, which this one has left to it.
  job->set_due_time(job->is_cancelled() ? 0
                                        : options_.read_unix_milliseconds() +
                                              kRetryDelayMilliseconds * job->attempt());
  put_backup_job(draft, *job);
  leases_.erase(job->job_id());
  return job;
}

Result<void> BackupScheduler::renew_lease(const ChangeDraft& draft,
                                          const proto::BackupJobReport& report) {
  JobLease& own = leases_.at(report.job_id());
  own.expiry_time = loop_.get_time() + kBackupLeaseTimeout;
  std::set<VolumeId> origin_ids(report.origin_volume_ids().begin(),
                                report.origin_volume_ids().end());
  for (const VolumeId origin_id : origin_ids) {
    for (const auto& [job_id, lease] : leases_) {
      // Two jobs of several volumes could wait for one another, so each locks only the volume that
      // it is storing. A job then waits only for origins of what it has locked.
      if (job_id != report.job_id() && has_valid_lease(job_id) &&
          !own.origin_ids.contains(origin_id) &&
          (lease.origin_ids.contains(origin_id) || lease.volume_ids == std::set{origin_id}) &&
          have_same_location(draft, own.target_name, lease.target_name)) {
        return make_error(ErrorCode::kInUse, "job {} uses volume_id={}", format_job_id(job_id),
                          origin_id);
      }
    }
  }
  own.origin_ids = std::move(origin_ids);
  return {};
}

void BackupScheduler::grant_expiry(const ChangeDraft& draft, const proto::BackupJob& job,
                                   const proto::BackupExpiry& expiry, proto::BackupReply& reply) {
  // A later policy with the same name counts if it would delete the same backups.
  const proto::BackupPolicy* policy = find_backup_policy(draft, job.policy_name());
  const bool may_delete = policy != nullptr && policy->target_name() == job.target_name() &&
                          policy->keep_count() <= job.keep_count() &&
                          job.volumes(0).name().starts_with(policy->prefix()) &&
                          !job.is_cancelled();
  std::set<std::string>& granted_ids = leases_.at(job.job_id()).expired_backup_ids;
  granted_ids.clear();
  for (const std::string& backup_id : expiry.backup_ids()) {
    if (may_delete && find_open_restore(draft, backup_id) == nullptr) {
      granted_ids.insert(backup_id);
    } else {
      reply.add_protected_backup_ids(backup_id);
    }
  }
}

Result<void> BackupScheduler::check_backup_use(const ChangeDraft& draft,
                                               const proto::BackupJob& job) const {
  if (job.kind() == proto::BACKUP_JOB_DELETE) {
    if (const proto::BackupJob* restore = find_open_restore(draft, job.backup_id())) {
      return make_error(ErrorCode::kInUse,
                        "job {0} restores backup {1}; wait, or run `kobalt backup cancel {0}`",
                        format_job_id(restore->job_id()), job.backup_id());
    }
  }
  for (const auto& [job_id, lease] : leases_) {
    if (job.kind() == proto::BACKUP_JOB_RESTORE && has_valid_lease(job_id) &&
        lease.expired_backup_ids.contains(absl::AsciiStrToLower(job.backup_id()))) {
      return make_error(ErrorCode::kNotFound, "policy '{}' is deleting backup {}",
                        lease.policy_name, job.backup_id());
    }
  }
  return {};
}

std::set<std::string> BackupScheduler::list_expiring_policies() const {
  std::set<std::string> names;
  for (const auto& [job_id, lease] : leases_) {
    if (!lease.expired_backup_ids.empty()) {
      names.insert(lease.policy_name);
    }
  }
  return names;
}

Result<proto::BackupJob> BackupScheduler::cancel_job(ChangeDraft& draft, std::uint64_t job_id) {
  return load_backup_job(draft, job_id).map([&](proto::BackupJob job) {
    if (is_finished(job)) {
      return job;
    }
    draft.log_action({"backup.cancel", "job " + format_job_id(job_id)});
    job.set_is_cancelled(true);
    // The running attempt, or else the next one, cleans up and reports the end.
    if (has_valid_lease(job_id) || needs_cleanup(job)) {
      job.set_due_time(0);
      put_backup_job(draft, job);
      return job;
    }
    set_job_error(job, {ErrorCode::kFailedPrecondition, "the job was cancelled"});
    return finish_job(draft, std::move(job));
  });
}

proto::BackupJob BackupScheduler::finish_job(ChangeDraft& draft, proto::BackupJob job) {
  leases_.erase(job.job_id());
  return finish_backup_job(draft, volume_leases_, std::move(job),
                           options_.read_unix_milliseconds());
}

void BackupScheduler::grant_lease(const proto::BackupJob& job) {
  JobLease& lease = leases_[job.job_id()] = {loop_.get_time() + kBackupLeaseTimeout};
  lease.target_name = job.target_name();
  lease.policy_name = job.policy_name();
  for (const proto::BackupJobVolume& volume : job.volumes()) {
    lease.volume_ids.insert(volume.volume_id());
  }
}

bool BackupScheduler::has_valid_lease(std::uint64_t job_id) const {
  const auto lease = leases_.find(job_id);
  return lease != leases_.end() && lease->second.expiry_time > loop_.get_time();
}

void BackupScheduler::check_invariants(const ChangeDraft& draft) const {
  std::size_t running_count = 0;
  for (const proto::BackupJob* job : read_backup_catalog(draft).jobs) {
    const bool is_running = job->state() == proto::BACKUP_JOB_RUNNING;
    KOBALT_CHECK(is_running == leases_.contains(job->job_id()));
    running_count += is_running ? 1 : 0;
  }
  KOBALT_CHECK(running_count == leases_.size());
}

}  // namespace kobalt
