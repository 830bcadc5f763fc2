#include "monitor/catalog/snapshots.h"

#include <algorithm>

#include "base/map_lookup.h"
#include "base/mutation.h"
#include "monitor/catalog/catalog.h"
#include "monitor/catalog/export_sessions.h"
#include "monitor/catalog/origins.h"
#include "protocol/messages/layer_codec.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

/// Returns the snapshot's index. A nonzero `snapshot_id` selects it, whatever its name. A hidden
/// snapshot is not found.
Result<int> find_snapshot(const proto::VolumeRecord& volume, const std::string& name,
                          SnapshotId snapshot_id) {
  for (int index = 0; index < volume.snapshots_size(); ++index) {
    const proto::SnapshotRecord& snapshot = volume.snapshots(index);
    if (!snapshot.is_hidden() &&
        (snapshot_id == 0 ? snapshot.info().name() == name
                          : get_snapshot_id(snapshot.layers()) == snapshot_id)) {
      return index;
    }
  }
  if (snapshot_id != 0) {
    return make_error(ErrorCode::kNotFound,
                      "snapshot {} of volume '{}' with snapshot_id={} was deleted",
                      quote_text(name), volume.name(), snapshot_id);
  }
  return make_error(ErrorCode::kNotFound,
                    "volume '{0}' has no snapshot {1}; see `kobalt snapshot list {0}`",
                    volume.name(), quote_text(name));
}

Result<proto::SnapshotRecord*> find_ready_snapshot(proto::VolumeRecord& volume,
                                                   const std::string& name,
                                                   SnapshotId snapshot_id) {
  return find_snapshot(volume, name, snapshot_id)
      .and_then([&](int index) -> Result<proto::SnapshotRecord*> {
        if (!volume.snapshots(index).info().is_ready()) {
          return make_error(
              ErrorCode::kFailedPrecondition,
              "snapshot '{}@{}' is not ready; it becomes so while the volume is attached",
              volume.name(), name);
        }
        return volume.mutable_snapshots(index);
      });
}

/// Loads the volume of the request's snapshot into `volume`, and returns the snapshot within it.
template <typename Request>
Result<proto::SnapshotRecord*> load_ready_snapshot(const ChangeDraft& draft, const Request& request,
                                                   proto::VolumeRecord& volume) {
  return parse_snapshot_name(request.name()).and_then([&](const SnapshotName& name) {
    return load_volume(draft, name.volume, request.volume_id())
        .and_then([&](proto::VolumeRecord loaded) {
          volume = std::move(loaded);
          return check_verified(volume).and_then(
              [&] { return find_ready_snapshot(volume, name.snapshot, request.snapshot_id()); });
        });
  });
}

/// Like update_volume. `edit` also receives the name of the request's snapshot.
template <typename Edit>
Result<proto::VolumeInfo> update_snapshots(ChangeDraft& draft,
                                           const proto::SnapshotRequest& request,
                                           const char* action, Edit edit) {
  return parse_snapshot_name(request.name()).and_then([&](const SnapshotName& name) {
    VolumeCommand command = VolumeCommand::from_request(request);
    command.name = name.volume;
    return update_volume(draft, command, [&](proto::VolumeRecord& volume) {
      return check_ungrouped(volume).and_then([&] { return edit(volume, name.snapshot); }).map([&] {
        draft.log_action({action,
                          volume.name() + "@" + name.snapshot.substr(0, kMaxNameBytes),
                          {},
                          volume.volume_id()});
      });
    });
  });
}

LayerSet compute_symmetric_difference(const LayerSet& left, LayerSet right) {
  LayerSet difference = left;
  difference.remove_layers(right);
  right.remove_layers(left);
  for (const LayerRange range : right.get_ranges()) {
    difference.add_range(range);
  }
  return difference;
}

/// Leaves in `info` only the layers that were written after the request's `since_snapshot`.
Result<void> remove_base_layers(proto::VolumeRecord& volume,
                                const proto::AttachVolumeRequest& request,
                                proto::VolumeInfo& info) {
  const Result<proto::SnapshotRecord*> base =
      find_ready_snapshot(volume, request.since_snapshot(), request.since_snapshot_id());
  if (!base) {
    return forward_error(base);
  }
  LayerSet layers = decode_layer_set(info.layers());
  const LayerId base_layer = get_top_layer((*base)->layers());
  if (request.allows_divergence() && !layers.contains(base_layer)) {
    *info.mutable_layers() =
        encode_layer_set(compute_symmetric_difference(layers, decode_layer_set((*base)->layers())));
    return {};
  }
  if (base_layer == layers.get_top() || !layers.contains(base_layer)) {
    return make_error(ErrorCode::kInvalidArgument, "snapshot '{}' does not descend from '{}'",
                      request.name(), request.since_snapshot());
  }
  layers.remove_layers(decode_layer_set((*base)->layers()));
  *info.mutable_layers() = encode_layer_set(layers);
  return {};
}

