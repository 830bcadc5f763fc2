#include "monitor/audit/condition_tracker.h"

#include <absl/strings/ascii.h>

#include "base/map_lookup.h"
#include "monitor/servers/disk_listing.h"
#include "protocol/finding_kinds.h"

namespace kobalt {
namespace {

/// A new leader needs this long to make every finding again. Until then it ends no condition.
constexpr Duration kRediscoveryTime = std::chrono::seconds(15);

/// Converts a name such as "DISK_STATE_SLOW" to an action such as "disk.slow".
std::string format_action(std::string_view noun, const std::string& enumerator) {
  return fmt::format("{}.{}", noun,
                     absl::AsciiStrToLower(enumerator.substr(enumerator.rfind('_') + 1)));
}

AuditAction describe_end(AuditAction event) {
  const std::size_t separator = event.action.find('.');
  const std::string noun = event.action.substr(0, separator);
  event.detail = noun == "server" ? "" : event.action.substr(separator + 1);
  event.action = noun + (noun == "server" ? ".removed" : ".cleared");
  return event;
}

}  // namespace

ConditionTracker::ConditionTracker(const ClusterState& state, const ServerTracker& servers,
                                   std::uint64_t term_id)
    : state_(state), servers_(servers), term_id_(term_id) {
  for (const proto::AuditEntry& entry : state.get_audit_log().list_open_conditions()) {
    open_conditions_[entry.condition_key()] = {
        entry.condition_state(),
        {entry.action(), entry.target(), entry.detail(), entry.volume_id()}};
  }
}

std::vector<proto::AuditEntry> ConditionTracker::update_conditions(
    const proto::ClusterStatus& status, const AuditAuthor& author) {
  std::vector<proto::AuditEntry> events;
  const auto add_event = [&](const std::string& key, const Condition& condition) {
    proto::AuditEntry& event = events.emplace_back(make_audit_entry(author, condition.event));
    event.set_condition_key(key);
    event.set_condition_state(condition.state);
  };
  Conditions conditions = list_conditions(status);
  if (servers_.get_running_time() < kRediscoveryTime) {
    conditions.insert(open_conditions_.begin(), open_conditions_.end());
  }
  for (const auto& [key, condition] : open_conditions_) {
    if (!conditions.contains(key)) {
      add_event(key, {.event = describe_end(condition.event)});
    }
  }
  for (const auto& [key, condition] : conditions) {
    if (const Condition* logged = find_value(open_conditions_, key);
        logged == nullptr || logged->state != condition.state) {
      add_event(key, condition);
    }
  }
  open_conditions_ = std::move(conditions);
  return events;
}

ConditionTracker::Conditions ConditionTracker::list_conditions(
    const proto::ClusterStatus& status) const {
  Conditions conditions;
  conditions["leader"] = {std::to_string(term_id_),
                          {"monitor.lead", "monitor " + status.leader_address()}};
  const std::string health = format_action("cluster", proto::Health_Name(status.health()));
  const bool has_cause = status.health() != proto::HEALTH_OK && !status.problems().empty();
  // The key sorts last, so that the event follows those of its causes.
  conditions["status"] = {health, {health, "cluster", has_cause ? status.problems(0) : ""}};
  for (const auto& [server_id, entry] : state_.get_map().servers) {
    add_server(server_id, conditions);
    add_disks(server_id, conditions);
  }
  for (const proto::Finding& finding : status.findings()) {
    if ((get_finding_kind(finding.kind()).flags & FindingKind::kIsLogged) != 0) {
      add_finding(finding, conditions);
    }
  }
  return conditions;
}

void ConditionTracker::add_server(ServerId server_id, Conditions& conditions) const {
  const std::string key = fmt::format("server {}", server_id);
  const ServerView& view = servers_.get_view(server_id);
  if (view.liveness == Liveness::kUp) {
    const ServerEntry& entry = state_.get_map().servers.at(server_id);
    const std::string detail = fmt::format("incarnation {} on {}", entry.incarnation, entry.host);
    conditions[key] = {std::to_string(entry.incarnation), {"server.up", key, detail}};
  } else if (state_.get_servers().at(server_id).is_replaced()) {
    conditions[key] = {"replaced", {"server.replaced", key, "its partitions are rebuilt"}};
  } else if (view.liveness == Liveness::kDown) {
    conditions[key] = {"down", {"server.down", key, view.is_stopped ? "stopped" : "silent"}};
  }
}

void ConditionTracker::add_disks(ServerId server_id, Conditions& conditions) const {
  const std::string prefix = fmt::format("disk {}/", server_id);
  if (!servers_.is_up(server_id) || servers_.get_view(server_id).get_disk_reports().empty()) {
    // Nothing is known of its disks, so their conditions continue.
    for (auto logged = open_conditions_.lower_bound(prefix);
         logged != open_conditions_.end() && logged->first.starts_with(prefix); ++logged) {
      conditions.insert(*logged);
    }
    return;
  }
  for (const proto::ListedDisk& disk : list_server_disks(state_, servers_, server_id)) {
    if (disk.state() != proto::DISK_STATE_UP) {
      const std::string action = format_action("disk", proto::DiskStatusState_Name(disk.state()));
      const proto::DiskReport& report = disk.report();
      conditions[prefix + std::to_string(report.disk_id())] = {
          action,
          {action, fmt::format("disk {:016x}", report.disk_id()),
           fmt::format("{} on server {}{}{}", report.path(), server_id,
                       disk.problem().empty() ? "" : ": ", disk.problem())}};
    }
  }
}

void ConditionTracker::add_finding(const proto::Finding& finding, Conditions& conditions) const {
  constexpr std::string_view kVolumePrefix = "volume ";
  AuditAction event{"finding." + finding.kind(), finding.subject(), finding.text()};
  if (event.target.starts_with(kVolumePrefix)) {
    event.target.erase(0, kVolumePrefix.size());
    const VolumeId* volume_id = find_value(state_.get_volume_ids(), event.target);
    event.volume_id = volume_id == nullptr ? 0 : *volume_id;
  }
  conditions[fmt::format("finding {} {}", finding.kind(), finding.subject())] = {"found",
                                                                                 std::move(event)};
}

}  // namespace kobalt
