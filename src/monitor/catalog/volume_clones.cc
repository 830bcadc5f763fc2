#include "monitor/catalog/volume_clones.h"

#include <algorithm>

#include "base/mutation.h"
#include "monitor/catalog/catalog.h"
#include "monitor/catalog/origins.h"
#include "monitor/catalog/snapshots.h"
#include "protocol/messages/layer_codec.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {

namespace {

/// Returns whether `snapshot` is an earlier clone's, and has the present content of `volume`. A
/// write needs a new generation, so the layers above `snapshot` are empty, whichever snapshots have
/// started them. A rollback to an earlier snapshot drops the top layer of this one.
bool is_reusable(const proto::VolumeRecord& volume, const proto::SnapshotRecord& snapshot) {
  return snapshot.is_hidden() && snapshot.has_clean_generation() && volume.is_clean() &&
         (snapshot.clean_generation() == volume.generation() ||
          is_mutated("clone_reuses_outdated_snapshot")) &&
         snapshot.info().size_bytes() == volume.size_bytes() &&
         snapshot.uses_origins() == volume.uses_origins() &&
         decode_layer_set(volume.layers()).contains(get_top_layer(snapshot.layers()));
}

/// Returns the snapshot `name` of an earlier copy of the request, a reusable one, or a new one.
Result<proto::SnapshotRecord*> obtain_clone_snapshot(proto::VolumeRecord& volume,
                                                     const std::string& name,
                                                     std::uint64_t created_unix_seconds) {
  auto& snapshots = *volume.mutable_snapshots();
  const auto own = std::find_if(snapshots.begin(), snapshots.end(), [&](const auto& snapshot) {
    return snapshot.info().name() == name;
  });
  if (own != snapshots.end()) {
    return &*own;
  }
  const auto reusable = std::find_if(snapshots.rbegin(), snapshots.rend(),
                                     [&](const auto& other) { return is_reusable(volume, other); });
  if (reusable != snapshots.rend()) {
    return &*reusable;
  }
  return check_ungrouped(volume)
      .and_then([&] { return add_snapshot(volume, name, created_unix_seconds); })
      .map([&] {
        proto::SnapshotRecord* snapshot = &*snapshots.rbegin();
        if (volume.is_clean()) {
          snapshot->set_clean_generation(volume.generation());
        }
        volume.set_settings_revision(volume.settings_revision() + 1);
        return snapshot;
      });
}

Result<proto::VolumeInfo> clone_volume(ChangeDraft& draft, const proto::SnapshotRequest& request) {
  Result<proto::VolumeRecord> parent =
      check_enabled(draft, Feature::kHiddenOrigins, "a clone of a volume").and_then([&] {
        return load_volume(draft, request.name(), request.volume_id());
      });
  const int snapshot_count = parent ? parent->snapshots_size() : 0;
  const Result<proto::SnapshotRecord*> snapshot =
      parent.and_then(check_verified)
          .and_then([&] { return check_name_available(draft, request.clone_name()); })
          .and_then([&] {
            return obtain_clone_snapshot(*parent,
                                         format_clone_snapshot_name(request.request_token()),
                                         request.created_unix_seconds());
          });
  if (!snapshot) {
    return forward_error(snapshot);
  }
  proto::SnapshotRecord& source = **snapshot;
  const bool is_new = parent->snapshots_size() > snapshot_count;
  if (is_new) {
    record_command(draft, *parent, 0);
  }
  if (source.info().is_ready()) {
    if (!source.is_hidden()) {
      hide_snapshot(source, std::string(kCloneSnapshotPrefix));
    }
    return add_clone(draft, *parent, source, request);
  }
  proto::VolumeInfo info = describe_volume(*parent);
  info.set_snapshot_id(get_snapshot_id(source.layers()));
  if (is_new) {
    draft.log_action({"snapshot.create", parent->name() + "@" + source.info().name(),
                      "for the clone " + request.clone_name(), parent->volume_id()});
    draft.put_volume(std::move(*parent));
  }
  return info;
}

}  // namespace

Result<proto::VolumeInfo> create_clone(ChangeDraft& draft, const proto::SnapshotRequest& request) {
  if (is_snapshot_name(request.name())) {
    return clone_snapshot(draft, request);
  }
  auto outcome = find_creation(draft, request.clone_name(), request.request_token());
  return outcome ? std::move(*outcome) : clone_volume(draft, request);
}

}  // namespace kobalt
