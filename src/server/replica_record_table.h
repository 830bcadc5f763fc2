#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "placement/replica_record.h"
#include "server/partition_map.h"

namespace kobalt {

/// A server's ReplicaRecords with their encoding, which it updates in a time proportional to the
/// number of changed records. Each *segment* of partitions has its own batches: a change appends
/// one, and a *compaction* replaces them all.
class ReplicaRecordTable {
 public:
  static constexpr std::size_t kPartitionsPerSegment = 512;

  explicit ReplicaRecordTable(std::size_t partition_count)
      : records_(partition_count), segments_((partition_count / kPartitionsPerSegment) + 1) {}

  /// The next put_record invalidates the result.
  [[nodiscard]] const ReplicaRecord* find_record(PartitionId partition_id) const {
    return records_.find_value(partition_id);
  }
  void put_record(PartitionId partition_id, const ReplicaRecord& record);

  /// Returns the input of decode_replica_records. It exceeds `max_size_bytes` only if it has no
  /// replaced record. `epoch` never decreases, and no record is later.
  std::string encode_records(Epoch epoch, std::size_t max_size_bytes);

 private:
  struct Segment {
    std::size_t record_count = 0;
    /// The records that `batches` lacks, in any order and possibly repeated.
    std::vector<PartitionId> changed_ids;
    std::string batches;
    /// Includes the records that later batches replace.
    std::size_t encoded_count = 0;
  };

  void append_batch(Segment& segment, Epoch epoch);
  void compact_batches(Segment& segment, Epoch epoch);
  [[nodiscard]] std::size_t count_bytes() const;
  void check_invariants() const;

  PartitionMap<ReplicaRecord> records_;
  std::vector<Segment> segments_;
  std::size_t change_count_ = 0;
};

}  // namespace kobalt
