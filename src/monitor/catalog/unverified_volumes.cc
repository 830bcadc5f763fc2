#include "monitor/catalog/unverified_volumes.h"

#include <algorithm>
#include <ranges>

#include "base/mutation.h"
#include "monitor/catalog/attachments.h"
#include "monitor/catalog/hidden_origins.h"
#include "monitor/catalog/origins.h"
#include "monitor/catalog/sharing.h"
#include "monitor/catalog/snapshots.h"
#include "monitor/catalog/volume_deletion.h"
#include "monitor/catalog/volume_record.h"
#include "monitor/state/change_series.h"
#include "protocol/messages/import_methods.h"
#include "protocol/messages/layer_codec.h"

namespace kobalt {
namespace {

void include_lost_layers(proto::VolumeRecord& volume) {
  LayerSet layers = decode_layer_set(volume.layers());
  layers.add_range({layers.get_top(), layers.get_top() + kPerVolumeGap});
  *volume.mutable_layers() = encode_layer_set(layers);
  volume.set_settings_revision(volume.settings_revision() + kPerVolumeGap);
  volume.set_is_clean(false);
  volume.set_has_fenced_lease(true);
  // A lost change may have restored it, so only an operator may purge it.
  if (volume.has_trash()) {
    volume.set_trash_expiry_nanoseconds(Duration::max().count());
  }
}

void add_import_marker(proto::VolumeRecord& volume, const proto::LayerSet& layers, bool is_ready) {
  proto::SnapshotRecord& marker = *volume.add_snapshots();
  *marker.mutable_layers() = layers;
  marker.set_uses_origins(volume.uses_origins());
  marker.mutable_info()->set_name(kImportMarker);
  marker.mutable_info()->set_size_bytes(volume.size_bytes());
  marker.mutable_info()->set_is_ready(is_ready);
}

/// A lost change may have completed an open import or group. Aborting or restarting it would change
/// the layer map, and the servers would delete or fold the layers of every later write. An import
/// gets a marker instead, with which the operator keeps or discards its content.
void close_open_operations(proto::VolumeRecord& volume) {
  if (volume.has_snapshot_group() && !is_mutated("recovery_keeps_open_group")) {
    volume.mutable_snapshots()->RemoveLast();
    volume.clear_snapshot_group();
  }
  if (volume.has_import_base() && !is_mutated("recovery_keeps_open_import")) {
    add_import_marker(volume, volume.import_base(), !volume.is_import_base_pending());
    volume.clear_import_base();
    volume.clear_is_import_base_pending();
  } else if (!volume.importer().empty()) {
    // The marker of a new volume has one layer that nobody has written.
    LayerSet layers = decode_layer_set(volume.layers());
    LayerSet marker_layers;
    marker_layers.add_range({layers.get_top() + 1, layers.get_top() + 1});
    add_import_marker(volume, encode_layer_set(marker_layers), true);
    layers.add_range({layers.get_top() + 2, layers.get_top() + 2});
    *volume.mutable_layers() = encode_layer_set(layers);
    volume.clear_importer();
  }
}

void accept_volume(ChangeDraft& draft, proto::VolumeRecord volume) {
  draft.log_action({"volume.accept", volume.name(), {}, volume.volume_id()});
  volume.clear_first_unverified_layer();
  // A lost change may have deleted a snapshot, after which the servers merge later writes into it.
  for (proto::SnapshotRecord& snapshot : *volume.mutable_snapshots()) {
    snapshot.mutable_info()->set_is_altered(true);
  }
  update_layer_map(volume, draft.allocate_revision());
  // repeat_hiding has kept them.
  release_unused_origins(draft, volume);
  record_command(draft, volume, 0);
  volume.set_is_unchanged_since_acceptance(draft.is_enabled(Feature::kDeletionLogs));
  draft.put_volume(std::move(volume));
}

/// Returns the ids of `volume` and of its nearest hidden origins, which no name selects. The next
/// origin must be verified, or a later archive could delete a snapshot that an accepted clone
/// reads.
Result<std::vector<VolumeId>> select_with_hidden_origins(const ChangeDraft& draft,
                                                         const proto::VolumeRecord& volume) {
  std::vector<VolumeId> volume_ids{volume.volume_id()};
  for (const proto::VolumeRecord* clone = &volume; !clone->origins().empty();) {
    clone = draft.find_volume(clone->origins(0).volume_id());
    if (clone == nullptr) {
      break;
    }
    if (!clone->trash().is_hidden()) {
      return check_verified(*clone).map([&] { return volume_ids; });
    }
    volume_ids.push_back(clone->volume_id());
  }
  return volume_ids;
}

Result<std::vector<VolumeId>> select_volumes(const ChangeDraft& draft, const std::string& name) {
  if (name.empty()) {
    const auto& volume_ids = draft.get_state().get_catalog_totals().unverified_ids;
    return std::vector<VolumeId>(volume_ids.begin(), volume_ids.end());
  }
  return load_volume(draft, name).and_then([&](const proto::VolumeRecord& volume) {
    return select_with_hidden_origins(draft, volume);
  });
}

/// Returns null unless the volume exists and is unverified.
const proto::VolumeRecord* find_unverified_volume(const ChangeDraft& draft, VolumeId volume_id) {
  const proto::VolumeRecord* volume = draft.find_volume(volume_id);
  return volume != nullptr && is_unverified(*volume) ? volume : nullptr;
}

/// Adds `increment` to the clone count of the origin of `volume`. Returns false if it is deleted.
bool count_clone(ChangeDraft& draft, const proto::VolumeRecord& volume, int increment) {
  if (volume.origins().empty()) {
    return true;
  }
  const proto::VolumeRecord* found = draft.find_volume(volume.origins(0).volume_id());
  proto::VolumeRecord parent = found == nullptr ? proto::VolumeRecord() : *found;
  proto::SnapshotRecord* snapshot = find_origin_snapshot(parent, volume.origins(0));
  if (snapshot == nullptr) {
    return false;
  }
  snapshot->mutable_info()->set_clone_count(snapshot->info().clone_count() + increment);
  draft.put_volume(std::move(parent));
  return true;
}

/// Returns the names of the volumes that adopt_volumes leaves as they are.
absl::btree_set<std::string> list_verified_names(const ChangeDraft& draft) {
  absl::btree_set<std::string> names;
  for (const auto& [name, volume_id] : draft.get_state().get_volume_ids()) {
    if (find_unverified_volume(draft, volume_id) == nullptr) {
      names.insert(name);
    }
  }
  return names;
}

}  // namespace

void skip_generations(proto::VolumeRecord& volume, std::uint64_t sequence) {
  volume.set_min_next_generation(std::max(volume.generation(), volume.min_next_generation()) +
                                 kPerVolumeGap);
  volume.set_command_sequence(sequence);
  volume.clear_is_unchanged_since_acceptance();
}

void assume_unarchived_changes(ChangeDraft& draft, proto::VolumeRecord volume) {
  include_lost_layers(volume);
  if (!is_unverified(volume)) {
    update_layer_map(volume, draft.allocate_revision());
  }
  draft.put_volume(std::move(volume));
}

void mark_unverified(ChangeDraft& draft, LeaseTable& leases, proto::VolumeRecord volume) {
  if (!is_unverified(volume) && !is_mutated("recovery_trusts_outdated_catalog")) {
    volume.set_first_unverified_layer(get_top_layer(volume.layers()) + 1);
  }
  include_lost_layers(volume);
  close_open_operations(volume);
  if (volume.has_layer_map()) {
    volume.mutable_layer_map()->set_revision(draft.allocate_revision());
  }
  volume.clear_standby();
  remove_holder(draft, volume);
  // A guest that a lost change has fenced may know the archived address.
  volume.clear_access_token();
  // A lost change may have ended the access to a snapshot too.
  volume.clear_grants();
  for (proto::SnapshotRecord& snapshot : *volume.mutable_snapshots()) {
    snapshot.clear_attachments();
    snapshot.set_detach_sequence(draft.get_next_sequence());
  }
  const Generation generation = volume.generation();
  fence_generations(draft, leases, std::move(volume), generation);
}

Result<proto::AcceptVolumesReply> accept_volumes(ChangeDraft& draft,
                                                 const proto::AcceptVolumesRequest& request) {
  proto::AcceptVolumesReply reply;
  if (draft.has_command(request.request_token())) {
    return reply;
  }
  Result<std::vector<VolumeId>> volume_ids = select_volumes(draft, request.name());
  if (!volume_ids) {
    return forward_error(volume_ids);
  }
  std::erase_if(*volume_ids,
                [&](VolumeId id) { return find_unverified_volume(draft, id) == nullptr; });
  for (const VolumeId volume_id : *volume_ids) {
    if (const Result<void> validity =
            check_not_superseded(draft, *draft.find_volume(volume_id), request.known_sequence());
        !validity) {
      return forward_error(validity);
    }
  }
  // Without a name, origins come first, and the sender continues with another command.
  std::size_t accepted_count = 0;
  for (const VolumeId volume_id : *volume_ids) {
    if (request.name().empty() && accepted_count > 0 && is_draft_full(draft)) {
      break;
    }
    accept_volume(draft, *draft.find_volume(volume_id));
    ++accepted_count;
  }
  if (proto::LostChanges lost = draft.get_lost_changes();
      request.name().empty() && accepted_count == volume_ids->size() && !lost.ranges().empty() &&
      request.known_sequence() >= lost.ranges().rbegin()->recovery_sequence()) {
    lost.set_is_accepted(true);
    draft.set_lost_changes(lost);
  }
  if (accepted_count == volume_ids->size()) {
    draft.add_command(request.request_token());
  }
  reply.set_accepted_count(accepted_count);
  return reply;
}

void adopt_volumes(ChangeDraft& draft, LeaseTable& leases, const ClusterState& archive) {
  KOBALT_CHECK(!draft.has_edits());
  const ClusterState& state = draft.get_state();
  absl::btree_set<std::string> used_names = list_verified_names(draft);
  // A clone has a higher id than its origin, which it releases first and refers to last.
  for (const VolumeId volume_id : std::views::reverse(state.get_catalog_totals().unverified_ids)) {
    const proto::VolumeRecord volume = *draft.find_volume(volume_id);
    const bool is_known = archive.get_volumes().contains(volume_id);
    // A clone that the archive lacks is of a later history, and so is its origin's record.
    if (count_clones(volume) > 0 || (!is_known && !archive.is_deleted(volume_id))) {
      used_names.insert(volume.name());
    } else if (is_known) {
      count_clone(draft, volume, -1);
    } else {
      erase_volume(draft, leases, volume, "volume.delete");
    }
  }
  for (const auto& [volume_id, encoded] : archive.get_encoded_volumes()) {
    const proto::VolumeRecord* present = draft.find_volume(volume_id);
    if (present == nullptr ? state.is_deleted(volume_id)
                           : !is_unverified(*present) || count_clones(*present) > 0) {
      continue;
    }
    proto::VolumeRecord volume = archive.get_volumes().at(volume_id);
    const std::optional<proto::VolumeRecord> previous =
        present == nullptr ? std::nullopt : std::optional(*present);
    if (!count_clone(draft, volume, 1)) {
      if (previous) {
        count_clone(draft, *previous, 1);
      }
      continue;
    }
    for (proto::SnapshotRecord& snapshot : *volume.mutable_snapshots()) {
      snapshot.mutable_info()->clear_clone_count();
    }
    // The archive may be from before a deletion that the recovery has repeated.
    if (previous && previous->trash().is_hidden()) {
      repeat_hiding(draft, volume);
    }
    for (int index = 0; !volume.has_trash() && !used_names.insert(volume.name()).second; ++index) {
      volume.set_name(fmt::format("recovered-{}-{}", volume_id, index));
    }
    volume.set_generation(std::max(volume.generation(), previous ? previous->generation() : 0));
    skip_generations(volume, draft.get_next_sequence());
    draft.log_action({"volume.adopt", volume.name(), "from a later archive", volume_id});
    mark_unverified(draft, leases, std::move(volume));
  }
}

}  // namespace kobalt
