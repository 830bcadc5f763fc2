#pragma once

#include "admin/backup/backup_requests.h"

namespace kobalt {

/// Carries out one attempt of a claimed job, and reports its outcome. With `may_retry`, a transient
/// failure queues the job again. Returns the job's new state.
Result<proto::BackupJob> run_backup_job(Session& session, const proto::BackupJob& job,
                                        const proto::BackupTarget& target, bool may_retry);

/// Returns when the job has succeeded, or its error. This process carries it out if no worker does.
Result<proto::BackupJob> wait_for_backup_job(Session& session, std::uint64_t job_id);

/// Asks for at most `max_count` jobs, or else for the one with a nonzero `job_id`.
Result<proto::BackupReply> claim_backup_jobs(Session& session, std::uint32_t max_count,
                                             std::uint64_t job_id = 0);

}  // namespace kobalt
