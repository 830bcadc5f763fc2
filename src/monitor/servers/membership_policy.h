#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <string>
#include <vector>

#include "monitor/servers/server_tracker.h"
#include "monitor/servers/split_racks.h"
#include "monitor/state/change_draft.h"

namespace kobalt {

using ServerIdSet = absl::btree_set<ServerId>;

/// Decides which servers have weight: it replaces lost servers, lets them rejoin, and applies the
/// operator's decisions.
class MembershipPolicy {
 public:
  /// The references outlive the policy.
  MembershipPolicy(ServerTracker& tracker, const MonitorOptions& options);

  /// Requires a draft that has not edited the map. While `is_salvaging`, no server leaves the map,
  /// because the salvage may put its retained copies back into rows.
  void update_members(ChangeDraft& draft, bool is_salvaging = false);

  /// Says why lost servers are not being replaced, or is empty.
  [[nodiscard]] const std::string& get_refusal_reason() const { return refusal_reason_; }

  /// Returns false if a server is about to rejoin or to leave the map.
  [[nodiscard]] bool is_settled(const ClusterState& state) const;

  Result<proto::Empty> set_membership(ChangeDraft& draft,
                                      const proto::SetMembershipRequest& request);

 private:
  struct ReplacementHistory {
    std::uint32_t count = 0;
    Duration last_time{};
  };

  using CapacityByLabel = absl::btree_map<std::string_view, std::uint64_t>;

  struct RemainingSpace {
    SpaceUsage total;
    CapacityByLabel host_capacities;
    CapacityByLabel site_capacities;
  };

  void replace_lost_servers(ChangeDraft& draft, const SplitRacks& split_racks);
  void evacuate_unreachable_servers(const ChangeDraft& draft, const SplitRacks& split_racks);
  void set_refusal_reason(std::string reason);
  void replace_server(ChangeDraft& draft, ServerId server_id);
  /// Whether the server is down, and has been silent since an operator removed it.
  [[nodiscard]] bool was_dead_at_removal(const ClusterState& state, ServerId server_id) const;
  [[nodiscard]] bool can_rejoin(ServerId server_id) const;
  /// Succeeds if the other servers can take over the partitions of `leaving`.
  [[nodiscard]] Result<void> validate_capacity(const ChangeDraft& draft,
                                               const ServerIdSet& leaving) const;
  /// Also requires that the data fits if each host stores at most one copy of it, and each site
  /// its share of the copies.
  [[nodiscard]] Result<void> validate_drain(const ChangeDraft& draft,
                                            const ServerIdSet& leaving) const;
  [[nodiscard]] RemainingSpace sum_remaining_space(const ChangeDraft& draft,
                                                   const ServerIdSet& leaving) const;

  ServerTracker& tracker_;
  const MonitorOptions& options_;
  absl::flat_hash_map<ServerId, ReplacementHistory> replacements_;
  /// The tracker's running time at each server's last removal command.
  absl::flat_hash_map<ServerId, Duration> removal_times_;
  std::string refusal_reason_;
};

/// Fails with kNotFound unless the server is in the committed map and stays in it.
Result<ServerId> find_server(const ChangeDraft& draft, std::uint32_t server_id);

Result<proto::Empty> set_maintenance(ChangeDraft& draft,
                                     const proto::SetMaintenanceRequest& request);

}  // namespace kobalt
