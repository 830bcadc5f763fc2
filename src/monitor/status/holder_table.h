#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <string>
#include <tuple>
#include <vector>

#include "monitor/gateways/gateway_table.h"
#include "monitor/status/link_table.h"
#include "protocol/caller.h"
#include "protocol/messages/volume.pb.h"

namespace kobalt {

/// What lease renewals reveal about the clients that hold volumes: whose requests wait, and who has
/// stopped.
class HolderTable {
 public:
  /// The references outlive the table. `links` learns of the servers that gateways cannot reach.
  HolderTable(const ClusterState& state, const ServerTracker& clock, const GatewayTable& gateways,
              LinkTable& links)
      : state_(state), clock_(clock), gateways_(gateways), links_(links) {}

  void record_renewal(const proto::RenewLeasesRequest& request);
  /// Ignores a report about a snapshot that does not exist, or that `caller` may not read.
  void record_snapshot_wait(const Caller& caller, const proto::SnapshotWaitReport& report);
  /// Called periodically.
  void expire_reports();

  /// Returns whether a volume whose holder reports a waiting request has a chunk in the partition.
  /// The reports do not say for which chunk it waits.
  [[nodiscard]] bool may_request_wait_for(PartitionId partition_id);
  void add_to_status(proto::ClusterStatus& status) const;

 private:
  struct Wait {
    Duration duration;
    Duration report_time;
  };

  void add_stalled_volumes(proto::ClusterStatus& status) const;
  void add_silent_holders(proto::ClusterStatus& status) const;

  const ClusterState& state_;
  const ServerTracker& clock_;
  const GatewayTable& gateways_;
  LinkTable& links_;
  /// By volume. For a snapshot, also by the suffix @SNAPSHOT and by the client.
  absl::btree_map<std::tuple<VolumeId, std::string, std::string>, Wait> waits_;
  /// The results of may_request_wait_for by partition id, or empty until its next call.
  std::vector<bool> is_partition_awaited_;
  /// The holders that have renewed recently, and when.
  absl::flat_hash_map<std::string, Duration> renewal_times_;
};

}  // namespace kobalt
