#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "base/map_lookup.h"
#include "placement/replica_record.h"

namespace kobalt {

/// A server's ReplicaRecords with their encoding, which it updates in a time proportional to the
/// number of changed records. Each *segment* of partitions has its own batches: a change appends
/// one, and a *compaction* replaces them all.
class ReplicaRecordTable {
 public:
  static constexpr std::size_t kPartitionsPerSegment = 512;

  explicit ReplicaRecordTable(std::size_t partition_count)
      : segments_((partition_count / kPartitionsPerSegment) + 1) {}

  /// The next put_record invalidates the result.
  [[nodiscard]] const ReplicaRecord* find_record(PartitionId partition_id) const {
    return find_value(segments_[partition_id / kPartitionsPerSegment].records, partition_id);
  }
  void put_record(PartitionId partition_id, const ReplicaRecord& record);

  /// Returns the input of decode_replica_records. It exceeds `max_size_bytes` only if it has no
  /// replaced record. `epoch` never decreases, and no record is later.
  std::string encode_records(Epoch epoch, std::size_t max_size_bytes);

 private:
  struct Segment {
    ReplicaRecords records;
    /// The records that `batches` lacks.
    ReplicaRecords changed_records;
    std::string batches;
    /// Includes the records that later batches replace.
    std::size_t encoded_count = 0;

    void compact_batches(Epoch epoch);
  };

  [[nodiscard]] std::size_t count_bytes() const;
  void check_invariants() const;

  std::vector<Segment> segments_;
  std::size_t change_count_ = 0;
};

}  // namespace kobalt
