#pragma once

#include <string>
#include <vector>

#include "monitor/state/change_draft.h"
#include "protocol/messages/backup_methods.h"

// The backup targets, policies and jobs in the monitors' state.

namespace kobalt {

/// Each is in the order of its keys.
struct BackupCatalog {
  std::vector<const proto::BackupTarget*> targets;
  std::vector<const proto::BackupPolicy*> policies;
  std::vector<const proto::BackupJob*> jobs;
};

/// The result is valid until the next edit.
BackupCatalog read_backup_catalog(const ChangeDraft& draft);

Result<void> check_target_exists(const ChangeDraft& draft, const std::string& name);
/// Fails as add_backup_target would.
Result<void> check_backup_target(const ChangeDraft& draft, const proto::BackupTarget& target);
Result<void> add_backup_target(ChangeDraft& draft, const proto::BackupTarget& target);
Result<void> remove_backup_target(ChangeDraft& draft, const std::string& name);
Result<void> create_backup_policy(ChangeDraft& draft, const proto::BackupPolicy& policy);
Result<void> delete_backup_policy(ChangeDraft& draft, const std::string& name);

Result<proto::BackupJob> load_backup_job(const ChangeDraft& draft, std::uint64_t job_id);
void put_backup_job(ChangeDraft& draft, const proto::BackupJob& job);
void erase_backup_job(ChangeDraft& draft, std::uint64_t job_id);

/// Returns null if there is none.
const proto::BackupPolicy* find_backup_policy(const ChangeDraft& draft, const std::string& name);
/// Returns whether the two targets have the same URL on the same server.
bool have_same_location(const ChangeDraft& draft, const std::string& left_name,
                        const std::string& right_name);
/// Returns an unfinished restore of the backup, or null.
const proto::BackupJob* find_open_restore(const ChangeDraft& draft, const std::string& backup_id);

// Both return null if no job has begun.
const proto::VolumeBackupState* find_backup_state(const proto::VolumeRecord& volume,
                                                  const proto::BackupPolicy& policy);
/// Selects the backups by command.
const proto::VolumeBackupState* find_backup_state(const proto::VolumeRecord& volume,
                                                  const proto::BackupTarget& target);

/// Adds the job's start, or else its end at `now`, to the records of its volumes.
void record_backup_job(ChangeDraft& draft, const proto::BackupJob& job, std::uint64_t now);

/// If the finished `job` has shown that its backup is gone or damaged, that backup ceases to be a
/// volume's latest one.
void record_lost_backup(ChangeDraft& draft, const proto::BackupJob& job, std::uint64_t now);

/// Does the same for the other backups that an attempt of `job` has found damaged.
void record_damaged_backups(ChangeDraft& draft, const proto::BackupJob& job,
                            const proto::BackupExpiry& damaged, std::uint64_t now);

}  // namespace kobalt
