#include "admin/backup/job_runner.h"

#include <fmt/format.h>
#include <unistd.h>

#include "admin/backup/backup_creation.h"
#include "admin/backup/snapshot_uploader.h"
#include "admin/backup/target_access.h"
#include "admin/backup/volume_streams.h"
#include "backup/backup_assessment.h"
#include "backup/backup_bridge.h"
#include "backup/backup_lifecycle.h"
#include "backup/backup_retention.h"
#include "base/utf8.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxShownProblemCount = 10;
constexpr std::size_t kMaxErrorBytes = 2000;
/// A worker repeats a job after this many transient failures at most.
constexpr std::uint32_t kMaxRetryCount = 10;
constexpr Duration kPollInterval = std::chrono::milliseconds(100);
/// A backup that is pending for this long belongs to a cluster that no longer runs its job.
constexpr std::chrono::milliseconds kAbandonmentAge = std::chrono::days(7);

/// Templates are not backups to users.
Result<StoredBackup> read_listed_backup(const Repository& repository, const std::string& id) {
  return BackupId::parse_text(id)
      .and_then([&](BackupId parsed) { return repository.read_backup(parsed); })
      .and_then([&](StoredBackup backup) -> Result<StoredBackup> {
        if (backup.manifest.is_template()) {
          return make_error(ErrorCode::kNotFound, "{} is a template, which backups of clones use",
                            id);
        }
        return backup;
      });
}

bool is_retryable(const Error& error) {
  return is_transient_error(error) || error.code == ErrorCode::kConflict ||
         error.code == ErrorCode::kFenced;
}

/// Returns `damage`, and ends the listing of the backups that share it. A concurrent deletion is
/// no damage, and fails with kNotFound instead.
Result<void> report_damage(BackupAttempt& attempt, const Repository& repository,
                           const std::string& id, const Error& damage) {
  return read_listed_backup(repository, id)
      .and_then([&](const StoredBackup& backup) -> Result<void> {
        // Whoever waits for a restore needs its error soon.
        const bool is_restore = attempt.get_job().kind() == proto::BACKUP_JOB_RESTORE;
        assess_related_backups(
            repository, backup.id.family,
            is_restore ? DamageScope::kTemplates : DamageScope::kTemplatesAndUsers,
            attempt.get_damaged_ids());
        return tl::unexpected(damage);
      });
}

/// The leader protects the backup from this cluster's policies, and a hold from those of others.
Result<void> download_held_backup(BackupAttempt& attempt, const Repository& repository,
                                  const StoredBackup& backup, const RestoreSink& sink) {
  const proto::BackupJob& job = attempt.get_job();
  const std::string hold_key = get_hold_key(backup.id, job.job_id(), job.submit_time());
  Result<void> result = attempt.run_blocking([&] {
    // The credentials may be read-only, or the target full.
    std::ignore = repository.get_store().put_object(hold_key, {});
    const Result<void> downloaded = download_content(repository, backup, sink);
    return get_error_code(downloaded) == ErrorCode::kCorrupted
               ? report_damage(attempt, repository, job.backup_id(), downloaded.error())
               : downloaded;
  });
  if (result || (!is_retryable(result.error()) && attempt.begin_cleanup())) {
    std::ignore =
        attempt.run_blocking([&] { return repository.get_store().delete_object(hold_key); });
  }
  return result;
}

Result<void> fill_volume(BackupAttempt& attempt, VolumeAccess& access,
                         const VolumeReference& reference, Volume& volume) {
  const Result<Repository> repository = attempt.open_repository();
  const Result<StoredBackup> backup = repository.and_then([&](const Repository& opened) {
    return attempt.run_blocking(
        [&] { return read_listed_backup(opened, attempt.get_job().backup_id()); });
  });
  if (!backup) {
    return forward_error(backup);
  }
  warn_if_altered(attempt.get_session(), *backup);
  return access.grow_volume(reference, volume, backup->manifest.size_bytes()).and_then([&] {
    return download_held_backup(attempt, *repository, *backup, make_volume_sink(attempt, volume));
  });
}

