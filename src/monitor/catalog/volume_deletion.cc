#include "monitor/catalog/volume_deletion.h"

#include <algorithm>
#include <regex>

#include "monitor/catalog/hidden_origins.h"
#include "monitor/catalog/snapshots.h"
#include "protocol/messages/backup_methods.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

constexpr int kMaxReleasesPerBatch = 256;

void remove_unused_snapshots(ChangeDraft& draft, proto::VolumeRecord& volume) {
  for (int index = volume.snapshots_size() - 1; index >= 0; --index) {
    const proto::SnapshotRecord& snapshot = volume.snapshots(index);
    if (snapshot.is_hidden() && snapshot.info().clone_count() == 0) {
      draft.log_action({"snapshot.release",
                        volume.name() + "@" + snapshot.info().name(),
                        {},
                        volume.volume_id()});
      remove_snapshot(draft, volume, index);
    }
  }
}

/// Returns whether a backup job or a clone of the volume has taken the snapshot. That of a job has
/// the prefix, 8 hexadecimal digits for the target, '-' and 16 for the job.
bool is_internal_snapshot_name(const std::string& name) {
  static const std::regex kPattern(fmt::format("({}[0-9a-f]{{8}}|{})-[0-9a-f]{{16}}",
                                               kBackupSnapshotPrefix, kCloneSnapshotPrefix));
  return std::regex_match(name, kPattern);
}

bool prevents_deletion(const proto::SnapshotRecord& snapshot, bool is_deferred) {
  const bool is_internal =
      snapshot.is_import_base() || is_internal_snapshot_name(snapshot.info().name());
  const bool is_needed = !is_internal || !snapshot.attachments().empty();
  return !snapshot.is_hidden() && (snapshot.info().clone_count() > 0 ? !is_deferred : is_needed);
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

Result<void> erase_or_hide_volume(ChangeDraft& draft, LeaseTable& leases,
                                  proto::VolumeRecord volume, std::string action) {
  if (count_clones(volume) > 0) {
    return hide_volume(draft, leases, std::move(volume), std::move(action));
  }
  return check_ungrouped(volume).map(
      [&] { erase_volume(draft, leases, std::move(volume), std::move(action)); });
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
  if (std::ranges::any_of(volume->snapshots(), [&](const proto::SnapshotRecord& snapshot) {
        return prevents_deletion(snapshot, request.is_deferred());
      })) {
    return make_error(ErrorCode::kInUse,
                      "volume '{0}' has snapshots; see `kobalt snapshot list {0}` and delete them "
                      "first, or use `kobalt volume trash {0}`",
                      volume->name());
  }
  return erase_or_hide_volume(draft, leases, std::move(*volume), "volume.delete").map([&] {
    draft.add_command(request.request_token());
    return proto::Empty();
  });
}

void release_hidden_origins(ChangeDraft& draft, LeaseTable& leases) {
  int release_count = 0;
  for (const VolumeId volume_id : draft.get_state().get_catalog_totals().unused_origin_ids) {
    const proto::VolumeRecord* found = draft.find_volume(volume_id);
    // A later archive may have another clone of an unverified volume.
    if (found == nullptr || !has_unused_origin(*found) || is_unverified(*found) ||
        found->has_snapshot_group()) {
      continue;
    }
    proto::VolumeRecord volume = *found;
    if (volume.trash().is_hidden() && count_clones(volume) == 0) {
      erase_volume(draft, leases, std::move(volume), "volume.release");
    } else {
      remove_unused_snapshots(draft, volume);
      draft.put_volume(std::move(volume));
    }
    if (++release_count == kMaxReleasesPerBatch) {
      break;
    }
  }
}

}  // namespace kobalt
