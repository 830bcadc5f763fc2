#include "monitor/servers/salvage_plan.h"

#include <absl/algorithm/container.h>

#include "base/mutation.h"

namespace kobalt {
namespace {

bool has_open_copy(const ServerTracker& tracker, ReplicaKey copy) {
  return tracker.is_up(copy.server_id) &&
         !tracker.get_view(copy.server_id).missing_partitions.contains(copy.partition_id);
}

/// Returns the replicas that have been complete since a copy left at `leave_epoch`, and have not
/// failed afterwards. `recorded_ids` are the copy's superseding servers in the state.
MemberList find_superseding_servers(const ClusterState& state, const ServerTracker& tracker,
                                    PartitionId partition_id, Epoch leave_epoch,
                                    const MemberList& recorded_ids) {
  const PartitionRow& row = state.get_map().rows[partition_id];
  if (!row.is_serving()) {
    return recorded_ids;
  }
  MemberList server_ids;
  for (const ServerId server_id : row.replicas) {
    const CopyState copy_state = tracker.get_copy_state(server_id, partition_id);
    if ((copy_state == CopyState::kComplete &&
         tracker.get_view(server_id).report_epoch >= leave_epoch) ||
        (copy_state != CopyState::kFailed && absl::c_linear_search(recorded_ids, server_id))) {
      server_ids.push_back(server_id);
    }
  }
  return server_ids;
}

}  // namespace

std::vector<std::vector<ServerId>> list_retaining_servers(const ClusterState& state) {
  absl::btree_multimap<Epoch, ReplicaKey, std::greater<>> copies;
  for (const auto& [copy, leave_epoch] : state.get_retained_copies()) {
    // A copy that left before the end of the last salvage was merged or abandoned then.
    if ((!state.is_abandoned(copy) &&
         leave_epoch > state.get_map().rows[copy.partition_id].forced_epoch) ||
        is_mutated("salvage_merges_abandoned_copy")) {
      copies.emplace(leave_epoch, copy);
    }
  }
  std::vector<std::vector<ServerId>> servers(state.get_map().rows.size());
  for (const auto& [leave_epoch, copy] : copies) {
    servers[copy.partition_id].push_back(copy.server_id);
  }
  return servers;
}

SalvagePlan plan_salvage(const ClusterState& state, const ServerTracker& tracker,
                         PartitionId partition_id, const std::vector<ServerId>& retaining_ids) {
  const PartitionRow& row = state.get_map().rows[partition_id];
  const auto is_open_member = [&](ServerId server_id) {
    return row.has_member(server_id) && has_open_copy(tracker, {server_id, partition_id});
  };
  const auto is_salvageable = [&](ServerId server_id) {
    return tracker.is_up(server_id) &&
           tracker.get_view(server_id).salvageable_partitions.contains(partition_id);
  };
  SalvagePlan plan;
  std::vector<ServerId> old_ids;
  for (const ServerId server_id : row.get_members()) {
    if (is_open_member(server_id)) {
      plan.readable_ids.push_back(server_id);
      plan.has_complete_voter |=
          row.replicas.contains(server_id) &&
          tracker.get_copy_state(server_id, partition_id) == CopyState::kComplete;
    } else {
      (is_salvageable(server_id) ? old_ids : plan.unreadable_ids).push_back(server_id);
    }
  }
  for (const ServerId server_id : retaining_ids) {
    const ReplicaKey copy{server_id, partition_id};
    if (absl::c_any_of(find_superseding_servers(state, tracker, partition_id,
                                                state.get_retained_copies().at(copy),
                                                state.get_superseding_servers(copy)),
                       is_open_member) &&
        !is_mutated("salvage_merges_superseded_copy")) {
      plan.superseded_ids.push_back(server_id);
    } else if (is_salvageable(server_id) ||
               (tracker.is_up(server_id) && !tracker.get_view(server_id).has_absent_disk())) {
      old_ids.push_back(server_id);
    } else {
      plan.unreadable_ids.push_back(server_id);
    }
  }
  if (!is_mutated("salvage_ignores_old_copies")) {
    plan.has_old_copy = !old_ids.empty();
    plan.readable_ids.insert(plan.readable_ids.end(), old_ids.begin(), old_ids.end());
  }
  return plan;
}

void record_superseding_servers(ChangeDraft& draft, const ServerTracker& tracker) {
  const ClusterState& state = draft.get_state();
  if (!state.is_enabled(Feature::kFinalLossAcceptance)) {
    return;
  }
  for (const auto& [copy, leave_epoch] : state.get_retained_copies()) {
    if ((tracker.is_up(copy.server_id) && tracker.is_fully_replicated(copy.partition_id)) ||
        state.is_abandoned(copy)) {
      continue;
    }
    const MemberList recorded_ids = state.get_superseding_servers(copy);
    if (const MemberList server_ids =
            find_superseding_servers(state, tracker, copy.partition_id, leave_epoch, recorded_ids);
        server_ids != recorded_ids) {
      draft.set_superseding_servers(copy, server_ids);
    }
  }
}

}  // namespace kobalt