/// Until it writes, the holder of a clean volume may read it like a snapshot.
Result<proto::AttachVolumeReply> attach_volume_changes(const ChangeDraft& draft,
                                                       const proto::AttachVolumeRequest& request) {
  Result<proto::VolumeRecord> volume = load_volume(draft, request.name(), request.volume_id());
  if (!volume) {
    return forward_error(volume);
  }
  if (volume->holder() != request.holder() || !volume->was_clean() || volume->is_flattening()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' may still change; take a snapshot", volume->name());
  }
  proto::AttachVolumeReply reply;
  reply.set_was_clean(true);
  proto::VolumeInfo& info = *reply.mutable_volume();
  info.set_volume_id(volume->volume_id());
  info.set_name(volume->name());
  info.set_size_bytes(volume->size_bytes());
  *info.mutable_layers() = volume->layers();
  return remove_base_layers(*volume, request, info).map([&] { return reply; });
}

/// See SnapshotList.name_sequence. Taking a name is a command on the volume.
std::uint64_t compute_name_sequence(const ChangeDraft& draft, const proto::VolumeRecord& volume) {
  const ClusterState& state = draft.get_state();
  const VolumeId* committed_id = find_value(state.get_volume_ids(), volume.name());
  return committed_id != nullptr && *committed_id != volume.volume_id()
             ? draft.get_next_sequence()
             : std::min(volume.command_sequence(), state.get_name_release_sequence(volume.name()));
}

std::uint64_t compute_name_sequence(const ChangeDraft& draft, const proto::VolumeRecord& volume,
                                    const proto::SnapshotInfo& snapshot) {
  const ClusterState& state = draft.get_state();
  const proto::VolumeRecord* committed = find_value(state.get_volumes(), volume.volume_id());
  const bool is_drafted =
      committed == nullptr || snapshot.snapshot_id() > get_top_layer(committed->layers());
  return is_drafted ? draft.get_next_sequence()
                    : std::min(volume.command_sequence(), state.get_name_release_sequence(
                                                              volume.volume_id(), snapshot.name()));
}

void add_clone_count(proto::SnapshotRecord& snapshot, int increment) {
  snapshot.mutable_info()->set_clone_count(snapshot.info().clone_count() + increment);
}

Result<void> remove_or_hide_snapshot(ChangeDraft& draft, proto::VolumeRecord& volume, int index,
                                     const proto::SnapshotRequest& request) {
  proto::SnapshotRecord& snapshot = *volume.mutable_snapshots(index);
  if (snapshot.info().clone_count() == 0) {
    remove_snapshot(draft, volume, index);
    return {};
  }
  if (!request.is_deferred()) {
    return make_error(ErrorCode::kInUse,
                      "snapshot '{}' is the origin of {} clone(s); flatten or delete them, and "
                      "delete the snapshots that they took before flattening, or add --defer",
                      request.name(), snapshot.info().clone_count());
  }
  return check_enabled(draft, Feature::kHiddenOrigins, "the deletion of a snapshot with clones")
      .map([&] {
        hide_snapshot(snapshot, snapshot.info().name());
        rename_origins(draft, volume);
      });
}

}  // namespace

SnapshotId get_snapshot_id(const proto::LayerSet& layers) { return get_top_layer(layers) + 1; }

Result<SnapshotName> parse_snapshot_name(const std::string& name) {
  const std::size_t separator = name.find('@');
  if (separator == std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not of the form VOLUME@SNAPSHOT",
                      quote_text(name));
  }
  return SnapshotName{name.substr(0, separator), name.substr(separator + 1)};
}

Result<proto::VolumeInfo> create_snapshot(ChangeDraft& draft,
                                          const proto::SnapshotRequest& request) {
  return update_snapshots(draft, request, "snapshot.create",
                          [&](proto::VolumeRecord& volume, const std::string& name) {
                            return add_snapshot(volume, name, request.created_unix_seconds());
                          })
      .map([&](proto::VolumeInfo info) {
        const proto::VolumeRecord& volume = *draft.find_volume(info.volume_id());
        // A repetition may find the snapshot deleted.
        if (const Result<int> index =
                find_snapshot(volume, parse_snapshot_name(request.name())->snapshot, 0)) {
          info.set_snapshot_id(get_snapshot_id(volume.snapshots(*index).layers()));
        }
        return info;
      });
}

