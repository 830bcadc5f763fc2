#include "admin/backup/backup_creation.h"

#include <algorithm>

#include "admin/backup/snapshot_uploader.h"
#include "admin/snapshot_groups.h"
#include "admin/snapshots.h"
#include "backup/backup_lifecycle.h"

namespace kobalt {
namespace {

VolumeReference get_reference(const proto::BackupJobVolume& volume) {
  return {volume.name(), volume.volume_id()};
}

bool takes_snapshots(const proto::BackupJob& job) { return job.volumes(0).snapshot_name().empty(); }

std::string get_own_snapshot_name(const proto::BackupJob& job) {
  return get_backup_snapshot_prefix(job.target_name()) + format_job_id(job.job_id());
}

Result<void> take_snapshot(BackupAttempt& attempt) {
  const VolumeReference volume = get_reference(attempt.get_job().volumes(0));
  return attempt.use_access("", [&](VolumeAccess& access) {
    const Result<VolumeReference> created =
        create_snapshot(access, volume.select_snapshot(get_own_snapshot_name(attempt.get_job())));
    return get_error_code(created) == ErrorCode::kAlreadyExists ? wait_for_snapshots(access, volume)
                                                                : created.map(kIgnoreReply);
  });
}

Result<void> take_snapshot_group(Session& session, const proto::BackupJob& job) {
  std::vector<std::string> names;
  for (const proto::BackupJobVolume& member : job.volumes()) {
    const Result<proto::VolumeInfo> volume = session.fetch_volume(get_reference(member));
    if (!volume) {
      return forward_error(volume);
    }
    names.push_back(volume->name() + "@" + get_own_snapshot_name(job));
  }
  return create_snapshots(session, names, /*may_exist=*/true);
}

/// Unlinks the backups of the job's policy beyond its limit, and frees the space of these and of
/// any that another job could not free.
Result<void> apply_retention(const Repository& repository, const proto::BackupJob& job,
                             std::uint64_t family) {
  const Result<BackupListing> listing = repository.list_records(family);
  if (!listing) {
    return forward_error(listing);
  }
  std::vector<BackupId> policy_ids;
  Result<void> result;
  if (!job.policy_name().empty() && listing->size() > job.keep_count()) {
    result = visit_backups(repository, *listing, [&](const Result<StoredBackup>& backup) {
      if (backup && backup->manifest.policy_name() == job.policy_name()) {
        policy_ids.push_back(backup->id);
      }
    });
  }
  policy_ids.resize(policy_ids.size() - std::min<std::size_t>(policy_ids.size(), job.keep_count()));
  for (const BackupId id : policy_ids) {
    result = result.and_then([&] { return unlink_backup(repository, id); });
  }
  if (policy_ids.empty() &&
      std::ranges::all_of(*listing, [](const auto& entry) { return entry.second.has_begin; })) {
    return result;
  }
  return result.and_then([&] { return collect_garbage(repository, family).map(kIgnoreReply); });
}

Result<void> back_up_volume(BackupAttempt& attempt, VolumeAccess& access,
                            const Repository& repository, const proto::BackupJobVolume& member,
                            proto::BackupJobOutcome& outcome) {
  const proto::BackupJob& job = attempt.get_job();
  const std::string snapshot_name =
      takes_snapshots(job) ? get_own_snapshot_name(job) : member.snapshot_name();
  SnapshotUploader uploader(attempt, access, repository);
  const Result<StoredBackup> backup = uploader.store_backup(get_reference(member), snapshot_name);
  if (!backup) {
    return forward_error(backup);
  }
  proto::CreatedBackup& created = *outcome.add_backups();
  created.set_backup_id(backup->id.format_text());
  created.set_uploaded_bytes(backup->manifest.uploaded_bytes() + uploader.get_template_bytes());
  created.set_snapshot_time(backup->manifest.unix_seconds() * 1000);

  Session& session = attempt.get_session();
  const Result<void> replaced =
      takes_snapshots(job)
          ? delete_backup_snapshots(session, get_reference(member),
                                    get_backup_snapshot_prefix(job.target_name()), snapshot_name)
          : Result<void>();
  const Result<void> retained =
      attempt.run_blocking([&] { return apply_retention(repository, job, backup->id.family); });
  return session.warn_after_commit("Backup " + created.backup_id(), replaced ? retained : replaced);
}

Result<void> remove_pending_backups(const Repository& repository, std::uint64_t family) {
  return repository.list_records(family).and_then([&](const BackupListing& listing) {
    return abort_pending_backups(repository, listing).and_then([&] {
      return collect_garbage(repository, family).map(kIgnoreReply);
    });
  });
}

}  // namespace

Result<void> run_backup_creation(BackupAttempt& attempt, proto::BackupJobOutcome& outcome) {
  const proto::BackupJob& job = attempt.get_job();
  const Result<Repository> repository = attempt.open_repository();
  Result<void> result = repository.map(kIgnoreReply);
  if (result && takes_snapshots(job)) {
    result = job.volumes_size() == 1 ? take_snapshot(attempt)
                                     : take_snapshot_group(attempt.get_session(), job);
  }
  for (const proto::BackupJobVolume& member : job.volumes()) {
    result = result.and_then([&] {
      return attempt.use_access("", [&](VolumeAccess& access) {
        return back_up_volume(attempt, access, *repository, member, outcome);
      });
    });
  }
  return result;
}

void clean_up_backup_creation(BackupAttempt& attempt, const proto::BackupJobOutcome& outcome) {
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
  if (attempt.get_data_bytes() == 0 && job.attempt() == 1) {
    return;
  }
  std::ignore = attempt.open_repository().and_then([&](const Repository& repository) {
    const std::uint64_t family = repository.derive_family(
        session.get_config().cluster_id, job.volumes(outcome.backups_size()).volume_id());
    return attempt.run_blocking([&] { return remove_pending_backups(repository, family); });
  });
}

}  // namespace kobalt
