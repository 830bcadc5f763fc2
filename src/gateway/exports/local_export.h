#pragma once

#include <optional>

#include "base/result.h"
#include "gateway/exports/export_key.h"
#include "protocol/messages/gateway.pb.h"

namespace kobalt {

/// Returns an export's state without its clients.
proto::LocalExport build_volume_export(const proto::OpenExportReply& grant);

void set_export_record(proto::LocalExport& state, const proto::ExportRecord& record);

/// Like build_volume_export. `resumed` is the state of the export that it continues, if any. A
/// snapshot's content never changes, so its access token derives from its identity.
Result<proto::LocalExport> build_snapshot_export(ClusterId cluster_id,
                                                 const proto::VolumeInfo& snapshot,
                                                 const proto::ExportSettings& settings,
                                                 const std::optional<proto::LocalExport>& resumed);

/// Returns LocalExport.is_unclaimed for an export that is resumed with `state`.
bool is_export_unclaimed(const proto::LocalExport& state,
                         const std::optional<proto::LocalExport>& saved);

proto::SnapshotAttachmentRequest build_snapshot_request(const proto::GatewayIdentity& gateway,
                                                        const proto::LocalExport& state);

}  // namespace kobalt
