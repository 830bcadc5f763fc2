#include "monitor/status/status_report.h"

#include <fmt/format.h>

#include <vector>

#include "base/units.h"
#include "monitor/commit/commit_sets.h"
#include "monitor/servers/disk_listing.h"
#include "monitor/status/awaited_members.h"
#include "monitor/status/findings.h"
#include "monitor/status/layout_findings.h"
#include "monitor/status/scrub_status.h"
#include "placement/assignment_statistics.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxServerProblems = 20;

std::string_view describe_copy(CopyState state) {
  switch (state) {
    case CopyState::kDown:
      return "is down";
    case CopyState::kUnreported:
      return "has not reported yet";
    case CopyState::kFailed:
      return "lost its copy with a disk";
    case CopyState::kRecovering:
      return "is recovering";
    case CopyState::kIncomplete:
      return "is catching up";
    case CopyState::kComplete:
      break;
  }
  return "is complete";
}

std::string describe_stall(const StatusInputs& inputs, PartitionId partition_id) {
  std::vector<std::string> clauses;
  for (const ServerId server_id : inputs.state.get_map().rows[partition_id].get_members()) {
    const CopyState state = inputs.tracker.get_copy_state(server_id, partition_id);
    const bool has_dropped_writes =
        state >= CopyState::kRecovering &&
        inputs.tracker.get_view(server_id).partitions_with_dropped_writes.contains(partition_id);
    clauses.push_back(fmt::format("server {} {}", server_id,
                                  has_dropped_writes
                                      ? "has a torn write and waits for every other member"
                                      : describe_copy(state)));
  }
  return clauses.empty() ? "it has no servers; the cluster needs three hosts"
                         : fmt::format("{}", fmt::join(clauses, ", "));
}

std::string describe_outage(const StatusInputs& inputs, ServerId server_id) {
  const proto::ServerRecord& record = inputs.state.get_servers().at(server_id);
  const Duration silence = inputs.tracker.get_unexpected_silence(server_id);
  std::string consequence = "its partitions are not being rebuilt";
  if (record.is_replaced()) {
    consequence = "its partitions go to other servers, and it rejoins if it returns";
  } else if (inputs.state.get_partition_count(server_id) == 0) {
    consequence = "it holds no partition";
  } else if (record.is_in_maintenance()) {
    consequence = "it is in maintenance";
  } else if (const Duration delay = inputs.tracker.get_replacement_delay(server_id);
             silence < delay) {
    consequence = "its rebuild starts in " +
                  format_duration(std::chrono::ceil<std::chrono::seconds>(delay - silence));
  }
  if (inputs.tracker.get_running_time() < inputs.tracker.get_view(server_id).start_deadline) {
    consequence += "; it has started, but has not registered yet";
  }
  return fmt::format("server {} is down; {}", server_id, consequence);
}

std::vector<std::string> list_server_problems(const StatusInputs& inputs) {
  std::vector<std::string> problems;
  for (const auto& [server_id, entry] : inputs.state.get_map().servers) {
    const ServerView& view = inputs.tracker.get_view(server_id);
    if (const int count = inputs.state.get_servers().at(server_id).unsalvaged_partition_ids_size();
        count > 0) {
      problems.push_back(
          fmt::format("server {} has {} copies that release 0.2.0 has not merged; "
                      "finalizing the upgrade abandons them",
                      server_id, count));
    }
    if (view.liveness == Liveness::kDown) {
      problems.push_back(describe_outage(inputs, server_id));
      continue;
    }
    if (inputs.state.get_servers().at(server_id).is_replaced()) {
      problems.push_back(fmt::format("server {} rejoins once it has stayed up", server_id));
    }
    if (inputs.tracker.get_space(server_id).is_nearly_full()) {
      problems.push_back(fmt::format(
          "server {} is over 85% full and receives no partitions; add servers", server_id));
    }
    for (const std::string& problem : list_disk_problems(inputs.state, inputs.tracker, server_id)) {
      problems.push_back(fmt::format("server {}: {}", server_id, problem));
    }
    for (const std::string& problem : view.heartbeat.problems()) {
      problems.push_back(fmt::format("server {}: {}", server_id, problem));
    }
  }
  if (problems.size() > kMaxServerProblems) {
    const std::size_t omitted_count = problems.size() - kMaxServerProblems;
    problems.resize(kMaxServerProblems);
    problems.push_back(fmt::format("{} more problems; see `kobalt server list`", omitted_count));
  }
  return problems;
}

