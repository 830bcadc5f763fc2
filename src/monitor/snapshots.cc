#include "monitor/snapshots.h"

#include <algorithm>

#include "base/mutation.h"
#include "monitor/catalog.h"
#include "protocol/layer_codec.h"

namespace kobalt {
namespace {

struct SnapshotName {
  std::string volume;
  std::string snapshot;
};

Result<SnapshotName> parse_snapshot_name(const std::string& name) {
  const std::size_t separator = name.find('@');
  if (separator == std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not of the form VOLUME@SNAPSHOT",
                      quote_text(name));
  }
  return SnapshotName{name.substr(0, separator), name.substr(separator + 1)};
}

/// Returns the snapshot's index.
Result<int> find_snapshot(const proto::VolumeRecord& volume, const std::string& name) {
  for (int index = 0; index < volume.snapshots_size(); ++index) {
    if (volume.snapshots(index).info().name() == name) {
      return index;
    }
  }
  return make_error(ErrorCode::kNotFound,
                    "volume '{0}' has no snapshot {1}; see `kobalt snapshot list {0}`",
                    volume.name(), quote_text(name));
}

Result<proto::SnapshotRecord*> find_ready_snapshot(proto::VolumeRecord& volume,
                                                   const std::string& name) {
  return find_snapshot(volume, name).and_then([&](int index) -> Result<proto::SnapshotRecord*> {
    if (!volume.snapshots(index).info().is_ready()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "snapshot '{}@{}' is not ready; it becomes so while the volume is attached",
                        volume.name(), name);
    }
    return volume.mutable_snapshots(index);
  });
}

/// Loads the volume of VOLUME@SNAPSHOT into `volume`, and returns the snapshot within it.
Result<proto::SnapshotRecord*> load_ready_snapshot(const ChangeDraft& draft,
                                                   const std::string& full_name,
                                                   proto::VolumeRecord& volume) {
  return parse_snapshot_name(full_name).and_then([&](const SnapshotName& name) {
    return load_volume(draft, name.volume).and_then([&](proto::VolumeRecord loaded) {
      volume = std::move(loaded);
      return find_ready_snapshot(volume, name.snapshot);
    });
  });
}

/// Like update_volume. `edit` also receives the name of the request's snapshot.
template <typename Edit>
Result<proto::VolumeInfo> update_snapshots(ChangeDraft& draft,
                                           const proto::SnapshotRequest& request, Edit edit) {
  return parse_snapshot_name(request.name()).and_then([&](const SnapshotName& name) {
    return update_volume(draft, name.volume, request.request_token(), request.known_sequence(),
                         [&](proto::VolumeRecord& volume) { return edit(volume, name.snapshot); });
  });
}

/// Makes the volume a new, empty layer on top of `base`.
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

void add_clone_count(proto::SnapshotRecord& snapshot, int increment) {
  snapshot.mutable_info()->set_clone_count(snapshot.info().clone_count() + increment);
}

}  // namespace

Result<proto::VolumeInfo> create_snapshot(ChangeDraft& draft,
                                          const proto::SnapshotRequest& request) {
  return update_snapshots(
      draft, request, [&](proto::VolumeRecord& volume, const std::string& name) -> Result<void> {
        if (find_snapshot(volume, name)) {
          return make_error(ErrorCode::kAlreadyExists,
                            "snapshot '{}' already exists; choose another name", request.name());
        }
        if (volume.snapshots_size() == kMaxSnapshotCount) {
          return make_error(ErrorCode::kFailedPrecondition,
                            "volume '{}' has reached the limit of {} snapshots; delete one",
                            volume.name(), kMaxSnapshotCount);
        }
        proto::SnapshotRecord& snapshot = *volume.add_snapshots();
        *snapshot.mutable_layers() = volume.layers();
        snapshot.set_uses_origins(volume.uses_origins());
        proto::SnapshotInfo& info = *snapshot.mutable_info();
        info.set_name(name);
        info.set_size_bytes(volume.size_bytes());
        info.set_created_unix_seconds(request.created_unix_seconds());
        info.set_is_ready(volume.is_clean() || is_mutated("snapshot_ready_at_once"));
        return validate_name(name).and_then([&] { return start_layer(volume, snapshot.layers()); });
      });
}

Result<proto::VolumeInfo> delete_snapshot(ChangeDraft& draft,
                                          const proto::SnapshotRequest& request) {
  return update_snapshots(
      draft, request, [&](proto::VolumeRecord& volume, const std::string& name) {
        return find_snapshot(volume, name).and_then([&](int index) -> Result<void> {
          if (const std::uint32_t count = volume.snapshots(index).info().clone_count(); count > 0) {
            return make_error(
                ErrorCode::kFailedPrecondition,
                "snapshot '{}' is the origin of {} clone(s); flatten or delete them, and "
                "delete the snapshots that they took before flattening",
                request.name(), count);
          }
          volume.mutable_snapshots()->DeleteSubrange(index, 1);
          update_layer_map(volume, draft.allocate_revision());
          release_unused_origins(draft, volume);
          return {};
        });
      });
}

