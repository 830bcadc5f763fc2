#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <set>
#include <string>
#include <vector>

#include "backup/repository.h"

// Decides which backups a policy may delete. See "Retention" in docs/reference/backup-format.md.

namespace kobalt {

/// Limits the effect of a hold whose restore was never ended.
inline constexpr std::chrono::milliseconds kHoldTimeout = std::chrono::days(7);

/// Returns the backups of the policy of `created` that precede those of its latest `keep_count`
/// jobs with an intact backup. If one of them restores, so does a backup that is kept. Fails with
/// kCorrupted if `created` is damaged.
Result<std::vector<BackupId>> select_expired_backups(const Repository& repository,
                                                     const StoredBackup& created,
                                                     std::uint32_t keep_count,
                                                     std::set<BackupId>* damaged_ids = nullptr);

/// Unlinks the backups of one family, except those that a restore holds at `unix_milliseconds`.
Result<void> unlink_expired_backups(const Repository& repository, const std::vector<BackupId>& ids,
                                    std::uint64_t unix_milliseconds);

/// A restore that fails during an outage of the target cannot delete its hold. After a failure of
/// this function, the next call repeats the deletion.
void delete_ended_holds(const Repository& repository, const BackupListing& listing,
                        absl::FunctionRef<bool(std::uint64_t job_id)> has_job_ended);

/// While this object exists, the policies of every cluster keep backup `id`.
std::string get_hold_key(BackupId id, std::uint64_t job_id, std::uint64_t unix_milliseconds);

}  // namespace kobalt
