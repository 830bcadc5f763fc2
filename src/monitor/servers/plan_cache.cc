#include "monitor/servers/plan_cache.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <memory>
#include <utility>

#include "base/map_lookup.h"

namespace kobalt {

namespace {

constexpr double kMinPlannedFillFraction = 0.8;
/// A server that is this full gives up the replicas that it has not filled yet.
constexpr double kOverfullFraction = 0.87;
/// No move advances while the planner runs, and an overfull server may miss writes all the time.
constexpr Duration kOverfullPlanInterval = std::chrono::seconds(5);
/// A full server with mostly incomplete copies gives up this share at a time, which frees space to
/// complete the others.
constexpr std::size_t kVacatedShareDivisor = 8;
constexpr double kMarginStandardDeviations = 3;

/// Returns the number of replicas of each server that has reached its limit.
absl::btree_map<ServerId, std::uint32_t> find_limited_servers(
    const Assignment& assignment, const absl::btree_map<ServerId, std::uint32_t>& limits) {
  absl::flat_hash_map<ServerId, std::uint32_t> counts;
  for (const ServerSet& servers : assignment) {
    for (const ServerId server_id : servers) {
      ++counts[server_id];
    }
  }
  absl::btree_map<ServerId, std::uint32_t> limited_servers;
  for (const auto& [server_id, limit] : limits) {
    if (counts[server_id] >= limit) {
      limited_servers[server_id] = counts[server_id];
    }
  }
  return limited_servers;
}

/// Returns the servers that have a replica in `planned` which they lack in `current`.
absl::flat_hash_set<ServerId> find_receivers(const Assignment& current, const Assignment& planned) {
  absl::flat_hash_set<ServerId> receiver_ids;
  for (std::size_t index = 0; index < planned.size(); ++index) {
    for (const ServerId server_id : planned[index]) {
      if (!current[index].empty() && !current[index].contains(server_id)) {
        receiver_ids.insert(server_id);
      }
    }
  }
  return receiver_ids;
}

}  // namespace

double compute_planned_room(const SpaceUsage& space) {
  const auto get_room = [&](double fraction) {
    return std::max(0.0, fraction * space.capacity_bytes - space.used_bytes);
  };
  // Chunks are hashed, so the number in the planned partitions has a Poisson distribution.
  const double room_bytes = get_room(kNearlyFullFraction);
  const double margin_bytes = kMarginStandardDeviations * std::sqrt(room_bytes * kChunkBytes);
  // The margin is filled in steps, each planned from the usage that the previous one has left.
  return std::max({room_bytes - margin_bytes, get_room(kMinPlannedFillFraction), room_bytes / 2});
}

bool can_receive_replicas(const ServerTracker& tracker, ServerId server_id) {
  const ServerView& view = tracker.get_view(server_id);
  return view.liveness != Liveness::kDown && !view.has_absent_disk() &&
         view.assessment.reachability == Reachability::kReachable &&
         !tracker.get_usable_space(server_id).is_nearly_full();
}

bool have_different_servers(const ServerSet& left, const ServerSet& right) {
  return left != right && !std::ranges::is_permutation(left, right);
}

PlanCache::PlanCache(EventLoop& loop, const ClusterState& state, const ServerTracker& tracker)
    : loop_(loop), state_(state), tracker_(tracker) {}

const Assignment* PlanCache::get_assignment() {
  if (is_planning_) {
    return nullptr;
  }
  Inputs inputs = collect_inputs();
  if (inputs_ && inputs_->servers != inputs.servers) {
    overflows_.forget_overflows();
  }
  update_overflows();
  inputs.overflow_counts = overflows_.list_counts();
  if (inputs_ == inputs && !has_limit_risen() && !is_overfull_plan_due(inputs)) {
    return &assignment_;
  }
  start_planner(std::move(inputs));
  return nullptr;
}

void PlanCache::update_overflows() {
  for (const auto& [server_id, entry] : state_.get_map().servers) {
    const auto retained_copy = state_.get_retained_copies().lower_bound({server_id, 0});
    const bool has_retained_copy = retained_copy != state_.get_retained_copies().end() &&
                                   retained_copy->first.server_id == server_id;
    overflows_.record_sample(
        server_id, {.time = tracker_.get_running_time(),
                    .space = tracker_.get_usable_space(server_id),
                    .is_overflowing = tracker_.is_out_of_space(server_id) || is_overfull(server_id),
                    .is_settled = !has_retained_copy && !has_outdated_report(server_id) &&
                                  tracker_.get_view(server_id).copy_states.empty()});
  }
}

PlanCache::Inputs PlanCache::collect_inputs() const {
  Inputs inputs{.version = version_};
  SpaceUsage total{.capacity_bytes = 1};
  std::vector<ServerId> draining_servers;
  std::size_t receiving_count = 0;
  for (const auto& [server_id, entry] : state_.get_map().servers) {
    const ServerView& view = tracker_.get_view(server_id);
    const ServerAssessment& assessment = view.assessment;
    total.capacity_bytes += tracker_.get_space(server_id).capacity_bytes;
    total.used_bytes += tracker_.get_space(server_id).used_bytes;
    inputs.servers[server_id] = {.host = entry.host,
                                 .rack = entry.rack,
                                 .site = entry.site,
                                 .weight = assessment.is_evacuated ? 0 : entry.weight};
    if (entry.weight > 0 && !can_receive_replicas(tracker_, server_id)) {
      inputs.non_receiving_servers.insert(server_id);
    } else if (!view.draining_partitions.empty()) {
      draining_servers.push_back(server_id);
    } else if (inputs.servers[server_id].weight > 0) {
      ++receiving_count;
    }
    if (assessment.are_absent_disks_lost || !view.draining_partitions.empty() ||
        is_overfull(server_id)) {
      inputs.vacating_servers[server_id] = {entry.incarnation, view.vacating_report_sequence,
                                            assessment.are_absent_disks_lost};
    }
  }
  // A server that drains a disk would get back what it gives up, but a rebuild may need it.
  if (receiving_count >= kReplicaCount) {
    inputs.non_receiving_servers.insert(draining_servers.begin(), draining_servers.end());
  }
  inputs.abandoned_copy_count = state_.get_abandoned_copies().size();
  inputs.fill_level = 10 * total.used_bytes / total.capacity_bytes;
  return inputs;
}

bool PlanCache::is_overfull(ServerId server_id) const {
  const ServerView& view = tracker_.get_view(server_id);
  return tracker_.get_space(server_id).is_fuller_than(kOverfullFraction) &&
         !view.copy_states.empty() && !view.has_recovering_partition &&
         (view.copy_states.size() < state_.get_partition_count(server_id) / 2 ||
          std::ranges::any_of(view.heartbeat.disks(), &proto::DiskState::is_full));
}

std::vector<PartitionId> PlanCache::select_copies_to_vacate(ServerId server_id) const {
  std::vector<PartitionId> partition_ids;
  if (!is_overfull(server_id)) {
    return partition_ids;
  }
  for (const auto& [partition_id, copy_state] : tracker_.get_view(server_id).copy_states) {
    partition_ids.push_back(partition_id);
  }
  const std::size_t member_count = state_.get_partition_count(server_id);
  if (partition_ids.size() >= member_count / 2) {
    // Sorted, so that further plans select the same copies until those have moved.
    std::ranges::sort(partition_ids);
    partition_ids.resize(std::max<std::size_t>(1, member_count / kVacatedShareDivisor));
  }
  return partition_ids;
}

PlanConstraints PlanCache::build_constraints(const Inputs& inputs) const {
  PlanConstraints constraints{.non_receiving_servers = inputs.non_receiving_servers,
                              .blocked_replicas = state_.get_abandoned_copies(),
                              .replica_limits = compute_replica_limits()};
  for (const auto& [server_id, count] : inputs.overflow_counts) {
    constraints.strictly_limited_servers.insert(server_id);
  }
  for (const auto& [server_id, revision] : inputs.vacating_servers) {
    const ServerView& view = tracker_.get_view(server_id);
    for (const PartitionId partition_id : select_copies_to_vacate(server_id)) {
      constraints.vacated_replicas.insert({server_id, partition_id});
    }
    for (const PartitionId partition_id : view.draining_partitions) {
      constraints.vacated_replicas.insert({server_id, partition_id});
    }
    for (const auto& [partition_id, copy_state] : view.copy_states) {
      if (tracker_.is_copy_lost(server_id, partition_id)) {
        constraints.vacated_replicas.insert({server_id, partition_id});
      }
    }
  }
  return constraints;
}

/// Counts each replica that is still on its way as one of the mean size.
absl::btree_map<ServerId, std::uint32_t> PlanCache::compute_replica_limits() const {
  absl::btree_map<ServerId, std::uint32_t> limits;
  double used_bytes = 0;
  double complete_count = 0;
  for (const auto& [server_id, entry] : state_.get_map().servers) {
    const std::size_t member_count = state_.get_partition_count(server_id);
    if (tracker_.is_up(server_id)) {
      limits[server_id] =
          member_count - std::min(member_count, tracker_.get_view(server_id).copy_states.size());
      complete_count += limits[server_id];
      used_bytes += tracker_.get_space(server_id).used_bytes;
    }
  }
  if (used_bytes == 0 || complete_count == 0) {
    return {};
  }
  const auto count_replicas = [&](double room_bytes) {
    return static_cast<std::uint32_t>(std::clamp<double>(room_bytes * complete_count / used_bytes,
                                                         0, state_.get_map().rows.size()));
  };
  for (auto& [server_id, limit] : limits) {
    const double room_bytes = compute_planned_room(tracker_.get_usable_space(server_id));
    limit += count_replicas(overflows_.get_room_fraction(server_id) * room_bytes);
    // Small replicas are complete first, so the mean underestimates those still on their way. Until
    // they have arrived, only freed space raises a limit that the previous plan has reached.
    if (const std::uint32_t* planned_count = find_value(filled_servers_, server_id);
        planned_count != nullptr &&
        (has_outdated_report(server_id) || !tracker_.get_view(server_id).copy_states.empty())) {
      const double freed_bytes = room_bytes - planned_room_bytes_.at(server_id);
      limit = std::min(limit, *planned_count + count_replicas(freed_bytes));
    }
  }
  return limits;
}

bool PlanCache::has_outdated_report(ServerId server_id) const {
  return tracker_.is_up(server_id) &&
         tracker_.get_view(server_id).report_epoch < state_.get_map().epoch;
}

bool PlanCache::has_limit_risen() const {
  if (limited_servers_.empty() ||
      std::ranges::any_of(state_.get_map().servers, [this](const auto& server) {
        return has_outdated_report(server.first);
      })) {
    return false;
  }
  return std::ranges::any_of(compute_replica_limits(), [this](const auto& entry) {
    const auto& [server_id, limit] = entry;
    const std::uint32_t* planned_count = find_value(limited_servers_, server_id);
    return planned_count != nullptr && limit > *planned_count &&
           state_.get_partition_count(server_id) == *planned_count &&
           tracker_.get_view(server_id).copy_states.empty();
  });
}

bool PlanCache::is_overfull_plan_due(const Inputs& inputs) const {
  const auto has_unvacated_copy = [this](const auto& server) {
    return std::ranges::any_of(select_copies_to_vacate(server.first), [&](PartitionId id) {
      return !vacated_replicas_.contains({server.first, id});
    });
  };
  return loop_.get_time() >= plan_end_time_ + kOverfullPlanInterval &&
         std::ranges::any_of(inputs.vacating_servers, has_unvacated_copy);
}

void PlanCache::start_planner(Inputs inputs) {
  auto assignment = std::make_shared<Assignment>();
  assignment->reserve(state_.get_map().rows.size());
  for (const PartitionRow& row : state_.get_map().rows) {
    assignment->push_back(row.is_moving() ? row.target : row.replicas);
  }
  is_planning_ = true;
  inputs_ = inputs;
  const PlanConstraints constraints = build_constraints(*inputs_);
  vacated_replicas_ = constraints.vacated_replicas;
  for (const auto& [server_id, limit] : constraints.replica_limits) {
    planned_room_bytes_[server_id] = compute_planned_room(tracker_.get_usable_space(server_id));
  }
  auto receiver_ids = std::make_shared<absl::flat_hash_set<ServerId>>();
  loop_.run_in_background(
      [constraints, servers = std::move(inputs.servers), assignment, receiver_ids] {
        Assignment planned = plan_assignment(servers, *assignment, constraints).assignment;
        *receiver_ids = find_receivers(*assignment, planned);
        *assignment = std::move(planned);
      },
      lifetime_.guard([this, assignment, receiver_ids, limits = constraints.replica_limits] {
        for (const ServerId server_id : *receiver_ids) {
          overflows_.record_receiver(server_id);
        }
        assignment_ = std::move(*assignment);
        limited_servers_ = find_limited_servers(assignment_, limits);
        auto filled_servers = limited_servers_;
        // A server that catches up can exceed its limit although it has room.
        absl::erase_if(filled_servers, [this](const auto& server) {
          return server.second <= state_.get_partition_count(server.first) &&
                 !filled_servers_.contains(server.first);
        });
        filled_servers_ = std::move(filled_servers);
        plan_end_time_ = loop_.get_time();
        is_planning_ = false;
      }));
}

}  // namespace kobalt
