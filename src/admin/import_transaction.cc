#include "admin/import_transaction.h"

#include <ctime>

#include "admin/cluster_version.h"
#include "admin/snapshots.h"
#include "protocol/messages/import_methods.h"

namespace kobalt {

Result<void> check_still_attached(Session& session, const VolumeReference& reference,
                                  const Volume& attached) {
  return session.fetch_volume(reference).and_then([&](const proto::VolumeInfo& info) {
    return info.is_attached() && info.generation() == attached.get_generation()
               ? Result<void>()
               : make_error(ErrorCode::kFenced, "another client has taken volume '{}'",
                            reference.name);
  });
}

Result<bool> has_import_transactions(Session& session) {
  return fetch_cluster_version(session).map(
      [&](ClusterVersion version) { return is_enabled(version, Feature::kAtomicImport); });
}

Result<void> begin_import(VolumeAccess& access, const VolumeReference& reference,
                          const Volume& attached) {
  auto request = access.get_session().make_request<proto::ImportRequest>(reference);
  request.set_generation(attached.get_generation());
  return access.get_session()
      .call_monitor(kBeginImport, request)
      .and_then([&](const auto& /*info*/) { return wait_for_snapshots(access, reference); })
      // An abort ends that wait too, and leaves `attached` writing to the base's top layer.
      .and_then([&] { return check_still_attached(access.get_session(), reference, attached); });
}

Result<proto::VolumeInfo> commit_import(Session& session, const VolumeReference& reference,
                                        const Volume& attached, const ImportCommit& commit) {
  auto request = session.make_request<proto::ImportRequest>(reference);
  request.set_generation(attached.get_generation());
  request.set_result_snapshot(commit.result_snapshot);
  request.set_base_snapshot(commit.base_snapshot);
  if (commit.read_sequence) {
    request.set_read_sequence(*commit.read_sequence);
  }
  request.set_created_unix_seconds(std::time(nullptr));
  return session.call_monitor(kCommitImport, request).map_error([](Error error) {
    if (is_transient_error(error)) {
      error.message += "; the import has taken effect either completely or not at all";
    }
    return error;
  });
}

}  // namespace kobalt
