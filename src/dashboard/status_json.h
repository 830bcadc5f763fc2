#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "protocol/messages/admin.pb.h"

namespace kobalt {

// The forms that the command line and the status page share. Scripts depend on the keys; see
// docs/reference/cli.md.

using Json = nlohmann::ordered_json;

Json convert_to_json(const proto::ClusterStatus& status);
Json convert_to_json(const proto::ServerStatus& server);
Json convert_to_json(const proto::ListedDisk& disk);
Json convert_to_json(const proto::VolumeActivity& volume);
Json convert_to_json(const proto::ClusterActivity& activity);

/// Returns "ok", "degraded" or "unavailable".
std::string get_health_name(proto::Health health);

/// Returns one word, such as "up", "down" or "draining".
std::string get_server_state_name(const proto::ServerStatus& server);

std::string get_disk_state_name(proto::DiskStatusState state);
std::string format_disk_id(std::uint64_t disk_id);

}  // namespace kobalt
