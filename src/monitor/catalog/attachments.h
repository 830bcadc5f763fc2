#pragma once

#include "monitor/catalog/lease_table.h"
#include "monitor/state/change_draft.h"
#include "protocol/messages/volume.pb.h"

namespace kobalt {

// Generations and leases (rules R3, R6 and R8). An operation that fails leaves the draft unchanged.

/// Returns the revision with which a server refuses every earlier attachment that may still run.
std::uint64_t get_takeover_revision(const proto::VolumeRecord& volume);

/// The reply lacks the map, which must be encoded after the commit.
Result<proto::AttachVolumeReply> attach_volume(ChangeDraft& draft, LeaseTable& leases,
                                               const proto::AttachVolumeRequest& request,
                                               TimePoint now);

void detach_volume(ChangeDraft& draft, LeaseTable& leases,
                   const proto::DetachVolumeRequest& request);

/// Like leave_volume, but it also fences and removes an attached holder whose lease has expired.
Result<proto::VolumeInfo> release_volume(ChangeDraft& draft, LeaseTable& leases,
                                         const proto::SharingRequest& request, TimePoint now);

/// Like release_volume, and records that no attachment before the present one runs any more.
Result<proto::VolumeInfo> release_ended_holder(ChangeDraft& draft, LeaseTable& leases,
                                               const proto::SharingRequest& request, TimePoint now);

/// Fences every attachment up to `generation`, which the catalog need not have issued. The holder
/// can resume the volume.
void fence_generations(ChangeDraft& draft, LeaseTable& leases, proto::VolumeRecord volume,
                       Generation generation);

/// Fails if an attachment's generation fails validate_generation.
Result<proto::RenewLeasesReply> renew_leases(ChangeDraft& draft, LeaseTable& leases,
                                             const proto::RenewLeasesRequest& request,
                                             TimePoint now);

/// Fails for a generation that this catalog has not issued. That suggests that etcd lost data,
/// which must not fence a client.
Result<proto::Empty> validate_generation(const ChangeDraft& draft, VolumeId volume_id,
                                         Generation generation);

}  // namespace kobalt
