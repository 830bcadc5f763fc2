#include "server/replica_record_table.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace kobalt {
namespace {

constexpr PartitionId kPartitionCount = 4 * ReplicaRecordTable::kPartitionsPerSegment;

class ReplicaRecordTableTest : public testing::Test {
 protected:
  /// Changes `change_count` random records in a new epoch, and checks the encoding.
  std::size_t run_epoch(std::size_t change_count, std::size_t max_size_bytes = SIZE_MAX) {
    ++epoch;
    for (std::size_t count = 0; count < change_count; ++count) {
      const auto partition_id = static_cast<PartitionId>(random.generate_below(kPartitionCount));
      const auto server_id = static_cast<ServerId>(3 + random.generate_below(100));
      const ReplicaRecord record{{.replicas = {1, 2, server_id}}, epoch};
      table.put_record(partition_id, record);
      expected_records[partition_id] = record;
    }
    const std::string bytes = table.encode_records(epoch, max_size_bytes);
    EXPECT_TRUE(decode_replica_records(bytes, epoch, kPartitionCount).value() == expected_records);
    return bytes.size();
  }

  Random random{1};
  Epoch epoch = 0;
  ReplicaRecordTable table{kPartitionCount};
  ReplicaRecords expected_records;
};

TEST_F(ReplicaRecordTableTest, EncodingHasTheLatestRecordsAndABoundedSize) {
  run_epoch(0);
  const std::size_t compact_size_bytes = run_epoch(8 * std::size_t{kPartitionCount});
  for (int index = 0; index < 100; ++index) {
    EXPECT_LT(run_epoch(100), 2 * compact_size_bytes);
  }
}

TEST_F(ReplicaRecordTableTest, CompactsEverySegmentAtTheSizeLimit) {
  const std::size_t compact_size_bytes = run_epoch(8 * std::size_t{kPartitionCount});
  const std::size_t max_size_bytes = compact_size_bytes + 200;
  for (int index = 0; index < 10; ++index) {
    EXPECT_LE(run_epoch(100, max_size_bytes), max_size_bytes);
  }
}

TEST_F(ReplicaRecordTableTest, BatchOfALaterEpochIsMalformed) {
  run_epoch(1);
  EXPECT_FALSE(decode_replica_records(table.encode_records(9, SIZE_MAX), 8, kPartitionCount));
}

}  // namespace
}  // namespace kobalt
