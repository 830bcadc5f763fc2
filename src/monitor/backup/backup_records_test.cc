#include "monitor/backup/backup_records.h"

#include <gtest/gtest.h>

#include "monitor/backup/backup_status.h"
#include "monitor/catalog/catalog_fixture.h"
#include "sim/simulated_loop.h"

namespace kobalt {
namespace {

constexpr std::uint64_t kYearMilliseconds = std::uint64_t{365} * 86'400'000;

class BackupRecordsTest : public CatalogFixture {
 protected:
  void SetUp() override {
    ASSERT_TRUE(commit_creation("vm"));
    target.set_name("offsite");
    ASSERT_TRUE(commit_edit([&](ChangeDraft& draft) { return add_backup_target(draft, target); }));
  }

  proto::BackupJob make_job(proto::BackupJobState job_state, std::uint64_t submit_time) {
    proto::BackupJob job;
    job.set_job_id(1);
    job.set_target_name(target.name());
    job.set_state(job_state);
    job.set_submit_time(submit_time);
    job.add_volumes()->set_volume_id(state.get_volume_ids().at("vm"));
    return job;
  }

  /// The job takes 1 ms.
  proto::VolumeBackupState record_backup(const std::string& id, std::uint64_t submit_time,
                                         std::uint64_t snapshot_time) {
    proto::BackupJob job = make_job(proto::BACKUP_JOB_SUCCEEDED, submit_time);
    proto::CreatedBackup& backup = *job.mutable_outcome()->add_backups();
    backup.set_backup_id(id);
    backup.set_snapshot_time(snapshot_time);
    commit_edit([&](ChangeDraft& draft) { record_backup_job(draft, job, submit_time + 1); });
    return state.get_volumes().begin()->second.backups().at(0);
  }

  proto::BackupTarget target;
};

TEST_F(BackupRecordsTest, TimeOfABackupIsWithinItsJob) {
  EXPECT_EQ(record_backup("ahead", 5000, kYearMilliseconds).backup_time(), 5001);
  const proto::VolumeBackupState latest = record_backup("behind", 9000, 0);
  EXPECT_EQ(latest.backup_id(), "behind");
  EXPECT_EQ(latest.backup_time(), 9000);
}

TEST_F(BackupRecordsTest, FailedJobCorrectsAFutureTime) {
  record_backup("ahead", kYearMilliseconds, kYearMilliseconds);
  const proto::BackupJob job = make_job(proto::BACKUP_JOB_FAILED, 5000);
  commit_edit([&](ChangeDraft& draft) { record_backup_job(draft, job, 5001); });
  EXPECT_EQ(state.get_volumes().begin()->second.backups().at(0).backup_time(), 5001);
}

TEST_F(BackupRecordsTest, BackupThatWasDeletedBeforeItsJobEndedIsNotRecorded) {
  proto::BackupJob deletion = make_job(proto::BACKUP_JOB_SUCCEEDED, 5000);
  deletion.set_kind(proto::BACKUP_JOB_DELETE);
  deletion.set_backup_id("deleted");
  deletion.clear_volumes();
  commit_edit([&](ChangeDraft& draft) { put_backup_job(draft, deletion); });
  EXPECT_EQ(record_backup("deleted", 4000, 4000).backup_id(), "");
}

TEST_F(BackupRecordsTest, RunningJobWithAnExpiredLeaseNeedsAWorker) {
  commit_edit(
      [&](ChangeDraft& draft) { put_backup_job(draft, make_job(proto::BACKUP_JOB_RUNNING, 0)); });
  Scheduler scheduler{1};
  SimulatedLoop loop{scheduler};
  const BackupScheduler backups{loop, options, state, leases};
  scheduler.run_for(2 * kBackupLeaseTimeout);

  proto::ClusterStatus status;
  BackupSurvey().add_to_status(state, backups, 0, status);

  ASSERT_EQ(status.findings_size(), 1);
  EXPECT_EQ(status.findings(0).kind(), "no_backup_worker");
}

}  // namespace
}  // namespace kobalt
