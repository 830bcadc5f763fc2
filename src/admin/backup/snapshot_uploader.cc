#include "admin/backup/snapshot_uploader.h"

#include <algorithm>

#include "admin/backup/volume_streams.h"
#include "admin/snapshots.h"
#include "backup/backup_assessment.h"
#include "backup/backup_bridge.h"
#include "backup/backup_damage.h"
#include "backup/backup_lifecycle.h"
#include "protocol/messages/layer_codec.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

/// A failed check discards the upload, so it waits a minute for the monitors.
constexpr int kMaxCheckCount = 6;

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

/// A volume's snapshots have ascending ids, so a close one is likely to differ in few blocks.
std::uint32_t get_distance(const proto::SnapshotInfo& left, const proto::SnapshotInfo& right) {
  return std::max(left.snapshot_id(), right.snapshot_id()) -
         std::min(left.snapshot_id(), right.snapshot_id());
}

/// Returns whether an earlier backup than that of `base` can be of a snapshot that is closer to
/// `snapshot`. That happens if `base` is an old snapshot, stored as a template or by its name.
bool may_have_closer_base(const proto::SnapshotList& snapshots, const proto::SnapshotInfo& snapshot,
                          const proto::SnapshotInfo& base) {
  const auto is_job_snapshot = [](const proto::SnapshotInfo& info) {
    return info.name().starts_with(kBackupSnapshotPrefix);
  };
  // Between the snapshots of two jobs, only those of the same target can have such a backup.
  const std::string prefix = is_job_snapshot(base) && is_job_snapshot(snapshot)
                                 ? base.name().substr(0, base.name().rfind('-'))
                                 : "";
  return std::ranges::any_of(snapshots.snapshots(), [&](const proto::SnapshotInfo& other) {
    return other.name().starts_with(prefix) && other.snapshot_id() != snapshot.snapshot_id() &&
           get_distance(other, snapshot) < get_distance(base, snapshot);
  });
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
  const auto store_once = [&] {
    ++plan_count_;
    return plan_upload(volume, snapshot_name)
        .and_then([&](UploadPlan plan) -> Result<StoredBackup> {
          if (snapshot_id != 0 && plan.snapshot.snapshot_id() != snapshot_id) {
            return make_error(ErrorCode::kNotFound,
                              "snapshot {}@{} was deleted, and a later one has its name",
                              volume.name, snapshot_name);
          }
          return execute_plan(std::move(plan));
        });
  };
  Result<StoredBackup> backup = retry_on_conflict(store_once);
  if (get_error_code(backup) != ErrorCode::kCorrupted) {
    return backup;
  }
  Session& session = attempt_.get_session();
  session.get_front_end().show_warning(
      fmt::format("the backup of {} starts again: {}", volume.name, backup.error().message));
  has_found_damage_ = true;
  const std::uint64_t family =
      repository_.derive_family(session.get_config().cluster_id, volume.volume_id);
  record_damage(family);
  return retry_on_conflict(store_once);
}