Result<proto::VolumeInfo> delete_snapshot(ChangeDraft& draft,
                                          const proto::SnapshotRequest& request) {
  return update_snapshots(
      draft, request, "snapshot.delete", [&](proto::VolumeRecord& volume, const std::string& name) {
        return find_snapshot(volume, name, request.snapshot_id()).and_then([&](int index) {
          return remove_or_hide_snapshot(draft, volume, index, request);
        });
      });
}

Result<proto::VolumeInfo> roll_back_volume(ChangeDraft& draft,
                                           const proto::SnapshotRequest& request) {
  return update_snapshots(
      draft, request, "snapshot.rollback",
      [&](proto::VolumeRecord& volume, const std::string& name) {
        return check_detached(volume)
            .and_then([&] { return find_ready_snapshot(volume, name, request.snapshot_id()); })
            .and_then([&](const proto::SnapshotRecord* snapshot) {
              volume.set_uses_origins(snapshot->uses_origins());
              volume.set_is_flattening(false);
              return start_layer(volume, snapshot->layers());
            })
            .map([&] {
              update_layer_map(volume, draft.allocate_revision());
              release_unused_origins(draft, volume);
            });
      });
}

Result<proto::VolumeInfo> clone_snapshot(ChangeDraft& draft,
                                         const proto::SnapshotRequest& request) {
  if (auto outcome = find_creation(draft, request.clone_name(), request.request_token())) {
    return std::move(*outcome);
  }
  proto::VolumeRecord parent;
  return load_ready_snapshot(draft, request, parent).and_then([&](proto::SnapshotRecord* source) {
    return add_clone(draft, parent, *source, request);
  });
}

Result<proto::VolumeInfo> add_clone(ChangeDraft& draft, proto::VolumeRecord& parent,
                                    proto::SnapshotRecord& source,
                                    const proto::SnapshotRequest& request) {
  if (source.uses_origins() && parent.origins_size() == kMaxOriginCount) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "'{}' has reached the limit of {} nested clones; flatten '{}' and take "
                      "another snapshot",
                      request.name(), kMaxOriginCount, parent.name());
  }
  proto::CreateVolumeRequest creation;
  creation.set_name(request.clone_name());
  creation.set_size_bytes(source.info().size_bytes());
  creation.set_request_token(request.request_token());
  if (request.has_known_sequence()) {
    creation.set_known_sequence(request.known_sequence());
  }
  return add_volume(draft, creation).and_then([&](const proto::VolumeInfo& created) {
    draft.log_action({"volume.clone", created.name(),
                      fmt::format("of {}@{}", parent.name(), source.info().name()),
                      created.volume_id()});
    add_clone_count(source, 1);
    draft.put_volume(parent);
    return update_volume(
        draft, {.volume_id = created.volume_id(), .known_sequence = draft.get_next_sequence()},
        [&](proto::VolumeRecord& clone) {
          clone.set_uses_origins(true);
          proto::Origin& origin = *clone.add_origins();
          origin.set_volume_id(parent.volume_id());
          origin.set_name(parent.name() + "@" + source.info().name());
          *origin.mutable_layers() = source.layers();
          if (source.uses_origins()) {
            clone.mutable_origins()->MergeFrom(parent.origins());
          }
          return Result<void>();
        });
  });
}

Result<proto::SnapshotList> list_snapshots(const ChangeDraft& draft,
                                           const proto::GetVolumeRequest& request) {
  return load_volume(draft, request.name(), request.volume_id())
      .map([&](const proto::VolumeRecord& volume) {
        proto::SnapshotList list;
        list.set_volume_id(volume.volume_id());
        list.set_name_sequence(compute_name_sequence(draft, volume));
        for (const proto::SnapshotRecord& snapshot : volume.snapshots()) {
          if (snapshot.is_hidden()) {
            continue;
          }
          proto::SnapshotInfo& info = *list.add_snapshots() = snapshot.info();
          info.set_snapshot_id(get_snapshot_id(snapshot.layers()));
          info.set_name_sequence(compute_name_sequence(draft, volume, info));
          if (snapshot.content_id_sequence() < draft.get_state().get_alteration_sequence()) {
            info.clear_content_id();
          }
        }
        return list;
      });
}

