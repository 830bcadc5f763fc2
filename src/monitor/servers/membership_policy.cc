#include "monitor/servers/membership_policy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <string_view>

#include "base/map_lookup.h"
#include "base/mutation.h"
#include "base/units.h"
#include "monitor/servers/abandoned_copies.h"
#include "monitor/servers/registration.h"
#include "monitor/servers/sites.h"
#include "placement/topology.h"

namespace kobalt {
namespace {

/// Replacements of one server that are less than this many rebuild delays apart count as flapping.
constexpr int kFlapWindowDelays = 16;
constexpr std::uint32_t kMaxRejoinDelays = 4;

/// Fails if so many servers are down that a network or power failure is the likely cause. Their
/// copies will probably return, and rebuilding them would overload the rest.
Result<void> validate_failure_extent(const ClusterMap& map, const ServerTracker& tracker,
                                     const ServerIdSet& down_servers) {
  if (down_servers.empty()) {
    return {};
  }
  const Topology topology(map.servers);
  absl::btree_set<std::uint32_t> hosts;
  absl::btree_set<std::uint32_t> racks;
  for (const ServerId server_id : down_servers) {
    hosts.insert(topology.get_location(server_id).host);
    racks.insert(topology.get_location(server_id).rack);
  }
  const bool is_small = hosts.size() <= 2 || 10 * down_servers.size() <= map.servers.size();
  // Without three other sites, a rebuild would give up their separation, and move back later.
  if (const std::vector<std::string> sites = list_failed_sites(map, tracker, down_servers);
      !sites.empty() && (!is_small || topology.get_site_count() < kReplicaCount + sites.size()) &&
      !is_mutated("sites_rebuild_failed_site")) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "every server of site {} is down; restore them, or run `kobalt server "
                      "remove` on those that are lost for good",
                      fmt::join(sites, " and "));
  }
  const bool is_one_rack =
      racks.size() == 1 && std::ranges::any_of(map.servers, [&](const auto& server) {
        return !racks.contains(topology.get_location(server.first).rack);
      });
  if (is_small || is_one_rack) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} of {} servers are down at once; restore them, or run `kobalt server "
                    "remove` on those that are lost for good",
                    down_servers.size(), map.servers.size());
}

/// Whether a partition that the server has left is still being copied to a replica. A server that
/// has left the map cannot return, so until then it stays.
bool is_rebuild_running(const ClusterState& state, const ServerTracker& tracker,
                        ServerId server_id) {
  const auto& copies = state.get_retained_copies();
  for (auto copy = copies.lower_bound({server_id, 0});
       copy != copies.end() && copy->first.server_id == server_id; ++copy) {
    const PartitionId partition_id = copy->first.partition_id;
    const auto is_incomplete = [&](ServerId replica_id) {
      const CopyState copy_state = tracker.get_copy_state(replica_id, partition_id);
      return copy_state != CopyState::kDown && copy_state != CopyState::kComplete;
    };
    if (!state.is_abandoned(copy->first) &&
        std::ranges::any_of(state.get_map().rows[partition_id].replicas, is_incomplete)) {
      return true;
    }
  }
  return false;
}

Result<ServerId> find_unchanged_server(const ChangeDraft& draft, std::uint32_t raw_server_id,
                                       std::uint64_t known_sequence) {
  return find_server(draft, raw_server_id).and_then([&](ServerId server_id) {
    return check_not_superseded(fmt::format("server {}", server_id),
                                draft.find_record(server_id)->command_sequence(), known_sequence)
        .map([&] { return server_id; });
  });
}

/// Returns the record for the command to edit.
proto::ServerRecord& record_command(ChangeDraft& draft, ServerId server_id) {
  proto::ServerRecord& record = draft.edit_record(server_id);
  record.set_command_sequence(draft.get_next_sequence());
  return record;
}

}  // namespace

MembershipPolicy::MembershipPolicy(ServerTracker& tracker, const MonitorOptions& options)
    : tracker_(tracker), options_(options) {}

