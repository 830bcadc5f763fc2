#include "monitor/recovery/row_recovery.h"

#include <gtest/gtest.h>

namespace kobalt {
namespace {

constexpr Epoch kRecoveryEpoch = 1000;
const PartitionRow kFirstRow{.replicas = {1, 2, 3}};
const PartitionRow kMovingRow{{1, 2, 3}, {1, 4, 5}, 20};

RowRecoveryPlan plan_from_first_row(const Inventories& inventories) {
  const PartitionRow row{
      .replicas = {1, 2, 3}, .state = RowState::kUnconfirmed, .evidence_epoch = 10};
  return plan_recovery({.epoch = kRecoveryEpoch, .rows = {row}}, inventories);
}

Inventory make_inventory(const PartitionRow& row, Epoch epoch) {
  return {.records = {{0, {row, epoch}}}, .first_epoch = 1, .copies = {0}};
}

TEST(RowRecoveryTest, LostMoveIsPinnedOnceItsTargetHasReported) {
  Inventories inventories{{1, make_inventory(kMovingRow, 20)}, {2, make_inventory(kFirstRow, 5)}};
  EXPECT_TRUE(plan_from_first_row(inventories).rows.at(0).is_unconfirmed());
  inventories[4] = make_inventory(kMovingRow, 20);
  const PartitionRow expected{{1, 2, 3}, {1, 4, 5}, kRecoveryEpoch + 1, RowState::kServing, true};
  EXPECT_EQ(plan_from_first_row(inventories).rows.at(0), expected);
}

TEST(RowRecoveryTest, ServerWithLostOrAbsentDiskConfirmsNothing) {
  const Inventories inventories{{1, make_inventory(kFirstRow, 5)},
                                {2, {.first_epoch = 30}},
                                {3, {.first_epoch = 1, .has_absent_disk = true}}};
  EXPECT_TRUE(plan_from_first_row(inventories).rows.empty());
}

TEST(RowRecoveryTest, LateForkedMemberIsAbandoned) {
  Inventory inventory = make_inventory({.replicas = {3, 4}, .forced_epoch = 20}, 25);
  inventory.has_unrecorded_copies = true;
  const RowRecoveryPlan plan =
      plan_recovery({.epoch = kRecoveryEpoch, .rows = {kFirstRow}}, {{3, inventory}});
  EXPECT_EQ(plan.rows.at(0).replicas, ServerSet({1, 2}));
  EXPECT_TRUE(plan.abandoned_copies.contains({3, 0}));
}

TEST(RowRecoveryTest, RecordsOfEveryPartitionFitIntoTheRecordOfOneDisk) {
  ReplicaRecords records;
  for (PartitionId partition_id = 0; partition_id < kDefaultPartitionCount; ++partition_id) {
    records[partition_id] = {{.replicas = {998, 999, 1000}}, partition_id + 1};
  }
  records[7] = {{.replicas = {3, 4}, .forced_epoch = 20}, 25, true};
  constexpr Epoch kEpoch = 100'000'000;
  const std::string bytes =
      encode_replica_records(std::vector<PartitionRecord>(records.begin(), records.end()), kEpoch);
  EXPECT_LT(bytes.size(), 700'000U);
  EXPECT_TRUE(decode_replica_records(bytes, kEpoch, kDefaultPartitionCount).value() == records);
  EXPECT_FALSE(decode_replica_records(bytes.substr(0, 1000), kEpoch, kDefaultPartitionCount));
}

}  // namespace
}  // namespace kobalt
