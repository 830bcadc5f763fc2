#include "monitor/catalog/trash.h"

#include <algorithm>

#include "base/units.h"
#include "monitor/catalog/catalog.h"
#include "monitor/catalog/rename.h"
#include "monitor/catalog/snapshots.h"
#include "monitor/catalog/volume_deletion.h"

namespace kobalt {
namespace {

constexpr std::chrono::milliseconds kMaxRetention = std::chrono::days(3650);
constexpr Duration kClockSaveInterval = std::chrono::seconds(30);
constexpr int kMaxPurgesPerBatch = 256;

Result<proto::VolumeRecord> load_trashed_volume(const ChangeDraft& draft,
                                                const proto::TrashRequest& request) {
  const proto::VolumeRecord* volume = draft.find_volume(request.volume_id());
  if (volume == nullptr || !volume->has_trash() || volume->trash().is_hidden()) {
    return make_error(ErrorCode::kNotFound,
                      "volume {} with volume_id={} is not in the trash; see `kobalt log`",
                      quote_text(request.name()), request.volume_id());
  }
  return check_not_superseded(draft, *volume, request.known_sequence()).map([&] {
    return *volume;
  });
}

/// Returns the reply to a repeated request. A later command may have purged the volume.
proto::VolumeInfo describe_repetition(const ChangeDraft& draft,
                                      const proto::TrashRequest& request) {
  if (const proto::VolumeRecord* volume = draft.find_volume(request.volume_id());
      volume != nullptr && !volume->trash().is_hidden()) {
    return describe_volume(draft, *volume);
  }
  proto::VolumeInfo info;
  info.set_volume_id(request.volume_id());
  info.set_name(request.name());
  return info;
}

}  // namespace

Result<proto::VolumeInfo> trash_volume(ChangeDraft& draft, const proto::TrashRequest& request,
                                       Duration trash_time) {
  if (draft.has_command(request.request_token())) {
    return describe_repetition(draft, request);
  }
  if (std::cmp_greater(request.retention_milliseconds(), kMaxRetention.count())) {
    return make_error(ErrorCode::kInvalidArgument, "the retention must be at most {}",
                      format_duration(kMaxRetention));
  }
  const std::chrono::milliseconds retention(request.retention_milliseconds());
  const auto move_to_trash = [&](proto::VolumeRecord& volume) {
    return check_detached(volume).and_then([&] { return check_ungrouped(volume); }).map([&] {
      proto::TrashInfo& trash = *volume.mutable_trash();
      trash.set_unix_milliseconds(draft.get_author().unix_milliseconds);
      trash.set_retention_milliseconds(retention.count());
      trash.set_sequence(draft.get_next_sequence());
      volume.set_trash_expiry_nanoseconds((trash_time + retention).count());
      draft.set_trash_time(trash_time);
    });
  };
  return update_volume(
      draft,
      VolumeCommand::from_request(request, "volume.trash", "for " + format_duration(retention)),
      move_to_trash);
}

Result<proto::VolumeInfo> restore_volume(ChangeDraft& draft, const proto::TrashRequest& request) {
  if (draft.has_command(request.request_token())) {
    return describe_repetition(draft, request);
  }
  Result<proto::VolumeRecord> volume = load_trashed_volume(draft, request);
  if (!volume) {
    return forward_error(volume);
  }
  const std::string name = request.new_name().empty() ? volume->name() : request.new_name();
  if (draft.find_volume(name) != nullptr) {
    return make_error(ErrorCode::kAlreadyExists,
                      "volume '{}' already exists; choose another name with --as", name);
  }
  return validate_name(name).map([&] {
    const bool is_renamed = name != volume->name();
    draft.log_action(
        {"volume.restore", volume->name(), is_renamed ? "as " + name : "", volume->volume_id()});
    volume->clear_trash();
    volume->clear_trash_expiry_nanoseconds();
    if (is_renamed) {
      change_name(draft, *volume, name);
    }
    record_command(draft, *volume, request.request_token());
    draft.put_volume(*volume);
    return describe_volume(draft, *volume);
  });
}

Result<proto::Empty> purge_volume(ChangeDraft& draft, LeaseTable& leases,
                                  const proto::TrashRequest& request) {
  if (draft.has_command(request.request_token())) {
    return {};
  }
  Result<proto::VolumeRecord> volume = load_trashed_volume(draft, request);
  if (!volume) {
    return forward_error(volume);
  }
  if (std::ranges::any_of(volume->snapshots(), [](const proto::SnapshotRecord& snapshot) {
        return !snapshot.is_hidden() && snapshot.info().clone_count() > 0;
      })) {
    return make_error(ErrorCode::kInUse,
                      "volume '{}' is the origin of {} clone(s), which may be in the trash too; "
                      "flatten or delete them first",
                      volume->name(), count_clones(*volume));
  }
  return erase_or_hide_volume(draft, leases, std::move(*volume), "volume.purge").map([&] {
    draft.add_command(request.request_token());
    return proto::Empty();
  });
}

proto::ListVolumesReply list_trash(const ClusterState& state,
                                   const proto::ListTrashRequest& request) {
  using Key = ClusterState::TrashKey;
  const auto& trash = state.get_trash();
  const ChangeDraft draft(state);
  proto::ListVolumesReply reply;
  std::size_t size_bytes = 0;
  for (auto key = trash.upper_bound(std::max(
           Key{request.name(), 0}, Key{request.start_after(), request.start_after_volume_id()}));
       key != trash.end() && (request.name().empty() || key->first == request.name()); ++key) {
    const proto::VolumeRecord& record = state.get_volumes().at(key->second);
    if (record.trash().is_hidden() && !request.includes_hidden()) {
      continue;
    }
    if (reply.volumes_size() == kMaxListedVolumes || size_bytes >= kMaxListedBytes) {
      reply.set_has_more(true);
      break;
    }
    proto::VolumeInfo& volume = *reply.add_volumes() = describe_volume(draft, record);
    size_bytes += volume.ByteSizeLong();
  }
  return reply;
}

void purge_expired_volumes(ChangeDraft& draft, LeaseTable& leases, Duration trash_time) {
  int count = 0;
  for (const auto& [expiry_time, volume_id] : draft.get_state().get_trash_expiries()) {
    if (expiry_time > trash_time || ++count > kMaxPurgesPerBatch) {
      break;
    }
    // The draft may have adopted the volume, or a clone of it, from a later archive.
    if (const proto::VolumeRecord* volume = draft.find_volume(volume_id);
        volume != nullptr && volume->has_trash() && count_clones(*volume) == 0 &&
        Duration(volume->trash_expiry_nanoseconds()) == expiry_time) {
      erase_volume(draft, leases, *volume, "volume.purge");
    }
  }
}

void save_trash_time(ChangeDraft& draft, Duration trash_time) {
  const ClusterState& state = draft.get_state();
  if (!state.get_trash().empty() && trash_time - state.get_trash_time() >= kClockSaveInterval) {
    draft.set_trash_time(trash_time);
  }
}

}  // namespace kobalt