void MembershipPolicy::update_members(ChangeDraft& draft, bool is_salvaging) {
  adopt_reported_sites(draft, tracker_);
  const SplitRacks split_racks =
      assess_split_racks(draft.get_state(), tracker_, options_.failure_timeout);
  replace_lost_servers(draft, split_racks);
  evacuate_unreachable_servers(draft, split_racks);
  const ClusterState& state = draft.get_state();
  for (const auto& [server_id, entry] : state.get_map().servers) {
    const proto::ServerRecord& record = state.get_servers().at(server_id);
    const bool is_removing = record.membership() == proto::MEMBERSHIP_REMOVING;
    if (record.is_data_loss_confirmed() && tracker_.is_up(server_id)) {
      // The confirmation does not cover the writes that the server acknowledges from now on.
      draft.edit_record(server_id).set_is_data_loss_confirmed(false);
    }
    const bool has_unmerged_copy = (!record.unsalvaged_partition_ids().empty() ||
                                    !list_abandoned_partitions(state, server_id).empty()) &&
                                   tracker_.get_view(server_id).liveness != Liveness::kDown;
    if (is_removing && !is_salvaging && !has_unmerged_copy &&
        state.get_partition_count(server_id) == 0 &&
        (record.is_data_loss_confirmed() || !is_rebuild_running(state, tracker_, server_id))) {
      spdlog::info("server {} leaves the map", server_id);
      draft.edit_record(server_id).set_is_removed(true);
      draft.remove_entry(server_id);
    } else if (record.is_replaced()) {
      if (can_rejoin(server_id)) {
        spdlog::info("server {} rejoins", server_id);
        draft.edit_record(server_id).set_is_replaced(false);
        update_weight(draft, server_id);
      }
    } else if (is_removing && !draft.find_record(server_id)->is_replaced() &&
               was_dead_at_removal(state, server_id)) {
      replace_server(draft, server_id);
    }
  }
}

bool MembershipPolicy::was_dead_at_removal(const ClusterState& state, ServerId server_id) const {
  const ServerView& view = tracker_.get_view(server_id);
  const Duration* removal_time = find_value(removal_times_, server_id);
  return removal_time != nullptr && view.liveness == Liveness::kDown &&
         view.contact_time <= *removal_time && !view.is_stopped &&
         !state.get_servers().at(server_id).is_in_maintenance();
}

bool MembershipPolicy::is_settled(const ClusterState& state) const {
  return std::ranges::none_of(state.get_map().servers, [&](const auto& server) {
    const proto::ServerRecord& record = state.get_servers().at(server.first);
    return record.membership() == proto::MEMBERSHIP_REMOVING ||
           (record.is_replaced() && can_rejoin(server.first));
  });
}

