#pragma once

#include "base/lifetime.h"
#include "client/volume/client_context.h"
#include "io/timer.h"
#include "protocol/messages/volume.pb.h"

namespace kobalt {

/// Follows the limits of an attached snapshot's volume. A snapshot has no lease whose renewals
/// would carry them. The limits stay as they are while the monitors do not answer.
class SnapshotLimitPoller {
 public:
  using LimitsHandler = absl::AnyInvocable<void(const proto::VolumeLimits&)>;

  SnapshotLimitPoller(ClientContext& context, const proto::VolumeInfo& snapshot,
                      LimitsHandler handler);

 private:
  void schedule_request();
  void send_request();

  ClientContext& context_;
  proto::AttachVolumeRequest request_;
  LimitsHandler handler_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
