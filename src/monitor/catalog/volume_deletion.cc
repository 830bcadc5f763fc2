#include "monitor/catalog/volume_deletion.h"

#include <algorithm>
#include <regex>

#include "monitor/catalog/snapshots.h"
#include "protocol/messages/backup_methods.h"

namespace kobalt {
namespace {

/// A job's snapshot has the prefix, 8 hexadecimal digits for the target, '-' and 16 for the job.
bool is_backup_snapshot_name(const std::string& name) {
  static const std::regex kPattern(std::string(kBackupSnapshotPrefix) + "[0-9a-f]{8}-[0-9a-f]{16}");
  return std::regex_match(name, kPattern);
}

}  // namespace

void put_tombstone(ChangeDraft& draft, VolumeId volume_id) {
  proto::VolumeRecord tombstone;
  tombstone.set_volume_id(volume_id);
  tombstone.set_is_deleted(true);
  tombstone.set_revision(draft.allocate_revision());
  draft.put_volume(tombstone);
}

void erase_volume(ChangeDraft& draft, LeaseTable& leases, proto::VolumeRecord volume,
                  std::string action) {
  KOBALT_CHECK(volume.holder().empty() && count_clones(volume) == 0);
  draft.log_action({std::move(action), volume.name(), {}, volume.volume_id()});
  volume.clear_snapshots();
  volume.set_uses_origins(false);
  release_unused_origins(draft, volume);
  put_tombstone(draft, volume.volume_id());
  leases.erase_volume(volume.volume_id());
}

Result<proto::Empty> delete_volume(ChangeDraft& draft, LeaseTable& leases,
                                   const proto::DeleteVolumeRequest& request) {
  // Checked first, so that a repetition cannot delete a new volume of the same name.
  if (draft.has_command(request.request_token())) {
    return {};
  }
  Result<proto::VolumeRecord> volume = load_volume(draft, request.name(), request.volume_id());
  const Result<void> validity = volume.and_then(check_detached).and_then([&] {
    return check_not_superseded(draft, *volume, request.known_sequence());
  });
  if (!validity) {
    return forward_error(validity);
  }
  if (std::ranges::any_of(volume->snapshots(), [](const proto::SnapshotRecord& snapshot) {
        return !is_backup_snapshot_name(snapshot.info().name()) ||
               snapshot.info().clone_count() > 0;
      })) {
    return make_error(ErrorCode::kInUse,
                      "volume '{0}' has snapshots; see `kobalt snapshot list {0}` and delete them "
                      "first, or use `kobalt volume trash {0}`",
                      volume->name());
  }
  draft.add_command(request.request_token());
  erase_volume(draft, leases, std::move(*volume), "volume.delete");
  return {};
}

}  // namespace kobalt
