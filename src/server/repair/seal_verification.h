#pragma once

#include "protocol/caller.h"
#include "server/replica_context.h"

namespace kobalt {

// A seal makes a copy outrank the others in every layer. A restricted gateway may not change a
// snapshot, so the server itself checks what rule R6 otherwise leaves to the client.

/// Returns whether the volume has a layer that `caller` may not change through a seal.
bool needs_seal_verification(const ReplicaContext& context, const Caller& caller,
                             VolumeId volume_id);

/// Fails with kConflict unless this copy and other voting ones with the same block versions are a
/// quorum. Requires a copy that votes. `callback` runs after this has returned.
void verify_seal_quorum(const ReplicaContext& context, const ChunkKey& key,
                        Callback<void> callback);

}  // namespace kobalt
