#include "client/volume/snapshot_wait_reporter.h"

#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

constexpr Duration kReportInterval = std::chrono::seconds(1);

}  // namespace

SnapshotWaitReporter::SnapshotWaitReporter(ClientContext& context,
                                           const proto::VolumeInfo& snapshot, VolumeMeter& meter)
    : monitors_(context.servers.get_monitors()), meter_(meter), timer_(context.servers.get_loop()) {
  report_.set_volume_id(snapshot.volume_id());
  report_.set_snapshot_id(snapshot.snapshot_id());
  report_.set_holder(context.holder_name);
  report_wait();
}

void SnapshotWaitReporter::report_wait() {
  timer_.start(kReportInterval, [this] { report_wait(); });
  proto::ClientSamples samples;
  meter_.sample_wait(samples);
  if (!samples.waits().empty()) {
    report_.set_wait_nanoseconds(samples.waits(0).wait_nanoseconds());
    monitors_.call_method(kReportSnapshotWait, report_, kReportInterval,
                          [](const auto& /*reply*/) {});
  }
}

}  // namespace kobalt
