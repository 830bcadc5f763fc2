#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/check.h"
#include "monitor/servers/outage_meter.h"
#include "monitor/state/cluster_state.h"
#include "monitor/state/monitor_options.h"
#include "placement/space_usage.h"
#include "protocol/messages/membership.pb.h"

namespace kobalt {

enum class Liveness {
  /// Not heard from by this leader, which is younger than the failure timeout.
  kUnknown,
  kUp,
  kDown,
};

/// What is known of one server's copy of one partition, from worst to best.
enum class CopyState : std::uint8_t {
  kDown,
  /// The server has sent this leader no report in its present incarnation.
  kUnreported,
  /// Its disk failed. It counts in no quorum, and needs every other member to catch up.
  kFailed,
  /// It counts in no quorum.
  kRecovering,
  /// It may lack acknowledged writes, or its report predates the row.
  kIncomplete,
  kComplete,
};

/// Whether gateways can reach a server, which its heartbeats do not show.
enum class Reachability : std::uint8_t {
  kReachable,
  /// The server has just joined, and is being probed.
  kUnverified,
  kUnreachable,
};

/// What the leader has concluded about a server. It outlasts the server's incarnations.
struct ServerAssessment {
  OutageMeter outage;
  /// The time for which a disk was absent.
  OutageMeter disk_outage;
  OutageMeter unreachable_time;
  /// The last running time at which it was in maintenance.
  Duration maintenance_time{};
  Reachability reachability = Reachability::kReachable;
  /// Its partitions move elsewhere, because it has been unreachable for the rebuild delay.
  bool is_evacuated = false;
  /// It is down or unreachable, and replacing it would put two copies into one rack.
  bool needs_probe = false;
  /// It has answered such a probe recently.
  bool is_partly_reachable = false;
  /// It is down, and a guard would refuse its replacement now.
  bool is_rebuild_refused = false;
  /// The copies on its absent disks are not awaited any longer.
  bool are_absent_disks_lost = false;
  /// One of those disks may be intact, so the copies that no other server can take stay on it.
  bool has_awaited_disk = false;
  /// It may leave the partitions of those disks, to join them again with empty copies.
  bool may_refill = false;
  /// An operator has accepted the loss of its absent disks.
  bool is_release_forced = false;
  /// Another machine has asked to register under its id since its last heartbeat.
  bool was_duplicate_refused = false;
  absl::btree_set<std::uint64_t> slow_disk_ids;
};

/// How far the leader has processed the ReplicaInventory of an incarnation.
enum class InventoryState : std::uint8_t { kMissing, kReceived, kApplied };

using PartitionIdSet = absl::flat_hash_set<PartitionId>;

/// The leader's volatile knowledge of one server.
struct ServerView {
  [[nodiscard]] const auto& get_disk_reports() const { return heartbeat.disk_heartbeat().disks(); }
  [[nodiscard]] bool has_absent_disk() const;

