#include "monitor/status/status_service.h"

#include <algorithm>

#include "base/host_port.h"
#include "monitor/servers/abandoned_copies.h"
#include "monitor/status/findings.h"
#include "monitor/status/status_report.h"

namespace kobalt {
namespace {

/// A report that was delayed makes a disk's last operation seem more recent by that delay.
constexpr Duration kMaxReportDelay = std::chrono::milliseconds(250);
constexpr Duration kSampleInterval = std::chrono::seconds(1);
/// Leaves time to add servers: moves stop at 85%, and new data is refused at 92%.
constexpr std::uint64_t kSpaceAlarmPercent = 75;

}  // namespace

StatusService::StatusService(const RpcContext& context, const KeyValueContext& store_context,
                             const Sources& sources)
    : options_(store_context.options),
      sources_(sources),
      links_(sources.state, sources.tracker),
      holders_(sources.state, sources.tracker, sources.gateways, links_),
      control_plane_(context, store_context, sources.releases),
      progress_(sources.state.get_rebuild_progress()) {}

void StatusService::advance_time() {
  links_.update_diagnosis();
  holders_.expire_reports();
  is_informed_ = is_informed_ || sources_.tracker.get_running_time() >= options_.failure_timeout ||
                 (has_heard_every_server() && sources_.plans.get_assignment() != nullptr);
  if (!is_informed_) {
    return;
  }
  sample_progress();
  run_tasks_after_heartbeats();
  for (Task& task : std::exchange(waiting_tasks_, {})) {
    task();
  }
}

void StatusService::update_reachability() {
  for (const auto& [server_id, entry] : sources_.state.get_map().servers) {
    sources_.tracker.set_reachability(server_id, links_.get_reachability(server_id));
    sources_.tracker.edit_assessment(server_id).is_partly_reachable =
        links_.is_partly_reachable(server_id);
  }
}

void StatusService::call_when_informed(Task task) {
  if (was_healthy_) {
    update_reachability();
  }
  const bool awaits_plan = was_healthy_ && sources_.plans.get_assignment() == nullptr;
  is_informed_ && !awaits_plan ? task() : waiting_tasks_.push_back(std::move(task));
}

void StatusService::call_after_heartbeats(Task task) {
  heartbeat_tasks_.emplace_back(sources_.tracker.get_running_time(), std::move(task));
}

void StatusService::run_tasks_after_heartbeats() {
  const auto has_later_contact = [this](const auto& server) {
    const ServerView& view = sources_.tracker.get_view(server.first);
    return view.liveness == Liveness::kDown || view.contact_time > heartbeat_tasks_.front().first;
  };
  while (!heartbeat_tasks_.empty() &&
         std::ranges::all_of(sources_.state.get_map().servers, has_later_contact)) {
    Task task = std::move(heartbeat_tasks_.front().second);
    heartbeat_tasks_.pop_front();
    task();
  }
}

bool StatusService::has_heard_every_server() const {
  const ServerTracker& tracker = sources_.tracker;
  return std::ranges::all_of(sources_.state.get_map().servers, [&](const auto& server) {
    const ServerView& view = tracker.get_view(server.first);
    return view.liveness == Liveness::kDown || view.report_epoch != 0;
  });
}

void StatusService::sample_progress() {
  const ServerTracker& tracker = sources_.tracker;
  const Duration now = tracker.get_running_time();
  const Assignment* assignment =
      now - sample_time_ < tracker.get_scan_interval_factor() * kSampleInterval
          ? nullptr
          : sources_.plans.get_assignment();
  if (assignment == nullptr) {
    return;
  }
  sample_time_ = now;
  const ClusterMap& map = sources_.state.get_map();
  ProgressEstimator::Sample sample{now, survey_partitions(map, tracker, assignment).busy_count};
  std::uint64_t used_bytes = 0;
  for (const auto& [server_id, entry] : map.servers) {
    used_bytes += tracker.get_space(server_id).used_bytes;
    if (tracker.is_up(server_id)) {
      const std::uint64_t served_bytes =
          tracker.get_view(server_id).heartbeat.counters().repair_served_bytes();
      std::uint64_t& previous_bytes =
          served_bytes_.try_emplace(server_id, served_bytes).first->second;
      // The counter restarts with the server.
      sample.copied_bytes +=
          served_bytes - std::min(served_bytes, std::exchange(previous_bytes, served_bytes));
    }
  }
  sample.mean_replica_bytes = used_bytes / (kReplicaCount * map.rows.size());
  progress_.record_sample(sample);
}

bool StatusService::has_unsaved_progress() const {
  return progress_.get_progress().value_or(proto::RebuildProgress()).copied_bytes() !=
         sources_.state.get_rebuild_progress().copied_bytes();
}

void StatusService::save_progress(ChangeDraft& draft) const {
  if (has_unsaved_progress()) {
    draft.set_rebuild_progress(progress_.get_progress().value_or(proto::RebuildProgress()));
  }
}

proto::ClusterStatus StatusService::build_status(std::uint64_t check_round) {
  update_reachability();
  proto::ClusterStatus status =
      build_cluster_status({sources_.state, sources_.tracker, sources_.plans.get_assignment(),
                            sources_.membership, check_round});
  status.set_leader_address(options_.address);
  *status.mutable_upgrade() = sources_.releases.build_status();
  if (const auto progress = progress_.get_progress(); progress && !status.is_fully_replicated()) {
    proto::RebuildProgress& shown = *status.mutable_rebuild() = *progress;
    const proto::RebuildProgress& saved = sources_.state.get_rebuild_progress();
    shown.set_copied_bytes(std::min(shown.copied_bytes(), saved.copied_bytes()));
    shown.set_done_fraction(std::min(shown.done_fraction(), saved.done_fraction()));
    // The work cannot finish before an operator ends the outage.
    if (status.partitions().stalled() > 0 || !sources_.quorum.get_outage().empty()) {
      shown.set_remaining_seconds(0);
    }
  }
  if (std::ranges::any_of(sources_.state.get_map().servers, [this](const auto& server) {
        return server.second.weight > 0 && links_.awaits_verification(server.first);
      })) {
    add_finding(make_cluster_finding("probing_servers", "the gateways are probing new servers"),
                status);
  }
  if (const std::string& outage = sources_.quorum.get_outage(); !outage.empty()) {
    add_finding(make_finding("no_commit_quorum", "the cluster", "has " + outage), status);
  } else if (const std::string stall = sources_.quorum.describe_stall(); !stall.empty()) {
    add_finding(make_finding("no_commit_quorum", "the cluster", "has " + stall), status);
  }
  if (status.used_bytes() > status.capacity_bytes() / 100 * kSpaceAlarmPercent) {
    add_finding(make_finding("low_space", "the cluster",
                             fmt::format("is over {}% full; add servers or delete volumes",
                                         kSpaceAlarmPercent)),
                status);
  }
  std::vector<proto::Finding> maintenance_findings;
  for (const ServerId server_id : add_servers_in_maintenance({})) {
    maintenance_findings.push_back(make_finding(
        "maintenance", fmt::format("server {}", server_id),
        fmt::format("is not rebuilt until `kobalt server maintenance off {}`", server_id)));
  }
  add_findings(list_loss_findings(sources_.state, sources_.tracker), status);
  add_findings(maintenance_findings, status);
  holders_.add_to_status(status);
  add_findings(links_.get_diagnosis().findings, status);
  control_plane_.add_to_status(status);
  was_healthy_ = status.health() == proto::HEALTH_OK;
  return status;
}

ServerIdSet StatusService::add_servers_in_maintenance(ServerIdSet server_ids) const {
  for (const auto& [server_id, entry] : sources_.state.get_map().servers) {
    if (sources_.state.get_servers().at(server_id).is_in_maintenance()) {
      server_ids.insert(server_id);
    }
  }
  return server_ids;
}

ServerIdSet StatusService::find_impaired_servers(Duration request_time) const {
  ServerIdSet impaired_ids = links_.get_diagnosis().impaired_ids;
  for (const auto& [server_id, entry] : sources_.state.get_map().servers) {
    const ServerView& view = sources_.tracker.get_view(server_id);
    if (std::ranges::any_of(view.get_disk_reports(), [&](const proto::DiskReport& disk) {
          const std::chrono::milliseconds silence(disk.silence_milliseconds());
          return disk.partition_count() > 0 &&
                 view.contact_time - kMaxReportDelay - silence <= request_time;
        })) {
      impaired_ids.insert(server_id);
    }
  }
  return impaired_ids;
}

bool StatusService::awaits_catch_up(const ServerIdSet& server_ids, Duration request_time) const {
  const auto would_stall = [&](const ServerIdSet& impaired_ids, CopyState min_state) {
    return count_stalling_partitions(sources_.state.get_map(), sources_.tracker, server_ids,
                                     impaired_ids, min_state) > 0;
  };
  return would_stall(find_impaired_servers(request_time), CopyState::kComplete) &&
         !would_stall(links_.get_diagnosis().impaired_ids, CopyState::kIncomplete);
}

proto::CheckStopReply StatusService::check_stop(const ServerIdSet& server_ids,
                                                Duration request_time) {
  const ClusterMap& map = sources_.state.get_map();
  proto::CheckStopReply reply;
  reply.set_stalling_partition_count(count_stalling_partitions(
      map, sources_.tracker, server_ids, find_impaired_servers(request_time)));
  std::vector<std::string> hosts;
  for (const ServerId server_id : add_servers_in_maintenance(server_ids)) {
    if (const std::optional<HostPort> address =
            parse_host_port(map.servers.at(server_id).address)) {
      hosts.push_back(address->host);
    }
  }
  if (const ServerIdSet stopped_ids = add_servers_in_maintenance(server_ids);
      stopped_ids != server_ids && reply.stalling_partition_count() == 0 &&
      (count_stalling_partitions(map, sources_.tracker, server_ids,
                                 add_servers_in_maintenance(find_impaired_servers(request_time))) >
           0 ||
       !sources_.quorum.is_reachable(
           [&](ServerId server_id) { return stopped_ids.contains(server_id); }))) {
    reply.set_objection(
        "other servers are in maintenance, and the cluster cannot serve without both groups");
  }
  const proto::ClusterStatus status = build_status(0);
  for (const proto::Finding& finding : status.findings()) {
    if (finding.kind() == "request_waits" || finding.kind() == "damaged_blocks") {
      reply.set_objection("guests are affected already: " + finding.text());
    }
  }
  if (control_plane_.is_etcd_at_risk(hosts)) {
    reply.set_objection(
        "stopping these machines would stop the monitors, because an etcd member is down or "
        "several would stop");
  } else if (!sources_.quorum.is_reachable(
                 [&](ServerId server_id) { return server_ids.contains(server_id); })) {
    reply.set_objection("the remaining servers would be no commit quorum");
  }
  return reply;
}

}  // namespace kobalt
