#pragma once

#include "dashboard/status_json.h"
#include "protocol/messages/audit_log.pb.h"
#include "protocol/messages/volume.pb.h"

namespace kobalt {

// The JSON forms of the monitors' replies. Scripts depend on the keys; see docs/reference/cli.md.

using FindingList = google::protobuf::RepeatedPtrField<proto::BlockFinding>;

Json convert_to_json(const FindingList& findings);
Json convert_to_json(const proto::ScrubStatus& scrub);
Json convert_to_json(const proto::VolumeInfo& volume);
Json convert_to_json(const proto::SnapshotInfo& snapshot);
Json convert_to_json(const proto::AuditEntry& entry);

/// Returns a time in the form 2027-01-08T15:04:05.250Z.
std::string format_unix_time(std::uint64_t unix_milliseconds);

std::string describe_limits(const proto::VolumeLimits& limits);

}  // namespace kobalt
