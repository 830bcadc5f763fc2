#include "admin/backup/backup_expiry.h"

#include <algorithm>

#include "backup/backup_lifecycle.h"
#include "backup/backup_retention.h"

namespace kobalt {
namespace {

/// Returns those of `ids` that the job may delete until its next call.
Result<std::vector<BackupId>> request_expiry(BackupAttempt& attempt, std::vector<BackupId> ids) {
  proto::BackupCommand command = attempt.make_report();
  proto::BackupExpiry& expiry = *command.mutable_report_job()->mutable_expiry();
  for (const BackupId id : ids) {
    expiry.add_backup_ids(id.format_text());
  }
  return send_backup_command(attempt.get_session(), command).map([&](const auto& reply) {
    std::erase_if(ids, [&](BackupId id) {
      return std::ranges::count(reply.protected_backup_ids(), id.format_text()) > 0;
    });
    return std::move(ids);
  });
}

Result<void> expire_backups(BackupAttempt& attempt, const Repository& repository,
                            const std::vector<BackupId>& expired_ids) {
  return request_expiry(attempt, expired_ids).and_then([&](const std::vector<BackupId>& ids) {
    Result<void> result = attempt.run_blocking(
        [&] { return unlink_expired_backups(repository, ids, attempt.get_job().submit_time()); });
    // The job's end has the same effect, but the collection may take long.
    std::ignore = request_expiry(attempt, {});
    return result;
  });
}

/// For the threads of run_blocking. The leader does not know the jobs of other clusters.
bool has_job_ended(BackupAttempt& attempt, std::uint64_t job_id) {
  proto::BackupQuery query;
  query.set_job_id(job_id);
  const Result<proto::BackupReply> reply = attempt.call_monitor(kQueryBackups, query);
  return reply && reply->jobs_size() == 1 && is_finished(reply->jobs(0));
}

}  // namespace

Result<void> apply_retention(BackupAttempt& attempt, const Repository& repository,
                             const StoredBackup& created) {
  const proto::BackupJob& job = attempt.get_job();
  const std::uint64_t family = created.id.family;
  bool has_garbage = false;
  const Result<std::vector<BackupId>> expired_ids = attempt.run_blocking([&] {
    return repository.list_records(family).and_then([&](const BackupListing& listing) {
      delete_ended_holds(repository, listing,
                         [&](std::uint64_t job_id) { return has_job_ended(attempt, job_id); });
      has_garbage =
          std::ranges::any_of(listing, [](const auto& entry) { return !entry.second.has_begin; });
      return job.policy_name().empty() || listing.size() == 1
                 ? std::vector<BackupId>()
                 : select_expired_backups(repository, created, job.keep_count(),
                                          &attempt.get_damaged_ids());
    });
  });
  Result<void> result = expired_ids.and_then([&](const std::vector<BackupId>& ids) {
    return ids.empty() ? Result<void>() : expire_backups(attempt, repository, ids);
  });
  if (!result || (expired_ids->empty() && !has_garbage)) {
    return result;
  }
  return attempt.run_blocking([&] { return collect_garbage(repository, family); })
      .map(kIgnoreReply)
      .map_error([](const Error& error) {
        // A template's damage is not that of `created`.
        return error.code == ErrorCode::kCorrupted ? Error{ErrorCode::kIoError, error.message}
                                                   : error;
      });
}

Result<void> unlink_duplicates(BackupAttempt& attempt, const Repository& repository,
                               const StoredBackup& created) {
  std::vector<BackupId> ids;
  Result<void> result = attempt.run_blocking([&] {
    return repository.list_records(created.id.family).and_then([&](BackupListing listing) {
      std::erase_if(listing, [&](const auto& entry) {
        return entry.second.has_permit || entry.first == created.id;
      });
      return visit_backups(repository, listing, [&](const Result<StoredBackup>& backup) {
        if (backup && backup->manifest.job_id() == created.manifest.job_id() &&
            !backup->manifest.is_template()) {
          ids.push_back(backup->id);
        }
      });
    });
  });
  // If this attempt is still the job's, none has reported them, and a later one needs the permit.
  if (result && !ids.empty()) {
    result = send_backup_command(attempt.get_session(), attempt.make_report()).map(kIgnoreReply);
  }
  for (const BackupId id : ids) {
    result = result.and_then(
        [&] { return attempt.run_blocking([&] { return unlink_backup(repository, id); }); });
  }
  return result;
}

}  // namespace kobalt
