#include "monitor/catalog/rename.h"

#include <algorithm>

#include "monitor/catalog/volume_record.h"

namespace kobalt {
namespace {

Result<void> validate_rename(const ChangeDraft& draft, const std::string& new_name) {
  if (draft.find_volume(new_name) != nullptr) {
    return make_error(ErrorCode::kAlreadyExists, "volume '{}' already exists; choose another name",
                      new_name);
  }
  return {};
}

/// Updates the name by which the clones of `parent` show their origin.
void rename_origins(ChangeDraft& draft, const proto::VolumeRecord& parent) {
  if (std::ranges::none_of(parent.snapshots(), [](const proto::SnapshotRecord& snapshot) {
        return snapshot.info().clone_count() > 0;
      })) {
    return;
  }
  for (const auto& [volume_id, committed] : draft.get_state().get_volumes()) {
    const auto& origins = committed.origins();
    if (std::ranges::count(origins, parent.volume_id(), &proto::Origin::volume_id) == 0 ||
        draft.find_volume(volume_id) == nullptr) {
      continue;
    }
    proto::VolumeRecord clone = *draft.find_volume(volume_id);
    for (proto::Origin& origin : *clone.mutable_origins()) {
      if (origin.volume_id() == parent.volume_id()) {
        origin.mutable_name()->replace(0, origin.name().find('@'), parent.name());
      }
    }
    draft.put_volume(clone);
  }
}

}  // namespace

void change_name(ChangeDraft& draft, proto::VolumeRecord& volume, const std::string& name) {
  volume.set_name(name);
  rename_origins(draft, volume);
}

Result<proto::VolumeInfo> rename_volume(ChangeDraft& draft,
                                        const proto::RenameVolumeRequest& request) {
  const auto apply_name = [&](proto::VolumeRecord& volume) {
    return validate_rename(draft, request.new_name()).map([&] {
      change_name(draft, volume, request.new_name());
    });
  };
  return validate_name(request.new_name()).and_then([&] {
    return update_volume(
        draft, VolumeCommand::from_request(request, "volume.rename", "to " + request.new_name()),
        apply_name);
  });
}

}  // namespace kobalt
