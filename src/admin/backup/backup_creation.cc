#include "admin/backup/backup_creation.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <set>

#include "admin/backup/backup_expiry.h"
#include "admin/backup/snapshot_uploader.h"
#include "admin/snapshot_groups.h"
#include "admin/snapshots.h"
#include "backup/backup_bridge.h"
#include "backup/backup_lifecycle.h"
#include "backup/task_pipeline.h"
#include "base/utf8.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

/// How far a worker's clock may be behind the leader's, if a cleanup is to find its templates.
constexpr std::uint64_t kMaxClockOffsetMilliseconds = 3'600'000;

VolumeReference get_reference(const proto::BackupJobVolume& volume) {
  return {volume.name(), volume.volume_id()};
}

bool takes_snapshots(const proto::BackupJob& job) { return job.volumes(0).snapshot_name().empty(); }

std::string get_own_snapshot_name(const proto::BackupJob& job) {
  return get_backup_snapshot_prefix(job.target_name()) + format_job_id(job.job_id());
}

/// This job has the volume's lock, so the worker of a job that holds the volume has stopped.
Result<void> detach_earlier_job(Session& session, const VolumeReference& reference) {
  return session.fetch_volume(reference).and_then([&](const proto::VolumeInfo& volume) {
    if (!volume.holder().starts_with(kSnapshotHolderPrefix)) {
      return Result<void>();
    }
    proto::DetachVolumeRequest request;
    request.set_volume_id(volume.volume_id());
    request.set_generation(volume.generation());
    return session.call_monitor(kDetachVolume, request).map(kIgnoreReply);
  });
}

Result<void> take_snapshot(BackupAttempt& attempt) {
  const VolumeReference volume = get_reference(attempt.get_job().volumes(0));
  return attempt.use_access(get_snapshot_holder(attempt.get_job()), [&](VolumeAccess& access) {
    const Result<VolumeReference> created =
        create_snapshot(access, volume.select_snapshot(get_own_snapshot_name(attempt.get_job())));
    return get_error_code(created) == ErrorCode::kAlreadyExists ? wait_for_snapshots(access, volume)
                                                                : created.map(kIgnoreReply);
  });
}

Result<void> take_snapshot_group(BackupAttempt& attempt) {
  Session& session = attempt.get_session();
  const proto::BackupJob& job = attempt.get_job();
  std::vector<VolumeReference> snapshots;
  for (const proto::BackupJobVolume& member : job.volumes()) {
    // A leader of release 0.3.0 selects the volumes by their present names.
    const Result<proto::VolumeInfo> volume = session.fetch_volume(get_reference(member));
    if (!volume) {
      return forward_error(volume);
    }
    snapshots.push_back(
        VolumeReference::from_volume(*volume).select_snapshot(get_own_snapshot_name(job)));
  }
  return create_grouped_snapshots(session, std::move(snapshots), /*may_exist=*/true)
      .and_then([&](const std::vector<VolumeReference>& volumes) {
        return attempt.use_access(get_snapshot_holder(job), [&](VolumeAccess& access) {
          return wait_for_grouped_snapshots(access, volumes);
        });
      });
}

Result<void> take_snapshots(BackupAttempt& attempt) {
  const proto::BackupJob& job = attempt.get_job();
  Result<void> result;
  for (const proto::BackupJobVolume& member : job.volumes()) {
    result = result.and_then(
        [&] { return detach_earlier_job(attempt.get_session(), get_reference(member)); });
  }
  return result.and_then([&] {
    return job.volumes_size() == 1 ? take_snapshot(attempt) : take_snapshot_group(attempt);
  });
}

