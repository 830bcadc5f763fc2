#pragma once

#include <optional>

#include "protocol/rpc/monitor_channel.h"
#include "server/replica_context.h"

namespace kobalt {

/// Decides on the release of absent disks in place of monitors of release 0.1.0, which send no
/// disk orders. Their status must have shown, for 30 s and in one epoch, that every partition has a
/// quorum without those disks. The refill then merges from both other replicas (rule R10).
class FallbackDiskPolicy {
 public:
  FallbackDiskPolicy(const ReplicaContext& context, MonitorChannel& monitors)
      : context_(context), monitors_(monitors) {}

  /// Called for each heartbeat that such monitors answer while they have the current report.
  [[nodiscard]] proto::DiskOrders build_orders(const proto::DiskHeartbeat& heartbeat);
  /// Called for every other heartbeat reply.
  void reset_observation() { observation_.reset(); }

 private:
  /// An uninterrupted series of statuses without a stalled partition.
  struct Observation {
    Epoch epoch = 0;
    TimePoint first_reply_time;
    TimePoint last_request_time;
  };

  void request_status();
  [[nodiscard]] bool is_observation_current() const;

  const ReplicaContext& context_;
  MonitorChannel& monitors_;
  std::optional<Observation> observation_;
  bool is_request_pending_ = false;
};

}  // namespace kobalt