/// Returns what is wrong with the rows although the planner cannot improve them.
std::vector<std::string> list_placement_problems(const ClusterState& state) {
  std::vector<std::string> problems;
  if (const std::uint32_t count = count_rows_sharing_host(state.get_map()); count > 0) {
    problems.push_back(
        fmt::format("{} partitions have two copies on one host; see `kobalt server list`", count));
  }
  for (const auto& [server_id, entry] : state.get_map().servers) {
    if (const std::size_t count = state.get_partition_count(server_id);
        count > 0 && problems.size() < kMaxServerProblems &&
        state.get_servers().at(server_id).membership() == proto::MEMBERSHIP_DRAINING) {
      problems.push_back(
          fmt::format("server {} is draining, and still holds {} partitions", server_id, count));
    }
  }
  return problems;
}

void add_problems(const StatusInputs& inputs, proto::ClusterStatus& status) {
  const proto::PartitionCounts& counts = status.partitions();
  if (counts.stalled() > 0) {
    status.add_problems(fmt::format("{} partitions have no quorum", counts.stalled()));
  }
  if (counts.degraded() > 0) {
    status.add_problems(
        fmt::format("{} partitions have fewer than three complete replicas", counts.degraded()));
  }
  if (counts.moving() + counts.waiting_to_move() > 0) {
    status.add_problems(fmt::format("{} partitions are moving and {} wait to move", counts.moving(),
                                    counts.waiting_to_move()));
  }
  if (const std::uint32_t count = count_rows_sharing_rack(inputs.state.get_map()); count > 0) {
    status.add_problems(fmt::format(
        "{} partitions have two copies in one rack, because no other rack has room", count));
  }
  if (inputs.assignment == nullptr) {
    status.add_problems("the placement is being planned");
  }
  if (!inputs.membership.is_settled(inputs.state)) {
    status.add_problems("a server is rejoining or being removed");
  }
  if (!inputs.membership.get_refusal_reason().empty()) {
    status.add_problems("no rebuild starts: " + inputs.membership.get_refusal_reason());
  }
  for (std::string& problem : list_server_problems(inputs)) {
    status.add_problems(std::move(problem));
  }
}

/// Even without partitions, such a server brings the commit quorum closer to its loss.
bool is_any_voter_down(const StatusInputs& inputs) {
  const proto::CommitHistory& commits = inputs.state.get_commits();
  return std::ranges::any_of(inputs.state.get_map().servers, [&](const auto& server) {
    const ServerId server_id = server.first;
    return inputs.tracker.get_view(server_id).liveness == Liveness::kDown &&
           (is_voter(commits.sets(), server_id) || is_voter(commits.previous_sets(), server_id));
  });
}

void add_counters(proto::ServerCounters& sum, const proto::ServerCounters& counters) {
  sum.set_read_count(sum.read_count() + counters.read_count());
  sum.set_write_count(sum.write_count() + counters.write_count());
  sum.set_read_bytes(sum.read_bytes() + counters.read_bytes());
  sum.set_written_bytes(sum.written_bytes() + counters.written_bytes());
  sum.set_repair_transferred_bytes(sum.repair_transferred_bytes() +
                                   counters.repair_transferred_bytes());
  sum.set_repair_served_bytes(sum.repair_served_bytes() + counters.repair_served_bytes());
}

void add_server_totals(const StatusInputs& inputs, proto::ClusterStatus& status) {
  status.set_server_count(inputs.state.get_map().servers.size());
  for (const auto& [server_id, entry] : inputs.state.get_map().servers) {
    const proto::HeartbeatRequest& heartbeat = inputs.tracker.get_view(server_id).heartbeat;
    add_counters(*status.mutable_counters(), heartbeat.counters());
    if (inputs.tracker.is_up(server_id)) {
      const SpaceUsage space = inputs.tracker.get_space(server_id);
      status.set_up_server_count(status.up_server_count() + 1);
      status.set_capacity_bytes(status.capacity_bytes() + space.capacity_bytes);
      status.set_used_bytes(status.used_bytes() + space.used_bytes);
    }
    if (inputs.state.get_partition_count(server_id) > 0 &&
        heartbeat.completed_check_round() < inputs.check_round) {
      status.set_unchecked_server_count(status.unchecked_server_count() + 1);
    }
  }
}

void add_volume_totals(const ClusterState& state, proto::ClusterStatus& status) {
  status.set_volume_count(state.get_volume_ids().size());
  status.set_provisioned_bytes(state.get_catalog_totals().provisioned_bytes);
  status.set_attached_volume_count(state.get_catalog_totals().attached_count);
}

