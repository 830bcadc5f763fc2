#pragma once

#include "protocol/messages/archive.pb.h"
#include "protocol/messages/commit.pb.h"
#include "protocol/messages/message.h"

namespace kobalt {

/// The `refusal_reason` after which the recovery still takes effect.
inline constexpr const char* kRunningRecoveryReason = "a recovery is running";

/// What a recovery adds to the epoch and the other counters. More than monitors issue in the time
/// for which they can run without archiving.
inline constexpr std::uint32_t kCounterGap = 1 << 20;

/// Returns whether a recovery lies between two epochs. It may have started from a lower epoch than
/// `earlier_epoch`.
constexpr bool spans_recovery(std::uint64_t earlier_epoch, std::uint64_t later_epoch) {
  return later_epoch > earlier_epoch + (kCounterGap / 2);
}

/// A long poll of the leading monitor, which every server keeps open, registered or not. Fails with
/// kConflict if none of the server's disks counts in the commit quorum.
inline constexpr Method<proto::CommitReport, proto::CommitOrder> kPollCommits{180};

/// If there is no commit quorum, continues from etcd's state with the servers that report. Without
/// the present `outage_token` it only returns that and the reason.
inline constexpr Method<proto::RecoverClusterRequest, proto::RecoverClusterReply> kOverrideQuorum{
    181};

/// Lets servers register in an empty etcd. Has no effect on a cluster that is founded.
inline constexpr Method<proto::Empty, proto::Empty> kFoundCluster{168};

/// Makes volumes usable that a recovery has left unverified.
inline constexpr Method<proto::AcceptVolumesRequest, proto::AcceptVolumesReply> kAcceptVolumes{169};

}  // namespace kobalt
