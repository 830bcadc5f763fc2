#include "server/replica_record_table.h"

#include <algorithm>
#include <utility>

namespace kobalt {

void ReplicaRecordTable::append_batch(Segment& segment, Epoch epoch) {
  std::vector<PartitionId>& ids = segment.changed_ids;
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  std::vector<PartitionRecord> batch;
  batch.reserve(ids.size());
  for (const PartitionId partition_id : ids) {
    batch.emplace_back(partition_id, *records_.find_value(partition_id));
  }
  segment.batches += encode_replica_records(batch, epoch);
  segment.encoded_count += batch.size();
}

void ReplicaRecordTable::compact_batches(Segment& segment, Epoch epoch) {
  const std::size_t first_id = (&segment - segments_.data()) * kPartitionsPerSegment;
  std::vector<PartitionRecord> batch;
  batch.reserve(segment.record_count);
  records_.visit_range(first_id, first_id + kPartitionsPerSegment,
                       [&](PartitionId partition_id, const ReplicaRecord& record) {
                         batch.emplace_back(partition_id, record);
                       });
  segment.batches = batch.empty() ? std::string() : encode_replica_records(batch, epoch);
  segment.encoded_count = batch.size();
}

void ReplicaRecordTable::put_record(PartitionId partition_id, const ReplicaRecord& record) {
  Segment& segment = segments_[partition_id / kPartitionsPerSegment];
  segment.record_count += records_.put_value(partition_id, record) ? 1 : 0;
  segment.changed_ids.push_back(partition_id);
  ++change_count_;
}

std::string ReplicaRecordTable::encode_records(Epoch epoch, std::size_t max_size_bytes) {
  // Evenly spread changes make all segments due for compaction in the same epoch. A compaction
  // removes at least half as many records as it encodes, so this budget keeps up.
  std::size_t budget = kPartitionsPerSegment + (2 * std::exchange(change_count_, 0));
  for (Segment& segment : segments_) {
    const std::size_t appended_count = segment.encoded_count + segment.changed_ids.size();
    if (2 * appended_count > 3 * segment.record_count && segment.record_count <= budget) {
      budget -= segment.record_count;
      compact_batches(segment, epoch);
    } else if (!segment.changed_ids.empty()) {
      append_batch(segment, epoch);
    }
    segment.changed_ids = std::vector<PartitionId>();
  }
  std::string bytes = encode_replica_records({}, epoch);
  if (bytes.size() + count_bytes() > max_size_bytes) {
    for (Segment& segment : segments_) {
      compact_batches(segment, epoch);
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
    KOBALT_CHECK(segment.encoded_count >= segment.record_count);
    KOBALT_CHECK(segment.batches.empty() == (segment.record_count == 0));
  }
}

}  // namespace kobalt
