#pragma once

#include "monitor/leader.h"
#include "protocol/messages/gateway.pb.h"
#include "protocol/messages/volume.pb.h"

namespace kobalt {

// Servers accept a holder's writes until they hear of a later generation. A forced attach, a
// forced detach and the attach that follows it therefore succeed only once those that have not
// heard of it are no quorum of any of the volume's chunks. These functions otherwise fail with
// kUnavailable, so that the sender repeats its request.

/// Refuses an attach before it changes anything: a forced one if servers that are down prevent the
/// fence, and a plain one if the fence of an earlier holder is incomplete. In that case it also
/// refuses, with kFailedPrecondition, the gateway that a failed attach has made the holder.
Result<void> check_fence_possible(Leader& leader, const ChangeDraft& draft,
                                  const proto::AttachVolumeRequest& request);

/// The same for a gateway that joins a volume with no holder, or one whose attach has failed.
Result<void> check_join_fenced(Leader& leader, const ChangeDraft& draft,
                               const proto::SharingRequest& request);

/// The same for an attach command on the gateway that a failed attach has made the holder.
Result<void> check_claim_fenced(Leader& leader, const ChangeDraft& draft,
                                const proto::OpenExportRequest& request);

/// Tells the servers of the committed generation in `reply` where that is needed, and completes the
/// reply. `callback` may run inside the call.
void distribute_fence(Leader& leader, proto::AttachMode mode, proto::AttachVolumeReply reply,
                      Callback<proto::AttachVolumeReply> callback);

/// Completes a forced attach or detach of `volume` that was committed earlier, without a new
/// generation.
void confirm_fence(Leader& leader, proto::VolumeRecord volume, Callback<proto::Empty> callback);

}  // namespace kobalt