void MembershipPolicy::replace_lost_servers(ChangeDraft& draft, const SplitRacks& split_racks) {
  const ClusterState& state = draft.get_state();
  ServerIdSet down_servers;
  ServerIdSet silent_servers;
  ServerIdSet lost_servers;
  ServerIdSet spared_servers;
  bool is_any_overdue = false;
  for (const auto& [server_id, entry] : state.get_map().servers) {
    const proto::ServerRecord& record = state.get_servers().at(server_id);
    const bool is_drained = entry.weight == 0 && state.get_partition_count(server_id) == 0;
    if (is_drained || record.is_replaced() || record.is_in_maintenance()) {
      continue;
    }
    const bool is_down = tracker_.get_view(server_id).liveness == Liveness::kDown;
    const Duration silence = tracker_.get_silence(server_id);
    // Servers that fail together time out up to a heartbeat interval apart. With a short rebuild
    // delay, each part of a mass failure would otherwise pass for a small failure.
    if (is_down || silence >= options_.failure_timeout / 2) {
      silent_servers.insert(server_id);
    }
    if (is_down) {
      down_servers.insert(server_id);
      is_any_overdue |= silence >= options_.rebuild_delay;
    }
    // The sum includes the present outage, so it counts only for a server that keeps returning.
    const Duration outage = tracker_.get_view(server_id).assessment.outage.get_total();
    const Duration delay = tracker_.get_replacement_delay(server_id);
    if (is_down && (tracker_.get_unexpected_silence(server_id) >= delay || outage >= 2 * delay)) {
      (split_racks.reachable_ids.contains(server_id) ? spared_servers : lost_servers)
          .insert(server_id);
    }
  }
  const Result<void> extent = validate_failure_extent(state.get_map(), tracker_, down_servers);
  tracker_.set_mass_failure(!extent);
  const bool can_rebuild =
      down_servers.empty() || (extent && validate_capacity(draft, down_servers));
  for (const ServerId server_id : down_servers) {
    tracker_.edit_assessment(server_id).is_rebuild_refused =
        !can_rebuild || split_racks.reachable_ids.contains(server_id);
  }
  if (lost_servers.empty() && (extent || !is_any_overdue)) {
    set_refusal_reason(
        spared_servers.empty()
            ? ""
            : fmt::format("{} servers of rack {} cannot reach the leading monitor, but other "
                          "servers reach that "
                          "rack, and its guests may need those copies; repair the network",
                          spared_servers.size(),
                          state.get_map().servers.at(*spared_servers.begin()).rack));
    return;
  }
  // The spared servers cannot take copies either.
  ServerIdSet absent_servers = lost_servers;
  absent_servers.insert(spared_servers.begin(), spared_servers.end());
  // Heartbeats that are only late must not hide a lasting reason from the status.
  const Result<void> validity =
      extent.and_then([&] { return validate_capacity(draft, absent_servers); }).and_then([&] {
        return validate_failure_extent(state.get_map(), tracker_, silent_servers);
      });
  if (!validity) {
    set_refusal_reason(validity.error().message);
    return;
  }
  refusal_reason_.clear();
  for (const ServerId server_id : lost_servers) {
    if (!split_racks.undecided_ids.contains(server_id)) {
      replace_server(draft, server_id);
    }
  }
}

void MembershipPolicy::set_refusal_reason(std::string reason) {
  if (std::exchange(refusal_reason_, std::move(reason)).empty() && !refusal_reason_.empty()) {
    spdlog::warn("no rebuild starts: {}", refusal_reason_);
  }
}

void MembershipPolicy::evacuate_unreachable_servers(const ChangeDraft& draft,
                                                    const SplitRacks& split_racks) {
  const ClusterState& state = draft.get_state();
  ServerIdSet unreachable_servers;
  ServerIdSet evacuated_servers;
  std::size_t running_count = 0;
  for (const auto& [server_id, entry] : state.get_map().servers) {
    ServerAssessment& assessment = tracker_.edit_assessment(server_id);
    assessment.is_evacuated &= assessment.unreachable_time.get_total() > options_.rebuild_delay / 2;
    const bool has_partitions = state.get_partition_count(server_id) > 0;
    if (assessment.is_evacuated) {
      evacuated_servers.insert(server_id);
      running_count += has_partitions ? 1 : 0;
    }
    if (assessment.reachability == Reachability::kUnreachable && has_partitions) {
      unreachable_servers.insert(server_id);
    }
  }
  for (const ServerId server_id : unreachable_servers) {
    ServerAssessment& assessment = tracker_.edit_assessment(server_id);
    if (assessment.unreachable_time.get_total() < options_.rebuild_delay ||
        split_racks.reachable_ids.contains(server_id) ||
        split_racks.undecided_ids.contains(server_id) ||
        running_count > state.get_map().servers.size() / 100 ||
        !evacuated_servers.insert(server_id).second) {
      continue;
    }
    if (validate_failure_extent(state.get_map(), tracker_, unreachable_servers) &&
        validate_capacity(draft, evacuated_servers)) {
      spdlog::warn("the partitions of server {} move away, because it is unreachable", server_id);
      assessment.is_evacuated = true;
      ++running_count;
    }
  }
}

