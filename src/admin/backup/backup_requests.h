#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/session.h"
#include "backup/repository.h"
#include "protocol/messages/backup_methods.h"

namespace kobalt {

/// `command` gets a request token if it is an operator's.
Result<proto::BackupReply> send_backup_command(Session& session, proto::BackupCommand command);

/// Returns the targets, the policies and the workers.
Result<proto::BackupReply> fetch_backup_settings(Session& session);
/// The same, with the jobs and the volumes.
Result<proto::BackupReply> fetch_backup_status(Session& session);
Result<proto::BackupJob> fetch_backup_job(Session& session, std::uint64_t job_id);

Result<proto::BackupTarget> find_backup_target(const proto::BackupReply& reply,
                                               const std::string& name);
ObjectStoreOptions make_store_options(const proto::BackupTarget& target);

/// Initializes the target if it is empty, and checks its key otherwise. Paths may be relative.
Result<proto::BackupTarget> add_backup_target(Session& session, proto::BackupTarget target);
/// Leaves the target's objects, and deletes the snapshots on which its next backups would be based.
Result<void> remove_backup_target(Session& session, const std::string& name);

/// After a success, the policy deletes no further backup.
Result<void> remove_backup_policy(Session& session, const std::string& name);

/// Begins the names of the snapshots that the jobs of one target take.
std::string get_backup_snapshot_prefix(const std::string& target_name);
/// Deletes the volume's snapshots whose names begin with `prefix`, and that precede `kept_name`.
/// With `kept_name`, it also keeps those of unfinished jobs.
Result<void> delete_backup_snapshots(Session& session, const VolumeReference& volume,
                                     const std::string& prefix, const std::string& kept_name = {});

/// Returns the backups from the oldest to the latest. Reads the target from this machine. A
/// nonempty `volume_name` selects those of volumes that had this name. It omits, with a warning,
/// those that are known to be damaged. With `read_error`, it stores there the failure to read a few
/// manifests, and returns the other backups. `check_cancellation` is as in ObjectStoreOptions.
Result<std::vector<StoredBackup>> list_backups(
    Session& session, const std::string& target_name, const std::string& volume_name,
    std::optional<Error>* read_error = nullptr,
    const std::function<Result<void>()>& check_cancellation =
        ObjectStoreOptions().check_cancellation);

struct BackupJobOptions {
  proto::BackupJobKind kind = proto::BACKUP_JOB_CREATE;
  std::string target_name;
  /// For a creation, each is VOLUME or VOLUME@SNAPSHOT.
  std::vector<std::string> volume_names;
  std::string backup_id;
  bool is_full = false;
  /// The caller continues with wait_for_backup_job.
  bool will_wait = false;
};

Result<proto::BackupJob> submit_backup_job(Session& session, const BackupJobOptions& options);
Result<proto::BackupJob> cancel_backup_job(Session& session, std::uint64_t job_id);
Result<std::uint64_t> parse_job_id(const std::string& text);

/// Returns the error of the last attempt that has ended, if it has failed.
std::optional<Error> get_job_error(const proto::BackupJob& job);

}  // namespace kobalt
