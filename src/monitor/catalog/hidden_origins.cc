#include "monitor/catalog/hidden_origins.h"

#include <algorithm>

#include "monitor/catalog/origins.h"
#include "monitor/catalog/rename.h"
#include "monitor/catalog/snapshots.h"
#include "protocol/messages/layer_codec.h"

namespace kobalt {

Result<void> hide_volume(ChangeDraft& draft, LeaseTable& leases, proto::VolumeRecord volume,
                         std::string action) {
  KOBALT_CHECK(volume.holder().empty());
  // The new layer map of an unverified volume could drop the origin of a clone that is unknown.
  if (Result<void> validity =
          check_enabled(draft, Feature::kHiddenOrigins, "the deletion of a volume with clones")
              .and_then([&] { return check_verified(volume); })
              .and_then([&] { return check_ungrouped(volume); });
      !validity) {
    return validity;
  }
  draft.log_action({std::move(action), volume.name(), "hidden until its last clone is gone",
                    volume.volume_id()});
  auto& snapshots = *volume.mutable_snapshots();
  snapshots.erase(
      std::remove_if(snapshots.begin(), snapshots.end(),
                     [](const auto& snapshot) { return snapshot.info().clone_count() == 0; }),
      snapshots.end());
  for (proto::SnapshotRecord& snapshot : snapshots) {
    if (!snapshot.is_hidden()) {
      hide_snapshot(snapshot, snapshot.info().name());
    }
  }
  // With a single empty layer, the servers drop the blocks that no snapshot has.
  LayerSet layers;
  const LayerId layer_id = get_top_layer(volume.layers()) + 1;
  layers.add_range({layer_id, layer_id});
  *volume.mutable_layers() = encode_layer_set(layers);
  update_layer_map(volume, draft.allocate_revision());
  volume.set_uses_origins(false);
  volume.set_is_flattening(false);
  release_unused_origins(draft, volume);

  volume.clear_trash();
  volume.clear_trash_expiry_nanoseconds();
  proto::TrashInfo& trash = *volume.mutable_trash();
  trash.set_is_hidden(true);
  trash.set_unix_milliseconds(draft.get_author().unix_milliseconds);
  trash.set_sequence(draft.get_next_sequence());
  change_name(draft, volume, format_hidden_name(volume.name(), volume.volume_id()));
  record_command(draft, volume, 0);
  leases.erase_volume(volume.volume_id());
  draft.put_volume(std::move(volume));
  return {};
}

void check_origin_invariants(const ClusterState& state) {
  absl::btree_map<std::pair<VolumeId, SnapshotId>, std::uint32_t> clone_counts;
  for (const auto& [volume_id, volume] : state.get_volumes()) {
    if (!volume.origins().empty()) {
      ++clone_counts[{volume.origins(0).volume_id(), get_snapshot_id(volume.origins(0).layers())}];
    }
  }
  for (const auto& [volume_id, volume] : state.get_volumes()) {
    KOBALT_CHECK(state.get_catalog_totals().unused_origin_ids.contains(volume_id) ==
                 has_unused_origin(volume));
    KOBALT_CHECK(!volume.trash().is_hidden() ||
                 (volume.holder().empty() && !volume.uses_origins()));
    for (const proto::SnapshotRecord& snapshot : volume.snapshots()) {
      const std::pair key(volume_id, get_snapshot_id(snapshot.layers()));
      KOBALT_CHECK(snapshot.info().clone_count() == clone_counts[key]);
      KOBALT_CHECK(snapshot.is_hidden() ? snapshot.attachments().empty()
                                        : !volume.trash().is_hidden());
      clone_counts.erase(key);
    }
  }
  KOBALT_CHECK(clone_counts.empty());
}

}  // namespace kobalt
