#include "server/archive/deletion_log.h"

#include <gtest/gtest.h>

#include <set>

#include "base/units.h"

namespace kobalt {
namespace {

TEST(DeletionLogTest, DisksReplaceTheirSegmentsAtDifferentSizes) {
  proto::DeletionSegment segment;
  segment.set_table_bytes(3 * kMiB);
  std::set<std::uint64_t> limits;
  for (std::uint64_t disk_id = 1000; disk_id < 1200; ++disk_id) {
    limits.insert(compute_segment_limit(segment, disk_id));
  }
  EXPECT_EQ(limits.size(), 200);
  EXPECT_GT(*limits.begin(), 6 * kMiB);
  EXPECT_GT(*limits.rbegin() - *limits.begin(), 2 * kMiB);
  EXPECT_LT(*limits.rbegin(), 10 * kMiB);
}

TEST(DeletionLogTest, SegmentIsCompleteOnlyOnceItHasReachedTheChangingTable) {
  proto::DeletionSegment segment;
  segment.set_start_revision(100);
  extend_segment(segment, 1000, /*page_revision=*/60, /*table_revision=*/100);
  // A volume with a deletion at revision 70 has moved to revision 110.
  extend_segment(segment, 1000, /*page_revision=*/105, /*table_revision=*/110);
  EXPECT_LT(segment.revision(), segment.start_revision());
  extend_segment(segment, 50, /*page_revision=*/110, /*table_revision=*/110);
  extend_segment(segment, 20, /*page_revision=*/115, /*table_revision=*/120);
  EXPECT_EQ(segment.start_revision(), 110);
  EXPECT_EQ(segment.revision(), 115);
  EXPECT_EQ(segment.table_bytes(), 2050);
  EXPECT_EQ(segment.size_bytes(), 2070);
}

}  // namespace
}  // namespace kobalt
