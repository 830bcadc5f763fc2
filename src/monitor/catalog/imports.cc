#include "monitor/catalog/imports.h"

#include "monitor/catalog/snapshots.h"
#include "protocol/messages/backup_methods.h"
#include "protocol/messages/import_methods.h"

namespace kobalt {
namespace {

Result<proto::VolumeInfo> update_import(ChangeDraft& draft, const proto::ImportRequest& request,
                                        VolumeEdit edit) {
  const auto edit_if_held = [&](proto::VolumeRecord& volume) -> Result<void> {
    if (!volume.is_attached() || volume.generation() != request.generation()) {
      return make_error(ErrorCode::kFenced, "another client has taken volume '{}'", volume.name());
    }
    return check_ungrouped(volume).and_then([&] { return edit(volume); });
  };
  return check_enabled(draft, Feature::kAtomicImport, "an import").and_then([&] {
    return update_volume(draft, VolumeCommand::from_request(request), edit_if_held);
  });
}

Result<void> start_import_layer(proto::VolumeRecord& volume) {
  // An abort would discard the blocks that the flatten has copied.
  if (volume.is_flattening()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{0}' is being flattened; run `kobalt volume flatten {0}` first",
                      volume.name());
  }
  const proto::LayerSet& base = *volume.mutable_import_base() = volume.layers();
  volume.set_is_import_base_pending(true);
  return start_layer(volume, base).and_then([&] {
    proto::VolumeRecord aborted = volume;
    return start_layer(aborted, base);
  });
}

Result<void> add_import_snapshots(ChangeDraft& draft, proto::VolumeRecord& volume,
                                  const proto::LayerSet& base,
                                  const proto::ImportRequest& request) {
  const int first_index = volume.snapshots_size();
  Result<void> result;
  if (!request.base_snapshot().empty()) {
    result = add_snapshot(volume, request.base_snapshot(), request.created_unix_seconds()).map([&] {
      *volume.mutable_snapshots(first_index)->mutable_layers() = base;
      volume.mutable_snapshots(first_index)->set_is_import_base(true);
    });
  }
  if (result && !request.result_snapshot().empty()) {
    result = add_snapshot(volume, request.result_snapshot(), request.created_unix_seconds());
  }
  for (int index = first_index; result && index < volume.snapshots_size(); ++index) {
    const std::string name = volume.name() + "@" + volume.snapshots(index).info().name();
    draft.log_action({"snapshot.create", name, {}, volume.volume_id()});
  }
  return result;
}

}  // namespace

Result<proto::VolumeInfo> begin_import(ChangeDraft& draft, const proto::ImportRequest& request) {
  return update_import(draft, request, [](proto::VolumeRecord& volume) {
    return check_no_import(volume).and_then([&] { return start_import_layer(volume); });
  });
}

Result<proto::VolumeInfo> commit_import(ChangeDraft& draft, const proto::ImportRequest& request) {
  const auto publish_content = [&](proto::VolumeRecord& volume) {
    const proto::LayerSet base = volume.has_import_base() ? volume.import_base() : volume.layers();
    volume.clear_import_base();
    volume.clear_is_import_base_pending();
    volume.clear_importer();
    return add_import_snapshots(draft, volume, base, request);
  };
  const auto publish_if_unaltered = [&](proto::VolumeRecord& volume) {
    const std::uint64_t alteration_sequence =
        request.has_read_sequence() ? draft.get_state().get_alteration_sequence() : 0;
    return check_alteration_sequence(alteration_sequence, request.read_sequence()).and_then([&] {
      return publish_content(volume);
    });
  };
  return update_import(draft, request, publish_if_unaltered).map([&](proto::VolumeInfo info) {
    for (const proto::SnapshotRecord& snapshot : draft.find_volume(info.volume_id())->snapshots()) {
      if (snapshot.info().name() == request.result_snapshot()) {
        info.set_snapshot_id(get_snapshot_id(snapshot.layers()));
      }
    }
    return info;
  });
}

void abort_import(ChangeDraft& draft, proto::VolumeRecord& volume) {
  if (volume.has_import_base()) {
    // start_import_layer has verified that this succeeds.
    const Result<void> started = start_layer(volume, volume.import_base());
    KOBALT_CHECK(started.has_value());
    update_layer_map(volume, draft.allocate_revision());
    volume.set_settings_revision(volume.settings_revision() + 1);
  }
  volume.clear_import_base();
  volume.clear_is_import_base_pending();
}

Result<void> check_import_hidden(const proto::VolumeRecord& volume,
                                 const proto::AttachVolumeRequest& request) {
  // A handover continues an attachment that a leader of release 0.2.0 has granted.
  if (!request.is_import() && request.mode() != proto::ATTACH_HANDOVER) {
    if (Result<void> validity = check_no_import_marker(volume); !validity) {
      return validity;
    }
  }
  const std::string& holder = request.holder();
  // Each attempt of a restore writes the same data, and none may follow the end of the job.
  if (holder.starts_with(kRestoreHolderPrefix)) {
    return holder == volume.importer() ? Result<void>()
                                       : make_error(ErrorCode::kFenced, "{} has ended", holder);
  }
  const bool is_importer = holder == volume.importer() && volume.generation() == 0;
  // Any attachment of an existing volume aborts its import.
  return volume.importer().empty() || is_importer ? Result<void>() : check_no_import(volume);
}

}  // namespace kobalt
