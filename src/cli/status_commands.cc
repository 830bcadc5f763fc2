#include <absl/container/flat_hash_set.h>

#include "admin/health.h"
#include "admin/proto_json.h"
#include "admin/upgrade.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session_action.h"
#include "protocol/finding_kinds.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

using Addresses = std::vector<std::string>;

void print_status(const proto::ClusterStatus& status, const Addresses& down_monitors) {
  const proto::PartitionCounts& partitions = status.partitions();
  std::vector<TableRow> rows{
      {"Health", get_health_name(status.health())},
      {"Epoch", std::to_string(status.epoch())},
      {"Leader", status.leader_address()},
      {"Servers", fmt::format("{} of {} up", status.up_server_count(), status.server_count())},
      {"Partitions",
       fmt::format("{} healthy, {} degraded, {} stalled; {} moving, {} waiting to move",
                   partitions.healthy(), partitions.degraded(), partitions.stalled(),
                   partitions.moving(), partitions.waiting_to_move())},
      {"Raw space", fmt::format("{} used of {}", format_size(status.used_bytes()),
                                format_size(status.capacity_bytes()))},
      {"Volumes",
       fmt::format("{} ({} attached), {} provisioned", status.volume_count(),
                   status.attached_volume_count(), format_size(status.provisioned_bytes()))}};
  if (status.has_upgrade() && !status.upgrade().is_finalized()) {
    rows.push_back({"Upgrade", describe_upgrade(status.upgrade())});
  }
  if (status.has_scrub_age_seconds()) {
    const std::chrono::seconds age(status.scrub_age_seconds());
    rows.push_back({"Last scrub", format_duration(age) + " ago"});
  }
  if (status.has_rebuild()) {
    rows.push_back({"Rebuild", describe_rebuild(status.rebuild())});
  }
  for (const std::string& address : down_monitors) {
    // The leader names a monitor only after it has been silent for a while.
    if (const std::string problem = fmt::format("monitor {} does not answer", address);
        std::ranges::count(status.problems(), problem) == 0) {
      rows.push_back({"Problem", problem});
    }
  }
  for (const std::string& problem : status.problems()) {
    rows.push_back({"Problem", problem});
  }
  for (const proto::StalledPartition& partition : status.stalled_partitions()) {
    rows.push_back(
        {"Stalled", fmt::format("partition {}: {}", partition.partition_id(), partition.reason())});
  }
  absl::flat_hash_set<std::string_view> shown_kinds;
  for (const proto::Finding& finding : status.findings()) {
    if (shown_kinds.insert(finding.kind()).second) {
      rows.push_back({"Remedy", fmt::format("{}: {}", finding.kind(),
                                            get_finding_kind(finding.kind()).remedy)});
    }
  }
  print_table(rows);
}

Result<void> show_status(Session& session, const GlobalOptions& global) {
  return session.call_monitor(kGetStatus, {}).map([&](const proto::ClusterStatus& status) {
    const Addresses down_monitors = list_down_monitors(session, status.leader_address());
    Json json = convert_to_json(status);
    json["down_monitors"] = down_monitors;
    global.is_json ? print_json(json) : print_status(status, down_monitors);
  });
}

Result<void> run_wait(Session& session, const GlobalOptions& global, Duration timeout) {
  return wait_until_healthy(session, timeout).map([&] {
    print_outcome(global.is_json, {{"health", "ok"}}, "The cluster is healthy.");
  });
}

}  // namespace

void add_status_commands(const CommandGroup& root) {
  root.add_command({"status", "Show the cluster's health, capacity and rebuild progress",
                    "kobalt status --json"},
                   make_session_action(show_status));

  auto timeout = std::make_shared<Duration>(std::chrono::minutes(10));
  CLI::App& parser = root.add_command(
      {"wait", "Wait until the cluster is healthy", "kobalt wait --healthy --timeout 5m"},
      make_session_action(run_wait, timeout));
  parser.add_flag("--healthy")
      ->description(
          "Every partition has three complete replicas, compared during the wait, and none "
          "moves")
      ->required();
  add_duration_option(parser, "--timeout", *timeout, "Fail after this long");
}

}  // namespace kobalt