void MembershipPolicy::replace_server(ChangeDraft& draft, ServerId server_id) {
  const Duration silence = tracker_.get_silence(server_id);
  const Duration outage = std::exchange(tracker_.edit_assessment(server_id).outage, {}).get_total();
  spdlog::warn("server {} is replaced after {} of silence", server_id,
               format_duration(std::max(silence, outage)));
  const Duration now = tracker_.get_running_time();
  ReplacementHistory& history = replacements_[server_id];
  const bool is_flapping = now - history.last_time < kFlapWindowDelays * options_.rebuild_delay;
  history = {.count = is_flapping ? history.count + 1 : 1, .last_time = now};
  if (silence < options_.rebuild_delay && outage >= 2 * options_.rebuild_delay) {
    history.count = std::max(history.count, 2U);
  }
  draft.edit_record(server_id).set_is_replaced(true);
  update_weight(draft, server_id);
}

bool MembershipPolicy::can_rejoin(ServerId server_id) const {
  const ReplacementHistory* history = find_value(replacements_, server_id);
  const std::uint32_t flap_count = history == nullptr ? 0 : history->count - 1;
  return tracker_.is_up(server_id) &&
         tracker_.get_running_time() - tracker_.get_view(server_id).up_time >=
             std::min(flap_count, kMaxRejoinDelays) * options_.rebuild_delay;
}

MembershipPolicy::RemainingSpace MembershipPolicy::sum_remaining_space(
    const ChangeDraft& draft, const ServerIdSet& leaving) const {
  const ClusterState& state = draft.get_state();
  RemainingSpace space;
  for (const auto& [server_id, committed_entry] : state.get_map().servers) {
    if (state.get_partition_count(server_id) > 0) {
      space.total.used_bytes += tracker_.get_space(server_id).used_bytes;
    }
    const ServerEntry* entry = draft.find_entry(server_id);
    if (entry != nullptr && entry->weight > 0 && !leaving.contains(server_id)) {
      const std::uint64_t capacity_bytes = tracker_.get_usable_space(server_id).capacity_bytes;
      space.host_capacities[entry->host] += capacity_bytes;
      space.site_capacities[entry->site] += capacity_bytes;
      space.total.capacity_bytes += capacity_bytes;
    }
  }
  return space;
}

Result<void> MembershipPolicy::validate_capacity(const ChangeDraft& draft,
                                                 const ServerIdSet& leaving) const {
  const auto [space, hosts, sites] = sum_remaining_space(draft, leaving);
  if (hosts.size() < kReplicaCount) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "only {} hosts would remain for {} replicas; add a server", hosts.size(),
                      kReplicaCount);
  }
  if (space.is_nearly_full()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} of data would fill over 85% of the remaining {}; add servers or delete "
                      "volumes",
                      format_size(space.used_bytes), format_size(space.capacity_bytes));
  }
  return {};
}

Result<void> MembershipPolicy::validate_drain(const ChangeDraft& draft,
                                              const ServerIdSet& leaving) const {
  return validate_capacity(draft, leaving).and_then([&]() -> Result<void> {
    const RemainingSpace space = sum_remaining_space(draft, leaving);
    const std::uint64_t copy_bytes = space.total.used_bytes / kReplicaCount;
    const auto has_room = [&](const CapacityByLabel& capacities, std::uint32_t max_copy_count) {
      std::uint64_t room_bytes = 0;
      for (const auto& [label, capacity_bytes] : capacities) {
        room_bytes += std::min<std::uint64_t>(max_copy_count * copy_bytes,
                                              kNearlyFullFraction * capacity_bytes);
      }
      return room_bytes >= kReplicaCount * copy_bytes;
    };
    // The copies of a server that is down need a rebuild more than they need separate sites.
    if (has_sites(draft.get_state().get_map().servers) &&
        std::ranges::any_of(leaving, [this](ServerId id) { return tracker_.is_up(id); }) &&
        !has_room(space.site_capacities,
                  get_max_replicas_per_domain(space.site_capacities.size()))) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} copies of {} in {} sites would fill the smaller sites over 85%; add "
                        "servers there, or drain a whole site with --site",
                        kReplicaCount, format_size(copy_bytes), space.site_capacities.size());
    }
    if (!has_room(space.host_capacities, 1)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} copies of {} on different hosts would fill the smaller hosts over 85%; "
                        "add servers or delete volumes",
                        kReplicaCount, format_size(copy_bytes));
    }
    return {};
  });
}

