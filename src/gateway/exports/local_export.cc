#include "gateway/exports/local_export.h"

#include <xxhash.h>

#include <array>

#include "protocol/messages/export_address.h"

namespace kobalt {
namespace {

proto::LocalExport identify_export(const proto::VolumeInfo& target, std::uint64_t access_token) {
  proto::LocalExport state;
  state.set_volume_id(target.volume_id());
  if (const std::optional<LayerId> layer = get_export_key(target).snapshot_layer) {
    state.set_snapshot_layer(*layer);
  }
  state.set_name(target.name());
  state.set_access_token(access_token);
  return state;
}

/// Adds the record of an export that has none in the catalog.
Result<proto::LocalExport> add_local_record(proto::LocalExport state,
                                            const proto::ExportSettings& settings,
                                            const std::optional<proto::LocalExport>& resumed) {
  if (state.access_token() == 0 && settings.protocol() != proto::PROTOCOL_NBD) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "vhost-user needs a finalized upgrade; run `kobalt cluster finalize-upgrade`");
  }
  proto::ExportRecord& record = *state.mutable_record();
  if (resumed) {
    record = resumed->record();
  }
  if ((resumed ? *resumed : state).access_token() == 0) {
    record.set_has_legacy_tcp_name(!record.tcp_address().empty());
    if (record.legacy_name().empty()) {
      record.set_legacy_name(state.name());
    }
  }
  return apply_export_settings(record, settings).map([&] { return std::move(state); });
}

}  // namespace

Result<proto::LocalExport> build_volume_export(const proto::OpenExportReply& grant,
                                               const proto::ExportSettings& settings,
                                               const std::optional<proto::LocalExport>& resumed) {
  proto::LocalExport state = identify_export(grant.volume(), grant.access_token());
  if (!grant.has_record()) {
    return add_local_record(std::move(state), settings, resumed);
  }
  *state.mutable_record() = grant.record();
  return state;
}

Result<proto::LocalExport> build_snapshot_export(ClusterId cluster_id,
                                                 const proto::VolumeInfo& snapshot,
                                                 const proto::ExportSettings& settings,
                                                 const std::optional<proto::LocalExport>& resumed) {
  const std::array<std::uint64_t, 2> identity{snapshot.volume_id(),
                                              get_top_layer(snapshot.layers())};
  const std::uint64_t access_token = XXH64(identity.data(), sizeof(identity), cluster_id) | 1U;
  return add_local_record(identify_export(snapshot, access_token), settings, resumed);
}

bool is_export_unclaimed(const proto::LocalExport& state,
                         const std::optional<proto::LocalExport>& saved) {
  const proto::ExportRecord& record = state.record();
  if (saved && saved->record().session_id() == record.session_id()) {
    return saved->is_unclaimed();
  }
  // An export is saved before it serves, and only a reboot, which begins a session, erases that.
  return record.is_unclaimed() ||
         (record.session_id() != 0 && record.session_id() == record.first_session_id());
}

proto::SnapshotAttachmentRequest build_snapshot_request(const proto::GatewayIdentity& gateway,
                                                        const proto::LocalExport& state) {
  proto::SnapshotAttachmentRequest request;
  *request.mutable_gateway() = gateway;
  proto::AttachmentRecord& attachment = *request.mutable_attachment();
  attachment.set_volume_id(state.volume_id());
  attachment.set_snapshot_id(get_export_key(state).get_snapshot_id());
  attachment.set_name(state.name());
  *attachment.mutable_export_record() = state.record();
  attachment.set_attach_sequence(state.attach_sequence());
  attachment.set_commit_sequence(state.commit_sequence());
  return request;
}

}  // namespace kobalt
