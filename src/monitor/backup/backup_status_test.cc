#include "monitor/backup/backup_status.h"

#include <gtest/gtest.h>

#include "monitor/catalog/catalog_fixture.h"
#include "sim/simulated_loop.h"

namespace kobalt {
namespace {

class BackupSurveyTest : public CatalogFixture {
 protected:
  static constexpr std::uint64_t kStartTime = 1000;
  static constexpr std::uint64_t kCacheMilliseconds = 2;
  static constexpr std::uint64_t kVolumeCount =
      kCacheMilliseconds * BackupSurvey::kVolumesPerCachedMillisecond;

  void SetUp() override {
    for (std::uint64_t index = 0; index < kVolumeCount; ++index) {
      ASSERT_TRUE(commit_creation(fmt::format("vm-{}", index)));
    }
    proto::BackupTarget target;
    target.set_name("offsite");
    ASSERT_TRUE(commit_edit([&](ChangeDraft& draft) { return add_backup_target(draft, target); }));
    create_policy("vm-");
  }

  void create_policy(const std::string& prefix) {
    proto::BackupPolicy policy;
    policy.set_name("daily");
    policy.set_target_name("offsite");
    policy.set_prefix(prefix);
    policy.set_interval_milliseconds(60'000);
    policy.set_keep_count(1);
    ASSERT_TRUE(
        commit_edit([&](ChangeDraft& draft) { return create_backup_policy(draft, policy); }));
  }

  std::uint64_t count_volumes(std::uint64_t time) {
    proto::ClusterStatus status;
    survey.add_to_status(state, backups, time, status);
    return status.backup_policies().at(0).volume_count();
  }

  Scheduler scheduler{1};
  SimulatedLoop loop{scheduler};
  BackupScheduler backups{loop, options, state, leases};
  BackupSurvey survey;
};

TEST_F(BackupSurveyTest, ReusesAnAssessmentInProportionToItsVolumes) {
  EXPECT_EQ(count_volumes(kStartTime), kVolumeCount);
  ASSERT_TRUE(commit_creation("vm-new"));
  EXPECT_EQ(count_volumes(kStartTime + kCacheMilliseconds - 1), kVolumeCount);
  EXPECT_EQ(count_volumes(kStartTime + kCacheMilliseconds), kVolumeCount + 1);
}

TEST_F(BackupSurveyTest, AssessesAgainIfTheClockGoesBack) {
  EXPECT_EQ(count_volumes(kStartTime), kVolumeCount);
  ASSERT_TRUE(commit_creation("vm-new"));
  EXPECT_EQ(count_volumes(kStartTime - 1), kVolumeCount + 1);
}

TEST_F(BackupSurveyTest, AssessesAReplacedPolicyAtOnce) {
  EXPECT_EQ(count_volumes(kStartTime), kVolumeCount);
  ASSERT_TRUE(commit_edit([](ChangeDraft& draft) { return delete_backup_policy(draft, "daily"); }));
  create_policy("vm-0");
  EXPECT_EQ(count_volumes(kStartTime), 1);
}

}  // namespace
}  // namespace kobalt
