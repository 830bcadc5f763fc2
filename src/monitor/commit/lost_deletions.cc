#include "monitor/commit/lost_deletions.h"

#include <algorithm>
#include <ranges>

#include "base/map_lookup.h"
#include "base/mutation.h"
#include "monitor/catalog/hidden_origins.h"
#include "monitor/catalog/origins.h"
#include "monitor/catalog/snapshots.h"
#include "monitor/catalog/volume_deletion.h"
#include "monitor/catalog/volume_record.h"
#include "protocol/messages/layer_codec.h"

namespace kobalt {

void LostDeletions::add_entry(const proto::GenerationEntry& entry) {
  if (entry.is_deleted()) {
    // The table ignores an entry that is not its newest, and these arrive in any order.
    proto::GenerationEntry tombstone = entry;
    tombstone.set_revision(tombstones_.get_revision() + 1);
    tombstones_.set_entry(tombstone);
  } else if (!entry.layer_map().rules().empty()) {
    layer_maps_[entry.volume_id()][entry.revision()] = entry.layer_map();
  }
}

bool LostDeletions::has_hidden_volume(VolumeId volume_id) const {
  const auto* layer_maps = find_value(layer_maps_, volume_id);
  return layer_maps != nullptr &&
         std::ranges::any_of(std::views::values(*layer_maps), is_layer_map_of_hidden_volume);
}

bool LostDeletions::has_deleted_snapshot(VolumeId volume_id, const proto::LayerSet& layers) const {
  const auto* layer_maps = find_value(layer_maps_, volume_id);
  // A deletion folds the snapshot's top layer or a higher one. A snapshot from after the recovery
  // includes the lost layers, but its top is above them.
  const auto deletes_snapshot = [&](const proto::LayerMap& layer_map) {
    return layer_map.rules().rbegin()->last() >= get_top_layer(layers) &&
           !decode_layer_map(layer_map).preserves_reads(decode_layer_set(layers));
  };
  return layer_maps != nullptr &&
         std::ranges::any_of(std::views::values(*layer_maps), deletes_snapshot);
}

bool LostDeletions::has_deleted_origin(const proto::VolumeRecord& volume) const {
  return !volume.origins().empty() &&
         (tombstones_.is_deleted(volume.origins(0).volume_id()) ||
          has_deleted_snapshot(volume.origins(0).volume_id(), volume.origins(0).layers()));
}

bool LostDeletions::remove_deleted_snapshots(proto::VolumeRecord& volume,
                                             bool is_origin_deleted) const {
  const int previous_count = volume.snapshots_size();
  // The last snapshot of an open group is not ready, and ends with its group.
  for (int index = previous_count - (volume.has_snapshot_group() ? 2 : 1); index >= 0; --index) {
    const proto::SnapshotRecord& snapshot = volume.snapshots(index);
    if (snapshot.info().clone_count() == 0 &&
        ((is_origin_deleted && snapshot.uses_origins()) ||
         has_deleted_snapshot(volume.volume_id(), snapshot.layers()))) {
      volume.mutable_snapshots()->DeleteSubrange(index, 1);
    }
  }
  return volume.snapshots_size() < previous_count;
}

bool LostDeletions::hide_deleted_origins(ChangeDraft& draft, proto::VolumeRecord& volume) const {
  bool has_changed = false;
  for (proto::SnapshotRecord& snapshot : *volume.mutable_snapshots()) {
    if (snapshot.info().clone_count() > 0 && !snapshot.is_hidden() &&
        has_deleted_snapshot(volume.volume_id(), snapshot.layers())) {
      hide_snapshot(snapshot, snapshot.info().name());
      has_changed = true;
    }
  }
  if (has_changed) {
    rename_origins(draft, volume);
  }
  return has_changed;
}

bool LostDeletions::repeat_volume_deletions(ChangeDraft& draft, LeaseTable& leases, Scope scope,
                                            proto::VolumeRecord volume) const {
  const VolumeId volume_id = volume.volume_id();
  const bool is_accepted = scope == Scope::kRecoveredState && !is_unverified(volume);
  const bool is_in_use = is_accepted && !volume.is_unchanged_since_acceptance();
  // The map of a hidden volume discards every layer, also those that an accepted one has written.
  if (is_in_use && has_hidden_volume(volume_id)) {
    return false;
  }
  const bool is_origin_deleted = !is_in_use && has_deleted_origin(volume);
  bool has_changed = remove_deleted_snapshots(volume, is_origin_deleted);
  // A clone in use may have new data, so it keeps its origin, as after a deferred deletion.
  if (is_accepted && draft.is_enabled(Feature::kHiddenOrigins)) {
    has_changed |= hide_deleted_origins(draft, volume);
  }
  // Its deletion required that the clone was flattened, and that no snapshot used it.
  if (is_origin_deleted && volume.uses_origins()) {
    volume.set_uses_origins(false);
    volume.set_is_flattening(false);
    volume.set_settings_revision(volume.settings_revision() + 1);
    has_changed = true;
  }
  if (has_changed) {
    // Otherwise its layer map stays, because a lost change may have kept the layers that it would
    // fold.
    if (is_accepted) {
      update_layer_map(volume, draft.allocate_revision());
    }
    release_unused_origins(draft, volume);
    draft.put_volume(volume);
  }
  if (!is_in_use && count_clones(volume) == 0 && tombstones_.is_deleted(volume_id)) {
    volume.clear_holder();
    erase_volume(draft, leases, std::move(volume), "volume.delete");
    return true;
  }
  if (has_hidden_volume(volume_id) && !volume.trash().is_hidden() &&
      !is_mutated("recovery_restores_hidden_volume")) {
    repeat_hiding(draft, volume);
    // The acceptance of an unverified volume takes these steps.
    if (is_accepted) {
      update_layer_map(volume, draft.allocate_revision());
      release_unused_origins(draft, volume);
    }
    draft.put_volume(std::move(volume));
    return true;
  }
  return has_changed;
}

std::size_t LostDeletions::repeat_deletions(ChangeDraft& draft, LeaseTable& leases, Scope scope,
                                            std::size_t max_volume_count) const {
  std::size_t volume_count = 0;
  // A clone has a higher id than its origin, which it must release first.
  for (const auto& [volume_id, encoded] :
       std::views::reverse(draft.get_state().get_encoded_volumes())) {
    const proto::VolumeRecord* volume = draft.find_volume(volume_id);
    if (volume != nullptr && volume_count < max_volume_count &&
        (layer_maps_.contains(volume_id) || tombstones_.is_deleted(volume_id) ||
         has_deleted_origin(*volume)) &&
        repeat_volume_deletions(draft, leases, scope, *volume)) {
      ++volume_count;
    }
  }
  return volume_count;
}

}  // namespace kobalt