Result<proto::VolumeInfo> flatten_volume(ChangeDraft& draft,
                                         const proto::SnapshotRequest& request) {
  VolumeCommand command = VolumeCommand::from_request(request, "volume.flatten");
  if (!request.has_known_sequence()) {
    command.known_sequence = draft.get_next_sequence();
  }
  return update_volume(draft, command, [](proto::VolumeRecord& volume) {
    volume.set_is_flattening(volume.uses_origins());
    volume.clear_flatten_failure();
    return check_no_import(volume);
  });
}

Result<proto::Empty> cache_content_id(ChangeDraft& draft,
                                      const proto::CacheContentIdRequest& request) {
  constexpr std::size_t kContentIdBytes = 16;
  if (request.content_id().size() != kContentIdBytes) {
    return make_error(ErrorCode::kInvalidArgument, "content_id has {} bytes, expected {}",
                      request.content_id().size(), kContentIdBytes);
  }
  Result<proto::VolumeRecord> volume = load_volume(draft, "", request.volume_id());
  if (!volume) {
    return forward_error(volume);
  }
  return find_ready_snapshot(*volume, "", request.snapshot_id())
      .map([&](proto::SnapshotRecord* snapshot) {
        if (request.read_sequence() >= snapshot->content_id_sequence()) {
          snapshot->set_content_id_sequence(request.read_sequence());
          snapshot->mutable_info()->set_content_id(request.content_id());
          draft.put_volume(*volume);
        }
        return proto::Empty();
      });
}

Result<proto::AttachVolumeReply> attach_snapshot(const ChangeDraft& draft,
                                                 const proto::AttachVolumeRequest& request) {
  if (!is_snapshot_name(request.name()) && request.snapshot_id() == 0) {
    return attach_volume_changes(draft, request);
  }
  proto::VolumeRecord volume;
  const Result<proto::SnapshotRecord*> snapshot = load_ready_snapshot(draft, request, volume);
  if (!snapshot) {
    return forward_error(snapshot);
  }
  proto::AttachVolumeReply reply;
  reply.set_was_clean(true);
  proto::VolumeInfo& info = *reply.mutable_volume();
  info.set_volume_id(volume.volume_id());
  info.set_snapshot_id(get_snapshot_id((*snapshot)->layers()));
  info.set_name(request.name());
  info.set_size_bytes((*snapshot)->info().size_bytes());
  *info.mutable_layers() = (*snapshot)->layers();
  *info.mutable_limits() = volume.limits();
  if (request.since_snapshot().empty()) {
    if ((*snapshot)->uses_origins() && !request.omits_origins()) {
      *info.mutable_origins() = volume.origins();
      resolve_origin_names(draft, *info.mutable_origins());
    }
    return reply;
  }
  return remove_base_layers(volume, request, info).map([&] { return reply; });
}

void record_holder_progress(ChangeDraft& draft, const proto::VolumeRecord& volume,
                            const proto::Attachment& progress) {
  // A report under an earlier settings_revision may belong to an earlier flatten.
  const bool has_flatten_failed = progress.flatten_failure() != proto::FLATTEN_NO_FAILURE &&
                                  volume.is_flattening() &&
                                  progress.settings_revision() == volume.settings_revision();
  if (progress.settled_layer() == 0 && !progress.is_flattened() && !has_flatten_failed) {
    return;
  }
  proto::VolumeRecord updated = volume;
  const bool ends_flattening = progress.is_flattened() && updated.is_flattening();
  if (!mark_snapshots_ready(updated, progress.settled_layer()) && !ends_flattening &&
      !has_flatten_failed) {
    return;
  }
  if (ends_flattening) {
    updated.set_is_flattening(false);
    updated.set_uses_origins(false);
    release_unused_origins(draft, updated);
  } else if (has_flatten_failed) {
    updated.set_is_flattening(false);
    updated.set_flatten_failure(progress.flatten_failure());
  }
  updated.set_settings_revision(updated.settings_revision() + 1);
  draft.put_volume(std::move(updated));
}

