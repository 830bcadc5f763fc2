#pragma once

#include <string>

#include "gateway/exports/export_key.h"
#include "protocol/rpc/monitor_channel.h"

namespace kobalt {

// A target is the volume or the snapshot that an export serves. None of these calls attaches it.

/// Covers a monitor failover.
inline constexpr Duration kGatewayRequestTimeout = std::chrono::seconds(30);

proto::AttachVolumeRequest build_attach_request(const ExportKey& key, const std::string& name);

/// Returns what has the name VOLUME or VOLUME@SNAPSHOT now.
void find_target(MonitorChannel& monitors, const std::string& name,
                 Callback<proto::VolumeInfo> callback);

/// Returns the target with `key`, which had `former_name` and may have been renamed since. Fails
/// with kNotFound if it was deleted.
void find_target(MonitorChannel& monitors, const ExportKey& key, const std::string& former_name,
                 Callback<proto::VolumeInfo> callback);

}  // namespace kobalt
