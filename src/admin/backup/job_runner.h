#pragma once

#include <atomic>

#include "admin/backup/backup_requests.h"

namespace kobalt {

/// How a process relates to the job that it runs or waits for.
enum class JobRole : std::uint8_t {
  /// The command that has submitted it. Its first failure ends the job, and so does an
  /// interruption.
  kSubmitter,
  /// A worker, or any other command. A transient failure or an interruption queues the job again.
  kExecutor,
};

/// Carries out one attempt of a claimed job, and reports its outcome. Returns the job's new state.
/// See BackupAttempt for `interruption_count`.
Result<proto::BackupJob> run_backup_job(Session& session, const proto::BackupJob& job,
                                        const proto::BackupTarget& target, JobRole role,
                                        const std::atomic<int>& interruption_count = 0);

/// Returns when the job has succeeded, or its error. This process carries it out if no worker does.
Result<proto::BackupJob> wait_for_backup_job(Session& session, std::uint64_t job_id, JobRole role);

/// Cancels the job, and cleans up in this process if no worker runs it. Returns its new state.
Result<proto::BackupJob> cancel_and_clean_up_job(Session& session, std::uint64_t job_id);

/// Sends `claim` under the name of this process.
Result<proto::BackupReply> claim_backup_jobs(Session& session, proto::BackupClaim claim);

}  // namespace kobalt
