#pragma once

#include "monitor/gateways/gateway_table.h"
#include "monitor/state/change_draft.h"
#include "protocol/messages/access.pb.h"

namespace kobalt {

// See "Attachment records" in docs/operate/gateway.md. An operation that fails leaves the draft
// unchanged.

proto::AttachmentList list_attachments(const ClusterState& state,
                                       const proto::ListAttachmentsRequest& request);

/// Returns whether a snapshot is attached to the gateway without a grant. That gateway then had the
/// role `client` when it attached it.
bool has_ungranted_snapshot(const ClusterState& state, const std::string& gateway_name);
/// Adds the grants of a limited number of those snapshots.
void grant_attached_snapshots(ChangeDraft& draft, const std::string& gateway_name);

/// Erases the records that `grant` has covered, which would otherwise yield a new one.
void erase_granted_records(const ChangeDraft& draft, proto::VolumeRecord& volume,
                           const proto::AccessGrant& grant);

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
