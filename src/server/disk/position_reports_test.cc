#include "server/disk/position_reports.h"

#include <gtest/gtest.h>

namespace kobalt {
namespace {

constexpr Incarnation kIncarnation = 5;
constexpr LogPosition kFinalPosition = 100;

proto::DiskRecord create_record(std::uint64_t position_key) {
  proto::DiskRecord record;
  proto::IncarnationEntry& entry = *record.add_incarnations();
  entry.set_incarnation(kIncarnation);
  entry.set_position_key(position_key);
  entry.set_final_log_position(kFinalPosition);
  return record;
}

proto::DiskPosition create_report(const proto::DiskRecord& record, LogPosition log_position) {
  proto::DiskPosition position;
  position.set_incarnation(kIncarnation);
  position.set_log_position(tag_position(record, kIncarnation, log_position).log_position);
  return position;
}

TEST(PositionReportsTest, HashEqualsTheReferenceVector) {
  const std::array<std::uint64_t, 2> bytes{0x0706050403020100, 0x0f0e0d0c0b0a0908};
  EXPECT_EQ(compute_siphash(bytes, bytes), 0x3f2acc7f57c29bdb);
}

TEST(PositionReportsTest, OnlyAnAcknowledgedPositionBeyondTheEndFailsTheDisk) {
  const proto::DiskRecord record = create_record(1);
  PositionReports reports;
  EXPECT_FALSE(reports.check_position(record, create_report(create_record(2), 1000), true));
  reports.record_position(create_report(record, kFinalPosition));
  EXPECT_FALSE(reports.check_recorded_positions(record, true));
  reports.record_position(create_report(record, kFinalPosition + 1));
  reports.record_position(create_report(record, kFinalPosition));
  EXPECT_TRUE(reports.check_recorded_positions(record, true));
}

TEST(PositionReportsTest, TagCannotBeFoundByTrying) {
  const proto::DiskRecord record = create_record(1);
  proto::DiskPosition position = create_report(record, 1000);
  const LogPosition valid_position = position.log_position();
  PositionReports reports;
  for (LogPosition guess = valid_position - 8; guess <= valid_position; ++guess) {
    position.set_log_position(guess);
    EXPECT_FALSE(reports.check_position(record, position, true));
  }
}

TEST(PositionReportsTest, PositionWithoutTagCountsOnlyUntilFinalization) {
  proto::DiskRecord record = create_record(1);
  record.mutable_incarnations(0)->clear_position_key();
  const proto::DiskPosition position = create_report(record, 1000);
  EXPECT_EQ(position.log_position(), 1000);
  EXPECT_TRUE(PositionReports().check_position(record, position, false));
  EXPECT_FALSE(PositionReports().check_position(record, position, true));
}

}  // namespace
}  // namespace kobalt
