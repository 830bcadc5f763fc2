#pragma once

#include "base/result.h"
#include "monitor/state/change_draft.h"

namespace kobalt {

/// Makes `draft` the one commit that raises the version. Requires a draft of a lower one.
void finalize_upgrade(ChangeDraft& draft);

/// Fails with `code` if `server_version` is below `cluster_version`. Such a server
/// exits on kFailedPrecondition while it registers, before it changes a disk, and on kConflict in
/// reply to a heartbeat.
Result<void> check_server_version(ClusterVersion cluster_version, ClusterVersion server_version,
                                  ErrorCode code);

/// The same for the server whose registration edits `draft`.
Result<void> check_registering_version(const ChangeDraft& draft);

/// Fails with kFailedPrecondition and the upgrade step if a cluster of `cluster_version` no longer
/// serves a program of `client_version`.
Result<void> check_client_version(ClusterVersion cluster_version, ClusterVersion client_version);

/// Fails in the same way if a program of `client_version` cannot decode `map`.
Result<void> check_map_readable(const ClusterMap& map, ClusterVersion client_version);

}  // namespace kobalt
