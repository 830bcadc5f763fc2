#include "server/partition_progress.h"

#include <gtest/gtest.h>

namespace kobalt {
namespace {

const PartitionRow kStableRow{.replicas = {1, 2, 3}};
const PartitionRow kMovingRow{.replicas = {1, 2, 3}, .target = {1, 2, 4}, .begin_epoch = 7};

PartitionProgress create_progress(RecoveryState recovery, const PartitionRow& row,
                                  ServerId own_id) {
  PartitionProgress progress(recovery);
  progress.set_row(row, own_id);
  return progress;
}

/// Returns whether another merge is needed.
bool run_merge(PartitionProgress& progress, std::size_t member_index, MergeOutcome outcome) {
  std::ignore = progress.request_merge(member_index);
  EXPECT_TRUE(progress.start_merge(member_index));
  return progress.finish_merge(member_index, outcome);
}

TEST(PartitionProgressTest, TrustedDiskSkipsUnreachableMemberButAwaitsDelayedOne) {
  PartitionProgress progress = create_progress(RecoveryState::kTrusted, kStableRow, 1);
  progress.skip_member(2, MergeOutcome::kSourceUnusable);
  run_merge(progress, 1, MergeOutcome::kSourceDelayed);
  EXPECT_EQ(progress.get_recovery(), RecoveryState::kTrusted);
  run_merge(progress, 1, MergeOutcome::kMergedFromVoter);
  EXPECT_EQ(progress.get_recovery(), RecoveryState::kNone);
}

TEST(PartitionProgressTest, PassedDiskFinishesWithoutUnreachableMember) {
  PartitionProgress progress = create_progress(RecoveryState::kDiskPassed, kStableRow, 1);
  run_merge(progress, 1, MergeOutcome::kMergedFromRecovering);
  EXPECT_EQ(progress.get_recovery(), RecoveryState::kDiskPassed);
  progress.skip_member(2, MergeOutcome::kSourceUnusable);
  EXPECT_EQ(progress.get_recovery(), RecoveryState::kNone);
}

TEST(PartitionProgressTest, FailedDiskNeedsEveryOtherMember) {
  PartitionProgress progress = create_progress(RecoveryState::kDiskFailed, kStableRow, 1);
  run_merge(progress, 1, MergeOutcome::kMergedFromVoter);
  progress.skip_member(2, MergeOutcome::kSourceUnusable);
  EXPECT_TRUE(run_merge(progress, 2, MergeOutcome::kSourceUnusable));
  EXPECT_EQ(progress.get_recovery(), RecoveryState::kDiskFailed);
  EXPECT_FALSE(progress.is_complete());
  EXPECT_FALSE(run_merge(progress, 2, MergeOutcome::kMergedFromVoter));
  EXPECT_EQ(progress.get_recovery(), RecoveryState::kNone);
  EXPECT_TRUE(progress.is_complete());
}

TEST(PartitionProgressTest, SurvivorSynchronizesWithOneOtherReplica) {
  PartitionProgress progress = create_progress(RecoveryState::kNone, kMovingRow, 1);
  run_merge(progress, 3, MergeOutcome::kMergedFromVoter);
  EXPECT_FALSE(progress.is_synchronized()) << "a target that is no replica does not count";
  run_merge(progress, 1, MergeOutcome::kMergedFromVoter);
  EXPECT_TRUE(progress.is_synchronized());
}

TEST(PartitionProgressTest, NewTargetNeedsTwoVotingReplicas) {
  PartitionProgress progress = create_progress(RecoveryState::kNone, kMovingRow, 4);
  run_merge(progress, 0, MergeOutcome::kMergedFromVoter);
  EXPECT_TRUE(run_merge(progress, 1, MergeOutcome::kMergedFromRecovering));
  EXPECT_FALSE(progress.is_synchronized());
  run_merge(progress, 1, MergeOutcome::kMergedFromVoter);
  EXPECT_TRUE(progress.is_synchronized());

  progress.set_row(kMovingRow, 4);
  EXPECT_FALSE(progress.is_synchronized()) << "a new begin epoch needs new merges";
}

TEST(PartitionProgressTest, MoveMergesOnlyFromReplicasUnlessRecovering) {
  EXPECT_EQ(PartitionProgress().select_sources({}, kMovingRow), MemberList({1, 2, 3}));
  EXPECT_EQ(PartitionProgress(RecoveryState::kDiskPassed).select_sources({}, kMovingRow),
            MemberList({1, 2, 3, 4}));
}

TEST(PartitionProgressTest, CommitKeepsFinishedMerges) {
  const PartitionRow committed_row{.replicas = kMovingRow.target};
  PartitionProgress progress = create_progress(RecoveryState::kNone, kMovingRow, 1);
  run_merge(progress, 1, MergeOutcome::kMergedFromVoter);
  run_merge(progress, 2, MergeOutcome::kSourceUnusable);
  EXPECT_EQ(progress.select_sources(kMovingRow, committed_row), MemberList());
  EXPECT_EQ(progress.select_sources(kMovingRow, kStableRow), MemberList({1, 2, 3}))
      << "a dropped move keeps the replica that was not merged";

  PartitionProgress interrupted = progress;
  run_merge(interrupted, 3, MergeOutcome::kInterrupted);
  EXPECT_EQ(interrupted.select_sources(kMovingRow, committed_row), MemberList({1, 2, 4}));

  progress.mark_incomplete();
  EXPECT_EQ(progress.select_sources(kMovingRow, committed_row), MemberList({1, 2, 4}));
}

TEST(PartitionProgressTest, MergeThatStartedBeforeHintDoesNotCompleteCopy) {
  PartitionProgress progress = create_progress(RecoveryState::kNone, kStableRow, 1);
  EXPECT_TRUE(progress.request_merge(1));
  EXPECT_TRUE(progress.start_merge(1));
  progress.mark_incomplete();
  EXPECT_FALSE(progress.request_merge(1));
  EXPECT_TRUE(progress.finish_merge(1, MergeOutcome::kMergedFromVoter));
  EXPECT_FALSE(progress.is_complete());
  run_merge(progress, 1, MergeOutcome::kMergedFromVoter);
  EXPECT_TRUE(progress.is_complete());
  EXPECT_FALSE(progress.has_outstanding_merge());
}

}  // namespace
}  // namespace kobalt