void SnapshotUploader::record_damage(std::uint64_t family) {
  std::ignore = attempt_.run_blocking([&] {
    assess_related_backups(repository_, family, DamageScope::kTemplates,
                           attempt_.get_damaged_ids());
    return Result<void>();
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

Result<void> SnapshotUploader::select_base(UploadPlan& plan, const proto::SnapshotList& snapshots) {
  const Result<BackupListing> listing = repository_.list_records(plan.family);
  if (!listing) {
    return forward_error(listing);
  }
  plan.listing = *listing;
  // It needs no manifest, so an unreadable one does not stop it.
  if (attempt_.get_job().is_full() && attempt_.get_job().attempt() == 1 && !has_repeated()) {
    return {};
  }
  for (auto entry = listing->rbegin(); entry != listing->rend() && !plan.result; ++entry) {
    if (plan.base_snapshot && !plan.is_template &&
        !may_have_closer_base(snapshots, plan.snapshot, *plan.base_snapshot)) {
      break;
    }
    if (!entry->second.is_complete()) {
      continue;
    }
    Result<void> result = consider_base(plan, snapshots, entry->first, entry->second);
    if (const auto code = get_error_code(result);
        code && code != ErrorCode::kNotFound && code != ErrorCode::kCorrupted) {
      return plan.base && !plan.is_template ? Result<void>() : result;
    }
  }
  return {};
}

Result<void> SnapshotUploader::consider_base(UploadPlan& plan, const proto::SnapshotList& snapshots,
                                             BackupId id, const BackupRecords& records) {
  const Result<StoredBackup> backup = repository_.read_manifest(id);
  if (!backup) {
    return forward_error(backup);
  }
  const proto::BackupManifest& manifest = backup->manifest;
  const proto::BackupJob& job = attempt_.get_job();
  const bool is_same = manifest.snapshot_fingerprint() == get_fingerprint(plan.snapshot);
  const bool may_be_result = is_same && records.has_permit &&
                             manifest.is_template() == plan.is_template &&
                             (plan.is_template || manifest.job_id() == job.job_id());
  // It is set once the backup was checked. A template's clone checks it in any case.
  std::optional<Result<std::vector<ByteRange>>> lost_ranges;
  const bool is_suspect = has_found_damage_ || has_damaged_base_ || records.has_damage;
  if (may_be_result && (is_suspect || !plan.is_template)) {
    lost_ranges = find_lost_ranges(*backup, records.has_damage);
    if (!*lost_ranges) {
      return forward_error(*lost_ranges);
    }
  }
  if (may_be_result && (!lost_ranges || (*lost_ranges)->empty())) {
    plan.result = *backup;
    return {};
  }
  if (job.is_full() || manifest.size_bytes() > plan.snapshot.size_bytes()) {
    return {};
  }
  const auto find_base_snapshot = [&](const std::string& fingerprint) {
    const auto snapshot = std::ranges::find(snapshots.snapshots(), fingerprint, get_fingerprint);
    // A further loss would not change its fingerprint.
    return snapshot == snapshots.snapshots().end() || snapshot->is_altered() ? nullptr : &*snapshot;
  };
  const proto::SnapshotInfo* snapshot = find_base_snapshot(manifest.snapshot_fingerprint());
  Result<proto::BackupBridge> bridge;
  if (snapshot == nullptr && records.has_bridge) {
    bridge = read_bridge(repository_, id);
    snapshot = bridge ? find_base_snapshot(bridge->snapshot_fingerprint()) : nullptr;
  }
  if (snapshot == nullptr ||
      (plan.base_snapshot && get_distance(*snapshot, plan.snapshot) >=
                                 get_distance(*plan.base_snapshot, plan.snapshot))) {
    return bridge.map(kIgnoreReply);
  }
  if (!lost_ranges) {
    lost_ranges =
        is_suspect ? find_lost_ranges(*backup, records.has_damage) : std::vector<ByteRange>();
  }
  return lost_ranges->map([&](const std::vector<ByteRange>& ranges) {
    add_bridge_ranges(ranges, *bridge);
    plan.base = *backup;
    plan.base_snapshot = *snapshot;
    plan.bridge = std::move(*bridge);
  });
}

Result<std::vector<ByteRange>> SnapshotUploader::find_lost_ranges(const StoredBackup& backup,
                                                                  bool has_damage_record) {
  Result<BackupDamage> damage = DamageFinder(repository_).find_damage(backup);
  has_damaged_base_ |= has_damage_record || (damage && !damage->problem.empty());
  if (damage && !damage->has_lost_node && has_damaged_base_) {
    damage = find_all_damage(repository_, backup);
  }
  return damage.and_then([&](BackupDamage& found) -> Result<std::vector<ByteRange>> {
    if (found.has_lost_node) {
      return make_error(ErrorCode::kCorrupted, "{}", found.problem);
    }
    return verify_records(repository_, backup).map([&] { return std::move(found.lost_ranges); });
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
  }
  return result.map([&] { return std::move(plan.result).value(); });
}

Result<void> SnapshotUploader::check_unaltered(const UploadPlan& plan,
                                               const proto::GetVolumeRequest& request) const {
  Result<proto::SnapshotList> list = attempt_.call_monitor(kListSnapshots, request);
  for (int count = 1; count < kMaxCheckCount && !list && is_transient_error(list.error()) &&
                      attempt_.check_cancellation();
       ++count) {
    list = attempt_.call_monitor(kListSnapshots, request);
  }
  if (get_error_code(list) == ErrorCode::kNotFound) {
    list = proto::SnapshotList();
  }
  return list.and_then([&](const proto::SnapshotList& current) -> Result<void> {
    for (const proto::SnapshotInfo& read :
         {plan.snapshot, plan.base_snapshot.value_or(plan.snapshot)}) {
      if (std::ranges::count(current.snapshots(), get_fingerprint(read), get_fingerprint) == 0) {
        return make_error(ErrorCode::kConflict,
                          "snapshot {}@{} was altered or deleted during the backup",
                          plan.volume.name, read.name());
      }
    }
    return {};
  });
}

Result<std::uint64_t> SnapshotUploader::get_snapshot_unix_seconds(const UploadPlan& plan) const {
  const proto::BackupJob& job = attempt_.get_job();
  proto::BackupQuery query;
  query.set_job_id(job.job_id());
  return attempt_.get_session().call_monitor(kQueryBackups, query).map([&](const auto& reply) {
    const std::uint64_t created = plan.snapshot.created_unix_seconds();
    const std::uint64_t submitted = job.submit_time() / 1000;
    const bool is_own = !plan.is_template && job.volumes(0).snapshot_name().empty();
    return created > reply.current_time() / 1000 || (is_own && created < submitted) ? submitted
                                                                                    : created;
  });
}

Result<std::optional<StoredBackup>> SnapshotUploader::obtain_template(const proto::Origin& origin) {
  const VolumeReference volume{origin.name().substr(0, origin.name().find('@')), origin.volume_id(),
                               decode_layer_set(origin.layers()).get_top() + 1};
  const auto is_unusable = [](const Result<UploadPlan>& plan) {
    return plan ? plan->snapshot.is_altered() : plan.error().code == ErrorCode::kNotFound;
  };
  Result<UploadPlan> plan = plan_upload(volume, "");
  if (is_unusable(plan)) {
    return std::nullopt;
  }
  if (!plan || plan->result) {
    return plan.map([](const UploadPlan& found) { return found.result; });
  }
  // The origin's own backups may need the objects that its template has lost.
  if (has_damaged_base_) {
    record_damage(plan->family);
  }
  std::optional<StoredBackup> stored;
  const auto store_template = [&]() -> Result<void> {
    // The origin may have been hidden or trashed during the wait for its lock, or before the
    // attach.
    plan = plan_upload(volume, "");
    if (is_unusable(plan)) {
      return {};
    }
    const Result<void> executed = plan.and_then([&](const UploadPlan& locked) {
      return execute_plan(locked).map([&](StoredBackup backup) {
        if (!locked.result) {
          template_bytes_ += backup.manifest.uploaded_bytes();
          attempt_.get_template_ids().push_back(backup.id);
        }
        stored = std::move(backup);
      });
    });
    const std::optional<ErrorCode> code = get_error_code(executed);
    // No later job collects the aborted upload if the origin is gone.
    if (plan && (code == ErrorCode::kConflict || code == ErrorCode::kNotFound)) {
      std::ignore =
          attempt_.run_blocking([&] { return collect_garbage(repository_, plan->family); });
    }
    return code == ErrorCode::kNotFound ? Result<void>() : executed;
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
  bool is_readable = true;
  Result<void> result =
      access_.use_attachment(request, [&](Volume& changes, const proto::VolumeInfo& changed) {
        // Each of two branches may have as many ranges of layers as a server accepts in all.
        is_readable =
            decode_layer_set(changed.layers()).get_ranges().size() <= LayerSet::kMaxRangeCount;
        // A discard that only the base has says nothing about the snapshot.
        const Discards discards =
            includes_layers(info, changed) ? Discards::kZero : Discards::kUnknown;
        return is_readable ? upload_extents(&changes, discards) : Result<void>();
      });
  if (!result || is_readable) {
    return result;
  }
  plan.base.reset();
  plan.base_snapshot.reset();
  plan.bridge.Clear();
  return upload_changes(plan, content, info);
}

Result<void> SnapshotUploader::upload_source(UploadPlan& plan, BackupSource& source) {
  const Result<std::uint64_t> unix_seconds = get_snapshot_unix_seconds(plan);
  if (!unix_seconds) {
    return forward_error(unix_seconds);
  }
  const auto request = attempt_.get_session().make_request<proto::GetVolumeRequest>(plan.volume);
  const BackupWriteOptions options{plan.listing.empty() ? 0 : plan.listing.rbegin()->first.sequence,
                                   [&] {
                                     return repository_.check_descriptor().and_then(
                                         [&] { return check_unaltered(plan, request); });
                                   }};
  proto::BackupManifest manifest;
  manifest.set_volume_name(plan.volume.name);
  manifest.set_size_bytes(plan.snapshot.size_bytes());
  manifest.set_unix_seconds(*unix_seconds);
  manifest.set_snapshot_fingerprint(get_fingerprint(plan.snapshot));
  manifest.set_is_template(plan.is_template);
  manifest.set_job_id(attempt_.get_job().job_id());
  manifest.set_policy_name(plan.is_template ? "" : attempt_.get_job().policy_name());
  return attempt_
      .run_blocking([&] {
        return write_backup(repository_, plan.family, manifest, plan.base ? &*plan.base : nullptr,
                            source, options);
      })
      .map([&](StoredBackup backup) { plan.result = std::move(backup); });
}

}  // namespace kobalt
