#include "admin/volume_export.h"

#include "admin/alterations.h"
#include "admin/content_ids.h"
#include "admin/snapshots.h"
#include "base/layers.h"
#include "transfer/raw_image.h"
#include "transfer/volume_changes.h"

namespace kobalt {
namespace {

Result<VolumeReference> resolve_image_source(Session& session, const std::string& name) {
  if (is_snapshot_name(name)) {
    return VolumeReference{name};
  }
  return session.fetch_volume(name).and_then([](const auto& volume) -> Result<VolumeReference> {
    if (!volume.holder().empty()) {
      return make_error(
          ErrorCode::kInUse,
          "volume '{0}' is attached to {1}; detach it, or take a snapshot and export {0}@SNAPSHOT",
          volume.name(), volume.holder());
    }
    return VolumeReference::from_volume(volume);
  });
}

Result<void> write_image(VolumeAccess& access, Transfer& transfer, const std::string& name,
                         bool is_delta, Output& output) {
  Session& session = access.get_session();
  const ContentIdRecorder recorder(session);
  const auto copy_content = [&](Volume& volume, const proto::VolumeInfo& info) {
    const DeltaHeader header{volume.get_size_bytes(), "", name.substr(name.find('@') + 1)};
    const Result<ContentId> exported = is_delta
                                           ? export_full_delta(transfer, volume, header, output)
                                           : export_raw_image(transfer, volume, output);
    return exported.map([&](ContentId id) {
      if (info.snapshot_id() != 0) {
        recorder.cache_id({name, info.volume_id(), info.snapshot_id()}, id);
      }
    });
  };
  return resolve_image_source(session, name).and_then([&](const VolumeReference& source) {
    return access.use_attachment(session.make_request<proto::AttachVolumeRequest>(source),
                                 copy_content);
  });
}

Result<void> write_delta(VolumeAccess& access, Transfer& transfer, const ExportOptions& options,
                         Output& output) {
  Session& session = access.get_session();
  const ContentIdRecorder recorder(session);
  VolumeReference volume{options.name.substr(0, options.name.find('@'))};
  const Result<proto::SnapshotList> snapshots = list_snapshots(session, volume);
  if (!snapshots) {
    return forward_error(snapshots);
  }
  volume.volume_id = snapshots->volume_id();
  const auto resolve_snapshot = [&](std::string name) -> Result<proto::SnapshotInfo> {
    name.erase(0, name.starts_with(volume.name + "@") ? volume.name.size() + 1 : 0);
    if (const proto::SnapshotInfo* snapshot = find_snapshot(*snapshots, name)) {
      return *snapshot;
    }
    return make_error(ErrorCode::kNotFound,
                      "volume '{0}' has no snapshot '{1}'; see `kobalt snapshot list {0}`",
                      volume.name, name);
  };
  const Result<proto::SnapshotInfo> result = resolve_snapshot(options.name);
  const Result<proto::SnapshotInfo> base = resolve_snapshot(options.since_snapshot);
  if (!result || !base) {
    return forward_error(result ? base : result);
  }
  const VolumeReference base_reference = volume.select_snapshot(base->name(), base->snapshot_id());
  const VolumeReference result_reference =
      volume.select_snapshot(result->name(), result->snapshot_id());
  return use_changes(access, *base, result_reference, [&](Volume& changes) {
    return access.use_volume(base_reference, [&](Volume& base_volume) {
      return obtain_content_id(access, volume, *snapshots, base_reference, base_volume)
          .and_then([&](ContentId base_id) {
            return export_delta(transfer, {base_volume, base_id, changes},
                                {result->size_bytes(), base->name(), result->name()}, output);
          })
          .map([&](ContentId result_id) { recorder.cache_id(result_reference, result_id); });
    });
  });
}

/// Warns once if a loss or a repair may have altered what an export reads.
class AlterationWarning {
 public:
  /// `start_sequence` precedes the export's first read.
  AlterationWarning(Session& session, std::string name, std::uint64_t start_sequence)
      : session_(session),
        name_(std::move(name)),
        start_sequence_(start_sequence),
        snapshot_(fetch_snapshot({name_})) {}

  /// An export that stalls on a lost partition continues once the loss is accepted.
  void check_after_export() {
    // A volume has no mark, and a snapshot that was deleted meanwhile no longer has one.
    if (has_warned_ || (snapshot_ && fetch_snapshot(*snapshot_))) {
      return;
    }
    if (const Result<void> checked = check_unaltered_since(session_, start_sequence_); !checked) {
      session_.get_front_end().show_warning(
          checked.error().code == ErrorCode::kFenced
              ? fmt::format("a loss or a repair may have altered {} during the export", name_)
              : fmt::format("it is unknown whether a loss has altered {} during the export: {}",
                            name_, checked.error().message));
    }
  }

 private:
  /// Returns `snapshot` with its ids if the catalog lists it, and warns if it is marked.
  std::optional<VolumeReference> fetch_snapshot(const VolumeReference& snapshot) {
    if (!is_snapshot_name(name_)) {
      return std::nullopt;
    }
    const std::size_t separator = name_.find('@');
    const auto snapshots =
        list_snapshots(session_, VolumeReference{name_.substr(0, separator), snapshot.volume_id});
    const proto::SnapshotInfo* info =
        snapshots ? find_snapshot(*snapshots, name_.substr(separator + 1)) : nullptr;
    if (info == nullptr ||
        (snapshot.snapshot_id != 0 && snapshot.snapshot_id != info->snapshot_id())) {
      return std::nullopt;
    }
    if (info->is_altered()) {
      has_warned_ = true;
      session_.get_front_end().show_warning(
          fmt::format("a loss or a repair may have altered snapshot {} since it was taken", name_));
    }
    return VolumeReference{name_, snapshots->volume_id(), info->snapshot_id()};
  }

  Session& session_;
  std::string name_;
  std::uint64_t start_sequence_;
  bool has_warned_ = false;
  std::optional<VolumeReference> snapshot_;
};

}  // namespace

Result<std::uint64_t> export_volume(Session& session, const ExportOptions& options) {
  const bool has_base = !options.since_snapshot.empty();
  if (has_base && options.format == "raw") {
    return make_error(ErrorCode::kInvalidArgument, "--since writes a delta file, not --format raw");
  }
  if (has_base && !is_snapshot_name(options.name)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--since compares two snapshots; take one and export {}@SNAPSHOT",
                      options.name);
  }
  if (const Result<void> completed = complete_import_marker(session, options.name); !completed) {
    return forward_error(completed);
  }
  const Result<proto::StateSequence> start = session.call_monitor(kGetSequence, {});
  if (!start) {
    return forward_error(start);
  }
  AlterationWarning warning(session, options.name, start->sequence());
  // Opening a named pipe blocks, so it precedes the VolumeAccess, which defers cancellations.
  std::optional<VolumeAccess> access;
  Transfer transfer{session.get_loop(),
                    [&](std::string_view text) { return access->report_progress(text); }};
  return open_output(transfer, options.path, options.should_overwrite)
      .and_then([&](const std::unique_ptr<Output>& output) {
        access.emplace(session);
        return has_base ? write_delta(*access, transfer, options, *output)
                        : write_image(*access, transfer, options.name, options.format == "delta",
                                      *output);
      })
      .map([&] {
        warning.check_after_export();
        return transfer.copied_bytes;
      });
}

}  // namespace kobalt
