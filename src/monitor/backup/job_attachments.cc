#include "monitor/backup/job_attachments.h"

#include "base/layers.h"
#include "monitor/catalog/sharing.h"

namespace kobalt {
namespace {

/// Unlike detach_volume, it keeps `command_sequence`, with which the present command would
/// conflict.
void detach_job(ChangeDraft& draft, LeaseTable& leases, proto::VolumeRecord volume) {
  leases.release_lease(volume);
  volume.set_is_attached(false);
  remove_holder(draft, volume);
  draft.put_volume(std::move(volume));
  // validate_command refuses a step that deletes a volume with a holder.
  draft.begin_command();
}

}  // namespace

void displace_backup_job(ChangeDraft& draft, LeaseTable& leases, const std::string& volume_name,
                         VolumeId volume_id) {
  const proto::VolumeRecord* volume =
      volume_id == 0 ? draft.find_volume(volume_name.substr(0, volume_name.find('@')))
                     : draft.find_volume(volume_id);
  if (volume != nullptr && volume->holder().starts_with(kSnapshotHolderPrefix) &&
      volume->is_attached() && !volume->is_shareable()) {
    detach_job(draft, leases, *volume);
  }
}

void displace_backup_job(ChangeDraft& draft, LeaseTable& leases,
                         const proto::AttachVolumeRequest& request) {
  if (request.mode() == proto::ATTACH_EXCLUSIVE && !is_snapshot_name(request.name()) &&
      request.snapshot_id() == 0 && request.since_snapshot().empty() &&
      !request.holder().starts_with(kSnapshotHolderPrefix)) {
    displace_backup_job(draft, leases, request.name(), request.volume_id());
  }
}

void detach_job_volumes(ChangeDraft& draft, LeaseTable& leases, const proto::BackupJob& job) {
  for (const proto::BackupJobVolume& member : job.volumes()) {
    const proto::VolumeRecord* volume = draft.find_volume(member.volume_id());
    if (volume != nullptr && (volume->holder() == get_snapshot_holder(job) ||
                              volume->holder() == get_restore_holder(job.job_id()))) {
      detach_job(draft, leases, *volume);
    }
  }
}

}  // namespace kobalt
