#include "monitor/backup/backup_jobs.h"

#include <algorithm>
#include <array>
#include <set>

#include "monitor/backup/job_attachments.h"
#include "monitor/catalog/catalog.h"
#include "monitor/catalog/snapshots.h"
#include "monitor/catalog/volume_deletion.h"

namespace kobalt {
namespace {

constexpr int kMaxJobVolumeCount = 64;
constexpr std::size_t kMaxUnfinishedJobCount = 5000;
constexpr std::size_t kMaxFinishedJobCount = 500;
constexpr std::size_t kMaxBackupIdBytes = 64;

Result<void> validate_job(const proto::BackupJob& job) {
  const bool is_creation = job.kind() == proto::BACKUP_JOB_CREATE;
  if (is_creation && (job.volumes().empty() || job.volumes_size() > kMaxJobVolumeCount)) {
    return make_error(ErrorCode::kInvalidArgument, "a backup has 1 to {} volumes, not {}",
                      kMaxJobVolumeCount, job.volumes_size());
  }
  if (job.job_id() == 0 || !proto::BackupJobKind_IsValid(job.kind()) ||
      job.backup_id().size() > kMaxBackupIdBytes ||
      (!is_creation && job.volumes_size() != (job.kind() == proto::BACKUP_JOB_RESTORE ? 1 : 0))) {
    return make_error(ErrorCode::kInvalidArgument, "job {} is malformed",
                      format_job_id(job.job_id()));
  }
  return {};
}

Result<void> resolve_volumes(ChangeDraft& draft, proto::BackupJob& job) {
  std::set<VolumeId> volume_ids;
  for (proto::BackupJobVolume& member : *job.mutable_volumes()) {
    const Result<proto::VolumeRecord> volume =
        load_volume(draft, member.name(), member.volume_id());
    if (Result<void> validity = volume.and_then(check_no_import); !validity) {
      return validity;
    }
    if (!volume_ids.insert(volume->volume_id()).second ||
        member.snapshot_name().empty() != job.volumes(0).snapshot_name().empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "name each volume once, and either all or none of them with a snapshot");
    }
    const auto snapshot =
        std::ranges::find_if(volume->snapshots(), [&](const proto::SnapshotRecord& record) {
          return !record.is_hidden() && record.info().name() == member.snapshot_name() &&
                 (member.snapshot_id() == 0 ||
                  member.snapshot_id() == get_snapshot_id(record.layers()));
        });
    const bool has_snapshot = snapshot != volume->snapshots().end();
    if (!member.snapshot_name().empty() && !has_snapshot) {
      return make_error(ErrorCode::kNotFound, "volume '{}' has no snapshot {}", volume->name(),
                        quote_text(member.snapshot_name()));
    }
    member.set_snapshot_id(has_snapshot ? get_snapshot_id(snapshot->layers()) : 0);
    member.set_volume_id(volume->volume_id());
  }
  return {};
}

/// The worker grows the volume to the size of the backup.
Result<void> create_restored_volume(ChangeDraft& draft, proto::BackupJob& job) {
  proto::CreateVolumeRequest request;
  request.set_name(job.volumes(0).name());
  request.set_size_bytes(kBlockBytes);
  request.set_known_sequence(draft.get_next_sequence());
  request.set_importer(get_restore_holder(job.job_id()));
  return add_volume(draft, request).map([&](const proto::VolumeInfo& volume) {
    job.mutable_volumes(0)->set_volume_id(volume.volume_id());
  });
}

void log_submission(ChangeDraft& draft, const proto::BackupJob& job) {
  static constexpr std::array kActions{"backup.create", "backup.restore", "backup.verify",
                                       "backup.delete"};
  const std::string detail =
      fmt::format("job {}, target {}{}", format_job_id(job.job_id()), job.target_name(),
                  job.backup_id().empty() ? "" : ", backup " + quote_text(job.backup_id()));
  if (job.volumes().empty()) {
    draft.log_action({kActions.at(job.kind()), "target " + job.target_name(), detail});
  }
  for (const proto::BackupJobVolume& volume : job.volumes()) {
    draft.log_action({kActions.at(job.kind()), volume.name(), detail, volume.volume_id()});
  }
}

/// A recovery from outdated state takes the volume from the job, because a guest may have used it.
Result<void> check_restorable(const proto::VolumeRecord& volume, const proto::BackupJob& job) {
  if (volume.importer() != get_restore_holder(job.job_id())) {
    return make_error(ErrorCode::kFailedPrecondition, "volume '{}' no longer belongs to the job",
                      volume.name());
  }
  return check_detached(volume);
}

void finish_restore(ChangeDraft& draft, LeaseTable& volume_leases, proto::BackupJob& job) {
  Result<proto::VolumeRecord> volume =
      load_volume(draft, job.volumes(0).name(), job.volumes(0).volume_id());
  const Result<void> validity =
      volume.and_then([&](const auto& record) { return check_restorable(record, job); });
  if (!validity) {
    if (job.outcome().error_code() == 0) {
      set_job_error(job, validity.error());
    }
  } else if (job.outcome().error_code() == 0) {
    // The volume may have been renamed since the submission.
    job.mutable_volumes(0)->set_name(volume->name());
    volume->clear_importer();
    record_command(draft, *volume, 0);
    draft.put_volume(std::move(*volume));
  } else {
    erase_volume(draft, volume_leases, std::move(*volume), "volume.delete");
  }
}

void erase_oldest_finished_job(ChangeDraft& draft) {
  std::vector<const proto::BackupJob*> jobs = read_backup_catalog(draft).jobs;
  std::erase_if(jobs, [](const proto::BackupJob* job) { return !is_finished(*job); });
  if (jobs.size() >= kMaxFinishedJobCount) {
    erase_backup_job(draft,
                     (*std::ranges::min_element(jobs, {}, &proto::BackupJob::due_time))->job_id());
  }
}

}  // namespace