  Liveness liveness = Liveness::kUnknown;
  /// Readings of ServerTracker::get_running_time.
  Duration contact_time{};
  Duration up_time{};
  /// Its silence under earlier leaders, until this one hears from it.
  Duration inherited_silence{};
  ServerAssessment assessment;
  /// The last heartbeat of the present incarnation, without its report. Its disks hold the highest
  /// positions seen, and its deleted copies may be awaiting their commit.
  proto::HeartbeatRequest heartbeat;
  /// 0 until a report arrives.
  Epoch report_epoch = 0;
  std::uint64_t report_sequence = 0;
  /// Lacks the complete copies.
  absl::flat_hash_map<PartitionId, CopyState> copy_states;
  /// See PartitionReport.
  PartitionIdSet synchronized_partitions;
  PartitionIdSet missing_partitions;
  PartitionIdSet draining_partitions;
  PartitionIdSet salvageable_partitions;
  PartitionIdSet partitions_with_dropped_writes;
  PartitionIdSet unverified_partitions;
  InventoryState inventory_state = InventoryState::kMissing;
  /// The report_sequence that last added a missing or draining partition.
  std::uint64_t vacating_report_sequence = 0;
  bool has_recovering_partition = false;
  /// The last rounds that this leader sent.
  std::uint64_t check_round = 0;
  std::uint64_t scrub_round = 0;
  bool is_stopped = false;
  /// It has been down since its last report, and may have missed writes.
  bool is_report_outdated = false;
  /// It has begun a rollback check since its last heartbeat, so its report may be obsolete.
  bool is_checking_disks = false;
  /// Until then, a server that is down counts as trying to register.
  Duration attempt_deadline{};
  /// Until then, it counts as starting, which includes opening its disks.
  Duration start_deadline{};
  /// The address and hardware id of the last process that could open the disks since the server
  /// registered.
  std::string opener_address;
  /// The address of a process that could not open the disks, because the registered machine may
  /// still write to them. Cleared when the server is up.
  std::string refused_address;
  /// The last incarnation that has reported closed disks to this leader.
  Incarnation released_incarnation = 0;
  /// Another machine was allowed to take its disks over, and the registered one has not started
  /// since.
  bool is_takeover_running = false;
  /// Until then, no further takeover starts.
  Duration takeover_refusal_deadline{};
};

using DiskStates = google::protobuf::RepeatedPtrField<proto::DiskState>;

SpaceUsage sum_space(const DiskStates& disks);

/// Updates the disks of `known` from those of `reported`. Log positions never decrease.
void merge_disks(DiskStates& known, const DiskStates& reported);

/// Detects failures and collects the servers' reports.
class ServerTracker {
 public:
  /// The references outlive the tracker.
  ServerTracker(const ClusterState& state, const MonitorOptions& options, TimePoint now);

  /// Called periodically. A gap far longer than the period means that the monitor was not running;
  /// it is not held against the servers.
  void advance_time(TimePoint now);
  [[nodiscard]] Duration get_running_time() const { return running_time_; }

  /// While so many servers are down that they probably share a cause, the time does not count as
  /// an outage of each.
  void set_mass_failure(bool is_mass_failure) { is_mass_failure_ = is_mass_failure; }

  /// The following are called right after the corresponding commit.
  void record_registration(ServerId server_id);
  void record_stop(ServerId server_id);

  /// Increases when a server goes down, returns or restarts, and with each accepted loss.
  [[nodiscard]] std::uint64_t get_outage_revision() const { return outage_revision_; }
  void record_accepted_loss() { ++outage_revision_; }

  /// Returns whether another machine may take over the disks of a silent server. Two machines that
  /// restart after each displacement would alternate forever, so the registered one has priority.
  [[nodiscard]] bool try_start_takeover(ServerId server_id);

  /// These ignore an id that is not in the committed map.
  void record_registered_machine_start(std::uint32_t server_id);
  void record_start(std::uint32_t server_id);
  /// See ServerView::opener_address.
  void record_opener(std::uint32_t server_id, const std::string& address);
  /// See ServerView::refused_address.
  void record_refused_address(std::uint32_t server_id, const std::string& address);
  void record_registration_attempt(std::uint32_t server_id);
  void record_release(std::uint32_t server_id, Incarnation incarnation);
  void record_rollback_check(std::uint32_t server_id);

  /// Counts the servers that have begun to register and have not reported their copies yet.
  [[nodiscard]] std::uint32_t count_starting_servers() const;

  /// Requires the request to be of the server's registered incarnation.
  void record_heartbeat(proto::HeartbeatRequest request);

  /// `round` is higher than all earlier ones. A server gets it once it has finished its current
  /// one, so that a stream of new rounds cannot keep it from finishing any.
  void request_check(std::uint64_t round) { check_round_ = round; }
  void request_scrub(std::uint64_t round) { scrub_round_ = round; }
  [[nodiscard]] std::uint64_t get_check_round() const { return check_round_; }
  [[nodiscard]] std::uint64_t get_scrub_round() const { return scrub_round_; }

  /// Follows each commit, which may have added servers to the map.
  void add_missing_views();

