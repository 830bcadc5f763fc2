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

/// The numbers of the stored fields, by message.
using FieldTable = std::map<std::string, std::set<int>>;

/// Includes the fields 75 to 77 of the awaited members (rule R10), which release 0.2.0 may ignore.
const FieldTable& get_fields_of_version_2() {
  static const FieldTable kFields{
      {"AccessGrant", {1, 2, 3, 4, 5, 6, 7}},
      {"ArchiveLocation", {1, 2, 3, 4}},
      {"AuditEntry", {1, 2, 3, 4, 5, 6, 7, 8, 9}},
      {"ClientReport", {1, 2}},
      {"CommitHistory", {1, 2, 3, 4, 5, 6}},
      {"CommitId", {1, 2}},
      {"CommitSets", {1, 2, 3, 4}},
      {"DiskDirective", {1, 2, 3, 4, 75}},
      {"DiskPaths", {1, 2, 3}},
      {"DiskRecord", {1, 2, 3, 4, 5, 6, 7, 20, 21, 22, 30, 40, 41, 42, 43, 44, 45, 46, 75, 76, 77}},
      {"DiskState", {1, 2, 3, 4, 5, 40}},
      {"ExportRecord", {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13}},
      {"GatewayIdentity", {1, 2, 3}},
      {"GatewayRevocation", {1, 2, 3}},
      {"GenerationEntry", {1, 2, 3, 4, 5, 6, 7, 8}},
      {"IncarnationEntry", {1, 2, 3, 4, 40, 41}},
      {"LayerMap", {1, 2}},
      {"LayerSet", {1}},
      {"LogHead", {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13}},
      {"OlderCommand", {1, 2}},
      {"Origin", {1, 2, 3}},
      {"OutageTimes", {1, 2, 3, 4}},
      {"ReadableLayers", {1, 2}},
      {"RebuildProgress", {1, 2, 3, 4, 5}},
      {"RetainedCopyRecord", {1, 2, 3}},
      {"Rule", {1, 2, 3}},
      {"ServerRecord", {1, 2, 3, 4, 5, 6, 7, 8, 9, 40, 41, 42, 50, 51, 52, 75}},
      {"SnapshotGroupRecord", {1, 2, 3, 4, 5}},
      {"SnapshotInfo", {1, 2, 3, 4, 5, 20, 40, 80, 81}},
      {"SnapshotRecord", {1, 2, 3, 10}},
      {"StateChange", {1,  2,  3,  4,  5,  6,  7,  8,  9,  10, 11, 12, 13, 14,
                       15, 16, 17, 18, 30, 40, 50, 80, 81, 82, 83, 84, 90}},
      {"TokenRecord", {1, 2, 3}},
      {"TrashInfo", {1, 2, 3}},
      {"VolumeLimits", {1, 2, 3}},
      {"VolumeRecord", {1,  2,  3,  4,  5,  6,  7,  8,  9,  10,  11,  12,  13,  14, 15,
                        16, 17, 18, 19, 20, 21, 22, 23, 24, 25,  26,  27,  28,  29, 30,
                        31, 32, 33, 50, 51, 80, 81, 82, 90, 100, 101, 110, 137, 140}},
  };
  return kFields;
}

const FieldTable& get_fields_added_by_version_3() {
  static const FieldTable kFields{
      {"AttachmentRecord", {1, 2, 3, 4, 5, 6}},
      {"BackupJob", {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}},
      {"BackupJobOutcome", {1, 2, 3, 4}},
      {"BackupJobVolume", {1, 2, 3}},
      {"BackupPolicy", {1, 2, 3, 4, 5}},
      {"BackupRecord", {1, 2, 3, 4}},
      {"BackupTarget", {1, 2, 3, 4, 5, 6}},
      {"CommitHistory", {55, 56}},
      {"CommitId", {55}},
      {"CommitSets", {135}},
      {"CreatedBackup", {1, 2, 3}},
      {"DiskEncryption", {1, 2, 400, 401}},
      {"DiskKeyRecord", {1, 2, 3, 4, 5}},
      {"DiskRecord", {47, 48}},
      {"ExportRecord", {85, 100, 101}},
      {"GatewayIdentity", {100}},
      {"HistoryId", {1, 2}},
      {"IncarnationEntry", {210}},
      {"KeyCopy", {1, 2, 3}},
      {"LostChanges", {1, 2}},
      {"LostRange", {1, 2}},
      {"Registration", {1, 2, 30, 40, 41, 42, 43, 45, 75, 200, 201}},
      {"RetainedCopyRecord", {65, 66}},
      {"SalvageRecord", {1, 2, 3, 4, 5}},
      {"ServerRecord", {45, 46, 200, 210}},
      {"SnapshotInfo", {65}},
      {"SnapshotRecord", {85, 86, 220, 290, 291}},
      {"StateChange", {55, 56, 65, 125, 200}},
      {"StoredRows", {1, 2, 3}},
      {"TrashInfo", {290}},
      {"VolumeBackupState", {1, 2, 3, 4, 5, 6, 7}},
      {"VolumeRecord", {55, 85, 105, 106, 107, 125}},
  };
  return kFields;
}

