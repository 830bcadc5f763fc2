#include "admin/delta_import.h"

#include <memory>
#include <tuple>

#include "admin/alterations.h"
#include "admin/content_ids.h"
#include "admin/import_marker.h"
#include "admin/import_transaction.h"
#include "admin/snapshots.h"
#include "protocol/access_policy.h"
#include "protocol/messages/import_methods.h"
#include "protocol/messages/monitor_methods.h"
#include "transfer/delta_file_v1.h"
#include "transfer/delta_file_v2.h"

namespace kobalt {
namespace {

/// A guest may have written a delta file to the start of its disk.
Error suggest_raw_import(Error error) {
  error.message += ". If it is a raw image that only starts like a delta file, use --raw";
  return error;
}

Result<void> check_version(const DeltaInput& input, bool allows_unverified_base) {
  if (input.format_version == DeltaFileV1::kVersion && !allows_unverified_base) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "{} is a delta file of release 0.1.0, which cannot prove its base. If the volume holds "
        "exactly the base snapshot, use --unverified-base, which compares only samples",
        input.name);
  }
  if (input.format_version != DeltaFileV1::kVersion &&
      input.format_version != DeltaFileV2::kVersion) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has delta format version {}, and this program reads versions up to {}",
                      input.name, input.format_version, DeltaFileV2::kVersion);
  }
  return {};
}

std::unique_ptr<DeltaFile> make_delta_reader(std::uint32_t format_version, const InputFile& file) {
  if (format_version == DeltaFileV1::kVersion) {
    return std::make_unique<DeltaFileV1>(file);
  }
  return std::make_unique<DeltaFileV2>(file);
}

/// The steps that run while the workflow holds the volume.
struct AttachedImport {
  VolumeAccess& access;
  Transfer& transfer;
  const std::string& input_name;
  DeltaFile& delta;
  const DeltaHeader& header;
  const VolumeReference& reference;
  Volume& volume;
  ImportMarker& marker;
  bool& is_committed;
  /// From before the attach, and so before the check of the base.
  std::uint64_t read_sequence;
  ContentIdRecorder recorder{access.get_session()};

  Result<void> run_steps() const {
    Session& session = access.get_session();
    return check_method_access(kBeginImport.id, session.get_runtime().get_credential().role)
        .and_then([&] { return list_snapshots(session, reference); })
        .and_then([&](proto::SnapshotList snapshots) {
          const bool has_marker = !snapshots.snapshots().empty() &&
                                  snapshots.snapshots().rbegin()->name() == kImportMarker;
          if (has_marker) {
            snapshots.mutable_snapshots()->RemoveLast();
          }
          return check_catalog(snapshots)
              .and_then([&] { return check_base(snapshots); })
              .and_then([&] { return has_import_transactions(session); })
              .and_then([&](bool has_transactions) {
                return has_transactions && !has_marker
                           ? write_changes().and_then([&] { return commit_changes(snapshots); })
                           : import_with_marker(snapshots, has_marker);
              });
        });
  }

  /// A later file may have the same base, of which a raw import has taken no snapshot.
  [[nodiscard]] bool should_keep_base(const proto::SnapshotList& snapshots) const {
    return snapshots.snapshots().empty() && delta.has_matched_exact_base() &&
           header.base_snapshot != header.snapshot;
  }

  Result<void> import_with_marker(const proto::SnapshotList& snapshots, bool has_marker) const {
    Result<void> result;
    // A marker that a command line of release 0.2.0 has ignored may have older content.
    if (find_snapshot(snapshots, kImportMarker) != nullptr ||
        (has_marker && delta.has_matched_exact_base())) {
      result = delete_snapshot(access.get_session(), reference.select_snapshot(kImportMarker));
    }
    return result
        .and_then([&] {
          return marker.run_import([&] {
            Session& session = access.get_session();
            return check_still_attached(session, reference, volume)
                .and_then([&] { return delta.apply_changes(transfer, volume); })
                .and_then([&] { return check_unaltered_since(session, read_sequence); });
          });
        })
        .and_then([&] { return take_snapshot(); })
        .map_error([](Error error) {
          error.message += "; the import is incomplete, repeat it";
          return error;
        });
  }

  Result<void> take_snapshot() const {
    Session& session = access.get_session();
    const Result<VolumeReference> snapshot =
        create_snapshot(access, reference.select_snapshot(header.snapshot));
    const Result<proto::VolumeInfo> info =
        snapshot.and_then([&](const auto& /*created*/) { return session.fetch_volume(reference); });
    if (!info) {
      return forward_error(info);
    }
    if (info->generation() != volume.get_generation()) {
      // The snapshot may hold writes of the other client.
      std::ignore = delete_snapshot(session, *snapshot);
      return make_error(ErrorCode::kFenced, "another client has taken volume '{}'", reference.name);
    }
    if (const std::optional<ContentId> id = delta.get_result_id()) {
      recorder.cache_id(*snapshot, *id);
    }
    return {};
  }

  Result<void> write_changes() const {
    return begin_import(access, reference, volume)
        .and_then([&] { return delta.apply_changes(transfer, volume); })
        .map_error([&](Error error) { return describe_abort(std::move(error)); });
  }

