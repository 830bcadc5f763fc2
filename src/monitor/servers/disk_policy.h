#pragma once

#include <string>

#include "monitor/servers/plan_cache.h"
#include "monitor/servers/server_tracker.h"
#include "monitor/state/change_draft.h"

namespace kobalt {

/// Decides when the copies of an absent disk are rebuilt, when nothing on it is needed any more,
/// and which slow or defective disks are drained.
class DiskPolicy {
 public:
  /// No disk is slow whose operations take less.
  static constexpr Duration kMinSlowLatency = std::chrono::milliseconds(15);

  /// The references outlive the policy.
  DiskPolicy(const ClusterState& state, ServerTracker& tracker, const MonitorOptions& options)
      : state_(state), tracker_(tracker), options_(options) {}

  /// Updates the servers' assessments and weights, and the automatic drains.
  void update_disks(ChangeDraft& draft);

  /// `assignment` is null while the plan is unknown.
  [[nodiscard]] proto::DiskOrders build_orders(ServerId server_id, const Assignment* assignment);
  /// Adds the copies that have come back with a reinstated disk, and that nothing needs.
  void add_forgotten_copies(ServerId server_id, proto::HeartbeatReply& reply) const;

  Result<proto::Empty> set_goal(ChangeDraft& draft, const proto::SetDiskGoalRequest& request);

 private:
  /// A disk that is slow or has a defect. The times are on the tracker's running clock.
  struct Suspect {
    ServerId server_id = 0;
    /// Empty for a slow disk.
    std::string defect;
    /// The time with evidence, less the time without.
    Duration evidence_time{};
    Duration last_time{};
  };

  void assess_absent_disks();
  /// Returns the number of disks that are up.
  std::size_t update_suspects();
  void update_automatic_drains(ChangeDraft& draft, std::size_t disk_count);
  /// Drains the next unencrypted disk, which its server then erases and formats with a key.
  void start_conversion(ChangeDraft& draft, std::size_t disk_count) const;
  void update_record(ChangeDraft& draft, ServerId server_id) const;
  /// Succeeds if the other disks have room, up to `max_fill`, for the partitions of one.
  [[nodiscard]] Result<void> validate_drain(const ChangeDraft& draft, ServerId server_id,
                                            std::uint64_t disk_id, double max_fill) const;
  [[nodiscard]] bool are_retained_copies_unneeded(ServerId server_id) const;

  const ClusterState& state_;
  ServerTracker& tracker_;
  const MonitorOptions& options_;
  /// By disk id.
  absl::btree_map<std::uint64_t, Suspect> suspects_;
  Duration suspect_update_time_{};
  /// Shortly after many disks were slow at once.
  Duration next_drain_time_{};
  /// By server id and disk id, the running time since which the disk is absent and its server up.
  absl::btree_map<std::pair<ServerId, std::uint64_t>, Duration> absence_start_times_;
  std::vector<ServerId> impaired_server_ids_;
  std::vector<ServerId> given_up_server_ids_;
};

}  // namespace kobalt
