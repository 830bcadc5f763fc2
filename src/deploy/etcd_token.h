#pragma once

#include <string>

#include "base/result.h"
#include "config/cluster_config.h"

namespace kobalt {

// etcd derives its cluster id and member ids from the token with which it is founded. All founders
// need the same one, and each founding another, or a member with the data of an earlier etcd is
// admitted. The inviting machine keeps the token in its credential directory.

/// Returns the token for the next founding, and creates it if there is none. Blocks.
Result<std::string> obtain_etcd_token(const ClusterConfig& config);

/// Makes obtain_etcd_token return a new token. Requires that etcd has just served a request, so
/// that no founding is incomplete. Does nothing without write access. Blocks.
void discard_etcd_token(const ClusterConfig& config);

}  // namespace kobalt
