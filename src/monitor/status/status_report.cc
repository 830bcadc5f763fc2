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
  const ServerView& view = inputs.tracker.get_view(server_id);
  const Duration silence = inputs.tracker.get_unexpected_silence(server_id);
  std::string consequence = "its partitions are not being rebuilt";
  if (record.is_replaced()) {
    consequence = "its partitions go to other servers, and it rejoins if it returns";
  } else if (inputs.state.get_partition_count(server_id) == 0) {
    consequence = "it holds no partition";
  } else if (record.is_in_maintenance()) {
    consequence = "it is in maintenance";
  } else if (const Duration delay = inputs.tracker.get_replacement_delay(server_id);
             silence < delay && !view.assessment.is_rebuild_refused) {
    consequence = "its rebuild starts in " +
                  format_duration(std::chrono::ceil<std::chrono::seconds>(delay - silence));
  }
  if (!view.refused_address.empty()) {
    consequence += fmt::format(
        "; it was refused at {}, because its previous machine may still write to its disks; if "
        "that is off, repeat `kobalt cluster join` with `--id {} --previous-machine-is-off`",
        view.refused_address, server_id);
  } else if (inputs.tracker.get_running_time() < view.start_deadline) {
    consequence += "; it has started, but has not registered yet";
  }
  return "is down; " + consequence;
}

/// Even without partitions, a voter that is down brings the commit quorum closer to its loss.
bool is_needed(const ClusterState& state, ServerId server_id) {
  const proto::CommitHistory& commits = state.get_commits();
  return state.get_partition_count(server_id) > 0 || is_voter(commits.sets(), server_id) ||
         is_voter(commits.previous_sets(), server_id);
}

std::vector<proto::Finding> list_server_findings(const StatusInputs& inputs) {
  std::vector<proto::Finding> findings;
  for (const auto& [server_id, entry] : inputs.state.get_map().servers) {
    const ServerView& view = inputs.tracker.get_view(server_id);
    const proto::ServerRecord& record = inputs.state.get_servers().at(server_id);
    const std::string subject = fmt::format("server {}", server_id);
    if (const int count = record.unsalvaged_partition_ids_size(); count > 0) {
      findings.push_back(make_finding("unmerged_copies", subject,
                                      fmt::format("has {} copies that release 0.2.0 has not "
                                                  "merged; finalizing the upgrade abandons them",
                                                  count)));
    }
    if (view.liveness == Liveness::kDown) {
      findings.push_back(make_finding(is_needed(inputs.state, server_id)
                                          ? FindingName("server_down")
                                          : FindingName("empty_server_down"),
                                      subject, describe_outage(inputs, server_id)));
      continue;
    }
    if (record.is_replaced()) {
      findings.push_back(
          make_finding("server_rejoining", subject, "rejoins once it has stayed up"));
    }
    if (inputs.tracker.get_space(server_id).is_nearly_full()) {
      findings.push_back(make_finding("server_nearly_full", subject,
                                      "is over 85% full and receives no partitions; add servers"));
    }
    for (const DiskProblem& problem : list_disk_problems(inputs.state, inputs.tracker, server_id)) {
      findings.push_back(make_finding_with_text(problem.kind, subject,
                                                fmt::format("{}: {}", subject, problem.text)));
    }
    for (const std::string& problem : view.heartbeat.problems()) {
      findings.push_back(make_finding_with_text("repair_failing", subject,
                                                fmt::format("{}: {}", subject, problem)));
    }
  }
  return findings;
}

/// Returns what is wrong with the rows although the planner cannot improve them.
std::vector<proto::Finding> list_placement_findings(const ClusterState& state) {
  std::vector<proto::Finding> findings;
  if (const std::uint32_t count = count_rows_sharing_host(state.get_map()); count > 0) {
    findings.push_back(make_cluster_finding(
        "shared_host",
        fmt::format("{} partitions have two copies on one host; see `kobalt server list`", count)));
  }
  for (const auto& [server_id, entry] : state.get_map().servers) {
    if (const std::size_t count = state.get_partition_count(server_id);
        count > 0 && state.get_servers().at(server_id).membership() == proto::MEMBERSHIP_DRAINING) {
      findings.push_back(
          make_finding("server_draining", fmt::format("server {}", server_id),
                       fmt::format("is draining, and still holds {} partitions", count)));
    }
  }
  return findings;
}

std::vector<proto::Finding> list_partition_findings(const StatusInputs& inputs,
                                                    const proto::PartitionCounts& counts) {
  std::vector<proto::Finding> findings;
  const auto add_text = [&](FindingName kind, std::string text) {
    findings.push_back(make_cluster_finding(kind, std::move(text)));
  };
  if (counts.stalled() > 0) {
    add_text("partitions_stalled", fmt::format("{} partitions have no quorum", counts.stalled()));
  }
  if (counts.degraded() > 0) {
    add_text(
        "partitions_degraded",
        fmt::format("{} partitions have fewer than three complete replicas", counts.degraded()));
  }
  if (counts.moving() + counts.waiting_to_move() > 0) {
    add_text("partitions_moving", fmt::format("{} partitions are moving and {} wait to move",
                                              counts.moving(), counts.waiting_to_move()));
  }
  if (const std::uint32_t count = count_rows_sharing_rack(inputs.state.get_map()); count > 0) {
    add_text(
        "shared_rack",
        fmt::format("{} partitions have two copies in one rack, because no other rack has room",
                    count));
  }
  if (inputs.assignment == nullptr) {
    add_text("placement_pending", "the placement is being planned");
  }
  if (!inputs.membership.is_settled(inputs.state)) {
    add_text("membership_changing", "a server is rejoining or being removed");
  }
  if (!inputs.membership.get_refusal_reason().empty()) {
    add_text("rebuild_refused", "no rebuild starts: " + inputs.membership.get_refusal_reason());
  }
  return findings;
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
      // Disks and servers that are drained take no data.
      const SpaceUsage space = inputs.tracker.get_usable_space(server_id);
      const bool is_active =
          inputs.state.get_servers().at(server_id).membership() == proto::MEMBERSHIP_ACTIVE;
      status.set_up_server_count(status.up_server_count() + 1);
      status.set_capacity_bytes(status.capacity_bytes() + (is_active ? space.capacity_bytes : 0));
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
  proto::ClusterStatus status = make_healthy_status();
  status.set_epoch(inputs.state.get_map().epoch);
  *status.mutable_partitions() = survey.counts;
  for (const PartitionId partition_id : survey.stalled_partitions) {
    proto::StalledPartition& stalled = *status.add_stalled_partitions();
    stalled.set_partition_id(partition_id);
    stalled.set_reason(describe_stall(inputs, partition_id));
  }
  add_findings(list_site_outages(inputs.state, inputs.tracker), status);
  add_findings(list_partition_findings(inputs, survey.counts), status);
  add_findings(list_server_findings(inputs), status);
  add_findings(list_layout_findings(inputs.state), status);
  add_findings(list_awaited_members(inputs.state, inputs.tracker), status);
  add_findings(list_placement_findings(inputs.state), status);
  if (const std::size_t count = count_balancing_servers(inputs.state, inputs.tracker); count > 0) {
    add_finding(
        make_cluster_finding(
            "disks_moving",
            fmt::format(
                "{} servers are balancing, draining or removing disks; see `kobalt disk list`",
                count)),
        status);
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
    for (DiskProblem& problem : list_disk_problems(state, tracker, server_id)) {
      server.add_problems(std::move(problem.text));
    }
  }
  return reply;
}

}  // namespace kobalt
