#include "monitor/commit/archive_feed.h"

#include "monitor/monitor_fixture.h"
#include "monitor/state/commit_history.h"
#include "sim/simulated_loop.h"

namespace kobalt {
namespace {

/// The state has 4 MiB, and the witness has a current archive that is due for a new copy.
class ArchiveFeedTest : public MonitorFixture {
 protected:
  static constexpr std::uint64_t kDiskId = 1;

  ArchiveFeedTest() {
    report.add_disks()->set_disk_id(kDiskId);
    report.mutable_disks(0)->set_archive_bytes(100 * kMiB);
    for (VolumeId volume_id = 1; volume_id <= 1024; ++volume_id) {
      commit_volume(volume_id);
    }
  }

  /// Commits a record of about 4 KiB, which the witness appends to its archive.
  void commit_volume(VolumeId volume_id) {
    log_content.clear();
    commit_edit([&](ChangeDraft& draft) {
      proto::VolumeRecord volume;
      volume.set_volume_id(volume_id);
      volume.set_name(std::to_string(volume_id));
      volume.set_writer(std::string(4 * kKiB, 'w'));
      draft.put_volume(volume);
    });
    changes.add_change(state.get_sequence(), log_content);
    *report.mutable_disks(0)->mutable_archive_commit() = get_last_commit(state.get_commits());
  }

  /// Returns whether the witness has received a part.
  bool receive_part() {
    const std::optional<proto::ArchiveOrder> order = feed.build_order(report, {&kDiskId, 1});
    if (order) {
      EXPECT_EQ(order->offset_bytes(), report.copy_bytes());
      report.set_copy_id(order->copy_id());
      report.set_copy_bytes(report.copy_bytes() + order->content().size());
      is_complete = order->has_change_sequence();
    }
    return order.has_value();
  }

  Scheduler scheduler{1};
  SimulatedLoop loop{scheduler};
  RecentChanges changes;
  ArchiveSource source{loop, state, state.get_commits(), changes};
  ArchiveFeed feed{source};
  proto::CommitReport report;
  bool is_complete = false;
};

TEST_F(ArchiveFeedTest, CopyDoesNotPauseWithoutChanges) {
  while (!is_complete) {
    ASSERT_TRUE(receive_part());
  }
}

TEST_F(ArchiveFeedTest, CopyAdvancesFourTimesAsFastAsTheChanges) {
  int commit_count = 0;
  for (; !is_complete && commit_count < 1000; ++commit_count) {
    receive_part();
    commit_volume(1);
  }
  EXPECT_GT(commit_count, 200);
  EXPECT_LT(commit_count, 300);
}

TEST_F(ArchiveFeedTest, CopyDoesNotPauseIfTheWitnessHasNoArchive) {
  while (!is_complete) {
    commit_volume(1);
    report.mutable_disks(0)->clear_archive_commit();
    ASSERT_TRUE(receive_part());
  }
}

TEST_F(ArchiveFeedTest, PausedCopyDoesNotCountAsCopying) {
  ASSERT_TRUE(receive_part());
  EXPECT_TRUE(feed.is_copying());
  commit_volume(1);
  ASSERT_FALSE(receive_part());
  ASSERT_NE(report.copy_id(), 0);
  EXPECT_FALSE(feed.is_copying());
}

}  // namespace
}  // namespace kobalt