/// Returns the type of a field of either version if it is a message, and otherwise null.
const std::string* find_nested_type(const std::string& type, int field_number) {
  static const std::map<std::string, std::map<int, std::string>> kNestedTypes{
      {"AccessGrant", {{5, "ReadableLayers"}}},
      {"ArchiveLocation", {{4, "CommitId"}}},
      {"AttachmentRecord", {{4, "ExportRecord"}}},
      {"BackupJob", {{4, "BackupJobVolume"}, {15, "BackupJobOutcome"}}},
      {"BackupJobOutcome", {{3, "CreatedBackup"}}},
      {"BackupRecord", {{2, "BackupTarget"}, {3, "BackupPolicy"}, {4, "BackupJob"}}},
      {"CommitHistory",
       {{1, "CommitId"},
        {4, "CommitSets"},
        {5, "CommitSets"},
        {55, "HistoryId"},
        {56, "LostChanges"}}},
      {"CommitId", {{55, "HistoryId"}}},
      {"DiskKeyRecord", {{3, "KeyCopy"}}},
      {"DiskRecord",
       {{1, "IncarnationEntry"},
        {7, "ArchiveLocation"},
        {20, "CommitId"},
        {22, "GenerationEntry"},
        {42, "DiskPaths"},
        {47, "StoredRows"},
        {48, "Registration"}}},
      {"ExportRecord", {{1, "GatewayIdentity"}, {11, "ClientReport"}}},
      {"GenerationEntry", {{5, "LayerMap"}, {7, "AccessGrant"}}},
      {"LayerMap", {{2, "Rule"}}},
      {"LostChanges", {{1, "LostRange"}}},
      {"Origin", {{2, "LayerSet"}}},
      {"ReadableLayers", {{2, "LayerSet"}}},
      {"Registration", {{2, "DiskState"}, {42, "DiskPaths"}}},
      {"ServerRecord",
       {{2, "DiskState"},
        {41, "DiskDirective"},
        {42, "DiskPaths"},
        {51, "OutageTimes"},
        {200, "DiskKeyRecord"}}},
      {"SnapshotRecord", {{1, "SnapshotInfo"}, {2, "LayerSet"}, {85, "AttachmentRecord"}}},
      {"StateChange",
       {{3, "VolumeRecord"},
        {4, "ServerRecord"},
        {5, "RetainedCopyRecord"},
        {8, "GenerationEntry"},
        {10, "OlderCommand"},
        {14, "CommitSets"},
        {15, "CommitHistory"},
        {18, "TokenRecord"},
        {50, "VolumeLimits"},
        {55, "HistoryId"},
        {56, "LostChanges"},
        {65, "SalvageRecord"},
        {81, "AuditEntry"},
        {83, "RebuildProgress"},
        {90, "GatewayRevocation"},
        {125, "BackupRecord"},
        {200, "DiskEncryption"}}},
      {"VolumeRecord",
       {{17, "LayerSet"},
        {18, "LayerMap"},
        {19, "SnapshotRecord"},
        {20, "Origin"},
        {24, "VolumeLimits"},
        {51, "ExportRecord"},
        {80, "TrashInfo"},
        {82, "SnapshotGroupRecord"},
        {90, "AccessGrant"},
        {106, "LayerSet"},
        {125, "VolumeBackupState"}}},
  };
  const auto* nested_types = find_value(kNestedTypes, type);
  return nested_types == nullptr ? nullptr : find_value(*nested_types, field_number);
}

bool contains_field(const FieldTable& table, const std::string& type, int field_number) {
  const std::set<int>* field_numbers = find_value(table, type);
  return field_numbers != nullptr && field_numbers->contains(field_number);
}

void require_previous_fields(ClusterVersion version, const std::string& type,
                             std::string_view message) {
  google::protobuf::io::CodedInputStream input(
      reinterpret_cast<const std::uint8_t*>(message.data()), static_cast<int>(message.size()));
  while (const std::uint32_t tag = input.ReadTag()) {
    const int field_number = WireFormatLite::GetTagFieldNumber(tag);
    if (!contains_field(get_fields_of_version_2(), type, field_number) &&
        !(version == ClusterVersion::kVersion3 &&
          contains_field(get_fields_added_by_version_3(), type, field_number))) {
      report_violation("field {} of {} was stored before the upgrade was finalized", field_number,
                       type);
    }
    if (const std::string* nested_type = find_nested_type(type, field_number)) {
      std::string nested;
      KOBALT_CHECK(WireFormatLite::ReadBytes(&input, &nested));
      require_previous_fields(version, *nested_type, nested);
    } else {
      KOBALT_CHECK(WireFormatLite::SkipField(&input, tag));
    }
  }
}

}  // namespace

bool is_schema_raised(const SimulatedEtcd& etcd) {
  return etcd.read_head().schema_version() > static_cast<std::uint32_t>(ClusterVersion::kVersion3);
}

void require_previous_schema(ClusterVersion version, const SimulatedEtcd& etcd) {
  for (const auto& [key, value] : etcd.get_entries()) {
    if (key.ends_with("/head")) {
      require_previous_fields(version, "LogHead", value);
    } else if (!absl::StrContains(key, "/log/")) {
      report_violation("the key {} was stored before the upgrade was finalized", key);
    }
  }
  const std::string log = etcd.read_log();
  for (ByteReader reader(to_byte_span(log)); reader.get_remaining_bytes() > 0;) {
    require_previous_fields(version, "StateChange", to_string_view(reader.read_sized_bytes()));
    KOBALT_CHECK(!reader.has_failed());
  }
}

void require_previous_disk_format(const Parameters& parameters, ServerNode& server) {
  for (const SimulatedDisk& disk : server.get_disks()) {
    const DiskInspector inspector(parameters, disk.take_snapshot());
    if (inspector.get_open_result()) {
      require_previous_fields(parameters.initial_release, "DiskRecord",
                              inspector.get_store().get_owner_record());
    }
  }
}

}  // namespace kobalt
