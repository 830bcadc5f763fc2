#include "admin/import_marker.h"

#include "admin/snapshots.h"
#include "protocol/messages/import_methods.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {

Result<void> ImportMarker::run_import(absl::FunctionRef<Result<void>()> write_content) {
  Session& session = access_.get_session();
  const auto obtain_marker = [&](const proto::SnapshotList& snapshots) -> Result<VolumeReference> {
    // A repetition continues the import that was killed.
    if (const proto::SnapshotInfo* found = find_snapshot(snapshots, kImportMarker)) {
      return reference_.select_snapshot(kImportMarker, found->snapshot_id());
    }
    return create_snapshot(access_, reference_.select_snapshot(kImportMarker));
  };
  return list_snapshots(session, reference_)
      .and_then(obtain_marker)
      .and_then([&](const VolumeReference& marker) {
        marker_ = marker;
        return write_content().and_then([&] { return delete_snapshot(session, marker); });
      })
      .map([&] { marker_.reset(); });
}

Result<void> ImportMarker::restore_content() {
  if (!marker_) {
    return {};
  }
  Session& session = access_.get_session();
  const VolumeReference marker = *marker_;
  return retry_on_conflict([&] {
           auto request = session.make_request<proto::SnapshotRequest>(marker);
           return access_.check_last_writer(reference_).and_then([&](std::uint64_t sequence) {
             request.set_known_sequence(sequence);
             return session.call_monitor(kRollBackVolume, request);
           });
         })
      .and_then([&](const auto& /*info*/) { return delete_snapshot(session, marker); });
}

}  // namespace kobalt
