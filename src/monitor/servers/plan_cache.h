#pragma once

#include <optional>
#include <vector>

#include "base/lifetime.h"
#include "io/event_loop.h"
#include "monitor/servers/overflow_history.h"
#include "monitor/servers/server_tracker.h"

namespace kobalt {

/// Returns the bytes that a plan may add to a server: up to kNearlyFullFraction, less a margin for
/// the differing sizes of partitions. The margin is at most half of the room.
double compute_planned_room(const SpaceUsage& space);

/// Returns whether the server is up, is reachable, has all its disks and is not nearly full.
bool can_receive_replicas(const ServerTracker& tracker, ServerId server_id);

/// The servers that each partition should end up on, indexed by partition id.
using Assignment = std::vector<ServerSet>;

/// Returns whether the sets differ in more than their order.
bool have_different_servers(const ServerSet& left, const ServerSet& right);

/// Runs the planner in the background whenever its inputs change. The plan is not stored: a new
/// leader plans again, from the moves in progress.
class PlanCache {
 public:
  /// The references outlive the cache.
  PlanCache(EventLoop& loop, const ClusterState& state, const ServerTracker& tracker);

  /// Returns the plan for the present servers, or null while it is being computed. The pointer is
  /// valid until control returns to the loop.
  const Assignment* get_assignment();

  /// Called after the commit of a row that departs from the plan.
  void invalidate_plan() { ++version_; }

 private:
  struct Inputs {
    /// Without addresses and incarnations, which do not affect the plan.
    absl::btree_map<ServerId, ServerEntry> servers;
    absl::btree_set<ServerId> non_receiving_servers;
    /// The servers that must give up replicas, with values that change when more must go.
    absl::btree_map<ServerId, std::tuple<Incarnation, std::uint64_t, bool>> vacating_servers;
    /// The used space in tenths of the capacity, on which the replica limits depend.
    std::uint64_t fill_level = 0;
    /// See OverflowHistory.
    absl::btree_map<ServerId, int> overflow_counts;
    std::size_t abandoned_copy_count = 0;
    std::uint64_t version = 0;

    friend bool operator==(const Inputs&, const Inputs&) = default;
  };

  void update_overflows();
  [[nodiscard]] Inputs collect_inputs() const;
  [[nodiscard]] bool is_overfull(ServerId server_id) const;
  /// Returns the incomplete copies that the server gives up because it is overfull.
  [[nodiscard]] std::vector<PartitionId> select_copies_to_vacate(ServerId server_id) const;
  [[nodiscard]] PlanConstraints build_constraints(const Inputs& inputs) const;
  [[nodiscard]] absl::btree_map<ServerId, std::uint32_t> compute_replica_limits() const;
  /// An outdated report omits the new replicas, which would count as complete and empty.
  [[nodiscard]] bool has_outdated_report(ServerId server_id) const;
  /// Returns whether one of `limited_servers_` has received its replicas and has room for more.
  [[nodiscard]] bool has_limit_risen() const;
  /// Returns whether an overfull server has an incomplete copy that the plan has not considered.
  [[nodiscard]] bool is_overfull_plan_due(const Inputs& inputs) const;
  void start_planner(Inputs inputs);

  EventLoop& loop_;
  const ClusterState& state_;
  const ServerTracker& tracker_;
  std::uint64_t version_ = 0;
  /// The inputs of `assignment_`, or of the running planner.
  std::optional<Inputs> inputs_;
  Assignment assignment_;
  /// The servers that `assignment_` fills to their limits, with their numbers of replicas.
  absl::btree_map<ServerId, std::uint32_t> limited_servers_;
  /// Those of `limited_servers_` that reached their limits because a plan added replicas.
  absl::btree_map<ServerId, std::uint32_t> filled_servers_;
  /// The room from which each server's latest limit was computed.
  absl::btree_map<ServerId, double> planned_room_bytes_;
  /// Those of the constraints of `assignment_`, or of the running planner.
  absl::btree_set<ReplicaKey> vacated_replicas_;
  OverflowHistory overflows_;
  TimePoint plan_end_time_;
  bool is_planning_ = false;
  Lifetime lifetime_;
};

}  // namespace kobalt