  [[nodiscard]] Error describe_abort(Error error) const {
    error.message +=
        fmt::format("; nothing was imported into volume '{}', repeat it", reference.name);
    return error;
  }

  Result<void> check_catalog(const proto::SnapshotList& snapshots) const {
    if (find_snapshot(snapshots, header.snapshot) != nullptr) {
      return make_error(
          ErrorCode::kAlreadyExists,
          "{} ends in snapshot '{}', which volume '{}' already has; its latest snapshot is '{}'",
          input_name, header.snapshot, reference.name, snapshots.snapshots().rbegin()->name());
    }
    if (snapshots.snapshots_size() >= kMaxSnapshotCount) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "volume '{}' has the limit of {} snapshots, and the import adds one; run "
                        "`kobalt snapshot delete` first",
                        reference.name, kMaxSnapshotCount);
    }
    if (volume.get_size_bytes() < header.volume_bytes) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "{0} is from a larger volume; run `kobalt volume resize {1} --size {2}` first",
          input_name, reference.name, header.volume_bytes);
    }
    return {};
  }

  Result<void> check_base(const proto::SnapshotList& snapshots) const {
    const std::string& latest_name = snapshots.snapshots().empty()
                                         ? header.base_snapshot
                                         : snapshots.snapshots().rbegin()->name();
    const bool is_in_order = latest_name == header.base_snapshot;
    const auto get_volume_id = [&] {
      return obtain_content_id(access, reference, snapshots, reference, volume);
    };
    // Samples miss most differences, so a file without a content id must also match by name.
    const Result<bool> is_match = is_in_order || delta.get_result_id()
                                      ? delta.matches_base(transfer, volume, get_volume_id)
                                      : false;
    if (!is_match || *is_match) {
      return is_match.map(kIgnoreReply);
    }
    return make_error(
        ErrorCode::kFailedPrecondition,
        "{} holds the changes since snapshot '{}', but volume '{}' differs from that base{}. "
        "Nothing was written; import the earlier files first{}",
        input_name, header.base_snapshot, reference.name,
        is_in_order ? "" : fmt::format(", and its latest snapshot is '{}'", latest_name),
        find_snapshot(snapshots, header.base_snapshot) == nullptr
            ? ", into a new volume if this one has other changes"
            : ", or roll the volume back to the base");
  }

  Result<void> commit_changes(const proto::SnapshotList& snapshots) const {
    return commit_import(access.get_session(), reference, volume,
                         {header.snapshot, should_keep_base(snapshots) ? header.base_snapshot : "",
                          read_sequence})
        .map_error([&](Error error) {
          return error.code == ErrorCode::kFenced ? describe_abort(std::move(error)) : error;
        })
        .and_then([&](const proto::VolumeInfo& info) {
          is_committed = true;
          return wait_for_snapshots(access, reference).map([&] {
            if (const std::optional<ContentId> id = delta.get_result_id()) {
              recorder.cache_id(reference.select_snapshot(header.snapshot, info.snapshot_id()),
                                *id);
            }
          });
        });
  }
};

}  // namespace

Result<void> import_delta(VolumeAccess& access, Transfer& transfer, const DeltaInput& input,
                          const std::string& volume_name, bool allows_unverified_base) {
  const Result<VolumeReference> reference =
      access.get_session().fetch_volume(volume_name).map(VolumeReference::from_volume);
  if (get_error_code(reference) == ErrorCode::kNotFound) {
    return tl::unexpected(suggest_raw_import(
        {ErrorCode::kNotFound, fmt::format("{} holds changes to apply to a volume, but {}",
                                           input.name, reference.error().message)}));
  }
  const Result<InputFile> file =
      reference
          .and_then([&](const auto& /*resolved*/) {
            return check_version(input, allows_unverified_base).map_error(suggest_raw_import);
          })
          .and_then(input.obtain_file);
  if (!file) {
    return forward_error(file);
  }
  const std::unique_ptr<DeltaFile> delta = make_delta_reader(input.format_version, *file);
  return delta->verify_file(transfer)
      .map_error([](const Error& error) {
        return error.code == ErrorCode::kCorrupted ? suggest_raw_import(error) : error;
      })
      .and_then([&](const DeltaHeader& header) -> Result<void> {
        const Result<proto::StateSequence> start =
            access.get_session().call_monitor(kGetSequence, {});
        if (!start) {
          return forward_error(start);
        }
        bool is_committed = false;
        ImportMarker marker(access, *reference);
        auto request = access.get_session().make_request<proto::AttachVolumeRequest>(*reference);
        request.set_is_import(true);
        Result<void> result = access.use_attachment(request, [&](Volume& volume, const auto&) {
          return AttachedImport{access,     transfer, input.name, *delta,       header,
                                *reference, volume,   marker,     is_committed, start->sequence()}
              .run_steps();
        });
        if (const Result<void> restored = marker.restore_content(); !restored && !result) {
          result.error().message += "; it could not be undone: " + restored.error().message;
        }
        return is_committed ? access.get_session().warn_after_commit("The import", result) : result;
      });
}

}  // namespace kobalt