Result<proto::BackupJob> queue_backup_job(ChangeDraft& draft, const proto::BackupJob& request,
                                          std::uint64_t now, std::uint64_t due_time) {
  if (const Result<void> validity = validate_job(request).and_then(
          [&] { return check_target_exists(draft, request.target_name()); });
      !validity) {
    return forward_error(validity);
  }
  const bool is_restore = request.kind() == proto::BACKUP_JOB_RESTORE;
  const proto::VolumeRecord* destination =
      is_restore ? draft.find_volume(request.volumes(0).name()) : nullptr;
  std::size_t unfinished_count = 0;
  for (const proto::BackupJob* job : read_backup_catalog(draft).jobs) {
    if (is_finished(*job)) {
      continue;
    }
    if (destination != nullptr && job->kind() == request.kind() &&
        job->target_name() == request.target_name() && job->backup_id() == request.backup_id() &&
        job->volumes(0).volume_id() == destination->volume_id()) {
      return *job;
    }
    ++unfinished_count;
  }
  if (unfinished_count >= kMaxUnfinishedJobCount) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} backup jobs are unfinished, which is the limit; add workers",
                      unfinished_count);
  }
  proto::BackupJob job = request;
  job.set_state(proto::BACKUP_JOB_QUEUED);
  job.set_submit_time(now);
  job.set_due_time(due_time);
  return (is_restore ? create_restored_volume(draft, job) : resolve_volumes(draft, job)).map([&] {
    log_submission(draft, job);
    put_backup_job(draft, job);
    return job;
  });
}

proto::BackupJob finish_backup_job(ChangeDraft& draft, LeaseTable& volume_leases,
                                   proto::BackupJob job, std::uint64_t now) {
  if (job.outcome().error_code() != 0) {
    detach_job_volumes(draft, volume_leases, job);
  }
  if (job.kind() == proto::BACKUP_JOB_RESTORE) {
    finish_restore(draft, volume_leases, job);
  }
  job.set_state(job.outcome().error_code() == 0 ? proto::BACKUP_JOB_SUCCEEDED
                                                : proto::BACKUP_JOB_FAILED);
  job.set_due_time(now);
  if (job.kind() == proto::BACKUP_JOB_CREATE) {
    record_backup_job(draft, job, now);
  }
  record_lost_backup(draft, job, now);
  if (job.policy_name().empty()) {
    erase_oldest_finished_job(draft);
    put_backup_job(draft, job);
  } else {
    erase_backup_job(draft, job.job_id());
  }
  return job;
}

void set_job_error(proto::BackupJob& job, const Error& error) {
  job.mutable_outcome()->set_error_code(static_cast<std::uint32_t>(error.code));
  job.mutable_outcome()->set_error_message(error.message);
}

}  // namespace kobalt
