#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "protocol/messages/common.pb.h"
#include "protocol/messages/gateway.pb.h"
#include "protocol/messages/message.h"

namespace kobalt {

// The methods of a gateway's control socket.

/// Attaches a volume and replies when its address accepts connections. Fails with kInUse, naming
/// the holder, if the volume is attached and the mode is ATTACH_EXCLUSIVE.
inline constexpr Method<proto::AttachExportRequest, proto::ExportInfo> kAttachExport{200};
/// Closes the volume's connections, waits for their requests and detaches it. Fails with kNotFound
/// if the gateway does not export the volume.
inline constexpr Method<proto::DetachExportRequest, proto::Empty> kDetachExport{201};
/// Needs no monitor, so it also tests whether the gateway is running.
inline constexpr Method<proto::Empty, proto::ListExportsReply> kListExports{202};

// The methods of the leading monitor that concern gateways.

/// Sent by a volume's holder or standby before it listens. It cancels a detach that is on its way.
/// Fails with kInUse while another running gateway of the sender's name has the volume, and with
/// kFailedPrecondition if the volume is not the sender's for any other reason.
inline constexpr Method<proto::OpenExportRequest, proto::OpenExportReply> kOpenExport{130};
/// Sent after the gateway has stopped listening, and before it detaches.
inline constexpr Method<proto::CloseExportRequest, proto::CloseExportReply> kCloseExport{131};
/// Fences and removes an attached holder. Fails with kInUse until its lease has expired. Fails
/// with kUnavailable, after it has taken effect, while a quorum of a chunk has not confirmed the
/// fence.
inline constexpr Method<proto::SharingRequest, proto::VolumeInfo> kReleaseVolume{132};
/// The same if an operator states that no earlier holder runs, so that no server needs to confirm.
inline constexpr Method<proto::SharingRequest, proto::VolumeInfo> kReleaseEndedHolder{107};
/// A long poll: replies when there is a command, and several times per lease.
inline constexpr Method<proto::GatewayReport, proto::GatewayInstructions> kPollGateway{133};
/// Passes a command to a gateway, and replies with its result.
inline constexpr Method<proto::CallGatewayRequest, proto::GatewayCommandResult> kCallGateway{134};
/// Writes to the audit log that the caller has sent a command directly to a gateway.
inline constexpr Method<proto::CallGatewayRequest, proto::Empty> kLogGatewayCommand{179};
inline constexpr Method<proto::Empty, proto::GatewayList> kListGateways{135};
/// Stores the record of a snapshot's attachment, or returns the stored one to a gateway that
/// resumes it. That fails with kFenced if there is none, and otherwise as kOpenExport does. Fails
/// with kUnsupported until the upgrade is finalized.
inline constexpr Method<proto::SnapshotAttachmentRequest, proto::AttachmentRecord>
    kOpenSnapshotExport{137};
/// Erases the sender's record, if there is one.
inline constexpr Method<proto::SnapshotAttachmentRequest, proto::Empty> kCloseSnapshotExport{138};
/// Returns a page of the records with the sender's name.
inline constexpr Method<proto::ListAttachmentsRequest, proto::AttachmentList> kListAttachments{139};

/// A Unix socket path has at most 107 bytes, and a gateway's socket names need 22 of them.
inline constexpr std::size_t kMaxGatewayDirectoryBytes = 85;

/// Returns the directory of a gateway's sockets. The gateway refuses to start if the absolute form
/// of the result is longer than kMaxGatewayDirectoryBytes.
inline std::string get_gateway_directory(std::string_view runtime_directory,
                                         std::string_view gateway_name) {
  return std::string(runtime_directory).append("/").append(gateway_name);
}

inline std::string get_gateway_control_address(std::string_view runtime_directory,
                                               std::string_view gateway_name) {
  return "unix:" + get_gateway_directory(runtime_directory, gateway_name) + "/control.sock";
}

}  // namespace kobalt
