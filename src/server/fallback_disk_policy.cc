#include "server/fallback_disk_policy.h"

#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

/// How long release 0.1.0 waits for a late disk. It far exceeds the failure timeout, so the
/// monitors know of the servers that failed together with the disk.
constexpr Duration kReleaseDelay = std::chrono::seconds(30);
constexpr Duration kMaxStatusAge = std::chrono::seconds(5);

}  // namespace

proto::DiskOrders FallbackDiskPolicy::build_orders(const proto::DiskHeartbeat& heartbeat) {
  proto::DiskOrders orders;
  for (const proto::DiskReport& disk : heartbeat.disks()) {
    if (disk.is_registered() && disk.condition() != proto::DISK_UP) {
      orders.add_released_disk_ids(disk.disk_id());
    }
  }
  if (orders.released_disk_ids().empty() || !heartbeat.can_refill()) {
    reset_observation();
    return {};
  }
  request_status();
  return is_observation_current() &&
                 observation_->last_request_time - observation_->first_reply_time >= kReleaseDelay
             ? orders
             : proto::DiskOrders();
}

void FallbackDiskPolicy::request_status() {
  if (std::exchange(is_request_pending_, true)) {
    return;
  }
  monitors_.call_method(
      kGetStatus, proto::GetStatusRequest(), kMaxStatusAge,
      context_.lifetime.guard([this, request_time = context_.loop.get_time()](
                                  const Result<proto::ClusterStatus>& status) {
        is_request_pending_ = false;
        if (!status || status->partitions().stalled() > 0) {
          reset_observation();
        } else if (is_observation_current() && observation_->epoch == status->epoch()) {
          observation_->last_request_time = request_time;
        } else {
          observation_ = Observation{status->epoch(), context_.loop.get_time(), request_time};
        }
      }));
}

bool FallbackDiskPolicy::is_observation_current() const {
  return observation_ && observation_->epoch == context_.view.get_epoch() &&
         context_.loop.get_time() - observation_->last_request_time <= kMaxStatusAge;
}

}  // namespace kobalt