Result<void> run_restore(BackupAttempt& attempt) {
  const proto::BackupJob& job = attempt.get_job();
  const VolumeReference reference{job.volumes(0).name(), job.volumes(0).volume_id()};
  auto request = attempt.get_session().make_request<proto::AttachVolumeRequest>(reference);
  // It fences the earlier attempts.
  request.set_mode(proto::ATTACH_FORCE);
  return attempt.use_access(get_restore_holder(job.job_id()), [&](VolumeAccess& access) {
    return access.use_attachment(request, [&](Volume& volume, const proto::VolumeInfo& /*info*/) {
      return fill_volume(attempt, access, reference, volume);
    });
  });
}

/// Deletes the hold that an earlier attempt may have left. The leader deletes the volume.
void clean_up_restore(BackupAttempt& attempt) {
  const proto::BackupJob& job = attempt.get_job();
  std::ignore = attempt.begin_cleanup()
                    .and_then([&] { return attempt.open_repository(); })
                    .and_then([&](const Repository& repository) {
                      return BackupId::parse_text(job.backup_id()).and_then([&](BackupId id) {
                        return attempt.run_blocking([&] {
                          return repository.get_store().delete_object(
                              get_hold_key(id, job.job_id(), job.submit_time()));
                        });
                      });
                    });
}

Result<void> verify_backup(BackupAttempt& attempt, const Repository& repository) {
  const std::string& id = attempt.get_job().backup_id();
  const auto count_data = [&](std::span<const RestoredRange> ranges) {
    for (const RestoredRange& range : ranges) {
      attempt.add_progress(range.data.size());
    }
    return Result<void>();
  };
  Result<std::vector<std::string>> problems =
      read_listed_backup(repository, id).and_then([&](const StoredBackup& backup) {
        return verify_content(repository, backup, count_data)
            .and_then([&](std::vector<std::string> found) -> Result<std::vector<std::string>> {
              const Result<void> records = verify_records(repository, backup);
              if (get_error_code(records) == ErrorCode::kCorrupted) {
                found.push_back(records.error().message);
                return found;
              }
              return records.map([&] { return found; });
            });
      });
  if (!problems) {
    return forward_error(problems);
  }
  if (problems->empty()) {
    // Its objects may have been put back since it was found damaged.
    const BackupId parsed = BackupId::parse_text(id).value();
    if (repository.has_record(parsed, BackupRecordKind::kDamage).value_or(false)) {
      std::ignore = assess_backups(repository, parsed.family, &attempt.get_damaged_ids());
    }
    return {};
  }
  const std::size_t problem_count = problems->size();
  problems->resize(std::min(problem_count, kMaxShownProblemCount));
  return report_damage(
      attempt, repository, id,
      {ErrorCode::kCorrupted, fmt::format("backup {} has {} problem(s): {}", id, problem_count,
                                          fmt::join(*problems, "; "))});
}

Result<void> unlink_listed_backup(const Repository& repository, const proto::BackupJob& job,
                                  BackupId id) {
  const Result<StoredBackup> backup = read_listed_backup(repository, job.backup_id());
  if (backup) {
    // Without it, the next backup is merely larger.
    std::ignore = write_bridge(repository, *backup);
    return unlink_backup(repository, id);
  }
  // Its manifest may be damaged or unreadable, and then it may be a template.
  if (backup.error().code != ErrorCode::kNotFound) {
    return check_not_referenced(repository, id).and_then([&] {
      return unlink_backup(repository, id);
    });
  }
  // An earlier attempt may have unlinked it.
  return job.attempt() > 1 ? Result<void>() : forward_error(backup);
}

Result<void> free_space(const Repository& repository, std::uint64_t family) {
  const std::chrono::milliseconds now = std::chrono::duration_cast<std::chrono::milliseconds>(
      std::chrono::system_clock::now().time_since_epoch());
  const std::uint64_t max_start_time = (now - kAbandonmentAge).count();
  return repository.list_records(family)
      .and_then([&](const BackupListing& listing) {
        return abort_pending_backups(repository, listing, max_start_time);
      })
      .and_then([&] { return collect_garbage(repository, family).map(kIgnoreReply); });
}