void add_view(const ServerView& view, proto::ServerStatus& server) {
  server.set_is_up(view.liveness == Liveness::kUp);
  server.set_epoch(view.heartbeat.epoch());
  server.set_incomplete_partition_count(view.copy_states.size());
  server.set_recovering_partition_count(std::ranges::count_if(
      view.copy_states, [](const auto& copy) { return copy.second <= CopyState::kRecovering; }));
  *server.mutable_disks() = view.heartbeat.disks();
  *server.mutable_counters() = view.heartbeat.counters();
  *server.mutable_problems() = view.heartbeat.problems();
}

}  // namespace

proto::ClusterStatus build_cluster_status(const StatusInputs& inputs) {
  const PartitionSurvey survey =
      survey_partitions(inputs.state.get_map(), inputs.tracker, inputs.assignment);
  proto::ClusterStatus status;
  status.set_epoch(inputs.state.get_map().epoch);
  *status.mutable_partitions() = survey.counts;
  for (const PartitionId partition_id : survey.stalled_partitions) {
    proto::StalledPartition& stalled = *status.add_stalled_partitions();
    stalled.set_partition_id(partition_id);
    stalled.set_reason(describe_stall(inputs, partition_id));
  }
  const DiskHealth disks = assess_disk_health(inputs.state, inputs.tracker);
  const std::vector<std::string> placement_problems = list_placement_problems(inputs.state);
  if (survey.counts.stalled() > 0) {
    status.set_health(proto::HEALTH_UNAVAILABLE);
  } else if (survey.counts.degraded() > 0 || survey.busy_count > 0 || disks.has_pending_work ||
             !placement_problems.empty() || inputs.assignment == nullptr ||
             !inputs.membership.is_settled(inputs.state)) {
    status.set_health(proto::HEALTH_DEGRADED);
  } else {
    const bool needs_attention = disks.needs_attention || is_any_voter_down(inputs);
    status.set_health(needs_attention ? proto::HEALTH_DEGRADED : proto::HEALTH_OK);
    status.set_is_fully_replicated(true);
  }
  add_findings(list_site_outages(inputs.state, inputs.tracker), Severity::kDegraded, status);
  add_problems(inputs, status);
  add_findings(list_layout_findings(inputs.state), Severity::kNotice, status);
  add_findings(list_awaited_members(inputs.state, inputs.tracker), Severity::kDegraded, status);
  status.mutable_problems()->Add(placement_problems.begin(), placement_problems.end());
  if (disks.balancing_server_count > 0) {
    status.add_problems(
        fmt::format("{} servers are balancing, draining or removing disks; see `kobalt disk list`",
                    disks.balancing_server_count));
  }
  add_scrub_problems(inputs.state, inputs.tracker, status);
  add_server_totals(inputs, status);
  add_volume_totals(inputs.state, status);
  return status;
}

proto::ListServersReply build_server_list(const ClusterState& state, const ServerTracker& tracker) {
  absl::flat_hash_map<ServerId, std::uint32_t> retained_counts;
  for (const auto& [copy, leave_epoch] : state.get_retained_copies()) {
    ++retained_counts[copy.server_id];
  }
  proto::ListServersReply reply;
  for (const auto& [server_id, entry] : state.get_map().servers) {
    const proto::ServerRecord& record = state.get_servers().at(server_id);
    proto::ServerStatus& server = *reply.add_servers();
    server.set_server_id(server_id);
    server.set_address(entry.address);
    server.set_host(entry.host);
    server.set_rack(entry.rack);
    server.set_site(entry.site);
    server.set_weight(entry.weight);
    server.set_incarnation(entry.incarnation);
    server.set_membership(record.membership());
    server.set_is_replaced(record.is_replaced());
    server.set_is_in_maintenance(record.is_in_maintenance());
    server.set_silent_milliseconds(tracker.get_silence(server_id) / std::chrono::milliseconds(1));
    server.set_partition_count(state.get_partition_count(server_id));
    server.set_retained_copy_count(retained_counts[server_id]);
    add_view(tracker.get_view(server_id), server);
    for (proto::ListedDisk& disk : list_server_disks(state, tracker, server_id)) {
      *server.add_listed_disks() = std::move(disk);
    }
    for (std::string& problem : list_disk_problems(state, tracker, server_id)) {
      server.add_problems(std::move(problem));
    }
  }
  return reply;
}

}  // namespace kobalt
