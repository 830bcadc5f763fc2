#include "monitor/backup/backup_jobs.h"

#include <gtest/gtest.h>

#include "monitor/catalog/catalog_fixture.h"

namespace kobalt {
namespace {

class BackupJobsTest : public CatalogFixture {
 protected:
  proto::BackupJob queue_restore() {
    proto::BackupTarget target;
    target.set_name("offsite");
    proto::BackupJob job;
    job.set_job_id(1);
    job.set_kind(proto::BACKUP_JOB_RESTORE);
    job.set_target_name(target.name());
    job.add_volumes()->set_name("copy");
    return commit_edit([&](ChangeDraft& draft) {
      EXPECT_TRUE(add_backup_target(draft, target));
      return queue_backup_job(draft, job, 0, 0).value();
    });
  }

  void fail_job(proto::BackupJob job) {
    set_job_error(job, {ErrorCode::kFenced, "fenced"});
    commit_edit([&](ChangeDraft& draft) { finish_backup_job(draft, leases, job, 0); });
  }
};

TEST_F(BackupJobsTest, FailedRestoreDeletesItsVolume) {
  fail_job(queue_restore());
  EXPECT_FALSE(state.get_volume_ids().contains("copy"));
}

TEST_F(BackupJobsTest, FailedRestoreKeepsAVolumeThatARecoveryHasTakenFromIt) {
  const proto::BackupJob job = queue_restore();
  commit_edit([](ChangeDraft& draft) {
    proto::VolumeRecord volume = *draft.find_volume("copy");
    volume.clear_importer();
    draft.put_volume(volume);
  });
  fail_job(job);
  EXPECT_TRUE(state.get_volume_ids().contains("copy"));
}

}  // namespace
}  // namespace kobalt
