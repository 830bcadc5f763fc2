#pragma once

#include <optional>
#include <string>

#include "admin/session.h"

namespace kobalt {

struct AttachmentOptions {
  /// VOLUME or VOLUME@SNAPSHOT.
  std::string name;
  /// Empty selects this machine's gateway.
  std::string gateway_name;
  std::string tcp_address;
  bool is_forced = false;
  /// For a forced detach: no earlier holder runs, so the servers need not confirm its fence.
  bool is_machine_off = false;
  bool is_migrating = false;
  /// By default NBD, or the protocol of the other gateway of a migration.
  std::optional<proto::ExportProtocol> protocol;
  /// Succeeds if the gateway serves the volume in the requested way already.
  bool may_exist = false;
  /// See AttachExportRequest. 0 selects a random one.
  std::uint64_t attach_token = 0;
  /// See DetachExportRequest.
  std::uint64_t start_sequence = 0;
  VolumeId volume_id = 0;
  std::string peer_name;
};

/// Makes a gateway export a volume, or a snapshot read-only.
Result<proto::ExportInfo> attach_volume(Session& session, const AttachmentOptions& options);

/// Ends a gateway's export. With `is_forced`, the gateway is not contacted, and must be down if it
/// is the attached holder.
Result<void> detach_volume(Session& session, const AttachmentOptions& options);

}  // namespace kobalt