Result<proto::Empty> MembershipPolicy::set_membership(ChangeDraft& draft,
                                                      const proto::SetMembershipRequest& request) {
  if (!proto::Membership_IsValid(request.membership())) {
    return make_error(ErrorCode::kInvalidArgument, "membership={} is unknown",
                      static_cast<int>(request.membership()));
  }
  const Result<ServerId> server_id =
      find_unchanged_server(draft, request.server_id(), request.known_sequence());
  if (!server_id) {
    return forward_error(server_id);
  }
  ServerIdSet leaving{*server_id};
  for (const std::uint32_t following_id : request.following_server_ids()) {
    const Result<ServerId> found = find_server(draft, following_id);
    if (!found) {
      return forward_error(found);
    }
    leaving.insert(*found);
  }
  for (const ServerId leaving_id : leaving) {
    if (request.is_data_loss_confirmed() && tracker_.is_up(leaving_id)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "server {} is up; remove it without --confirm-data-loss, or stop it first",
                        leaving_id);
    }
  }
  // It ends a stall, so it must not depend on room for a rebuild.
  const bool is_given_up =
      request.is_data_loss_confirmed() && request.membership() == proto::MEMBERSHIP_REMOVING;
  absl::erase_if(leaving, [&](ServerId id) { return draft.find_entry(id)->weight == 0; });
  if (request.membership() != proto::MEMBERSHIP_ACTIVE && !leaving.empty() && !is_given_up) {
    if (const Result<void> validity = validate_drain(draft, leaving); !validity) {
      return make_error(validity.error().code, "server {} cannot leave: {}",
                        fmt::join(leaving, ", "), validity.error().message);
    }
  }
  record_command(draft, *server_id).set_membership(request.membership());
  draft.edit_record(*server_id).set_is_data_loss_confirmed(is_given_up);
  update_weight(draft, *server_id);
  if (request.membership() == proto::MEMBERSHIP_REMOVING) {
    removal_times_[*server_id] = tracker_.get_running_time();
    if (tracker_.get_view(*server_id).liveness == Liveness::kDown &&
        !draft.find_record(*server_id)->is_replaced()) {
      replace_server(draft, *server_id);
    }
  }
  return {};
}

Result<ServerId> find_server(const ChangeDraft& draft, std::uint32_t server_id) {
  return parse_server_id(server_id).and_then([&](ServerId valid_id) -> Result<ServerId> {
    if (!draft.get_state().get_map().servers.contains(valid_id) ||
        draft.find_entry(valid_id) == nullptr) {
      return make_error(ErrorCode::kNotFound, "server {} does not exist; see `kobalt server list`",
                        valid_id);
    }
    return valid_id;
  });
}

Result<proto::Empty> set_maintenance(ChangeDraft& draft,
                                     const proto::SetMaintenanceRequest& request) {
  for (const std::uint32_t server_id : request.server_ids()) {
    if (const Result<ServerId> found =
            find_unchanged_server(draft, server_id, request.known_sequence());
        !found) {
      return forward_error(found);
    }
  }
  for (const std::uint32_t server_id : request.server_ids()) {
    record_command(draft, server_id).set_is_in_maintenance(request.is_in_maintenance());
  }
  return {};
}

}  // namespace kobalt
