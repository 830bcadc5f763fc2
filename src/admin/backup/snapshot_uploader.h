#pragma once

#include "admin/backup/job_attempt.h"
#include "backup/backup_content.h"

namespace kobalt {

/// Whether a loss or a repair may have changed the backup's snapshot before it was read.
bool is_altered(const StoredBackup& backup);
void warn_if_altered(Session& session, const StoredBackup& backup);

/// Stores snapshots in a repository, each relative to the best base: an earlier backup whose
/// snapshot still exists, or else the template of a clone's origin, which it stores if necessary.
class SnapshotUploader {
 public:
  SnapshotUploader(BackupAttempt& attempt, VolumeAccess& access, const Repository& repository)
      : attempt_(attempt), access_(access), repository_(repository) {}

  /// Returns the backup that an earlier attempt of the job has stored, if there is one. Fails
  /// with kNotFound if `snapshot_id` is neither 0 nor that of `snapshot_name`.
  Result<StoredBackup> store_backup(const VolumeReference& volume, const std::string& snapshot_name,
                                    std::uint32_t snapshot_id);

  /// The size of the templates that were stored so far.
  [[nodiscard]] std::uint64_t get_template_bytes() const { return template_bytes_; }
  /// Whether an upload was begun more than once.
  [[nodiscard]] bool has_repeated() const { return plan_count_ > 1; }

 private:
  struct UploadPlan {
    VolumeReference volume;
    proto::SnapshotInfo snapshot;
    bool is_template = false;
    std::uint64_t family = 0;
    /// If set, nothing remains to do.
    std::optional<StoredBackup> result;
    std::optional<StoredBackup> base;
    /// Unset if the base is the origin's template.
    std::optional<proto::SnapshotInfo> base_snapshot;
    /// Has ranges if `base_snapshot` is not the base's own, or if the base has lost data.
    proto::BackupBridge bridge;
    BackupListing listing;
  };

  /// A nonzero `volume.snapshot_id` selects a template's snapshot, and `snapshot_name` any other.
  Result<UploadPlan> plan_upload(const VolumeReference& volume, const std::string& snapshot_name);
  Result<void> select_base(UploadPlan& plan, const proto::SnapshotList& snapshots);
  Result<void> consider_base(UploadPlan& plan, const proto::SnapshotList& snapshots, BackupId id,
                             const BackupRecords& records);
  /// Returns the blocks that `backup` has lost. Fails with kCorrupted if it cannot be a base.
  Result<std::vector<ByteRange>> find_lost_ranges(const StoredBackup& backup,
                                                  bool has_damage_record);
  /// Ends the listing of the damaged backups of `family`, and of its templates' families.
  void record_damage(std::uint64_t family);
  Result<StoredBackup> execute_plan(UploadPlan plan);
  /// For the threads of run_blocking. Fails with kConflict if a snapshot of the plan was altered or
  /// deleted meanwhile.
  Result<void> check_unaltered(const UploadPlan& plan,
                               const proto::GetVolumeRequest& request) const;
  /// Returns the snapshot's time, or the job's if the leader's clock contradicts it.
  Result<std::uint64_t> get_snapshot_unix_seconds(const UploadPlan& plan) const;
  /// Returns nothing if the origin's volume is in the trash, or if the origin is altered.
  Result<std::optional<StoredBackup>> obtain_template(const proto::Origin& origin);
  Result<void> upload_changes(UploadPlan& plan, Volume& content, const proto::VolumeInfo& info);
  Result<void> upload_source(UploadPlan& plan, BackupSource& source);

  BackupAttempt& attempt_;
  VolumeAccess& access_;
  const Repository& repository_;
  std::uint64_t template_bytes_ = 0;
  int plan_count_ = 0;
  /// Each backup is checked before its manifest, so a base is only checked once that has failed.
  bool has_found_damage_ = false;
  /// A target that has damaged one object may have damaged more, so a base is then read whole.
  bool has_damaged_base_ = false;
};

}  // namespace kobalt
