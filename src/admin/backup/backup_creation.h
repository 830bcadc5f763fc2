#pragma once

#include "admin/backup/job_attempt.h"

namespace kobalt {

/// Takes the job's snapshots unless an earlier attempt has, and stores them. Then it deletes the
/// previous snapshots, and the backups that the job's policy no longer keeps.
Result<void> run_backup_creation(BackupAttempt& attempt, proto::BackupJobOutcome& outcome);

/// Deletes the snapshots of the volumes that a failed job has not backed up, and its remains on the
/// target. Those include a group's complete backups, which it removes from `outcome`.
void clean_up_backup_creation(BackupAttempt& attempt, proto::BackupJobOutcome& outcome);

}  // namespace kobalt
