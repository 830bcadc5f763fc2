#pragma once

#include <optional>
#include <vector>

#include "backup/backup_content.h"

// Creates and deletes backups without locks. Any number of processes, of any cluster, may call
// these functions at once, and stop at any point. docs/reference/backup-format.md has the protocol.

namespace kobalt {

struct BackupWriteOptions {
  /// The highest sequence in the family. The backup gets a higher one, whatever the clock says.
  std::uint64_t previous_sequence = 0;
  /// Runs on the calling thread, last before the manifest's upload. An error aborts the backup.
  std::function<Result<void>()> check_source = [] { return Result<void>(); };
};

/// Stores `source`, whose changes are relative to `base`, or to zeros without one. The base is in
/// the same `family`, or else a template. Fails with kConflict if it is being deleted, or if
/// another process has aborted this backup, and with kCorrupted if the backup would need an object
/// that is missing or known to be damaged. A failure after the manifest's upload may leave the
/// backup complete.
Result<StoredBackup> write_backup(const Repository& repository, std::uint64_t family,
                                  proto::BackupManifest manifest, const StoredBackup* base,
                                  BackupSource& source, const BackupWriteOptions& options = {});

/// Fails with kCorrupted unless the records that keep the backup's template are intact.
Result<void> verify_records(const Repository& repository, const StoredBackup& backup);

/// Fails with kFailedPrecondition if another backup uses `id` as its template. Reads no manifest.
Result<void> check_not_referenced(const Repository& repository, BackupId id);

/// Returns the backups that have pinned the template.
Result<std::vector<BackupId>> list_template_users(const Repository& repository, BackupId id);

/// Ends the listing of a complete or pending backup. collect_garbage frees its space.
Result<void> unlink_backup(const Repository& repository, BackupId id);

/// Unlinks each pending backup of `listing` that began by `max_start_milliseconds`, a Unix time,
/// unless its writer may have reported a success meanwhile.
Result<void> abort_pending_backups(const Repository& repository, const BackupListing& listing,
                                   std::uint64_t max_start_milliseconds = UINT64_MAX);

/// Unlinks a template that no backup uses, and frees its space.
Result<void> release_template(const Repository& repository, BackupId id);

/// Releases the templates of `listing` that the job has begun since `min_start_milliseconds`, a
/// Unix time, and aborts the pending ones among them.
Result<void> release_job_templates(const Repository& repository, BackupListing listing,
                                   std::uint64_t job_id, std::uint64_t min_start_milliseconds);

/// Deletes the objects of `family` that no backup needs, and the templates that only its deleted
/// backups have used. Returns false, and deletes nothing, while one of its backups is pending.
Result<bool> collect_garbage(const Repository& repository, std::uint64_t family);

/// Passes the complete backups of `listing`, templates included, to `visitor` in ascending order.
/// It receives an error for each one whose manifest is damaged, and for up to
/// `max_unreadable_count` whose manifests the target fails to send.
Result<void> visit_backups(const Repository& repository, const BackupListing& listing,
                           absl::FunctionRef<void(Result<StoredBackup>)> visitor,
                           int max_unreadable_count = 0);

}  // namespace kobalt
