#pragma once

#include "monitor/backup/backup_records.h"
#include "monitor/catalog/lease_table.h"

// The first and the last step of a backup job. A restore's volume exists from the first, as that of
// an import, and the last step publishes or deletes it in the same commit.

namespace kobalt {

/// Returns an unfinished restore of the same backup to the same name instead, if there is one.
Result<proto::BackupJob> queue_backup_job(ChangeDraft& draft, const proto::BackupJob& request,
                                          std::uint64_t now, std::uint64_t due_time);

/// Ends `job` with its `outcome`, and returns it. It fails if its restored volume is gone.
proto::BackupJob finish_backup_job(ChangeDraft& draft, LeaseTable& volume_leases,
                                   proto::BackupJob job, std::uint64_t now);

void set_job_error(proto::BackupJob& job, const Error& error);

}  // namespace kobalt
