#include "monitor/backup/backup_scheduler.h"

#include <gmock/gmock.h>

#include "monitor/backup/job_attachments.h"
#include "monitor/catalog/catalog_fixture.h"
#include "sim/simulated_loop.h"

namespace kobalt {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class BackupSchedulerTest : public CatalogFixture {
 protected:
  void SetUp() override {
    options.read_unix_milliseconds = [this] { return unix_milliseconds; };
    for (const char* name : {"vm-1", "vm-2"}) {
      ASSERT_TRUE(commit_creation(name));
    }
    for (const char* name : {"offsite", "nas"}) {
      proto::BackupCommand command;
      command.mutable_add_target()->set_name(name);
      command.mutable_add_target()->set_url(fmt::format("file:///{}", name));
      commit_command(command);
    }
  }

  proto::BackupReply commit_command(const proto::BackupCommand& command) {
    ++unix_milliseconds;
    return commit_edit([&](ChangeDraft& draft) { return backups.apply_command(draft, command); })
        .value();
  }

  static proto::BackupCommand make_submission(std::uint64_t job_id,
                                              const std::vector<std::string>& volume_names,
                                              const std::string& target_name = "offsite") {
    proto::BackupCommand command;
    command.set_request_token(job_id);
    proto::BackupJob& job = *command.mutable_submit_job();
    job.set_job_id(job_id);
    job.set_target_name(target_name);
    for (const std::string& name : volume_names) {
      job.add_volumes()->set_name(name);
    }
    return command;
  }

  static proto::BackupClaim make_claim(
      const std::string& worker_name = "worker",
      proto::BackupTargetAccess access = proto::BACKUP_ACCESS_WRITE) {
    proto::BackupClaim claim;
    claim.set_worker_name(worker_name);
    claim.set_max_count(8);
    for (const char* name : {"offsite", "nas"}) {
      (*claim.mutable_offers()->mutable_targets())[name].set_access(access);
    }
    return claim;
  }

  /// Returns the ids of the claimed jobs.
  std::vector<std::uint64_t> claim_jobs(const proto::BackupClaim& claim = make_claim()) {
    proto::BackupCommand command;
    *command.mutable_claim_jobs() = claim;
    const proto::BackupReply reply = commit_command(command);
    std::vector<std::uint64_t> job_ids;
    for (const proto::BackupJob& job : reply.jobs()) {
      job_ids.push_back(job.job_id());
    }
    return job_ids;
  }

  proto::BackupJob get_job(std::uint64_t job_id) {
    return load_backup_job(ChangeDraft(state), job_id).value();
  }

  void report_failure(std::uint64_t job_id, bool should_retry = false) {
    proto::BackupCommand command;
    proto::BackupJobReport& report = *command.mutable_report_job();
    report.set_job_id(job_id);
    report.set_attempt(get_job(job_id).attempt());
    report.set_should_retry(should_retry);
    report.mutable_outcome()->set_error_code(static_cast<std::uint32_t>(ErrorCode::kUnavailable));
    commit_command(command);
  }

  void cancel_job(std::uint64_t job_id) {
    proto::BackupCommand command;
    command.set_cancel_job(job_id);
    commit_command(command);
  }

  void attach_as(const std::string& holder, const std::string& volume_name) {
    proto::AttachVolumeRequest request;
    request.set_name(volume_name);
    request.set_holder(holder);
    request.set_known_sequence(state.get_sequence());
    ASSERT_TRUE(commit_edit([&](ChangeDraft& draft) {
      displace_backup_job(draft, leases, request);
      return attach_volume(draft, leases, request, now);
    }));
  }