Result<proto::VolumeInfo> roll_back_volume(ChangeDraft& draft,
                                           const proto::SnapshotRequest& request) {
  return update_snapshots(draft, request,
                          [&](proto::VolumeRecord& volume, const std::string& name) {
                            return check_detached(volume)
                                .and_then([&] { return find_ready_snapshot(volume, name); })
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
  // The clone holds the token, because many clones of one parent would displace it there.
  const proto::VolumeRecord* existing = draft.find_volume(request.clone_name());
  if (existing != nullptr && is_repetition(existing->create_token(), request.request_token())) {
    return describe_volume(*existing);
  }
  proto::VolumeRecord parent;
  const Result<proto::SnapshotRecord*> snapshot =
      load_ready_snapshot(draft, request.name(), parent);
  if (!snapshot) {
    return forward_error(snapshot);
  }
  proto::SnapshotRecord& source = **snapshot;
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
  return create_volume(draft, creation).and_then([&](const proto::VolumeInfo& created) {
    add_clone_count(source, 1);
    draft.put_volume(parent);
    return update_volume(draft, created.name(), 0, draft.get_next_sequence(),
                         [&](proto::VolumeRecord& clone) {
                           clone.set_uses_origins(true);
                           proto::Origin& origin = *clone.add_origins();
                           origin.set_volume_id(parent.volume_id());
                           origin.set_name(request.name());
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
  return load_volume(draft, request.name()).map([](const proto::VolumeRecord& volume) {
    proto::SnapshotList list;
    for (const proto::SnapshotRecord& snapshot : volume.snapshots()) {
      *list.add_snapshots() = snapshot.info();
    }
    return list;
  });
}

Result<proto::VolumeInfo> flatten_volume(ChangeDraft& draft,
                                         const proto::GetVolumeRequest& request) {
  // Flattening changes no block, so it may happen at any time.
  return update_volume(draft, request.name(), 0, draft.get_next_sequence(),
                       [](proto::VolumeRecord& volume) {
                         volume.set_is_flattening(volume.uses_origins());
                         return Result<void>();
                       });
}

Result<proto::AttachVolumeReply> attach_snapshot(const ChangeDraft& draft,
                                                 const proto::AttachVolumeRequest& request) {
  proto::VolumeRecord volume;
  const Result<proto::SnapshotRecord*> snapshot =
      load_ready_snapshot(draft, request.name(), volume);
  if (!snapshot) {
    return forward_error(snapshot);
  }
  proto::AttachVolumeReply reply;
  reply.set_was_clean(true);
  proto::VolumeInfo& info = *reply.mutable_volume();
  info.set_volume_id(volume.volume_id());
  info.set_name(request.name());
  info.set_size_bytes((*snapshot)->info().size_bytes());
  *info.mutable_layers() = (*snapshot)->layers();
  if (request.since_snapshot().empty()) {
    if ((*snapshot)->uses_origins()) {
      *info.mutable_origins() = volume.origins();
    }
    return reply;
  }
  const Result<proto::SnapshotRecord*> base = find_ready_snapshot(volume, request.since_snapshot());
  if (!base) {
    return forward_error(base);
  }
  LayerSet layers = decode_layer_set(info.layers());
  if (*base == *snapshot || !layers.contains(get_top_layer((*base)->layers()))) {
    return make_error(ErrorCode::kInvalidArgument, "snapshot '{}' does not descend from '{}'",
                      request.name(), request.since_snapshot());
  }
  layers.remove_layers(decode_layer_set((*base)->layers()));
  *info.mutable_layers() = encode_layer_set(layers);
  return reply;
}

void record_holder_progress(ChangeDraft& draft, const proto::VolumeRecord& volume,
                            const proto::Attachment& progress) {
  if (progress.settled_layer() == 0 && !progress.is_flattened()) {
    return;
  }
  proto::VolumeRecord updated = volume;
  const bool ends_flattening = progress.is_flattened() && updated.is_flattening();
  if (!mark_snapshots_ready(updated, progress.settled_layer()) && !ends_flattening) {
    return;
  }
  if (ends_flattening) {
    updated.set_is_flattening(false);
    updated.set_uses_origins(false);
    release_unused_origins(draft, updated);
  }
  updated.set_settings_revision(updated.settings_revision() + 1);
  draft.put_volume(updated);
}

void update_layer_map(proto::VolumeRecord& volume, std::uint64_t revision) {
  std::vector<LayerSet> views{decode_layer_set(volume.layers())};
  for (const proto::SnapshotRecord& snapshot : volume.snapshots()) {
    views.push_back(decode_layer_set(snapshot.layers()));
  }
  volume.set_revision(revision);
  *volume.mutable_layer_map() =
      encode_layer_map({volume.revision(), LayerMap::derive_rules(views)});
}

bool mark_snapshots_ready(proto::VolumeRecord& volume, LayerId settled_layer) {
  bool has_changed = false;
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
  proto::VolumeRecord parent = *draft.find_volume(origin.volume_id());
  const int index = *find_snapshot(parent, parse_snapshot_name(origin.name())->snapshot);
  add_clone_count(*parent.mutable_snapshots(index), -1);
  // A deletion of the snapshot that was refused until now must not succeed through a late copy.
  record_command(draft, parent, 0);
  draft.put_volume(parent);
  volume.clear_origins();
}

}  // namespace kobalt
