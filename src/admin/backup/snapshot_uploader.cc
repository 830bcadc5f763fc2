#include "admin/backup/snapshot_uploader.h"

#include <algorithm>

#include "admin/backup/volume_streams.h"
#include "admin/snapshots.h"
#include "backup/backup_bridge.h"
#include "backup/backup_lifecycle.h"
#include "protocol/messages/layer_codec.h"

namespace kobalt {
namespace {

/// A snapshot's id may recur after a recovery from outdated state, and an accepted loss changes
/// its content.
std::string get_fingerprint(const proto::SnapshotInfo& snapshot) {
  return fmt::format("{} {} {} {}", snapshot.snapshot_id(), snapshot.name(),
                     snapshot.created_unix_seconds(), snapshot.is_altered());
}

bool includes_layers(const proto::VolumeInfo& whole, const proto::VolumeInfo& part) {
  LayerSet remaining = decode_layer_set(part.layers());
  remaining.remove_layers(decode_layer_set(whole.layers()));
  return remaining.empty();
}

}  // namespace

bool is_altered(const StoredBackup& backup) {
  return backup.manifest.snapshot_fingerprint().ends_with(" true");
}

void warn_if_altered(Session& session, const StoredBackup& backup) {
  if (is_altered(backup)) {
    session.get_front_end().show_warning(fmt::format(
        "a loss or a repair may have altered the snapshot in backup {} since it was taken",
        backup.id.format_text()));
  }
}

Result<StoredBackup> SnapshotUploader::store_backup(const VolumeReference& volume,
                                                    const std::string& snapshot_name,
                                                    std::uint32_t snapshot_id) {
  return retry_on_conflict([&] {
    return plan_upload(volume, snapshot_name)
        .and_then([&](UploadPlan plan) -> Result<StoredBackup> {
          if (snapshot_id != 0 && plan.snapshot.snapshot_id() != snapshot_id) {
            return make_error(ErrorCode::kNotFound,
                              "snapshot {}@{} was deleted, and a later one has its name",
                              volume.name, snapshot_name);
          }
          return execute_plan(std::move(plan));
        });
  });
}

Result<SnapshotUploader::UploadPlan> SnapshotUploader::plan_upload(
    const VolumeReference& volume, const std::string& snapshot_name) {
  Session& session = attempt_.get_session();
  const Result<proto::SnapshotList> list = list_snapshots(session, volume);
  if (!list) {
    return forward_error(list);
  }
  const bool is_template = volume.snapshot_id != 0;
  const auto snapshot = std::ranges::find_if(list->snapshots(), [&](const auto& candidate) {
    return is_template ? candidate.snapshot_id() == volume.snapshot_id
                       : candidate.name() == snapshot_name;
  });
  if (snapshot == list->snapshots().end()) {
    return make_error(ErrorCode::kNotFound, "snapshot {}@{} was deleted", volume.name,
                      snapshot_name);
  }
  UploadPlan plan{volume, *snapshot, is_template,
                  repository_.derive_family(session.get_config().cluster_id, volume.volume_id)};
  return attempt_.run_blocking([&] { return select_base(plan, *list); }).map([&] { return plan; });
}

Result<void> SnapshotUploader::select_base(UploadPlan& plan,
                                           const proto::SnapshotList& snapshots) const {
  const Result<BackupListing> listing = repository_.list_records(plan.family);
  if (!listing) {
    return forward_error(listing);
  }
  plan.listing = *listing;
  for (auto entry = listing->rbegin(); entry != listing->rend() && !plan.result; ++entry) {
    if (!entry->second.is_complete() || (plan.base && !plan.is_template)) {
      continue;
    }
    Result<void> result = consider_base(plan, snapshots, entry->first, entry->second);
    if (const auto code = get_error_code(result);
        code && code != ErrorCode::kNotFound && code != ErrorCode::kCorrupted) {
      return result;
    }
  }
  return {};
}

Result<void> SnapshotUploader::consider_base(UploadPlan& plan, const proto::SnapshotList& snapshots,
                                             BackupId id, const BackupRecords& records) const {
  const Result<StoredBackup> backup = repository_.read_manifest(id);
  if (!backup) {
    return forward_error(backup);
  }
  const proto::BackupManifest& manifest = backup->manifest;
  const proto::BackupJob& job = attempt_.get_job();
  const bool is_same = manifest.snapshot_fingerprint() == get_fingerprint(plan.snapshot);
  if (is_same && records.has_permit && manifest.is_template() == plan.is_template &&
      (plan.is_template || manifest.job_id() == job.job_id())) {
    plan.result = *backup;
    return {};
  }
  if (job.is_full() || manifest.size_bytes() > plan.snapshot.size_bytes() ||
      (plan.base && !is_same)) {
    return {};
  }
  const auto try_snapshot = [&](const std::string& fingerprint, proto::BackupBridge bridge) {
    const auto snapshot = std::ranges::find(snapshots.snapshots(), fingerprint, get_fingerprint);
    // A further loss would not change its fingerprint.
    if (snapshot == snapshots.snapshots().end() || snapshot->is_altered()) {
      return false;
    }
    plan.base = *backup;
    plan.base_snapshot = *snapshot;
    plan.bridge = std::move(bridge);
    return true;
  };
  if (try_snapshot(manifest.snapshot_fingerprint(), {}) || !records.has_bridge) {
    return {};
  }
  return read_bridge(repository_, id).map([&](const proto::BackupBridge& bridge) {
    try_snapshot(bridge.snapshot_fingerprint(), bridge);
  });
}

Result<StoredBackup> SnapshotUploader::execute_plan(UploadPlan plan) {
  // This job has the volume's lock, so the writers of pending backups have stopped.
  Result<void> result = attempt_.run_blocking([&] {
    return abort_pending_backups(repository_, plan.listing).map([&] {
      // They have stopped the collections, and this backup may need the space.
      if (std::ranges::any_of(plan.listing,
                              [](const auto& entry) { return entry.second.is_pending(); })) {
        std::ignore = collect_garbage(repository_, plan.family);
      }
    });
  });
  if (result && !plan.result) {
    result = access_.use_attachment(
        attempt_.get_session().make_request<proto::AttachVolumeRequest>(
            plan.volume.select_snapshot(plan.snapshot.name(), plan.snapshot.snapshot_id())),
        [&](Volume& content, const proto::VolumeInfo& info) {
          return upload_changes(plan, content, info);
        });
    result = result.and_then([&] { return check_unaltered(plan); });
  }
  return result.map([&] { return std::move(plan.result).value(); });
}

Result<void> SnapshotUploader::check_unaltered(const UploadPlan& plan) {
  const proto::SnapshotList list =
      list_snapshots(attempt_.get_session(), plan.volume).value_or(proto::SnapshotList());
  const proto::SnapshotInfo* snapshot = find_snapshot(list, plan.snapshot.name());
  if (snapshot == nullptr || snapshot->is_altered() == plan.snapshot.is_altered()) {
    return {};
  }
  const BackupId id = plan.result.value().id;
  return attempt_
      .run_blocking([&] {
        return plan.is_template ? release_template(repository_, id)
                                : unlink_backup(repository_, id);
      })
      .and_then([&]() -> Result<void> {
        return make_error(ErrorCode::kConflict, "snapshot {}@{} was altered during its backup",
                          plan.volume.name, plan.snapshot.name());
      });
}

Result<std::optional<StoredBackup>> SnapshotUploader::obtain_template(const proto::Origin& origin) {
  const VolumeReference volume{origin.name().substr(0, origin.name().find('@')), origin.volume_id(),
                               decode_layer_set(origin.layers()).get_top() + 1};
  Result<UploadPlan> plan = plan_upload(volume, "");
  if (get_error_code(plan) == ErrorCode::kNotFound || (plan && plan->snapshot.is_altered())) {
    return std::nullopt;
  }
  if (!plan || plan->result) {
    return plan.map([](const UploadPlan& found) { return found.result; });
  }
  std::optional<StoredBackup> stored;
  const auto store_template = [&] {
    return plan_upload(volume, "").and_then([&](const UploadPlan& locked) {
      return execute_plan(locked).map([&](StoredBackup backup) {
        template_bytes_ += locked.result ? 0 : backup.manifest.uploaded_bytes();
        stored = std::move(backup);
      });
    });
  };
  return attempt_.use_origin_lock(origin.volume_id(), store_template).map([&] { return stored; });
}

Result<void> SnapshotUploader::upload_changes(UploadPlan& plan, Volume& content,
                                              const proto::VolumeInfo& info) {
  using Discards = SnapshotSource::Discards;
  const auto upload_extents = [&](Volume* changes, Discards discards) {
    SnapshotSource source(attempt_, content, changes, discards);
    BridgedSource bridged(source, plan.bridge, plan.snapshot.size_bytes());
    return upload_source(plan, bridged);
  };
  if (!plan.base && !info.origins().empty() && !attempt_.get_job().is_full()) {
    Result<std::optional<StoredBackup>> origin = obtain_template(info.origins(0));
    if (!origin) {
      return forward_error(origin);
    }
    plan.base = std::move(*origin);
  }
  if (!plan.base) {
    return upload_extents(&content, Discards::kUnchanged);
  }
  if (plan.base_snapshot && plan.base_snapshot->snapshot_id() == plan.snapshot.snapshot_id()) {
    return upload_extents(nullptr, Discards::kUnchanged);
  }
  auto request = attempt_.get_session().make_request<proto::AttachVolumeRequest>(
      plan.volume.select_snapshot(plan.snapshot.name(), plan.snapshot.snapshot_id()));
  request.set_omits_origins(true);
  if (plan.base_snapshot) {
    request.set_since_snapshot(plan.base_snapshot->name());
    request.set_since_snapshot_id(plan.base_snapshot->snapshot_id());
    request.set_allows_divergence(true);
  }
  return access_.use_attachment(request, [&](Volume& changes, const proto::VolumeInfo& changed) {
    // A discard that only the base has says nothing about the snapshot.
    return upload_extents(&changes,
                          includes_layers(info, changed) ? Discards::kZero : Discards::kUnknown);
  });
}

Result<void> SnapshotUploader::upload_source(UploadPlan& plan, BackupSource& source) {
  proto::BackupManifest manifest;
  manifest.set_volume_name(plan.volume.name);
  manifest.set_size_bytes(plan.snapshot.size_bytes());
  manifest.set_unix_seconds(plan.snapshot.created_unix_seconds());
  manifest.set_snapshot_fingerprint(get_fingerprint(plan.snapshot));
  manifest.set_is_template(plan.is_template);
  manifest.set_job_id(attempt_.get_job().job_id());
  manifest.set_policy_name(plan.is_template ? "" : attempt_.get_job().policy_name());
  return attempt_
      .run_blocking([&] {
        return write_backup(repository_, plan.family, manifest, plan.base ? &*plan.base : nullptr,
                            source);
      })
      .map([&](StoredBackup backup) { plan.result = std::move(backup); });
}

}  // namespace kobalt
