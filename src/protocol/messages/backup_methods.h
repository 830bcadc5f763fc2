#pragma once

#include <chrono>
#include <string>
#include <string_view>

#include "protocol/messages/backup.pb.h"
#include "protocol/messages/message.h"

namespace kobalt {

// Served by the leading monitor.

inline constexpr Method<proto::BackupCommand, proto::BackupReply> kChangeBackups{188};
inline constexpr Method<proto::BackupQuery, proto::BackupReply> kQueryBackups{189};

/// Another worker may claim a job that was not renewed for this long.
inline constexpr std::chrono::seconds kBackupLeaseTimeout{10};

/// A job fails if none of this many attempts has ended it. Later attempts only clean up.
inline constexpr std::uint32_t kMaxBackupAttemptCount = 20;

/// Begins the name of each snapshot that a backup job takes. They do not keep a volume from being
/// deleted.
inline constexpr std::string_view kBackupSnapshotPrefix = "kobalt-backup-";

/// Begins the name under which every attempt of a restore attaches its volume.
inline constexpr std::string_view kRestoreHolderPrefix = "restore job ";

/// Begins the name under which a job attaches a detached volume to complete its snapshot.
inline constexpr std::string_view kSnapshotHolderPrefix = "backup job ";

inline std::string format_job_id(std::uint64_t job_id) { return fmt::format("{:016x}", job_id); }

inline std::string get_restore_holder(std::uint64_t job_id) {
  return std::string(kRestoreHolderPrefix) + format_job_id(job_id);
}

inline std::string get_snapshot_holder(const proto::BackupJob& job) {
  return std::string(kSnapshotHolderPrefix) + format_job_id(job.job_id());
}

inline bool is_finished(const proto::BackupJob& job) {
  return job.state() == proto::BACKUP_JOB_SUCCEEDED || job.state() == proto::BACKUP_JOB_FAILED;
}

}  // namespace kobalt
