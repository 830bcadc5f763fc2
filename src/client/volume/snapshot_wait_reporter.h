#pragma once

#include "client/volume/client_context.h"
#include "io/timer.h"

namespace kobalt {

/// Reports an attached snapshot's waiting reads to the leader. It sends nothing while none waits.
class SnapshotWaitReporter {
 public:
  /// `context` and `meter` outlive this object.
  SnapshotWaitReporter(ClientContext& context, const proto::VolumeInfo& snapshot,
                       VolumeMeter& meter);

 private:
  void report_wait();

  MonitorChannel& monitors_;
  VolumeMeter& meter_;
  proto::SnapshotWaitReport report_;
  Timer timer_;
};

}  // namespace kobalt