  /// The following require the server to be in the committed map.
  [[nodiscard]] const ServerView& get_view(ServerId server_id) const {
    KOBALT_CHECK(server_id < views_.size());
    return views_[server_id];
  }
  ServerAssessment& edit_assessment(ServerId server_id) { return views_[server_id].assessment; }
  void set_reachability(ServerId server_id, Reachability reachability) {
    edit_assessment(server_id).reachability = reachability;
  }
  void set_inventory_state(ServerId server_id, InventoryState state) {
    views_[server_id].inventory_state = state;
  }
  /// Whether a recovery needs the server's inventory, and the leader has not applied it.
  [[nodiscard]] bool awaits_inventory(ServerId server_id) const {
    return get_view(server_id).inventory_state != InventoryState::kApplied &&
           (state_.get_history().get_unconfirmed_count() > 0 ||
            state_.get_servers().at(server_id).needs_inventory());
  }
  [[nodiscard]] bool is_up(ServerId server_id) const {
    return get_view(server_id).liveness == Liveness::kUp;
  }
  [[nodiscard]] Duration get_silence(ServerId server_id) const {
    const ServerView& view = get_view(server_id);
    return running_time_ - view.contact_time +
           (view.liveness == Liveness::kDown ? view.inherited_silence : Duration{});
  }
  /// Returns the rebuild delay, or a longer one that covers a restart if the server is starting.
  [[nodiscard]] Duration get_replacement_delay(ServerId server_id) const;
  [[nodiscard]] proto::OutageTimes build_outage_times(ServerId server_id) const;
  [[nodiscard]] Duration get_time_since_maintenance(ServerId server_id) const {
    return running_time_ - get_view(server_id).assessment.maintenance_time;
  }
  /// Returns the silence that counts toward the rebuild delay. A server may still be starting when
  /// its maintenance or a mass failure ends, so the delay begins anew.
  [[nodiscard]] Duration get_unexpected_silence(ServerId server_id) const {
    return std::min({get_silence(server_id), get_time_since_maintenance(server_id),
                     running_time_ - mass_failure_time_});
  }
  [[nodiscard]] SpaceUsage get_space(ServerId server_id) const {
    return sum_space(get_view(server_id).heartbeat.disks());
  }
  /// Like get_space, without the capacity of draining disks.
  [[nodiscard]] SpaceUsage get_usable_space(ServerId server_id) const;
  /// Whether the server is nearly full, and one of its disks refuses new data.
  [[nodiscard]] bool is_out_of_space(ServerId server_id) const;
  /// Returns the multiplier for the interval of a periodic pass over all rows, which bounds its
  /// share of the leader's time.
  [[nodiscard]] int get_scan_interval_factor() const;
  /// Whether the copy is on an absent disk that is not awaited any longer.
  [[nodiscard]] bool is_copy_lost(ServerId server_id, PartitionId partition_id) const {
    const ServerView& view = get_view(server_id);
    return view.assessment.are_absent_disks_lost && view.missing_partitions.contains(partition_id);
  }
  /// Requires the server to be a member of the partition.
  [[nodiscard]] CopyState get_copy_state(ServerId server_id, PartitionId partition_id) const;
  /// Returns whether the server has reported it for the row's begin epoch (rule R9).
  [[nodiscard]] bool is_synchronized(ServerId server_id, PartitionId partition_id) const;

  /// Returns whether the partition has three live, complete replicas.
  [[nodiscard]] bool is_fully_replicated(PartitionId partition_id) const;
  /// Returns whether every other replica is running now, and has reported `state` or a better one.
  [[nodiscard]] bool are_other_replicas_at_least(ServerId server_id, PartitionId partition_id,
                                                 CopyState state) const;
  /// Returns whether most of the servers that hold partitions are up.
  [[nodiscard]] bool has_heard_majority() const;

 private:
  ServerView& reset_view(ServerId server_id);
  void inherit_outage_times(ServerView& view, const proto::OutageTimes& times);
  void mark_up(ServerView& view);

  const ClusterState& state_;
  Duration failure_timeout_;
  const Duration& rebuild_delay_;
  TimePoint last_time_;
  Duration running_time_{};
  bool is_mass_failure_ = false;
  Duration mass_failure_time_{};
  /// Indexed by server id.
  std::vector<ServerView> views_;
  std::uint64_t outage_revision_ = 0;
  std::uint64_t check_round_ = 0;
  std::uint64_t scrub_round_ = 0;
};

}  // namespace kobalt
