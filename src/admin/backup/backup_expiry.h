#pragma once

#include "admin/backup/job_attempt.h"

// The deletions that follow a new backup.

namespace kobalt {

/// Unlinks the backups that the job's policy no longer keeps, and that the leader does not protect.
/// Then frees the space of these, and of any that another job could not free. Fails with
/// kCorrupted, and deletes nothing, if `created` is damaged.
Result<void> apply_retention(BackupAttempt& attempt, const Repository& repository,
                             const StoredBackup& created);

/// Unlinks the job's other backups in the family of `created` that have lost their permits.
Result<void> unlink_duplicates(BackupAttempt& attempt, const Repository& repository,
                               const StoredBackup& created);

}  // namespace kobalt
