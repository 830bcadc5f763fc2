#pragma once

#include <vector>

#include "protocol/messages/retained_repair_methods.h"
#include "server/replica_context.h"

namespace kobalt {

/// Replaces the unknown blocks of `own_layers` from the copies in `list`. It
/// takes only blocks of the same version, because such a copy may hold writes that were refused.
/// `done` may run inside this call.
void repair_from_retained_copies(const ReplicaContext& context, const ChunkKey& key,
                                 const std::vector<ChunkFragment>& own_layers,
                                 const proto::RetainedSourceList& list, Task done);

}  // namespace kobalt
