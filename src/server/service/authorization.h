#pragma once

#include "protocol/caller.h"
#include "protocol/messages/block_messages.h"
#include "protocol/messages/server.pb.h"
#include "server/replica_context.h"

namespace kobalt {

// Checks a request of the role kGateway against the grants. No role may write to a ready snapshot,
// access the archive, or use a generation that it could not obtain. The check precedes admission,
// which would remember a forged generation.
//
// The error is kFenced if the server knows that the attachment has ended. Otherwise it is
// kPermissionDenied, which clients retry, and the server asks its peers for what it may lack.

/// A read with generation 0 needs a grant for `header.layers`. Any other needs one for the volume.
Result<void> authorize_read(const ReplicaContext& context, const Caller& caller,
                            const BlockRequestHeader& header);
Result<void> authorize_write(const ReplicaContext& context, const Caller& caller,
                             const BlockRequest& request);

/// For digests and listings, which hold no data.
Result<void> authorize_query(const ReplicaContext& context, const Caller& caller,
                             const proto::ClientHeader& header, const LayerSet& layers = {});
/// For merges and seals.
Result<void> authorize_reconciliation(const ReplicaContext& context, const Caller& caller,
                                      const proto::ClientHeader& header);

/// Answers kCheckFence. Without a grant the error is kFenced only for a permanent fence, because
/// this server may not have learned of a standby yet.
Result<void> authorize_fence_check(const ReplicaContext& context, const Caller& caller,
                                   const proto::CheckFenceRequest& request);

}  // namespace kobalt
