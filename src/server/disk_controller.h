#pragma once

#include <absl/container/btree_map.h>

#include "io/timer.h"
#include "protocol/rpc/monitor_channel.h"
#include "protocol/rpc/responder.h"
#include "server/disk/disk_set.h"
#include "server/disk_balancer.h"
#include "server/salvage_merge.h"

namespace kobalt {

/// Keeps a server's partitions in step with its disks, and carries out what the monitors order for
/// the disks: drains, releases, and the salvage of an accepted loss.
class DiskController {
 public:
  struct Components {
    DiskSet& disks;
    MonitorChannel& monitors;
    RepairScheduler& scheduler;
    GarbageCollector& garbage_collector;
    /// See HeartbeatSender::expedite_heartbeat.
    std::function<void(Task)> expedite_heartbeat;
  };

  DiskController(const ReplicaContext& context, Components components);

  /// Stops the partitions of disks that have closed, and starts the recovery of those that are
  /// back.
  void follow_disks();
  void apply_orders(const proto::DiskOrders& orders);
  void add_disk(const proto::AddDiskRequest& request, Responder responder);
  /// `is_report_current` tells whether the same heartbeat has the partitions' present state.
  [[nodiscard]] proto::DiskHeartbeat build_heartbeat(bool is_report_current) const;

 private:
  /// Returns a value that changes whenever the assignment must follow.
  [[nodiscard]] std::vector<int> summarize_disks() const;
  /// Passes the monitors' list of removed disks to the DiskSet. `done` also runs after an error.
  void fetch_removed_disks(Task done);
  void start_additions();
  void apply_directives(const proto::DiskOrders& orders);
  void remove_path(const proto::DiskDirective& directive, const proto::DiskReport& report);
  void follow_salvage_order(const proto::SalvageOrder& order);
  void begin_salvage_merge();
  [[nodiscard]] bool is_salvage_step_complete() const;

  const ReplicaContext& context_;
  Components components_;
  DiskBalancer balancer_;
  std::vector<int> followed_disks_;
  /// By disk id, the sequence of the directive for which this process has removed the disk's path.
  absl::btree_map<std::uint64_t, std::uint64_t> removal_sequences_;
  bool is_fetching_removed_disks_ = false;
  /// The directive of a completed removal may still exist. It would remove that disk again, so
  /// additions wait, with their paths, until the monitors have deleted it.
  bool may_have_ended_removal_ = true;
  std::vector<std::pair<std::string, Responder>> waiting_additions_;
  Timer addition_timer_;

  proto::SalvageOrder salvage_order_;
  std::vector<PartitionId> salvaged_partitions_;
  std::size_t salvage_opening_count_ = 0;
  std::optional<SalvageMerge> salvage_merge_;
};

}  // namespace kobalt