Result<void> add_snapshot(proto::VolumeRecord& volume, const std::string& name,
                          std::uint64_t created_unix_seconds) {
  if (Result<void> validity = check_no_import(volume); !validity) {
    return validity;
  }
  if (find_snapshot(volume, name, 0)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "snapshot '{}@{}' already exists; choose another name", volume.name(), name);
  }
  if (volume.snapshots_size() >= kMaxSnapshotCount) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' has reached the limit of {} snapshots; delete one{}",
                      volume.name(), kMaxSnapshotCount,
                      std::ranges::any_of(volume.snapshots(), &proto::SnapshotRecord::is_hidden)
                          ? ", or flatten or delete the clones of a hidden one"
                          : "");
  }
  proto::SnapshotRecord& snapshot = *volume.add_snapshots();
  *snapshot.mutable_layers() = volume.layers();
  snapshot.set_uses_origins(volume.uses_origins());
  proto::SnapshotInfo& info = *snapshot.mutable_info();
  info.set_name(name);
  info.set_size_bytes(volume.size_bytes());
  info.set_created_unix_seconds(created_unix_seconds);
  info.set_is_ready(volume.is_clean() || is_mutated("snapshot_ready_at_once"));
  return validate_name(name).and_then([&] { return start_layer(volume, snapshot.layers()); });
}

void remove_snapshot(ChangeDraft& draft, proto::VolumeRecord& volume, int index) {
  volume.mutable_snapshots()->DeleteSubrange(index, 1);
  update_layer_map(volume, draft.allocate_revision());
  release_unused_origins(draft, volume);
}

Result<void> start_layer(proto::VolumeRecord& volume, const proto::LayerSet& base) {
  LayerSet layers = decode_layer_set(base);
  const LayerId layer_id = get_top_layer(volume.layers()) + 1;
  layers.add_range({layer_id, layer_id});
  if (layers.get_ranges().size() > LayerSet::kMaxRangeCount) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the history of volume '{}' has reached the limit of {} nested rollbacks; "
                      "continue with a flattened clone",
                      volume.name(), LayerSet::kMaxRangeCount - 1);
  }
  *volume.mutable_layers() = encode_layer_set(layers);
  return {};
}

void update_layer_map(proto::VolumeRecord& volume, std::uint64_t revision) {
  std::vector<LayerSet> views{decode_layer_set(volume.layers())};
  for (const proto::SnapshotRecord& snapshot : volume.snapshots()) {
    if (!snapshot.is_hidden() || !is_mutated("fold_hidden_snapshot")) {
      views.push_back(decode_layer_set(snapshot.layers()));
    }
  }
  if (volume.has_import_base()) {
    views.push_back(decode_layer_set(volume.import_base()));
  }
  volume.set_revision(revision);
  *volume.mutable_layer_map() =
      encode_layer_map({volume.revision(), LayerMap::derive_rules(views)});
}

bool mark_snapshots_ready(proto::VolumeRecord& volume, LayerId settled_layer) {
  if (volume.has_snapshot_group() && !volume.snapshots().empty() &&
      !is_mutated("group_ready_before_completion")) {
    settled_layer = std::min(settled_layer, get_top_layer(volume.snapshots().rbegin()->layers()));
  }
  bool has_changed = false;
  if (volume.is_import_base_pending() && get_top_layer(volume.import_base()) < settled_layer) {
    volume.clear_is_import_base_pending();
    has_changed = true;
  }
  for (proto::SnapshotRecord& snapshot : *volume.mutable_snapshots()) {
    if (!snapshot.info().is_ready() && get_top_layer(snapshot.layers()) < settled_layer) {
      snapshot.mutable_info()->set_is_ready(true);
      has_changed = true;
    }
  }
  return has_changed;
}

void release_unused_origins(ChangeDraft& draft, proto::VolumeRecord& volume) {
  if (volume.origins().empty() || volume.uses_origins() ||
      std::ranges::any_of(volume.snapshots(), &proto::SnapshotRecord::uses_origins)) {
    return;
  }
  const proto::Origin& origin = volume.origins(0);
  const proto::VolumeRecord* found = draft.find_volume(origin.volume_id());
  proto::VolumeRecord parent = found == nullptr ? proto::VolumeRecord() : *found;
  if (proto::SnapshotRecord* source = find_origin_snapshot(parent, origin);
      source != nullptr && source->info().clone_count() > 0) {
    add_clone_count(*source, -1);
    // A deletion of the snapshot that was refused until now must not succeed through a late copy.
    if (source->info().clone_count() == 0) {
      record_command(draft, parent, 0);
      parent.set_is_unchanged_since_acceptance(found->is_unchanged_since_acceptance());
    }
    draft.put_volume(parent);
  }
  volume.clear_origins();
}

}  // namespace kobalt
