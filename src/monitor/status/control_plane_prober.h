#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "base/lifetime.h"
#include "io/timer.h"
#include "monitor/log/key_value_context.h"
#include "monitor/upgrade/release_tracker.h"
#include "protocol/probes/monitor_connections.h"

namespace kobalt {

/// Finds out which monitors and etcd members run, and the monitors' releases. Monitors otherwise
/// communicate only through etcd, and use one member at a time.
class ControlPlaneProber {
 public:
  /// The references outlive the prober.
  ControlPlaneProber(const RpcContext& context, const KeyValueContext& store_context,
                     ReleaseTracker& releases);

  void add_to_status(proto::ClusterStatus& status) const;

  /// See does_stop_endanger_etcd.
  [[nodiscard]] bool is_etcd_at_risk(const std::vector<std::string>& stopping_hosts) const;

 private:
  /// How many probes in a row have failed, by address.
  using FailureCounts = absl::btree_map<std::string, int>;

  static std::vector<std::string> list_down(const FailureCounts& failure_counts);
  void probe_monitors();
  void probe_etcd_member(std::size_t index);

  KeyValueStore& store_;
  ReleaseTracker& releases_;
  std::string own_address_;
  MonitorConnections monitors_;
  std::vector<std::string> etcd_urls_;
  FailureCounts monitor_failures_;
  FailureCounts etcd_failures_;
  Timer monitor_timer_;
  Timer etcd_timer_;
  Lifetime lifetime_;
};

/// Returns whether etcd would lack a majority without `stopping_hosts`, unless all members run and
/// one of those hosts alone has half of them.
bool does_stop_endanger_etcd(const std::vector<std::string>& member_urls,
                             const std::vector<std::string>& down_urls,
                             const std::vector<std::string>& stopping_hosts);

}  // namespace kobalt