  std::uint64_t unix_milliseconds = 1'000'000;
  Scheduler scheduler{1};
  SimulatedLoop loop{scheduler};
  BackupScheduler backups{loop, options, state, leases};
};

TEST_F(BackupSchedulerTest, WaitingJobReservesItsVolumes) {
  commit_command(make_submission(1, {"vm-1"}));
  ASSERT_THAT(claim_jobs(), ElementsAre(1));
  commit_command(make_submission(2, {"vm-1", "vm-2"}));
  commit_command(make_submission(3, {"vm-2"}));
  proto::BackupCommand command;
  proto::BackupPolicy& policy = *command.mutable_create_policy();
  policy.set_name("often");
  policy.set_target_name("offsite");
  policy.set_interval_milliseconds(1000);
  policy.set_keep_count(1);
  commit_command(command);

  EXPECT_THAT(claim_jobs(), IsEmpty());
  report_failure(1);
  EXPECT_THAT(claim_jobs(), ElementsAre(2));
}

TEST_F(BackupSchedulerTest, FullWorkerGetsJobsWithinTheShareOfATarget) {
  commit_command(make_submission(1, {"vm-1"}));
  commit_command(make_submission(2, {"vm-1"}, "nas"));
  commit_command(make_submission(3, {"vm-2"}, "nas"));
  proto::BackupClaim claim = make_claim();
  claim.set_max_count(0);
  claim.mutable_offers()->mutable_targets()->at("nas").set_reserved_count(1);
  EXPECT_THAT(claim_jobs(claim), ElementsAre(2));
}

TEST_F(BackupSchedulerTest, OriginIsLockedOnlyForItsTarget) {
  ASSERT_TRUE(commit_creation("vm-3"));
  commit_command(make_submission(1, {"vm-1"}));
  commit_command(make_submission(2, {"vm-2"}));
  commit_command(make_submission(3, {"vm-3"}, "nas"));
  claim_jobs();
  const auto lock_origin = [&](std::uint64_t job_id) {
    proto::BackupCommand command;
    command.mutable_report_job()->set_job_id(job_id);
    command.mutable_report_job()->set_attempt(1);
    command.mutable_report_job()->add_origin_volume_ids(state.get_volume_ids().at("vm-1"));
    return commit_edit([&](ChangeDraft& draft) { return backups.apply_command(draft, command); });
  };
  EXPECT_EQ(get_error_code(lock_origin(2)), ErrorCode::kInUse);
  EXPECT_TRUE(lock_origin(3));
}

TEST_F(BackupSchedulerTest, WorkerWithoutAccessGetsAJobOnlyIfNoneHasMore) {
  scheduler.run_for(kBackupLeaseTimeout);
  claim_jobs(make_claim("writer"));
  claim_jobs(make_claim("reader", proto::BACKUP_ACCESS_READ));
  commit_command(make_submission(1, {"vm-1"}));
  EXPECT_THAT(claim_jobs(make_claim("reader", proto::BACKUP_ACCESS_READ)), IsEmpty());
  EXPECT_THAT(claim_jobs(make_claim("new", proto::BACKUP_ACCESS_NONE)), IsEmpty());

  scheduler.run_for(2 * kBackupLeaseTimeout);
  EXPECT_THAT(claim_jobs(make_claim("new", proto::BACKUP_ACCESS_NONE)), ElementsAre(1));
}

TEST_F(BackupSchedulerTest, CommandAwaitsTheDelayOfARepetition) {
  commit_command(make_submission(1, {"vm-1"}));
  claim_jobs();
  report_failure(1, /*should_retry=*/true);
  proto::BackupClaim claim = make_claim("command");
  claim.set_job_id(1);
  EXPECT_THAT(claim_jobs(claim), IsEmpty());
  unix_milliseconds = get_job(1).due_time();
  EXPECT_THAT(claim_jobs(claim), ElementsAre(1));
}

TEST_F(BackupSchedulerTest, CancelledJobGetsAnAttemptToCleanUp) {
  commit_command(make_submission(1, {"vm-1"}));
  commit_command(make_submission(2, {"vm-2"}));
  claim_jobs();
  report_failure(1, /*should_retry=*/true);
  cancel_job(1);
  cancel_job(2);
  report_failure(2, /*should_retry=*/true);

  EXPECT_THAT(claim_jobs(), ElementsAre(1, 2));
  EXPECT_TRUE(get_job(1).is_cancelled());
}

TEST_F(BackupSchedulerTest, RestoreWhoseWorkersHaveAllStoppedLeavesNoVolume) {
  proto::BackupCommand command = make_submission(1, {"copy"});
  command.mutable_submit_job()->set_kind(proto::BACKUP_JOB_RESTORE);
  commit_command(command);
  attach_as(get_restore_holder(1), "copy");
  while (!claim_jobs().empty()) {
    scheduler.run_for(2 * kBackupLeaseTimeout);
  }
  EXPECT_GT(get_job(1).attempt(), kMaxBackupAttemptCount);
  EXPECT_EQ(get_job(1).state(), proto::BACKUP_JOB_FAILED);
  EXPECT_FALSE(state.get_volume_ids().contains("copy"));
}

TEST_F(BackupSchedulerTest, RepeatedRestoreReturnsTheJobThatItHasJoined) {
  proto::BackupCommand command;
  for (const std::uint64_t job_id : {1, 2}) {
    command = make_submission(job_id, {"copy"});
    command.mutable_submit_job()->set_kind(proto::BACKUP_JOB_RESTORE);
    ASSERT_EQ(commit_command(command).jobs(0).job_id(), 1);
  }
  cancel_job(1);
  const proto::BackupReply reply = commit_command(command);
  ASSERT_EQ(reply.jobs_size(), 1);
  EXPECT_EQ(reply.jobs(0).job_id(), 1);
}

TEST_F(BackupSchedulerTest, AttachDisplacesAJobWithoutATakeover) {
  attach_as(get_snapshot_holder(make_submission(1, {}).submit_job()), "vm-1");
  attach_as("guest", "vm-1");
  const proto::VolumeRecord& volume = state.get_volumes().at(state.get_volume_ids().at("vm-1"));
  EXPECT_EQ(volume.holder(), "guest");
  EXPECT_FALSE(volume.was_clean());
  EXPECT_EQ(get_takeover_revision(volume), 0);
}

}  // namespace
}  // namespace kobalt
