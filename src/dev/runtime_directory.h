#pragma once

#include <string>

#include "dev/layout.h"

namespace kobalt {

/// Returns the runtime directory of a new cluster, which restarts need to be on tmpfs. It is `run`
/// in the cluster's directory, or else one in /dev/shm. This also removes those
/// that deleted clusters have left there.
std::string prepare_runtime_directory(const DevLayout& layout, ClusterId cluster_id);

}  // namespace kobalt
