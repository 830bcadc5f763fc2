#pragma once

#include "protocol/messages/access.pb.h"
#include "protocol/messages/common.pb.h"
#include "protocol/messages/message.h"
#include "protocol/messages/volume.pb.h"

namespace kobalt {

/// The bits that are set in a token which records a stage of a command, and not a command.
inline constexpr std::uint64_t kStageTokenMask = std::uint64_t{0xFF} << 56U;

/// kRecordCommand also records this token if it has recorded the stage's before.
constexpr std::uint64_t derive_repetition_token(std::uint64_t stage_token) {
  return stage_token ^ 1U;
}

/// Returns whether a detach spares a snapshot's export or grant. See DetachExportRequest.
constexpr bool is_later_attachment(std::uint64_t attach_sequence, std::uint64_t start_sequence) {
  return start_sequence != 0 && attach_sequence >= start_sequence;
}

// Methods of the leading monitor.

/// Lets a restricted gateway attach a volume or a snapshot once, in the request's mode. The permit
/// expires, and does not outlast the leader.
inline constexpr Method<proto::GatewayAccessRequest, proto::Empty> kPermitAttach{195};
/// Ends a restricted gateway's access to a snapshot, whose attachments are not recorded otherwise.
inline constexpr Method<proto::GatewayAccessRequest, proto::Empty> kEndSnapshotAccess{196};
/// Replaces any earlier revocation for that gateway.
inline constexpr Method<proto::GatewayRevocation, proto::Empty> kRevokeGateway{197};
/// Fails with kNotFound unless a recent command with that token has taken effect.
inline constexpr Method<proto::CommandQuery, proto::StateSequence> kFindCommand{199};
/// Makes kFindCommand succeed for that token. For commands that a gateway executes.
inline constexpr Method<proto::CommandQuery, proto::Empty> kRecordCommand{194};
/// Fails with kUnavailable while a holder from which the volume was taken can still complete
/// writes.
inline constexpr Method<proto::GetVolumeRequest, proto::Empty> kConfirmFence{193};

/// Answered by every monitor. One that does not serve the API fails with kUnavailable.
inline constexpr Method<proto::Empty, proto::ApiEndpoint> kDescribeApi{198};

}  // namespace kobalt