Result<void> run_deletion(BackupAttempt& attempt, const Repository& repository) {
  const Result<BackupId> id = BackupId::parse_text(attempt.get_job().backup_id());
  return id
      .and_then([&](BackupId parsed) {
        return attempt.run_blocking(
            [&] { return unlink_listed_backup(repository, attempt.get_job(), parsed); });
      })
      .and_then([&] {
        return attempt.get_session().warn_after_commit("The deletion", attempt.run_blocking([&] {
          return free_space(repository, id->family);
        }));
      });
}

Result<void> run_attempt(BackupAttempt& attempt, proto::BackupJobOutcome& outcome) {
  if (Result<void> active = attempt.check_cancellation(); !active) {
    return active;
  }
  if (attempt.get_job().attempt() > kMaxBackupAttemptCount) {
    return make_error(ErrorCode::kUnavailable, "the workers of {} attempts have stopped",
                      kMaxBackupAttemptCount);
  }
  const proto::BackupJobKind kind = attempt.get_job().kind();
  if (kind == proto::BACKUP_JOB_CREATE) {
    return run_backup_creation(attempt, outcome);
  }
  if (kind == proto::BACKUP_JOB_RESTORE) {
    return run_restore(attempt);
  }
  if (kind != proto::BACKUP_JOB_VERIFY && kind != proto::BACKUP_JOB_DELETE) {
    return make_error(ErrorCode::kUnsupported, "the job's kind needs a later release");
  }
  return attempt.use_access("", [&](VolumeAccess& /*access*/) {
    return attempt.open_repository().and_then([&](const Repository& repository) {
      return kind == proto::BACKUP_JOB_DELETE
                 ? run_deletion(attempt, repository)
                 : attempt.run_blocking([&] { return verify_backup(attempt, repository); });
    });
  });
}

/// Returns the claim with which a command asks for the job.
Result<proto::BackupClaim> make_command_claim(Session& session, std::uint64_t job_id) {
  proto::BackupClaim claim;
  claim.set_max_count(1);
  claim.set_job_id(job_id);
  return fetch_backup_job(session, job_id).and_then([&](const proto::BackupJob& job) {
    return fetch_backup_settings(session).map([&](const proto::BackupReply& settings) {
      // Only the target of a finished job can have been removed.
      if (const auto target = find_backup_target(settings, job.target_name())) {
        (*claim.mutable_offers()->mutable_targets())[job.target_name()].set_access(
            check_target_access(*target));
      }
      return claim;
    });
  });
}

Result<proto::BackupJob> advance_job(Session& session, const proto::BackupClaim& claim,
                                     JobRole role, const std::atomic<int>& interruption_count = 0) {
  return claim_backup_jobs(session, claim).and_then([&](const proto::BackupReply& reply) {
    if (reply.jobs().empty()) {
      return fetch_backup_job(session, claim.job_id());
    }
    const proto::BackupJob& job = reply.jobs(0);
    return find_backup_target(reply, job.target_name()).and_then([&](const auto& target) {
      return run_backup_job(session, job, target, role, interruption_count);
    });
  });
}

std::string describe_wait(const proto::BackupJob& job) {
  if (job.state() == proto::BACKUP_JOB_RUNNING) {
    return "is running on " + job.worker_name();
  }
  if (const std::optional<Error> error = get_job_error(job)) {
    return "will be repeated after: " + error->message;
  }
  return "waits for another job of the same volume, or for a worker with the target's files";
}

/// Returns when the job has ended, or the user has interrupted the wait.
Result<proto::BackupJob> follow_job(Session& session, const proto::BackupClaim& claim,
                                    JobRole role) {
  std::atomic<int> interruption_count = 0;
  const Result<FrontEnd::Subscription> subscription =
      session.get_front_end().watch_cancellation(session.get_loop(), [&] { ++interruption_count; });
  ProgressScope progress(session.get_front_end());
  Result<proto::BackupJob> job = subscription.and_then([&](const auto& /*active*/) {
    return advance_job(session, claim, role, interruption_count);
  });
  while (job && !is_finished(*job) && interruption_count == 0) {
    progress.set_text(fmt::format("Job {} {}", format_job_id(claim.job_id()), describe_wait(*job)));
    session.run_loop_for(kPollInterval);
    if (interruption_count == 0) {
      job = advance_job(session, claim, role, interruption_count);
    }
  }
  return job;
}

}  // namespace

