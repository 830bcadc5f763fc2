#pragma once

#include "monitor/gateways/gateway_table.h"
#include "monitor/state/change_draft.h"
#include "protocol/messages/access.pb.h"

namespace kobalt {

// See "Attachment records" in docs/operate/gateway.md. An operation that fails leaves the draft
// unchanged.

proto::AttachmentList list_attachments(const ClusterState& state,
                                       const proto::ListAttachmentsRequest& request);

/// See GatewayInstructions.attachment_digest.
std::uint64_t compute_attachment_digest(const ClusterState& state,
                                        const proto::GatewayIdentity& gateway);

/// Requires Feature::kAttachmentRecords.
Result<proto::AttachmentRecord> open_snapshot_export(
    ChangeDraft& draft, const GatewayTable& gateways,
    const proto::SnapshotAttachmentRequest& request);

Result<proto::Empty> close_snapshot_export(ChangeDraft& draft, const GatewayTable& gateways,
                                           const proto::SnapshotAttachmentRequest& request);

/// Erases the gateway's records of `snapshot`, and those that it attached under the request's name.
/// Returns whether there was one.
Result<bool> release_snapshot_exports(ChangeDraft& draft,
                                      const proto::GatewayAccessRequest& request,
                                      const proto::VolumeInfo& snapshot);

}  // namespace kobalt
