#include "monitor/servers/disk_listing.h"

#include "base/map_lookup.h"
#include "base/units.h"
#include "monitor/servers/disk_policy.h"
#include "monitor/servers/disk_records.h"
#include "monitor/servers/registration.h"

namespace kobalt {
namespace {

bool is_nearly_full(const proto::DiskReport& disk) {
  return disk.condition() == proto::DISK_UP &&
         SpaceUsage{disk.capacity_bytes(), disk.used_bytes()}.is_nearly_full();
}

/// Returns the state of a disk as last reported, and its problem without the subject.
std::pair<proto::DiskStatusState, std::string> classify_disk(const proto::DiskReport& disk,
                                                             const proto::DiskDirective& directive,
                                                             bool is_slow) {
  const bool is_converting = directive.goal() == proto::DISK_GOAL_ENCRYPT;
  if (disk.is_erasing() ||
      (is_converting && disk.condition() == proto::DISK_FAILED && disk.partition_count() == 0)) {
    return {proto::DISK_STATE_ERASING, ""};
  }
  if (disk.condition() == proto::DISK_FAILED) {
    return {proto::DISK_STATE_FAILED, "has failed: " + disk.error()};
  }
  if (disk.condition() != proto::DISK_UP) {
    return {proto::DISK_STATE_OFFLINE, "is offline: " + disk.error()};
  }
  if (directive.goal() != proto::DISK_GOAL_USE) {
    // A report without a path is not the server's, and has no count.
    const bool is_empty = disk.partition_count() == 0 && !disk.path().empty();
    return {
        is_empty ? proto::DISK_STATE_DRAINED : proto::DISK_STATE_DRAINING,
        directive.reason().empty() || is_converting
            ? ""
            : fmt::format("is {} because {}; replace it, or run `kobalt disk undrain {:016x}`",
                          is_empty ? "drained" : "draining", directive.reason(), disk.disk_id())};
  }
  if (is_slow) {
    const Duration latency =
        std::chrono::microseconds(static_cast<std::uint32_t>(disk.latency_microseconds()));
    return {proto::DISK_STATE_SLOW, latency > DiskPolicy::kMinSlowLatency
                                        ? "is slow: an operation takes " + format_duration(latency)
                                        : "is slow for most of the time"};
  }
  if (!disk.defect().empty()) {
    return {proto::DISK_STATE_UP,
            fmt::format(
                "is unreliable: {}; replace it, or accept it with `kobalt disk undrain {:016x}`",
                disk.defect(), disk.disk_id())};
  }
  return {proto::DISK_STATE_UP,
          is_nearly_full(disk) ? "is over 85% full; add disks or servers" : ""};
}

/// Requires that `disk` has a problem.
FindingName get_problem_kind(const proto::ListedDisk& disk) {
  const proto::DiskReport& report = disk.report();
  if (is_absent(report)) {
    return "disk_absent";
  }
  if (report.partition_count() > 0 && disk.state() == proto::DISK_STATE_SLOW) {
    return "disk_slow";
  }
  if (report.partition_count() > 0 && disk.state() == proto::DISK_STATE_UP &&
      !report.defect().empty()) {
    return "disk_unreliable";
  }
  return disk.state() == proto::DISK_STATE_UP && is_nearly_full(report)
             ? FindingName("disk_nearly_full")
             : FindingName("disk_unused");
}

/// Returns the reports of a server, or else what its registration says.
std::vector<proto::DiskReport> collect_reports(const ServerView& view) {
  std::vector<proto::DiskReport> reports(view.get_disk_reports().begin(),
                                         view.get_disk_reports().end());
  if (view.heartbeat.has_disk_heartbeat()) {
    return reports;
  }
  for (const proto::DiskState& disk : view.heartbeat.disks()) {
    proto::DiskReport& report = reports.emplace_back();
    report.set_disk_id(disk.disk_id());
    report.set_condition(proto::DISK_UP);
    report.set_is_registered(true);
    report.set_capacity_bytes(disk.capacity_bytes());
    report.set_used_bytes(disk.used_bytes());
  }
  return reports;
}

Result<proto::ListDisksReply> list_removed_disks(const ClusterState& state,
                                                 const ServerTracker& tracker, ServerId server_id) {
  proto::ListDisksReply reply;
  if (const proto::ServerRecord* record = find_value(state.get_servers(), server_id)) {
    if (state.get_history().get_unconfirmed_count() > 0 ||
        (record->needs_inventory() && !record->is_removed())) {
      return make_error(ErrorCode::kInUse,
                        "since a recovery, the monitors do not know which copies server {} has; "
                        "start it with all of its disks, and run `kobalt wait --healthy`",
                        server_id);
    }
    *reply.mutable_removed_disk_ids() = record->removed_disk_ids();
    if (record->is_removed()) {
      if (!is_cluster_fully_replicated(state, tracker)) {
        return make_error(ErrorCode::kInUse,
                          "server {} was removed, but some partitions do not have three copies "
                          "yet; run `kobalt wait --healthy`",
                          server_id);
      }
      for (const proto::DiskState& disk : record->disks()) {
        reply.add_removed_disk_ids(disk.disk_id());
      }
    }
  }
  return reply;
}

}  // namespace

bool is_cluster_fully_replicated(const ClusterState& state, const ServerTracker& tracker) {
  for (PartitionId partition_id = 0; partition_id < state.get_map().rows.size(); ++partition_id) {
    if (!tracker.is_fully_replicated(partition_id)) {
      return false;
    }
  }
  return state.get_history().get_unconfirmed_count() == 0;
}

std::vector<proto::ListedDisk> list_server_disks(const ClusterState& state,
                                                 const ServerTracker& tracker, ServerId server_id) {
  const ServerView& view = tracker.get_view(server_id);
  std::vector<proto::ListedDisk> disks;
  for (proto::DiskReport& report : collect_reports(view)) {
    proto::ListedDisk& disk = disks.emplace_back();
    disk.set_server_id(server_id);
    const auto [disk_state, problem] =
        classify_disk(report, get_directive(state.get_servers().at(server_id), report.disk_id()),
                      view.assessment.slow_disk_ids.contains(report.disk_id()));
    if (view.liveness != Liveness::kDown || disk_state == proto::DISK_STATE_DRAINED) {
      const std::string name =
          report.path().empty() ? fmt::format("{:016x}", report.disk_id()) : report.path();
      disk.set_state(disk_state);
      disk.set_problem(problem.empty() ? "" : fmt::format("disk {} {}", name, problem));
    }
    // A disk that is dead, or whose server is down, cannot report these.
    if (const proto::DiskKeyRecord* key =
            find_key_record(state.get_servers().at(server_id), report.disk_id());
        key != nullptr && (report.condition() != proto::DISK_UP || report.path().empty())) {
      report.set_is_encrypted(true);
      report.set_serial(key->serial());
    }
    *disk.mutable_report() = std::move(report);
  }
  return disks;
}

Result<proto::ListDisksReply> list_disks(const ClusterState& state, const ServerTracker& tracker,
                                         const proto::ListDisksRequest& request) {
  if (request.lists_removed_disks()) {
    return parse_server_id(request.server_id()).and_then([&](ServerId server_id) {
      return list_removed_disks(state, tracker, server_id);
    });
  }
  proto::ListDisksReply reply;
  bool has_server = request.server_id() == 0;
  for (const auto& [server_id, entry] : state.get_map().servers) {
    if (request.server_id() == 0 || request.server_id() == server_id) {
      has_server = true;
      if (request.server_id() != 0) {
        *reply.mutable_added_paths() = state.get_servers().at(server_id).disk_paths().added();
      }
      for (proto::ListedDisk& disk : list_server_disks(state, tracker, server_id)) {
        *reply.add_disks() = std::move(disk);
      }
    }
  }
  if (!has_server) {
    return make_error(ErrorCode::kNotFound, "server {} does not exist; see `kobalt server list`",
                      request.server_id());
  }
  return reply;
}

std::vector<DiskProblem> list_disk_problems(const ClusterState& state, const ServerTracker& tracker,
                                            ServerId server_id) {
  std::vector<DiskProblem> problems;
  for (const proto::ListedDisk& disk : list_server_disks(state, tracker, server_id)) {
    if (!disk.problem().empty()) {
      problems.push_back({get_problem_kind(disk), disk.problem()});
    }
  }
  const ServerView& view = tracker.get_view(server_id);
  if (!tracker.is_up(server_id) || !view.assessment.are_absent_disks_lost) {
    return problems;
  }
  if (const auto count = std::ranges::count_if(view.missing_partitions,
                                               [&](PartitionId id) {
                                                 return !tracker.are_other_replicas_at_least(
                                                     server_id, id, CopyState::kRecovering);
                                               });
      count > 0) {
    problems.push_back(
        {"rebuild_blocked",
         fmt::format("{} partitions are not rebuilt, because their other replicas do not all serve",
                     count)});
  } else if (!view.missing_partitions.empty() && !view.heartbeat.disk_heartbeat().can_refill()) {
    problems.push_back(
        {"rebuild_blocked", fmt::format("its own disks have no room for {} missing partitions",
                                        view.missing_partitions.size())});
  } else if (!view.missing_partitions.empty() && view.assessment.has_awaited_disk &&
             std::ranges::none_of(view.missing_partitions, [&](PartitionId id) {
               return state.get_map().rows[id].is_moving();
             })) {
    problems.push_back(
        {"rebuild_blocked",
         fmt::format(
             "{} partitions wait for an offline disk; if it is dead, run `kobalt disk remove`",
             view.missing_partitions.size())});
  }
  return problems;
}

std::size_t count_balancing_servers(const ClusterState& state, const ServerTracker& tracker) {
  return std::ranges::count_if(state.get_map().servers, [&](const auto& server) {
    const ServerView& view = tracker.get_view(server.first);
    const proto::ServerRecord& record = state.get_servers().at(server.first);
    const auto is_leaving = [&](const proto::DiskReport& disk) {
      const proto::DiskGoal goal = get_directive(record, disk.disk_id()).goal();
      return goal == proto::DISK_GOAL_REMOVE || goal == proto::DISK_GOAL_ENCRYPT ||
             (goal == proto::DISK_GOAL_DRAIN && disk.partition_count() > 0) ||
             (is_absent(disk) && disk.is_erasing());
    };
    return tracker.is_up(server.first) && (view.heartbeat.disk_heartbeat().is_balancing() ||
                                           std::ranges::any_of(collect_reports(view), is_leaving));
  });
}

}  // namespace kobalt
