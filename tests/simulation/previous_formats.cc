#include "simulation/previous_formats.h"

#include <absl/strings/match.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <map>
#include <set>
#include <string>

#include "base/byte_codec.h"
#include "base/map_lookup.h"
#include "simulation/disk_inspector.h"

namespace kobalt {
namespace {

using google::protobuf::internal::WireFormatLite;

struct MessageSchema {
  std::set<int> field_numbers;
  /// The types of the fields that are messages.
  std::map<int, std::string> nested_types;
};

/// Returns a stored message of release 0.2.0.
const MessageSchema& get_schema(const std::string& type) {
  static const std::map<std::string, MessageSchema> kSchemas{
      {"AccessGrant", {{1, 2, 3, 4, 5, 6, 7}, {{5, "ReadableLayers"}}}},
      {"ArchiveLocation", {{1, 2, 3, 4}, {{4, "CommitId"}}}},
      {"AuditEntry", {{1, 2, 3, 4, 5, 6, 7, 8, 9}, {}}},
      {"ClientReport", {{1, 2}, {}}},
      {"CommitHistory",
       {{1, 2, 3, 4, 5, 6}, {{1, "CommitId"}, {4, "CommitSets"}, {5, "CommitSets"}}}},
      {"CommitId", {{1, 2}, {}}},
      {"CommitSets", {{1, 2, 3, 4}, {}}},
      {"DiskDirective", {{1, 2, 3, 4}, {}}},
      {"DiskPaths", {{1, 2, 3}, {}}},
      {"DiskRecord",
       {{1, 2, 3, 4, 5, 6, 7, 20, 21, 22, 30, 40, 41, 42, 43, 44, 45, 46},
        {{1, "IncarnationEntry"},
         {7, "ArchiveLocation"},
         {20, "CommitId"},
         {22, "GenerationEntry"},
         {42, "DiskPaths"}}}},
      {"DiskState", {{1, 2, 3, 4, 5, 40}, {}}},
      {"ExportRecord",
       {{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13},
        {{1, "GatewayIdentity"}, {11, "ClientReport"}}}},
      {"GatewayIdentity", {{1, 2, 3}, {}}},
      {"GatewayRevocation", {{1, 2, 3}, {}}},
      {"GenerationEntry", {{1, 2, 3, 4, 5, 6, 7, 8}, {{5, "LayerMap"}, {7, "AccessGrant"}}}},
      {"IncarnationEntry", {{1, 2, 3, 4, 40, 41}, {}}},
      {"LayerMap", {{1, 2}, {{2, "Rule"}}}},
      {"LayerSet", {{1}, {}}},
      {"LogHead", {{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13}, {}}},
      {"OlderCommand", {{1, 2}, {}}},
      {"Origin", {{1, 2, 3}, {{2, "LayerSet"}}}},
      {"OutageTimes", {{1, 2, 3, 4}, {}}},
      {"ReadableLayers", {{1, 2}, {{2, "LayerSet"}}}},
      {"RebuildProgress", {{1, 2, 3, 4, 5}, {}}},
      {"RetainedCopyRecord", {{1, 2, 3}, {}}},
      {"Rule", {{1, 2, 3}, {}}},
      {"ServerRecord",
       {{1, 2, 3, 4, 5, 6, 7, 8, 9, 40, 41, 42, 50, 51, 52},
        {{2, "DiskState"}, {41, "DiskDirective"}, {42, "DiskPaths"}, {51, "OutageTimes"}}}},
      {"SnapshotGroupRecord", {{1, 2, 3, 4, 5}, {}}},
      {"SnapshotInfo", {{1, 2, 3, 4, 5, 20, 40, 80, 81}, {}}},
      {"SnapshotRecord", {{1, 2, 3, 10}, {{1, "SnapshotInfo"}, {2, "LayerSet"}}}},
      {"StateChange",
       {{1,  2,  3,  4,  5,  6,  7,  8,  9,  10, 11, 12, 13, 14,
         15, 16, 17, 18, 30, 40, 50, 80, 81, 82, 83, 84, 90},
        {{3, "VolumeRecord"},
         {4, "ServerRecord"},
         {5, "RetainedCopyRecord"},
         {8, "GenerationEntry"},
         {10, "OlderCommand"},
         {14, "CommitSets"},
         {15, "CommitHistory"},
         {18, "TokenRecord"},
         {50, "VolumeLimits"},
         {81, "AuditEntry"},
         {83, "RebuildProgress"},
         {90, "GatewayRevocation"}}}},
      {"TokenRecord", {{1, 2, 3}, {}}},
      {"TrashInfo", {{1, 2, 3}, {}}},
      {"VolumeLimits", {{1, 2, 3}, {}}},
      {"VolumeRecord",
       {{1,  2,  3,  4,  5,  6,  7,  8,  9,  10,  11,  12,  13,  14, 15,
         16, 17, 18, 19, 20, 21, 22, 23, 24, 25,  26,  27,  28,  29, 30,
         31, 32, 33, 50, 51, 80, 81, 82, 90, 100, 101, 110, 137, 140},
        {{17, "LayerSet"},
         {18, "LayerMap"},
         {19, "SnapshotRecord"},
         {20, "Origin"},
         {24, "VolumeLimits"},
         {51, "ExportRecord"},
         {80, "TrashInfo"},
         {82, "SnapshotGroupRecord"},
         {90, "AccessGrant"}}}},
  };
  return kSchemas.at(type);
}

void require_previous_fields(const std::string& type, std::string_view message) {
  const MessageSchema& schema = get_schema(type);
  google::protobuf::io::CodedInputStream input(
      reinterpret_cast<const std::uint8_t*>(message.data()), static_cast<int>(message.size()));
  while (const std::uint32_t tag = input.ReadTag()) {
    const int field_number = WireFormatLite::GetTagFieldNumber(tag);
    if (!schema.field_numbers.contains(field_number)) {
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
  return etcd.read_head().schema_version() > static_cast<std::uint32_t>(kMinPeerVersion);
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
      require_previous_fields("DiskRecord", inspector.get_store().get_owner_record());
    }
  }
}

}  // namespace kobalt