Result<void> back_up_volume(BackupAttempt& attempt, VolumeAccess& access,
                            const Repository& repository, const proto::BackupJobVolume& member,
                            proto::BackupJobOutcome& outcome) {
  const proto::BackupJob& job = attempt.get_job();
  const std::string snapshot_name =
      takes_snapshots(job) ? get_own_snapshot_name(job) : member.snapshot_name();
  SnapshotUploader uploader(attempt, access, repository);
  Result<void> retained;
  const auto store_and_retain = [&] {
    return uploader.store_backup(get_reference(member), snapshot_name, member.snapshot_id())
        .and_then([&](const StoredBackup& stored) -> Result<StoredBackup> {
          retained = job.attempt() > 1 || uploader.has_repeated()
                         ? unlink_duplicates(attempt, repository, stored)
                         : Result<void>();
          retained =
              retained.and_then([&] { return apply_retention(attempt, repository, stored); });
          if (get_error_code(retained) == ErrorCode::kCorrupted) {
            return forward_error(retained);
          }
          return stored;
        });
  };
  Result<StoredBackup> backup = store_and_retain();
  // The retention has read data of the new backup, and found it damaged.
  if (get_error_code(retained) == ErrorCode::kCorrupted) {
    backup = store_and_retain();
  }
  if (!backup) {
    return forward_error(backup);
  }
  proto::CreatedBackup& created = *outcome.add_backups();
  created.set_backup_id(backup->id.format_text());
  created.set_uploaded_bytes(backup->manifest.uploaded_bytes() + uploader.get_template_bytes());
  created.set_snapshot_time(backup->manifest.unix_seconds() * 1000);

  Session& session = attempt.get_session();
  warn_if_altered(session, *backup);
  const Result<void> replaced =
      takes_snapshots(job)
          ? delete_backup_snapshots(session, get_reference(member),
                                    get_backup_snapshot_prefix(job.target_name()), snapshot_name)
          : Result<void>();
  if (!retained && !job.policy_name().empty()) {
    created.set_retention_error(
        replace_invalid_utf8("cannot delete the expired backups: " + retained.error().message));
  }
  return session.warn_after_commit("Backup " + created.backup_id(), replaced ? retained : replaced);
}

Result<void> remove_pending_backups(const Repository& repository, std::uint64_t family) {
  return repository.list_records(family).and_then([&](const BackupListing& listing) {
    return abort_pending_backups(repository, listing).and_then([&] {
      return collect_garbage(repository, family).map(kIgnoreReply);
    });
  });
}

/// Unlinks the backups that any attempt of the job has stored in `family`, except for `kept_id`.
Result<void> unlink_job_backups(const Repository& repository, const proto::BackupJob& job,
                                std::uint64_t family, const std::string& kept_id) {
  std::vector<StoredBackup> backups;
  Result<void> result = repository.list_records(family).and_then([&](const BackupListing& listing) {
    return visit_backups(repository, listing, [&](Result<StoredBackup> backup) {
      if (backup && backup->manifest.job_id() == job.job_id() && !backup->manifest.is_template() &&
          backup->id.format_text() != kept_id) {
        backups.push_back(std::move(*backup));
      }
    });
  });
  for (const StoredBackup& backup : std::views::reverse(backups)) {
    // Without it, the next backup is merely larger.
    std::ignore = write_bridge(repository, backup);
    result = result.and_then([&] { return unlink_backup(repository, backup.id); });
  }
  return result;
}

/// Leaves only the backups of `outcome` listed under the job's id.
Result<void> unlink_group_backups(BackupAttempt& attempt, const Repository& repository,
                                  const proto::BackupJobOutcome& outcome) {
  const proto::BackupJob& job = attempt.get_job();
  const std::uint64_t cluster_id = attempt.get_session().get_config().cluster_id;
  std::vector<int> indexes(job.volumes_size());
  std::iota(indexes.begin(), indexes.end(), 0);
  const auto unlink_member = [&](int index) {
    const std::uint64_t family =
        repository.derive_family(cluster_id, job.volumes(index).volume_id());
    const std::string kept_id = outcome.backups().empty() ? "" : outcome.backups(index).backup_id();
    return unlink_job_backups(repository, job, family, kept_id).map([] { return true; });
  };
  return attempt.run_blocking([&] {
    return process_in_parallel(indexes, unlink_member,
                               [](bool /*is_unlinked*/) { return Result<void>(); });
  });
}

/// Deletes the pending and the unused templates of earlier attempts.
void release_earlier_templates(BackupAttempt& attempt, const Repository& repository) {
  const proto::BackupJob& job = attempt.get_job();
  Session& session = attempt.get_session();
  std::set<std::optional<std::uint64_t>> families;
  for (const proto::BackupJobVolume& member : job.volumes()) {
    const Result<proto::VolumeInfo> volume = session.fetch_volume(get_reference(member));
    // The origins of a deleted volume are unknown, so the whole target is searched.
    if (!volume) {
      families = {std::nullopt};
      break;
    }
    for (const proto::Origin& origin : volume->origins()) {
      families.insert(
          repository.derive_family(session.get_config().cluster_id, origin.volume_id()));
    }
  }
  const std::uint64_t min_start_time =
      job.submit_time() - std::min(job.submit_time(), kMaxClockOffsetMilliseconds);
  for (const std::optional<std::uint64_t>& family : families) {
    std::ignore = attempt.run_blocking([&] {
      return repository.list_records(family).and_then([&](BackupListing listing) {
        return release_job_templates(repository, std::move(listing), job.job_id(), min_start_time);
      });
    });
  }
}

