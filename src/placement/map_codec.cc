#include "placement/map_codec.h"

#include <xxhash.h>

#include <algorithm>

#include "base/byte_codec.h"
#include "placement/map_validation.h"
#include "placement/row_coder.h"

namespace kobalt {
namespace {

/// An encoding is extended by sections at its end (row_coder.h). Other changes need a new value.
enum class Format : std::uint8_t { kMap = 1, kDelta = 2 };

using ServerTable = absl::btree_map<ServerId, ServerEntry>;

/// A site follows the rack in the same string. A client of release 0.2.0, which uses neither label
/// and would refuse a section, therefore keeps working. No label contains this byte.
constexpr char kSiteSeparator = '\0';

std::string wrap_payload(Format format, std::string_view payload) {
  std::string bytes;
  StringWriter writer(bytes);
  writer.write_varint(static_cast<std::uint8_t>(format));
  writer.write_varint(XXH3_64bits(payload.data(), payload.size()));
  writer.write_string(payload);
  return bytes;
}

Result<std::string_view> unwrap_payload(Format expected_format, std::string_view bytes) {
  ByteReader reader(to_byte_span(bytes));
  const auto format = reader.read_bounded_varint<std::uint8_t>();
  if (format != static_cast<std::uint8_t>(expected_format)) {
    return make_error(ErrorCode::kCorrupted, "map encoding has format={}, expected {}", format,
                      static_cast<int>(expected_format));
  }
  const auto checksum = reader.read_bounded_varint<std::uint64_t>();
  const std::string_view payload = reader.read_string();
  if (!reader.is_complete() || checksum != XXH3_64bits(payload.data(), payload.size())) {
    return make_error(ErrorCode::kCorrupted, "map encoding of size_bytes={} fails its checksum",
                      bytes.size());
  }
  return payload;
}

void write_servers(StringWriter& writer, const ServerTable& servers) {
  writer.write_varint(servers.size());
  for (const auto& [server_id, server] : servers) {
    writer.write_varint(server_id);
    writer.write_string(server.address);
    writer.write_string(server.host);
    writer.write_string(server.site.empty() ? server.rack
                                            : server.rack + kSiteSeparator + server.site);
    writer.write_varint(server.weight);
    writer.write_varint(server.incarnation);
  }
}

ServerTable read_servers(ByteReader& reader) {
  ServerTable servers;
  for (std::size_t count = reader.read_count(); count > 0 && !reader.has_failed(); --count) {
    const auto server_id = reader.read_bounded_varint<ServerId>();
    ServerEntry server{.address = std::string(reader.read_string()),
                       .host = std::string(reader.read_string()),
                       .rack = std::string(reader.read_string()),
                       .weight = reader.read_bounded_varint<std::uint32_t>(),
                       .incarnation = reader.read_bounded_varint<Incarnation>()};
    if (const std::size_t index = server.rack.find(kSiteSeparator); index != std::string::npos) {
      server.site = server.rack.substr(index + 1);
      server.rack.resize(index);
    }
    reader.require_valid(server_id != 0 && servers.emplace(server_id, std::move(server)).second);
  }
  return servers;
}

ServerId find_max_member(const MapDelta& delta) {
  ServerId max_server_id = 0;
  for (const auto& [partition_id, row] : delta.changed_rows) {
    for (const ServerId server_id : row.get_members()) {
      max_server_id = std::max(max_server_id, server_id);
    }
  }
  return max_server_id;
}

}  // namespace

std::string encode_map(const ClusterMap& map) {
  std::string bytes;
  StringWriter writer(bytes);
  writer.write_varint(map.epoch);
  write_servers(writer, map.servers);
  RowCoder row_coder = RowCoder::write_parameters(
      writer, map.epoch, map.servers.empty() ? 0 : map.servers.rbegin()->first);
  writer.write_varint(map.rows.size());
  for (const PartitionRow& row : map.rows) {
    row_coder.write_row(writer, row);
  }
  row_coder.write_sections(writer);
  return wrap_payload(Format::kMap, bytes);
}

Result<ClusterMap> decode_map(std::string_view bytes) {
  const auto payload = unwrap_payload(Format::kMap, bytes);
  if (!payload) {
    return forward_error(payload);
  }
  ByteReader reader(to_byte_span(*payload));
  ClusterMap map{.epoch = reader.read_bounded_varint<Epoch>(), .servers = read_servers(reader)};
  RowCoder row_coder = RowCoder::read_parameters(reader, map.epoch);
  map.rows.resize(reader.read_count());
  for (PartitionRow& row : map.rows) {
    row = row_coder.read_row(reader);
  }
  RowCoder::read_sections(reader, map.rows.size(),
                          [&](std::size_t index) -> PartitionRow& { return map.rows[index]; });
  if (!reader.is_complete()) {
    return make_error(ErrorCode::kCorrupted, "map of epoch={} is malformed", map.epoch);
  }
  if (const auto result = validate_map(map); !result) {
    return forward_error(result);
  }
  return map;
}

std::string encode_delta(const MapDelta& delta) {
  std::string bytes;
  StringWriter writer(bytes);
  writer.write_varint(delta.epoch);
  write_servers(writer, delta.changed_servers);
  writer.write_varint(delta.removed_servers.size());
  for (const ServerId server_id : delta.removed_servers) {
    writer.write_varint(server_id);
  }
  RowCoder row_coder = RowCoder::write_parameters(writer, delta.epoch, find_max_member(delta));
  writer.write_varint(delta.changed_rows.size());
  PartitionId previous_id = 0;
  for (const auto& [partition_id, row] : delta.changed_rows) {
    writer.write_varint(partition_id - std::exchange(previous_id, partition_id));
    row_coder.write_row(writer, row);
  }
  row_coder.write_sections(writer);
  return wrap_payload(Format::kDelta, bytes);
}

Result<MapDelta> decode_delta(std::string_view bytes) {
  const auto payload = unwrap_payload(Format::kDelta, bytes);
  if (!payload) {
    return forward_error(payload);
  }
  ByteReader reader(to_byte_span(*payload));
  MapDelta delta{.epoch = reader.read_bounded_varint<Epoch>(),
                 .changed_servers = read_servers(reader)};
  delta.removed_servers.resize(reader.read_count());
  for (ServerId& server_id : delta.removed_servers) {
    server_id = reader.read_bounded_varint<ServerId>();
  }
  RowCoder row_coder = RowCoder::read_parameters(reader, delta.epoch);
  delta.changed_rows.resize(reader.read_count());
  PartitionId partition_id = 0;
  for (auto& changed_row : delta.changed_rows) {
    partition_id += reader.read_bounded_varint<PartitionId>();
    changed_row = {partition_id, row_coder.read_row(reader)};
  }
  RowCoder::read_sections(
      reader, delta.changed_rows.size(),
      [&](std::size_t index) -> PartitionRow& { return delta.changed_rows[index].second; });
  if (!reader.is_complete()) {
    return make_error(ErrorCode::kCorrupted, "map delta of epoch={} is malformed", delta.epoch);
  }
  return delta;
}

}  // namespace kobalt
