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

  /// `refusal_handler` runs whenever the monitors answer that this client has no such snapshot.
  SnapshotLimitPoller(ClientContext& context, const proto::VolumeInfo& snapshot,
                      LimitsHandler handler, Task refusal_handler);

 private:
  void schedule_request();
  void send_request();

  ClientContext& context_;
  proto::AttachVolumeRequest request_;
  LimitsHandler handler_;
  Task refusal_handler_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
