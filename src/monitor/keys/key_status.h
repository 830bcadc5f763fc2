#pragma once

#include "monitor/keys/key_custody.h"

namespace kobalt {

/// Adds the findings about unencrypted disks, and about the copies of keys.
void add_key_status(const ClusterState& state, const ServerTracker& tracker,
                    const KeyCustody& custody, proto::ClusterStatus& status);

}  // namespace kobalt
