#include "simulation/previous_formats.h"

#include <absl/strings/match.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <map>
#include <string>

#include "base/byte_codec.h"
#include "base/map_lookup.h"
#include "simulation/disk_inspector.h"

namespace kobalt {
namespace {

using google::protobuf::internal::WireFormatLite;

struct MessageSchema {
  /// The fields are numbered from 1.
  int field_count;
  /// The types of the fields that are messages.
  std::map<int, std::string> nested_types;
};

/// Returns a stored message of release 0.1.0.
const MessageSchema& get_schema(const std::string& type) {
  static const std::map<std::string, MessageSchema> kSchemas{
      {"ArchiveLocation", {3}},
      {"DiskRecord", {7, {{1, "IncarnationEntry"}, {7, "ArchiveLocation"}}}},
      {"DiskState", {5}},
      {"GenerationEntry", {6, {{5, "LayerMap"}}}},
      {"IncarnationEntry", {4}},
      {"LayerMap", {2, {{2, "LayerMap.Rule"}}}},
      {"LayerMap.Rule", {3}},
      {"LayerSet", {1}},
      {"LogHead", {8}},
      {"Origin", {3, {{2, "LayerSet"}}}},
      {"RetainedCopyRecord", {3}},
      {"ServerRecord", {9, {{2, "DiskState"}}}},
      {"SnapshotInfo", {5}},
      {"SnapshotRecord", {3, {{1, "SnapshotInfo"}, {2, "LayerSet"}}}},
      {"StateChange",
       {9,
        {{3, "VolumeRecord"},
         {4, "ServerRecord"},
         {5, "RetainedCopyRecord"},
         {8, "GenerationEntry"}}}},
      {"VolumeLimits", {3}},
      {"VolumeRecord",
       {33,
        {{17, "LayerSet"},
         {18, "LayerMap"},
         {19, "SnapshotRecord"},
         {20, "Origin"},
         {24, "VolumeLimits"}}}},
  };
  return kSchemas.at(type);
}

void require_previous_fields(const std::string& type, std::string_view message) {
  const MessageSchema& schema = get_schema(type);
  google::protobuf::io::CodedInputStream input(
      reinterpret_cast<const std::uint8_t*>(message.data()), static_cast<int>(message.size()));
  while (const std::uint32_t tag = input.ReadTag()) {
    const int field_number = WireFormatLite::GetTagFieldNumber(tag);
    if (field_number > schema.field_count) {
      report_violation("field {} of {} was stored before the upgrade was finalized", field_number,
                       type);
    }
    if (const std::string* nested_type = find_value(schema.nested_types, field_number)) {
      std::string nested;
      KOBALT_CHECK(WireFormatLite::ReadBytes(&input, &nested));
      require_previous_fields(*nested_type, nested);
    } else {
      KOBALT_CHECK(WireFormatLite::SkipField(&input, tag));
    }
  }
}

}  // namespace

bool is_schema_raised(const SimulatedEtcd& etcd) {
  return etcd.read_head().schema_version() > static_cast<std::uint32_t>(Release::kPrevious);
}

void require_previous_schema(const SimulatedEtcd& etcd) {
  for (const auto& [key, value] : etcd.get_entries()) {
    if (key.ends_with("/head")) {
      require_previous_fields("LogHead", value);
    } else if (!absl::StrContains(key, "/log/")) {
      report_violation("the key {} was stored before the upgrade was finalized", key);
    }
  }
  const std::string log = etcd.read_log();
  for (ByteReader reader(to_byte_span(log)); reader.get_remaining_bytes() > 0;) {
    require_previous_fields("StateChange", to_string_view(reader.read_sized_bytes()));
    KOBALT_CHECK(!reader.has_failed());
  }
}

void require_previous_disk_format(const Parameters& parameters, ServerNode& server) {
  for (const SimulatedDisk& disk : server.get_disks()) {
    const DiskInspector inspector(parameters, disk.take_snapshot());
    if (inspector.get_open_result()) {
      if (inspector.get_store().get_format_status().format != DiskFormat::kVersion1) {
        report_violation("a disk of {} has the new format before the upgrade was finalized",
                         server.get_host());
      }
      require_previous_fields("DiskRecord", inspector.get_store().get_owner_record());
    }
  }
}

}  // namespace kobalt
