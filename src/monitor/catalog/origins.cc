#include "monitor/catalog/origins.h"

#include <algorithm>
#include <utility>

#include "protocol/messages/layer_codec.h"

namespace kobalt {

std::string format_hidden_name(const std::string& name, std::uint64_t id) {
  return fmt::format("{}~{}", name, id);
}

void hide_snapshot(proto::SnapshotRecord& snapshot, const std::string& name) {
  KOBALT_CHECK(!snapshot.is_hidden());
  snapshot.set_is_hidden(true);
  snapshot.clear_attachments();
  snapshot.mutable_info()->set_name(format_hidden_name(name, get_top_layer(snapshot.layers()) + 1));
}

proto::SnapshotRecord* find_origin_snapshot(proto::VolumeRecord& parent,
                                            const proto::Origin& origin) {
  for (proto::SnapshotRecord& snapshot : *parent.mutable_snapshots()) {
    if (get_top_layer(snapshot.layers()) == get_top_layer(origin.layers())) {
      return &snapshot;
    }
  }
  return nullptr;
}

void rename_origins(ChangeDraft& draft, proto::VolumeRecord& parent) {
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
    bool is_renamed = false;
    for (proto::Origin& origin : *clone.mutable_origins()) {
      if (const proto::SnapshotRecord* source = origin.volume_id() == parent.volume_id()
                                                    ? find_origin_snapshot(parent, origin)
                                                    : nullptr) {
        const std::string name = parent.name() + "@" + source->info().name();
        is_renamed |= std::exchange(*origin.mutable_name(), name) != name;
      }
    }
    if (is_renamed) {
      draft.put_volume(std::move(clone));
    }
  }
}

}  // namespace kobalt
