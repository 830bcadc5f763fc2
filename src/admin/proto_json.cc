#include "admin/proto_json.h"

#include <absl/strings/ascii.h>
#include <fmt/chrono.h>

#include "base/units.h"
#include "protocol/messages/export_address.h"

namespace kobalt {

Json convert_to_json(const FindingList& findings) {
  Json list = Json::array();
  for (const proto::BlockFinding& finding : findings) {
    list.push_back({{"volume", finding.volume_name()},
                    {"offset_bytes", finding.offset_bytes()},
                    {"size_bytes", finding.size_bytes()},
                    {"kind", absl::AsciiStrToLower(proto::BlockFinding::Kind_Name(finding.kind()))},
                    {"server_ids", finding.server_ids()}});
  }
  return list;
}

Json convert_to_json(const proto::ScrubStatus& scrub) {
  return {{"checked_blocks", scrub.checked_blocks()},
          {"corrupt_blocks", scrub.corrupt_blocks()},
          {"mismatched_blocks", scrub.mismatched_blocks()},
          {"unrepaired_blocks", scrub.unrepaired_blocks()},
          {"uncompared_blocks", scrub.uncompared_blocks()},
          {"findings", convert_to_json(scrub.findings())},
          {"skipped_server_count", scrub.down_server_count()}};
}

Json convert_to_json(const proto::VolumeInfo& volume) {
  Json json{{"name", volume.name()},
            {"id", volume.volume_id()},
            {"size_bytes", volume.size_bytes()},
            {"used_bytes", volume.has_used_bytes() ? Json(volume.used_bytes()) : Json()},
            {"holder", volume.holder().empty() ? Json() : Json(volume.holder())},
            {"sharer", volume.standby().empty() ? Json() : Json(volume.standby())},
            {"address", volume.address().empty() ? Json() : Json(volume.address())},
            {"protocol", volume.address().empty()
                             ? Json()
                             : Json(get_protocol_name(get_address_protocol(volume.address())))},
            {"generation", volume.generation()},
            {"is_clean", volume.is_clean()},
            {"is_unverified", volume.is_unverified()},
            {"iops_limit", volume.limits().iops()},
            {"bandwidth_limit", volume.limits().bytes_per_second()},
            {"snapshot_count", volume.snapshot_count()},
            {"hidden_snapshot_count", volume.hidden_snapshot_count()},
            {"clone_depth", volume.origins_size()},
            {"origin", volume.origins().empty() ? Json() : Json(volume.origins(0).name())}};
  if (const proto::TrashInfo& trash = volume.trash(); volume.has_trash()) {
    json["trash_time"] = format_unix_time(trash.unix_milliseconds());
    json["expiry_time"] =
        trash.is_hidden()
            ? Json()
            : Json(format_unix_time(trash.unix_milliseconds() + trash.retention_milliseconds()));
  }
  return json;
}

Json convert_to_json(const proto::SnapshotInfo& snapshot) {
  return {{"name", snapshot.name()},
          {"size_bytes", snapshot.size_bytes()},
          {"created_unix_seconds", snapshot.created_unix_seconds()},
          {"is_ready", snapshot.is_ready()},
          {"is_altered", snapshot.is_altered()},
          {"clone_count", snapshot.clone_count()},
          {"exclusive_bytes",
           snapshot.has_exclusive_bytes() ? Json(snapshot.exclusive_bytes()) : Json()},
          {"group_id",
           snapshot.group_id() == 0 ? Json() : Json(fmt::format("{:016x}", snapshot.group_id()))}};
}

Json convert_to_json(const proto::AuditEntry& entry) {
  return {{"id", entry.entry_id()},
          {"time", format_unix_time(entry.unix_milliseconds())},
          {"actor", entry.actor()},
          {"action", entry.action()},
          {"target", entry.target()},
          {"detail", entry.detail()},
          {"volume_id", entry.volume_id() == 0 ? Json() : Json(entry.volume_id())}};
}

std::string format_unix_time(std::uint64_t unix_milliseconds) {
  return fmt::format("{:%FT%T}.{:03}Z",
                     fmt::gmtime(static_cast<std::time_t>(unix_milliseconds / 1000)),
                     unix_milliseconds % 1000);
}

std::string describe_limits(const proto::VolumeLimits& limits) {
  std::string text;
  if (limits.iops() != 0) {
    text += fmt::format("{} IOPS, ", limits.iops());
  }
  if (limits.bytes_per_second() != 0) {
    text += fmt::format("{}/s, ", format_size(limits.bytes_per_second()));
  }
  return text.empty() ? "none"
                      : text + "burst " + format_duration(Duration(limits.burst_nanoseconds()));
}

}  // namespace kobalt
