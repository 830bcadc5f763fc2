#include "monitor/catalog/hidden_origins.h"

#include <algorithm>

#include "monitor/catalog/origins.h"
#include "monitor/catalog/rename.h"
#include "monitor/catalog/sharing.h"
#include "monitor/catalog/snapshots.h"
#include "protocol/messages/layer_codec.h"

namespace kobalt {
namespace {

/// The only layer of a hidden volume. No other volume gets this far, so the layer map that the
/// servers save shows that the volume was deleted, and not rolled back.
constexpr LayerId kHiddenLayerId = 0xf000'0000;

void mark_hidden(ChangeDraft& draft, proto::VolumeRecord& volume) {
  for (proto::SnapshotRecord& snapshot : *volume.mutable_snapshots()) {
    if (!snapshot.is_hidden()) {
      hide_snapshot(snapshot, snapshot.info().name());
    }
  }
  // With a single empty layer, the next layer map drops the blocks that no snapshot has.
  *volume.mutable_layers() = encode_layer_set(LayerSet(kHiddenLayerId));
  volume.set_uses_origins(false);
  volume.set_is_flattening(false);

  volume.clear_trash();
  volume.clear_trash_expiry_nanoseconds();
  proto::TrashInfo& trash = *volume.mutable_trash();
  trash.set_is_hidden(true);
  trash.set_unix_milliseconds(draft.get_author().unix_milliseconds);
  trash.set_sequence(draft.get_next_sequence());
  change_name(draft, volume, format_hidden_name(volume.name(), volume.volume_id()));
}

}  // namespace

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
  mark_hidden(draft, volume);
  update_layer_map(volume, draft.allocate_revision());
  release_unused_origins(draft, volume);
  record_command(draft, volume, 0);
  leases.erase_volume(volume.volume_id());
  draft.put_volume(std::move(volume));
  return {};
}

bool is_layer_map_of_hidden_volume(const proto::LayerMap& layer_map) {
  return !decode_layer_map(layer_map).resolve_layer(kHiddenLayerId - 1);
}

void repeat_hiding(ChangeDraft& draft, proto::VolumeRecord& volume) {
  if (volume.trash().is_hidden()) {
    return;
  }
  if (volume.has_snapshot_group()) {
    volume.mutable_snapshots()->RemoveLast();
    volume.clear_snapshot_group();
  }
  volume.clear_import_base();
  volume.clear_is_import_base_pending();
  volume.clear_importer();
  volume.clear_standby();
  remove_holder(draft, volume);
  volume.set_is_attached(false);
  mark_hidden(draft, volume);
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
