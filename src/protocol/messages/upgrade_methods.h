#pragma once

#include "protocol/messages/common.pb.h"
#include "protocol/messages/message.h"
#include "protocol/messages/upgrade.pb.h"
#include "protocol/messages/version_codec.h"

namespace kobalt {

/// The first request of each connection, to a listener of any role. The caller does not wait for
/// the reply. Release 0.1.0 does not send it, and answers it with an error.
inline constexpr Method<proto::Negotiation, proto::Negotiation> kNegotiate{4};

// Served by the leading monitor.

inline constexpr Method<proto::Empty, proto::UpgradeStatus> kGetUpgradeStatus{112};
/// Succeeds if the upgrade is finalized already. Fails with kFailedPrecondition, naming the
/// processes, while a monitor, a server or a gateway may run the previous release.
inline constexpr Method<proto::FinalizeUpgradeRequest, proto::Empty> kFinalizeUpgrade{113};

inline ClusterVersion get_cluster_version(const proto::UpgradeStatus& status) {
  if (status.has_cluster_version()) {
    return decode_version(status.cluster_version());
  }
  return status.is_finalized() ? ClusterVersion::kVersion2 : ClusterVersion::kVersion1;
}

}  // namespace kobalt
