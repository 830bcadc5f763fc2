#pragma once

#include "monitor/backup/backup_scheduler.h"
#include "protocol/messages/admin.pb.h"

namespace kobalt {

// `now` is in Unix milliseconds.

Result<proto::BackupReply> query_backups(const ChangeDraft& draft, const BackupScheduler& scheduler,
                                         const proto::BackupQuery& query, std::uint64_t now);

/// Returns one entry for each policy that covers `volume`, and each target of its other backups.
google::protobuf::RepeatedPtrField<proto::VolumeBackupStatus> list_volume_backups(
    const ChangeDraft& draft, const proto::VolumeRecord& volume, std::uint64_t now);

/// Adds the age of each policy's backups, and the findings about them.
void add_backup_status(const ClusterState& state, const BackupScheduler& scheduler,
                       std::uint64_t now, proto::ClusterStatus& status);

}  // namespace kobalt
