#pragma once

#include <string>

#include "monitor/catalog/lease_table.h"
#include "monitor/state/change_draft.h"
#include "protocol/messages/backup_methods.h"

// Ends the attachments of backup jobs. No guest uses one, so each ends like an unclean detach by
// its holder, which needs no fence on the servers. The detach remains if the command then fails.

namespace kobalt {

/// Precedes a command that needs the volume to be detached. If a job holds the volume to complete
/// its snapshot, the next holder completes it instead, or the job attaches the volume again.
void displace_backup_job(ChangeDraft& draft, LeaseTable& leases, const std::string& volume_name,
                         VolumeId volume_id);
/// The same for an attach that would fail because of the job.
void displace_backup_job(ChangeDraft& draft, LeaseTable& leases,
                         const proto::AttachVolumeRequest& request);

/// Detaches the volumes that an attempt of `job` has left attached.
void detach_job_volumes(ChangeDraft& draft, LeaseTable& leases, const proto::BackupJob& job);

}  // namespace kobalt