/// Releases the job's templates that no backup has come to use. Then removes the pending backups of
/// the locked origins, and of `volume_ids`.
void remove_unused_objects(BackupAttempt& attempt, const Repository& repository,
                           std::set<VolumeId> volume_ids) {
  for (const BackupId id : attempt.get_template_ids()) {
    std::ignore = attempt.run_blocking([&] { return release_template(repository, id); });
  }
  if (attempt.get_job().attempt() > 1) {
    release_earlier_templates(attempt, repository);
  }
  volume_ids.insert(attempt.get_locked_origin_ids().begin(), attempt.get_locked_origin_ids().end());
  for (const VolumeId volume_id : volume_ids) {
    const std::uint64_t family =
        repository.derive_family(attempt.get_session().get_config().cluster_id, volume_id);
    std::ignore = attempt.run_blocking([&] { return remove_pending_backups(repository, family); });
  }
}

}  // namespace

Result<void> run_backup_creation(BackupAttempt& attempt, proto::BackupJobOutcome& outcome) {
  const proto::BackupJob& job = attempt.get_job();
  const Result<Repository> repository = attempt.open_repository();
  Result<void> result = repository.map(kIgnoreReply);
  if (result && takes_snapshots(job)) {
    result = take_snapshots(attempt);
  }
  for (const proto::BackupJobVolume& member : job.volumes()) {
    const auto store_member = [&] {
      return attempt.use_access("", [&](VolumeAccess& access) {
        return back_up_volume(attempt, access, *repository, member, outcome);
      });
    };
    // The leader lets a clone's job store a template beside a job of several volumes.
    result = result.and_then([&] {
      return job.volumes_size() == 1 ? store_member()
                                     : attempt.use_origin_lock(member.volume_id(), store_member);
    });
  }
  if (result) {
    remove_unused_objects(attempt, *repository, {});
  }
  // An earlier attempt may have stored snapshots that another job has deleted since.
  if (result && job.volumes_size() > 1 && job.attempt() > 1) {
    const Result<void> unlinked = attempt.begin_cleanup().and_then(
        [&] { return unlink_group_backups(attempt, *repository, outcome); });
    return attempt.get_session().warn_after_commit("The backup", unlinked);
  }
  return result;
}

void clean_up_backup_creation(BackupAttempt& attempt, proto::BackupJobOutcome& outcome) {
  const bool is_cancelled = !attempt.check_cancellation();
  if (!attempt.begin_cleanup()) {
    return;
  }
  // The volume's next backup repeats each step that fails here.
  const proto::BackupJob& job = attempt.get_job();
  Session& session = attempt.get_session();
  for (int index = outcome.backups_size(); index < job.volumes_size(); ++index) {
    std::ignore = delete_backup_snapshots(session, get_reference(job.volumes(index)),
                                          get_own_snapshot_name(job));
  }
  if (attempt.get_data_bytes() == 0 && job.attempt() == 1 && outcome.backups().empty() &&
      attempt.get_template_ids().empty() && !(is_cancelled && attempt.has_target_responded())) {
    return;
  }
  const Result<Repository> repository = attempt.open_repository();
  if (!repository) {
    return;
  }
  // A policy's job may have deleted older backups in favor of its own.
  if ((job.volumes_size() > 1 || (is_cancelled && job.policy_name().empty())) &&
      unlink_group_backups(attempt, *repository, {})) {
    outcome.clear_backups();
  }
  std::set<VolumeId> volume_ids;
  for (const proto::BackupJobVolume& member : job.volumes()) {
    if (job.volumes_size() == 1 || attempt.lock_origin(member.volume_id())) {
      volume_ids.insert(member.volume_id());
    }
  }
  remove_unused_objects(attempt, *repository, std::move(volume_ids));
}

}  // namespace kobalt
