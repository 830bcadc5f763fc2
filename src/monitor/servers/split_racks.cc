#include "monitor/servers/split_racks.h"

#include <algorithm>
#include <vector>

#include "monitor/servers/plan_cache.h"
#include "placement/topology.h"

namespace kobalt {
namespace {

/// From the order of a probe to its report. The interval of the reports grows with the cluster.
constexpr Duration kProbeDuration = std::chrono::seconds(5);
constexpr Duration kProbeDurationPerServer = std::chrono::milliseconds(10);

}  // namespace

SplitRacks assess_split_racks(const ClusterState& state, ServerTracker& tracker,
                              Duration failure_timeout) {
  const auto& servers = state.get_map().servers;
  std::vector<ServerId> suspect_ids;
  for (const auto& [server_id, entry] : servers) {
    ServerAssessment& assessment = tracker.edit_assessment(server_id);
    assessment.needs_probe = false;
    if (entry.weight > 0 && !entry.rack.empty() &&
        (tracker.get_view(server_id).liveness == Liveness::kDown ||
         assessment.reachability == Reachability::kUnreachable)) {
      suspect_ids.push_back(server_id);
    }
  }
  if (suspect_ids.empty()) {
    return {};
  }
  const Topology topology(servers);
  const auto get_rack = [&](ServerId server_id) { return topology.get_location(server_id).rack; };
  absl::btree_set<std::uint32_t> receiving_racks;
  absl::btree_set<std::uint32_t> running_racks;
  Duration last_up_time{};
  for (const auto& [server_id, entry] : servers) {
    if (tracker.is_up(server_id)) {
      running_racks.insert(get_rack(server_id));
      last_up_time = std::max(last_up_time, tracker.get_view(server_id).up_time);
    }
    if (entry.weight > 0 && can_receive_replicas(tracker, server_id)) {
      receiving_racks.insert(get_rack(server_id));
    }
  }
  std::erase_if(suspect_ids, [&](ServerId server_id) {
    const std::size_t own_count = receiving_racks.count(get_rack(server_id));
    // A split makes every server of a rack down. It may make only some unreachable, and the rest
    // may lack the room for their copies.
    return receiving_racks.size() - own_count >= kReplicaCount ||
           (own_count > 0 && !tracker.is_up(server_id));
  });
  // In a large rack, each server is probed too rarely to decide for itself.
  absl::btree_set<std::uint32_t> split_racks;
  for (const ServerId server_id : suspect_ids) {
    ServerAssessment& assessment = tracker.edit_assessment(server_id);
    assessment.needs_probe = true;
    if (assessment.is_partly_reachable) {
      split_racks.insert(get_rack(server_id));
    }
  }
  const Duration probe_duration = kProbeDuration + kProbeDurationPerServer * std::ssize(servers);
  const std::size_t min_rack_count =
      std::min<std::size_t>(topology.get_rack_count(), kReplicaCount);
  SplitRacks result;
  for (const ServerId server_id : suspect_ids) {
    const std::uint32_t rack = get_rack(server_id);
    const Duration down_time = tracker.is_up(server_id)
                                   ? Duration()
                                   : tracker.get_view(server_id).contact_time + failure_timeout;
    if (split_racks.contains(rack)) {
      result.reachable_ids.insert(server_id);
    } else if (running_racks.size() + (running_racks.contains(rack) ? 0 : 1) < min_rack_count ||
               tracker.get_running_time() < std::max(down_time, last_up_time) + probe_duration) {
      result.undecided_ids.insert(server_id);
    }
  }
  return result;
}

}  // namespace kobalt
