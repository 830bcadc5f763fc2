#include "placement/replica_record.h"

#include <utility>
#include <vector>

#include "placement/row_coder.h"

namespace kobalt {
namespace {

bool has_distinct_servers(const ServerSet& servers) {
  return std::ranges::all_of(servers, [&](ServerId server_id) {
    return server_id != 0 && std::ranges::count(servers, server_id) == 1;
  });
}

bool is_valid_row(const PartitionRow& row) {
  return row.is_serving() && !row.replicas.empty() && has_distinct_servers(row.replicas) &&
         has_distinct_servers(row.target);
}

/// Adds the batch's records to `all_records`, and returns whether it is valid.
bool decode_batch(ByteSpan bytes, Epoch epoch, std::size_t partition_count,
                  ReplicaRecords& all_records) {
  ByteReader reader(bytes);
  const RowCoder row_coder = RowCoder::read_parameters(reader, epoch);
  std::vector<PartitionRecord> records(
      reader.read_bounded_varint(std::min(partition_count, bytes.size())));
  std::size_t previous_id = 0;
  for (auto& [partition_id, record] : records) {
    partition_id = previous_id += reader.read_bounded_varint(partition_count - 1 - previous_id);
    const std::uint64_t age_and_flag = reader.read_bounded_varint(epoch << 1U | 1U);
    record = {row_coder.read_row(reader), epoch - (age_and_flag >> 1U), (age_and_flag & 1U) != 0};
  }
  RowCoder::read_sections(reader, records.size(), [&](std::size_t index) -> PartitionRow& {
    return records[index].second.row;
  });
  for (const auto& [partition_id, record] : records) {
    reader.require_valid(is_valid_row(record.row));
    all_records.insert_or_assign(all_records.end(), partition_id, record);
  }
  return reader.is_complete();
}

}  // namespace

std::string encode_replica_records(std::span<const PartitionRecord> records, Epoch epoch) {
  ServerId max_server_id = 0;
  for (const auto& [partition_id, record] : records) {
    for (const ServerSet* servers : {&record.row.replicas, &record.row.target}) {
      for (const ServerId server_id : *servers) {
        max_server_id = std::max(max_server_id, server_id);
      }
    }
  }
  std::string bytes;
  StringWriter writer(bytes);
  RowCoder row_coder = RowCoder::write_parameters(writer, epoch, max_server_id);
  writer.write_varint(records.size());
  PartitionId previous_id = 0;
  for (const auto& [partition_id, record] : records) {
    writer.write_varint(partition_id - std::exchange(previous_id, partition_id));
    writer.write_varint((epoch - record.epoch) << 1U | (record.is_divergent ? 1U : 0U));
    row_coder.write_row(writer, record.row);
  }
  row_coder.write_sections(writer);
  std::string batch;
  StringWriter batch_writer(batch);
  batch_writer.write_varint(epoch);
  batch_writer.write_string(bytes);
  return batch;
}

Result<ReplicaRecords> decode_replica_records(std::string_view bytes, Epoch epoch,
                                              std::size_t partition_count) {
  ByteReader reader(to_byte_span(bytes));
  ReplicaRecords records;
  do {
    const Epoch batch_epoch = reader.read_bounded_varint(epoch);
    reader.require_valid(
        decode_batch(reader.read_sized_bytes(), batch_epoch, partition_count, records));
  } while (reader.get_remaining_bytes() > 0);
  if (reader.has_failed()) {
    return make_error(ErrorCode::kCorrupted, "the stored rows of epoch={} are malformed", epoch);
  }
  return records;
}

}  // namespace kobalt
