#include "server/disk/unverified_marks.h"

#include <gtest/gtest.h>

#include "server/disk/partition_bitmap.h"

namespace kobalt {
namespace {

proto::DiskRecord make_marked_record(PartitionId partition_count, std::uint64_t revision) {
  proto::DiskRecord record;
  for (PartitionId partition_id = 0; partition_id < partition_count; ++partition_id) {
    set_partition(*record.mutable_partitions(), partition_id, true);
  }
  settle_revision(record, revision);
  mark_listed_copies(record);
  return record;
}

TEST(UnverifiedMarksTest, EachCopyKeepsTheRevisionOfItsFirstRestart) {
  constexpr PartitionId kPartitionCount = 12;
  proto::DiskRecord record = make_marked_record(kPartitionCount, 100);
  // Before each restart, one further copy has stayed unverified.
  for (PartitionId first_id = 1; first_id < kPartitionCount; ++first_id) {
    for (PartitionId partition_id = first_id; partition_id < kPartitionCount; ++partition_id) {
      clear_unverified_mark(record, partition_id);
    }
    settle_revision(record, 100 + first_id);
    mark_listed_copies(record);
  }
  for (PartitionId partition_id = 0; partition_id < kPartitionCount; ++partition_id) {
    EXPECT_TRUE(contains_partition(record.unverified_partitions(), partition_id));
    EXPECT_EQ(get_settled_revision(record, partition_id),
              partition_id <= 8 ? 100 + partition_id : 100);
  }
}

TEST(UnverifiedMarksTest, UnsettledCopyHasNoRevisionAcrossRestarts) {
  proto::DiskRecord record = make_marked_record(2, 100);
  mark_unsettled_copy(record, 1);
  settle_revision(record, 101);
  mark_listed_copies(record);
  EXPECT_EQ(get_settled_revision(record, 0), 100U);
  EXPECT_EQ(get_settled_revision(record, 1), std::nullopt);
  clear_unverified_mark(record, 1);
  mark_listed_copies(record);
  EXPECT_EQ(get_settled_revision(record, 1), 101U);
}

TEST(UnverifiedMarksTest, TheFieldOfEarlierReleasesAdvancesOnlyWithoutMarks) {
  proto::DiskRecord record = make_marked_record(1, 100);
  EXPECT_FALSE(can_settle_revision(record, 101, /*may_store_later_revision=*/false));
  ASSERT_TRUE(can_settle_revision(record, 101, /*may_store_later_revision=*/true));
  settle_revision(record, 101);
  EXPECT_EQ(record.settled_generation_revision(), 100);
  EXPECT_FALSE(can_settle_revision(record, 101, /*may_store_later_revision=*/true));

  clear_unverified_mark(record, 0);
  ASSERT_TRUE(can_settle_revision(record, 101, /*may_store_later_revision=*/true));
  settle_revision(record, 101);
  EXPECT_EQ(record.settled_generation_revision(), 101);
  EXPECT_FALSE(can_settle_revision(record, 101, /*may_store_later_revision=*/true));
}

}  // namespace
}  // namespace kobalt
