#include "monitor/catalog/origins.h"

#include <algorithm>
#include <utility>

#include "protocol/messages/layer_codec.h"

namespace kobalt {
namespace {

template <typename Snapshots>
auto* find_snapshot_of_origin(Snapshots& snapshots, const proto::Origin& origin) {
  const LayerId layer_id = get_top_layer(origin.layers());
  const auto found = std::find_if(snapshots.begin(), snapshots.end(), [&](const auto& snapshot) {
    return get_top_layer(snapshot.layers()) == layer_id;
  });
  return found == snapshots.end() ? nullptr : &*found;
}

/// Returns whether the name has changed.
bool update_origin_name(const proto::VolumeRecord& parent, proto::Origin& origin) {
  const proto::SnapshotRecord* source = find_origin_snapshot(parent, origin);
  if (source == nullptr) {
    return false;
  }
  const std::string name = parent.name() + "@" + source->info().name();
  return std::exchange(*origin.mutable_name(), name) != name;
}

}  // namespace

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
  return find_snapshot_of_origin(*parent.mutable_snapshots(), origin);
}

const proto::SnapshotRecord* find_origin_snapshot(const proto::VolumeRecord& parent,
                                                  const proto::Origin& origin) {
  return find_snapshot_of_origin(parent.snapshots(), origin);
}

void resolve_origin_names(const ChangeDraft& draft,
                          google::protobuf::RepeatedPtrField<proto::Origin>& origins) {
  for (proto::Origin& origin : origins) {
    if (const proto::VolumeRecord* parent = draft.find_volume(origin.volume_id())) {
      update_origin_name(*parent, origin);
    }
  }
}

void rename_origins(ChangeDraft& draft, const proto::VolumeRecord& parent) {
  if (draft.is_enabled(Feature::kResolvedOriginNames) || count_clones(parent) == 0) {
    return;
  }
  const auto rename_in_clone = [&](VolumeId volume_id) {
    const proto::VolumeRecord* found = draft.find_volume(volume_id);
    if (found == nullptr ||
        std::ranges::count(found->origins(), parent.volume_id(), &proto::Origin::volume_id) == 0) {
      return;
    }
    proto::VolumeRecord clone = *found;
    bool is_renamed = false;
    for (proto::Origin& origin : *clone.mutable_origins()) {
      is_renamed |= origin.volume_id() == parent.volume_id() && update_origin_name(parent, origin);
    }
    if (is_renamed) {
      draft.put_volume(std::move(clone));
    }
  };
  for (const auto& [volume_id, committed] : draft.get_state().get_volumes()) {
    rename_in_clone(volume_id);
  }
  std::ranges::for_each(draft.list_created_volume_ids(), rename_in_clone);
}

}  // namespace kobalt