Result<proto::BackupJob> run_backup_job(Session& session, const proto::BackupJob& job,
                                        const proto::BackupTarget& target, JobRole role,
                                        const std::atomic<int>& interruption_count) {
  const bool may_requeue =
      role == JobRole::kExecutor && job.policy_name().empty() && !job.is_cancelled();
  const bool will_retry = may_requeue && job.attempt() <= kMaxRetryCount;
  BackupAttempt attempt(session, job, target, will_retry, interruption_count);
  proto::BackupJobOutcome outcome;
  const Result<void> result = run_attempt(attempt, outcome);
  outcome.set_data_bytes(attempt.get_data_bytes());
  proto::BackupCommand command = attempt.make_report();
  if (!result) {
    outcome.set_error_code(static_cast<std::uint32_t>(result.error().code));
    outcome.set_error_message(
        replace_invalid_utf8(result.error().message.substr(0, kMaxErrorBytes)));
    const bool should_retry =
        (will_retry && is_retryable(result.error())) || (may_requeue && interruption_count > 0);
    command.mutable_report_job()->set_should_retry(should_retry);
    if (!should_retry && job.kind() == proto::BACKUP_JOB_CREATE) {
      clean_up_backup_creation(attempt, outcome);
    } else if (!should_retry && job.kind() == proto::BACKUP_JOB_RESTORE && job.attempt() > 1) {
      clean_up_restore(attempt);
    }
  }
  *command.mutable_report_job()->mutable_outcome() = outcome;
  // The leader removes the damaged backups from the status.
  for (const BackupId id : attempt.get_damaged_ids()) {
    command.mutable_report_job()->mutable_expiry()->add_backup_ids(id.format_text());
  }
  const Result<proto::BackupReply> reply = send_backup_command(session, command);
  // Another attempt has begun, or the first reply to this report was lost.
  if (get_error_code(reply) == ErrorCode::kFenced) {
    return fetch_backup_job(session, job.job_id());
  }
  return reply.map([](const proto::BackupReply& reported) { return reported.jobs(0); });
}

Result<proto::BackupJob> wait_for_backup_job(Session& session, std::uint64_t job_id, JobRole role) {
  Result<proto::BackupJob> job =
      make_command_claim(session, job_id).and_then([&](const auto& claim) {
        return follow_job(session, claim, role);
      });
  if (job && !is_finished(*job) && role == JobRole::kSubmitter) {
    job = cancel_and_clean_up_job(session, job_id);
  }
  if (job && !is_finished(*job)) {
    return make_error(ErrorCode::kFailedPrecondition, "interrupted; job {} {}",
                      format_job_id(job_id),
                      job->is_cancelled() ? "was cancelled" : "continues on a worker");
  }
  if (!job) {
    return make_error(job.error().code, "{}; job {} may continue on a worker", job.error().message,
                      format_job_id(job_id));
  }
  if (const std::optional<Error> error = get_job_error(*job)) {
    return tl::unexpected(*error);
  }
  return job;
}

Result<proto::BackupJob> cancel_and_clean_up_job(Session& session, std::uint64_t job_id) {
  Result<proto::BackupJob> job = cancel_backup_job(session, job_id);
  if (!job || is_finished(*job)) {
    return job;
  }
  const Result<proto::BackupJob> cleaned =
      make_command_claim(session, job_id).and_then([&](const proto::BackupClaim& claim) {
        return advance_job(session, claim, JobRole::kExecutor);
      });
  // The cancellation is stored, so a worker cleans up otherwise. A policy's job leaves no record.
  return cleaned ? cleaned : job;
}

Result<proto::BackupReply> claim_backup_jobs(Session& session, proto::BackupClaim claim) {
  claim.set_worker_name(fmt::format("{} {} on {}", claim.job_id() == 0 ? "worker" : "command",
                                    ::getpid(), get_host_name()));
  proto::BackupCommand command;
  *command.mutable_claim_jobs() = std::move(claim);
  return send_backup_command(session, command);
}

}  // namespace kobalt
