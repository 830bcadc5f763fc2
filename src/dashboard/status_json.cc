#include "dashboard/status_json.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <cmath>

#include "protocol/finding_kinds.h"

namespace kobalt {
namespace {

Json convert_to_json(const proto::ServerCounters& counters) {
  return {{"read_count", counters.read_count()},
          {"write_count", counters.write_count()},
          {"read_bytes", counters.read_bytes()},
          {"written_bytes", counters.written_bytes()},
          {"repair_transferred_bytes", counters.repair_transferred_bytes()},
          {"repair_served_bytes", counters.repair_served_bytes()}};
}

Json convert_to_json(const proto::PartitionCounts& counts) {
  return {{"total", counts.total()},       {"healthy", counts.healthy()},
          {"degraded", counts.degraded()}, {"stalled", counts.stalled()},
          {"moving", counts.moving()},     {"waiting_to_move", counts.waiting_to_move()}};
}

Json convert_to_json(const proto::RebuildProgress& rebuild) {
  return {{"total_partitions", rebuild.total_partitions()},
          {"remaining_partitions", rebuild.remaining_partitions()},
          {"copied_bytes", rebuild.copied_bytes()},
          {"done_fraction", rebuild.done_fraction()},
          {"remaining_seconds", rebuild.remaining_seconds()}};
}

Json convert_to_json(const proto::LatencySummary& latency) {
  return {{"p50_nanoseconds", latency.p50_nanoseconds()},
          {"p99_nanoseconds", latency.p99_nanoseconds()},
          {"max_nanoseconds", latency.max_nanoseconds()}};
}

Json convert_to_json(const proto::IoRates& rates) {
  return {{"read_iops", std::llround(rates.read_iops())},
          {"write_iops", std::llround(rates.write_iops())},
          {"read_bytes_per_second", std::llround(rates.read_bytes_per_second())},
          {"written_bytes_per_second", std::llround(rates.written_bytes_per_second())}};
}

Json convert_to_json(const proto::UpgradeStatus& upgrade) {
  return {{"is_finalized", upgrade.is_finalized()},
          {"outdated_processes", upgrade.outdated_processes()},
          {"down_processes", upgrade.down_processes()},
          {"remaining_seconds",
           upgrade.has_remaining_seconds() ? Json(upgrade.remaining_seconds()) : Json()}};
}

}  // namespace

Json convert_to_json(const proto::ClusterStatus& status) {
  Json stalled_partitions = Json::array();
  for (const proto::StalledPartition& partition : status.stalled_partitions()) {
    stalled_partitions.push_back(
        {{"partition", partition.partition_id()}, {"reason", partition.reason()}});
  }
  Json findings = Json::array();
  for (const proto::Finding& finding : status.findings()) {
    const FindingKind& kind = get_finding_kind(finding.kind());
    findings.push_back({{"kind", finding.kind()},
                        {"severity", get_severity_name(kind.severity)},
                        {"subject", finding.subject()},
                        {"text", finding.text()},
                        {"remedy", kind.remedy}});
  }
  Json stalled_volumes = Json::array();
  Json waiting_requests = Json::array();
  for (const proto::StalledVolume& volume : status.stalled_volumes()) {
    stalled_volumes.push_back(volume.name());
    waiting_requests.push_back({{"volume", volume.name()},
                                {"holder", volume.holder()},
                                {"wait_seconds", volume.wait_seconds()}});
  }
  return {{"health", get_health_name(status.health())},
          {"epoch", status.epoch()},
          {"leader", status.leader_address()},
          {"problems", status.problems()},
          {"partitions", convert_to_json(status.partitions())},
          {"stalled_partitions", stalled_partitions},
          {"findings", std::move(findings)},
          {"stalled_volumes", std::move(stalled_volumes)},
          {"waiting_requests", std::move(waiting_requests)},
          {"rebuild", status.has_rebuild() ? convert_to_json(status.rebuild()) : Json()},
          {"upgrade", status.has_upgrade() ? convert_to_json(status.upgrade()) : Json()},
          {"scrub_age_seconds",
           status.has_scrub_age_seconds() ? Json(status.scrub_age_seconds()) : Json()},
          {"server_count", status.server_count()},
          {"up_server_count", status.up_server_count()},
          {"capacity_bytes", status.capacity_bytes()},
          {"used_bytes", status.used_bytes()},
          {"volume_count", status.volume_count()},
          {"attached_volume_count", status.attached_volume_count()},
          {"provisioned_bytes", status.provisioned_bytes()},
          {"counters", convert_to_json(status.counters())}};
}

Json convert_to_json(const proto::ServerStatus& server) {
  Json disks = Json::array();
  for (const proto::DiskState& disk : server.disks()) {
    disks.push_back({{"capacity_bytes", disk.capacity_bytes()},
                     {"used_bytes", disk.used_bytes()},
                     {"is_full", disk.is_full()}});
  }
  Json listed_disks = Json::array();
  for (const proto::ListedDisk& disk : server.listed_disks()) {
    listed_disks.push_back(convert_to_json(disk));
  }
  return {{"id", server.server_id()},
          {"state", get_server_state_name(server)},
          {"is_up", server.is_up()},
          {"is_in_maintenance", server.is_in_maintenance()},
          {"address", server.address()},
          {"host", server.host()},
          {"rack", server.rack()},
          {"site", server.site()},
          {"weight", server.weight()},
          {"incarnation", server.incarnation()},
          {"epoch", server.epoch()},
          {"silent_milliseconds", server.silent_milliseconds()},
          {"partition_count", server.partition_count()},
          {"incomplete_partition_count", server.incomplete_partition_count()},
          {"recovering_partition_count", server.recovering_partition_count()},
          {"retained_copy_count", server.retained_copy_count()},
          {"disks", disks},
          {"listed_disks", std::move(listed_disks)},
          {"counters", convert_to_json(server.counters())},
          {"problems", server.problems()}};
}

Json convert_to_json(const proto::VolumeActivity& volume) {
  return {{"name", volume.name()},
          {"holder", volume.holder()},
          {"rates", convert_to_json(volume.rates())},
          {"mean_latency_nanoseconds", volume.mean_latency_nanoseconds()},
          {"mean_limit_delay_nanoseconds", volume.mean_limit_delay_nanoseconds()}};
}

Json convert_to_json(const proto::ClusterActivity& activity) {
  Json volumes = Json::array();
  for (const proto::VolumeActivity& volume : activity.volumes()) {
    volumes.push_back(convert_to_json(volume));
  }
  Json servers = Json::array();
  for (const proto::ServerActivity& server : activity.servers()) {
    servers.push_back({{"id", server.server_id()},
                       {"iops", std::llround(server.iops())},
                       {"latency", convert_to_json(server.latency())},
                       {"mean_round_trip_nanoseconds", server.mean_round_trip_nanoseconds()}});
  }
  return {{"rates", convert_to_json(activity.rates())},
          {"read_latency", convert_to_json(activity.read_latency())},
          {"write_latency", convert_to_json(activity.write_latency())},
          {"volumes", std::move(volumes)},
          {"servers", std::move(servers)}};
}

std::string format_disk_id(std::uint64_t disk_id) { return fmt::format("{:016x}", disk_id); }

std::string get_disk_state_name(proto::DiskStatusState state) {
  return absl::AsciiStrToLower(
      absl::StripPrefix(proto::DiskStatusState_Name(state), "DISK_STATE_"));
}

Json convert_to_json(const proto::ListedDisk& disk) {
  const proto::DiskReport& report = disk.report();
  return {{"id", format_disk_id(report.disk_id())},
          {"server_id", disk.server_id()},
          {"path", report.path()},
          {"state", get_disk_state_name(disk.state())},
          {"is_encrypted", report.is_encrypted()},
          {"serial", report.serial().empty() ? Json() : Json(report.serial())},
          {"capacity_bytes", report.capacity_bytes()},
          {"used_bytes", report.used_bytes()},
          {"partition_count", report.partition_count()},
          {"latency_microseconds", report.latency_microseconds()},
          {"problem", disk.problem().empty() ? Json() : Json(disk.problem())}};
}

std::string get_health_name(proto::Health health) {
  switch (health) {
    case proto::HEALTH_OK:
      return "ok";
    case proto::HEALTH_DEGRADED:
      return "degraded";
    default:
      return "unavailable";
  }
}

std::string get_server_state_name(const proto::ServerStatus& server) {
  if (server.membership() == proto::MEMBERSHIP_REMOVING) {
    return "removing";
  }
  if (server.membership() == proto::MEMBERSHIP_DRAINING) {
    return server.partition_count() == 0 ? "drained" : "draining";
  }
  if (server.is_replaced()) {
    return "replaced";
  }
  if (!server.is_up()) {
    return server.is_in_maintenance() ? "maintenance" : "down";
  }
  return server.recovering_partition_count() > 0 ? "recovering" : "up";
}

}  // namespace kobalt
