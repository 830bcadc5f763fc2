#include "server/replica_record_table.h"

#include <utility>

namespace kobalt {

void ReplicaRecordTable::Segment::compact_batches(Epoch epoch) {
  batches = records.empty() ? std::string() : encode_replica_records(records, epoch);
  encoded_count = records.size();
}

void ReplicaRecordTable::put_record(PartitionId partition_id, const ReplicaRecord& record) {
  Segment& segment = segments_[partition_id / kPartitionsPerSegment];
  segment.records.insert_or_assign(partition_id, record);
  segment.changed_records.insert_or_assign(segment.changed_records.end(), partition_id, record);
  ++change_count_;
}

std::string ReplicaRecordTable::encode_records(Epoch epoch, std::size_t max_size_bytes) {
  // Evenly spread changes make all segments due for compaction in the same epoch. A compaction
  // removes at least half as many records as it encodes, so this budget keeps up.
  std::size_t budget = kPartitionsPerSegment + (2 * std::exchange(change_count_, 0));
  for (Segment& segment : segments_) {
    const std::size_t record_count = segment.records.size();
    const std::size_t appended_count = segment.encoded_count + segment.changed_records.size();
    if (2 * appended_count > 3 * record_count && record_count <= budget) {
      budget -= record_count;
      segment.compact_batches(epoch);
    } else if (!segment.changed_records.empty()) {
      segment.batches += encode_replica_records(segment.changed_records, epoch);
      segment.encoded_count = appended_count;
    }
    segment.changed_records.clear();
  }
  std::string bytes = encode_replica_records({}, epoch);
  if (bytes.size() + count_bytes() > max_size_bytes) {
    for (Segment& segment : segments_) {
      segment.compact_batches(epoch);
    }
  }
  bytes.reserve(bytes.size() + count_bytes());
  for (const Segment& segment : segments_) {
    bytes += segment.batches;
  }
  check_invariants();
  return bytes;
}

std::size_t ReplicaRecordTable::count_bytes() const {
  std::size_t size_bytes = 0;
  for (const Segment& segment : segments_) {
    size_bytes += segment.batches.size();
  }
  return size_bytes;
}

void ReplicaRecordTable::check_invariants() const {
  for (const Segment& segment : segments_) {
    KOBALT_CHECK(segment.encoded_count >= segment.records.size());
    KOBALT_CHECK(segment.batches.empty() == segment.records.empty());
  }
}

}  // namespace kobalt
