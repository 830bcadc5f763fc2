#include "dashboard/cluster_metrics.h"

#include <absl/container/btree_map.h>

#include "base/units.h"
#include "dashboard/status_json.h"
#include "metrics/metrics_writer.h"

namespace kobalt {
namespace {

void write_status_metrics(MetricsWriter& writer, const proto::ClusterStatus& status) {
  writer.begin_family("kobalt_cluster_health", MetricType::kGauge, "1 for the present health.");
  for (const proto::Health health :
       {proto::HEALTH_OK, proto::HEALTH_DEGRADED, proto::HEALTH_UNAVAILABLE}) {
    writer.add_sample({{"health", get_health_name(health)}}, health == status.health() ? 1.0 : 0.0);
  }
  writer.add_gauge("kobalt_cluster_epoch", "The epoch of the map.", status.epoch());
  const proto::PartitionCounts& counts = status.partitions();
  writer.begin_family("kobalt_cluster_partitions", MetricType::kGauge, "Partitions by state.")
      .add_sample({{"state", "healthy"}}, std::uint64_t{counts.healthy()})
      .add_sample({{"state", "degraded"}}, std::uint64_t{counts.degraded()})
      .add_sample({{"state", "stalled"}}, std::uint64_t{counts.stalled()});
  writer.add_gauge("kobalt_cluster_rebuild_remaining_partitions",
                   "Partitions that have yet to be rebuilt, moved or caught up.",
                   status.rebuild().remaining_partitions());
  writer.add_gauge("kobalt_cluster_capacity_bytes", "Raw space of the servers that are up.",
                   status.capacity_bytes());
  writer.add_gauge("kobalt_cluster_used_bytes", "Raw space in use on the servers that are up.",
                   status.used_bytes());
  writer.add_gauge("kobalt_cluster_provisioned_bytes", "The sum of the volumes' sizes.",
                   status.provisioned_bytes());
  writer.add_gauge("kobalt_cluster_volumes", "Volumes.", status.volume_count());
  writer.add_gauge("kobalt_cluster_attached_volumes", "Volumes that have a holder.",
                   status.attached_volume_count());
}

void write_problem_metrics(MetricsWriter& writer, const proto::ClusterStatus& status) {
  writer.add_gauge("kobalt_cluster_stalled_volumes",
                   "Volumes with a request that has waited for seconds.",
                   status.stalled_volume_count());
  // The metrics need no token, so they name no customer's volume.
  absl::btree_map<std::pair<std::string_view, std::string_view>, std::uint64_t> counts;
  for (const proto::Finding& finding : status.findings()) {
    const std::string_view subject = finding.subject();
    ++counts[{finding.kind(), subject.starts_with("volume ") ? "volumes" : subject}];
  }
  writer.begin_family("kobalt_cluster_findings", MetricType::kGauge,
                      "The faults that status names, by cause.");
  for (const auto& [key, count] : counts) {
    writer.add_sample({{"kind", key.first}, {"subject", key.second}}, count);
  }
}

void write_backup_metrics(MetricsWriter& writer, const proto::ClusterStatus& status) {
  writer.begin_family("kobalt_cluster_backup_age_seconds", MetricType::kGauge,
                      "The age of the latest backup of the policy's worst volume.");
  for (const proto::BackupPolicyStatus& policy : status.backup_policies()) {
    writer.add_sample({{"policy", policy.name()}}, policy.max_age_seconds());
  }
  writer.begin_family("kobalt_cluster_backup_overdue_volumes", MetricType::kGauge,
                      "The policy's volumes that lack a recent backup.");
  for (const proto::BackupPolicyStatus& policy : status.backup_policies()) {
    writer.add_sample({{"policy", policy.name()}}, std::uint64_t{policy.overdue_volume_count()});
  }
}

void write_server_metrics(MetricsWriter& writer, const proto::ClusterOverview& overview) {
  writer.begin_family("kobalt_cluster_server_up", MetricType::kGauge,
                      "1 while the server's heartbeats arrive.");
  for (const proto::ServerStatus& server : overview.servers()) {
    writer.add_sample({{"server", std::to_string(server.server_id())},
                       {"host", server.host()},
                       {"rack", server.rack()}},
                      server.is_up() ? 1.0 : 0.0);
  }
  writer.begin_family("kobalt_cluster_server_in_maintenance", MetricType::kGauge,
                      "Exists only for servers in maintenance.");
  for (const proto::ServerStatus& server : overview.servers()) {
    if (server.is_in_maintenance()) {
      writer.add_sample({{"server", std::to_string(server.server_id())}}, 1.0);
    }
  }
  writer.begin_family("kobalt_cluster_server_round_trip_seconds", MetricType::kGauge,
                      "The recent mean latency of the server, as clients measure it.");
  for (const proto::ServerActivity& server : overview.activity().servers()) {
    if (server.mean_round_trip_nanoseconds() != 0) {
      writer.add_sample({{"server", std::to_string(server.server_id())}},
                        convert_to_seconds(Duration(server.mean_round_trip_nanoseconds())));
    }
  }
}

}  // namespace

std::string format_cluster_metrics(const proto::ClusterOverview& overview) {
  MetricsWriter writer;
  write_status_metrics(writer, overview.status());
  write_problem_metrics(writer, overview.status());
  write_backup_metrics(writer, overview.status());
  write_server_metrics(writer, overview);
  return writer.get_text();
}

}  // namespace kobalt
