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

}  // namespace

proto::LocalExport build_volume_export(const proto::OpenExportReply& grant) {
  proto::LocalExport state = identify_export(grant.volume(), grant.access_token());
  set_export_record(state, grant.record());
  return state;
}

void set_export_record(proto::LocalExport& state, const proto::ExportRecord& record) {
  *state.mutable_record() = record;
  // In the saved state, it would mean that this gateway serves that address.
  state.mutable_record()->clear_legacy_name();
}

Result<proto::LocalExport> build_snapshot_export(ClusterId cluster_id,
                                                 const proto::VolumeInfo& snapshot,
                                                 const proto::ExportSettings& settings,
                                                 const std::optional<proto::LocalExport>& resumed) {
  const std::array<std::uint64_t, 2> identity{snapshot.volume_id(),
                                              get_top_layer(snapshot.layers())};
  const std::uint64_t access_token = XXH64(identity.data(), sizeof(identity), cluster_id) | 1U;
  proto::LocalExport state = identify_export(snapshot, access_token);
  if (resumed) {
    *state.mutable_record() = resumed->record();
  }
  return apply_export_settings(*state.mutable_record(), settings).map([&] {
    return std::move(state);
  });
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
