#include "client/volume/snapshot_limit_poller.h"

#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

constexpr Duration kPollInterval = std::chrono::seconds(2);

}  // namespace

SnapshotLimitPoller::SnapshotLimitPoller(ClientContext& context, const proto::VolumeInfo& snapshot,
                                         LimitsHandler handler, Task refusal_handler)
    : context_(context),
      handler_(std::move(handler)),
      refusal_handler_(std::move(refusal_handler)),
      timer_(context.servers.get_loop()) {
  request_.set_name(snapshot.name());
  request_.set_volume_id(snapshot.volume_id());
  request_.set_snapshot_id(snapshot.snapshot_id());
  schedule_request();
}

void SnapshotLimitPoller::schedule_request() {
  timer_.start(kPollInterval, [this] { send_request(); });
}

// The attach of a snapshot is a query, and the only one that a restricted gateway may send for it.
void SnapshotLimitPoller::send_request() {
  request_.set_known_epoch(context_.servers.get_map().epoch);
  context_.servers.get_monitors().call_method(
      kAttachVolume, request_, kPollInterval,
      lifetime_.guard([this](const Result<proto::AttachVolumeReply>& reply) {
        schedule_request();
        if (reply) {
          handler_(reply->volume().limits());
        } else if (reply.error().code == ErrorCode::kNotFound) {
          refusal_handler_();
        }
      }));
}

}  // namespace kobalt
