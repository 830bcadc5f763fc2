#include "monitor/servers/reconfiguration.h"

#include <gmock/gmock.h>

#include "monitor/monitor_fixture.h"
#include "monitor/servers/loss_acceptance.h"
#include "monitor/status/status_report.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

/// Partition 0 starts complete on the servers 1, 2 and 3, of six.
class ReconfigurationTest : public MonitorFixture {
 protected:
  void SetUp() override {
    add_servers(6);
    run_epoch({1, 2, 3});
    add_volume();
    advance_time(1s);
  }

  /// Returns the deletable copies.
  std::vector<ReplicaKey> run_epoch(const ServerSet& planned_servers) {
    assignment = {planned_servers};
    return commit_edit([&](ChangeDraft& draft) {
      Reconfiguration reconfiguration(draft, tracker, assignment,
                                      [this](PartitionId /*id*/) { return has_waiting_request; });
      reconfiguration.assign_empty_rows();
      reconfiguration.advance_moves(true);
      return reconfiguration.select_deletable_copies();
    });
  }

  void report_synchronized(const ServerSet& servers) {
    for (const ServerId server_id : servers) {
      proto::HeartbeatRequest heartbeat = make_heartbeat(server_id);
      heartbeat.mutable_report()->add_synchronized(0);
      tracker.record_heartbeat(heartbeat);
    }
  }

  void report_unverified(ServerId server_id) {
    proto::HeartbeatRequest heartbeat = make_heartbeat(server_id);
    heartbeat.mutable_report()->add_incomplete(0);
    heartbeat.mutable_report()->add_recovering(0);
    heartbeat.mutable_report()->add_unverified(0);
    tracker.record_heartbeat(heartbeat);
  }

  void replace_server(ServerId server_id) {
    advance_time(options.failure_timeout, {server_id});
    commit_edit([&](ChangeDraft& draft) {
      draft.edit_record(server_id).set_is_replaced(true);
      update_weight(draft, server_id);
    });
  }

  Result<proto::AcceptLossReply> commit_loss(const ServerSet& given_up_ids = {1, 2, 3}) {
    proto::AcceptLossRequest request;
    request.add_partition_ids(0);
    request.mutable_given_up_server_ids()->Add(given_up_ids.begin(), given_up_ids.end());
    return commit_edit([&](ChangeDraft& draft) {
      return LossAcceptance(state, tracker, 1).accept_loss(draft, request.outage_token(), request);
    });
  }

  [[nodiscard]] proto::ClusterStatus get_status() {
    return build_cluster_status(
        {state, tracker, &assignment, MembershipPolicy(tracker, options), 0});
  }

  Assignment assignment;
  bool has_waiting_request = false;
};

TEST_F(ReconfigurationTest, RebalanceCommitsOnlyWhenAllThreeAreSynchronized) {
  EXPECT_EQ(get_status().health(), proto::HEALTH_OK);
  run_epoch({1, 2, 4});
  EXPECT_EQ(get_row(), (PartitionRow{{1, 2, 3}, {1, 2, 4}, state.get_map().epoch}));
  report_synchronized({1, 2});
  run_epoch({1, 2, 4});
  EXPECT_EQ(get_status().partitions().moving(), 1);
  EXPECT_EQ(get_status().health(), proto::HEALTH_DEGRADED);
  report_synchronized({4});
  run_epoch({1, 2, 4});
  EXPECT_EQ(get_row(), (PartitionRow{.replicas = {1, 2, 4}}));
}

TEST_F(ReconfigurationTest, RebalanceWaitsForSynchronizedTargetThatMissedWrite) {
  run_epoch({1, 2, 4});
  report_synchronized({1, 2});
  proto::HeartbeatRequest heartbeat = make_heartbeat(4);
  heartbeat.mutable_report()->add_synchronized(0);
  heartbeat.mutable_report()->add_incomplete(0);
  tracker.record_heartbeat(heartbeat);
  run_epoch({1, 2, 4});
  EXPECT_EQ(get_status().partitions().degraded(), 0);
  report_synchronized({4});
  run_epoch({1, 2, 4});
  EXPECT_EQ(get_row(), (PartitionRow{.replicas = {1, 2, 4}}));
}

TEST_F(ReconfigurationTest, RebalanceReplacesOneReplicaAtATimeOnDistinctHosts) {
  proto::RegisterServerRequest request = make_registration(7);
  request.set_host("host-3");
  ASSERT_TRUE(commit_registration(request));
  for (const ServerSet& target : {ServerSet{5, 2, 3}, ServerSet{5, 6, 3}, ServerSet{5, 6, 7}}) {
    advance_time(1s);
    run_epoch({7, 5, 6});
    ASSERT_TRUE(std::ranges::is_permutation(get_row().target, target));
    report_synchronized(target);
    run_epoch({7, 5, 6});
    ASSERT_FALSE(get_row().is_moving());
  }
}

TEST_F(ReconfigurationTest, RebalanceFirstReplacesTheReplicaThatIsDown) {
  advance_time(5s, {3});
  run_epoch({1, 4, 5});
  EXPECT_EQ(get_row().target, (ServerSet{1, 2, 4}));
}

TEST_F(ReconfigurationTest, DropsStepThatKeepsALeavingReplicaThatGoesDown) {
  run_epoch({4, 5, 6});
  ASSERT_EQ(get_row().target, (ServerSet{4, 2, 3}));
  advance_time(5s, {3});
  run_epoch({4, 5, 6});
  EXPECT_FALSE(get_row().is_moving());
  run_epoch({5, 6, 4});
  EXPECT_EQ(get_row().target, (ServerSet{1, 2, 5}));
}

TEST_F(ReconfigurationTest, IgnoresReportsOfEarlierEpochsAndIncarnations) {
  report_synchronized({1, 2, 4});
  run_epoch({1, 2, 4});
  run_epoch({1, 2, 4});
  EXPECT_TRUE(get_row().is_moving());
  report_synchronized({1, 2, 4});
  ASSERT_TRUE(commit_registration(make_registration(4)));
  run_epoch({1, 2, 4});
  EXPECT_TRUE(get_row().is_moving());
}

TEST_F(ReconfigurationTest, RebuildKeepsSurvivorsAndCommitsEarly) {
  replace_server(3);
  run_epoch({1, 4, 5});
  EXPECT_EQ(get_row().target, (ServerSet{1, 2, 4}));
  report_synchronized({1});
  run_epoch({1, 4, 5});
  EXPECT_TRUE(get_row().is_moving());
  report_synchronized({2});
  run_epoch({1, 4, 5});
  EXPECT_EQ(get_row(), (PartitionRow{.replicas = {1, 2, 4}}));

  advance_time(1s, {3});
  report_copy(4, CopyState::kIncomplete);
  run_epoch({1, 4, 5});
  EXPECT_FALSE(get_row().is_moving()) << "the rebalance must wait for the fill";
  report_copy(4, CopyState::kComplete);
  run_epoch({1, 4, 5});
  EXPECT_EQ(get_row().target, (ServerSet{1, 4, 5}));
}

TEST_F(ReconfigurationTest, RetargetsWhenTargetIsReplaced) {
  run_epoch({1, 2, 4});
  replace_server(4);
  run_epoch({1, 2, 5});
  EXPECT_TRUE(state.get_retained_copies().contains({4, 0}));
  advance_time(1s, {4});
  run_epoch({1, 2, 5});
  EXPECT_EQ(get_row(), (PartitionRow{{1, 2, 3}, {1, 2, 5}, state.get_map().epoch}));
}

TEST_F(ReconfigurationTest, DropsTargetThatBlocksQuorumButNotForOneRestart) {
  run_epoch({1, 2, 4});
  advance_time(5s, {4});
  run_epoch({1, 2, 4});
  EXPECT_TRUE(get_row().is_moving());
  advance_time(5s, {1, 4});
  run_epoch({1, 2, 4});
  EXPECT_EQ(get_row(), (PartitionRow{.replicas = {1, 2, 3}}));
}

TEST_F(ReconfigurationTest, DropsMoveWhenSecondMemberLosesItsDisk) {
  run_epoch({1, 2, 4});
  report_copy(4, CopyState::kFailed);
  run_epoch({1, 2, 4});
  EXPECT_TRUE(get_row().is_moving());
  report_copy(3, CopyState::kFailed);
  run_epoch({1, 2, 4});
  EXPECT_EQ(get_row(), (PartitionRow{.replicas = {1, 2, 3}}));
}

TEST_F(ReconfigurationTest, DropsMoveWhoseFailedTargetIsAwaited) {
  run_epoch({1, 2, 4});
  report_copy(4, CopyState::kFailed);
  report_unverified(2);
  run_epoch({1, 2, 4});
  EXPECT_EQ(get_row(), (PartitionRow{.replicas = {1, 2, 3}}));
}

TEST_F(ReconfigurationTest, DropsMoveWhoseTargetAwaitsFailedReplica) {
  run_epoch({1, 2, 4});
  report_copy(2, CopyState::kFailed);
  report_unverified(4);
  run_epoch({1, 2, 4});
  EXPECT_EQ(get_row(), (PartitionRow{.replicas = {1, 2, 3}}));
}

TEST_F(ReconfigurationTest, KeepsMoveWhoseTargetAwaitsFailedReplicaThatLeaves) {
  run_epoch({1, 2, 4});
  report_copy(3, CopyState::kFailed);
  report_unverified(4);
  run_epoch({1, 2, 4});
  EXPECT_TRUE(get_row().is_moving());
}

TEST_F(ReconfigurationTest, KeepsMoveWhileReplicaAwaitsFailedReplica) {
  run_epoch({1, 2, 4});
  report_copy(3, CopyState::kFailed);
  report_unverified(2);
  run_epoch({1, 2, 4});
  EXPECT_TRUE(get_row().is_moving());
}

TEST_F(ReconfigurationTest, RetainsCopyUntilReplicatedAndReusesServerOnlyAfterDeletion) {
  set_row({.replicas = {1, 2, 4}});
  advance_time(1s);
  report_copy(4, CopyState::kIncomplete);
  EXPECT_THAT(run_epoch({1, 2, 4}), IsEmpty());
  EXPECT_THAT(run_epoch({1, 3, 4}), IsEmpty());
  report_copy(4, CopyState::kComplete);
  EXPECT_THAT(run_epoch({1, 3, 4}), ElementsAre(ReplicaKey{3, 0}));
  EXPECT_FALSE(get_row().is_moving());
  commit_edit([](ChangeDraft& draft) { draft.erase_retained_copy({3, 0}); });
  run_epoch({1, 3, 4});
  EXPECT_TRUE(get_row().is_moving());
}

TEST_F(ReconfigurationTest, StalledPartitionChangesOnlyWhenLossIsAccepted) {
  replace_server(3);
  EXPECT_EQ(get_error_code(commit_loss()), ErrorCode::kFailedPrecondition);
  report_copy(2, CopyState::kFailed);
  run_epoch({1, 2, 4});
  EXPECT_FALSE(get_row().is_moving());
  EXPECT_EQ(get_status().health(), proto::HEALTH_UNAVAILABLE);
  EXPECT_EQ(get_status().stalled_partitions(0).reason(),
            "server 1 is complete, server 2 lost its copy with a disk, server 3 is down");

  EXPECT_EQ(get_error_code(commit_loss({2})), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(commit_loss()->emptied_partition_count(), 0);
  EXPECT_THAT(run_epoch({1, 4, 5}), IsEmpty());
  EXPECT_EQ(get_row(), (PartitionRow{.replicas = {1, 2}, .state = RowState::kSalvaging}));
  EXPECT_THAT(load_state(log_content)->get_abandoned_copies(), ElementsAre(ReplicaKey{3, 0}));
  EXPECT_TRUE(load_state(log_content)->get_salvages().at(0).needs_fence());
}

TEST_F(ReconfigurationTest, AcceptedLossOfAllCopiesRestartsOnLiveServer) {
  advance_time(5s, {1, 2, 3});
  EXPECT_EQ(commit_loss()->emptied_partition_count(), 1);
  EXPECT_EQ(get_row(), (PartitionRow{.replicas = {4}, .state = RowState::kSalvaging}));
}

TEST_F(ReconfigurationTest, LossIsNotAcceptedWhileAServerRegisters) {
  advance_time(5s, {1, 2, 3});
  tracker.record_registration_attempt(1);
  ASSERT_EQ(get_error_code(commit_loss()), ErrorCode::kConflict);
  EXPECT_EQ(get_row(), (PartitionRow{.replicas = {1, 2, 3}}));
  advance_time(30s, {1, 2, 3});
  EXPECT_TRUE(commit_loss()) << "the registration attempt has expired";
}

TEST_F(ReconfigurationTest, SingleReplicaGetsSecondOnLiveServerWithoutPlan) {
  set_row({.replicas = {1}});
  advance_time(5s, {2, 3, 4, 5, 6});
  run_epoch({1});
  EXPECT_FALSE(get_row().is_moving());
  advance_time(1s, {2, 3, 5, 6});
  run_epoch({1});
  EXPECT_EQ(get_row().target, (ServerSet{1, 4}));
  report_synchronized({1});
  run_epoch({1});
  EXPECT_TRUE(get_row().is_moving());
  report_synchronized({4});
  run_epoch({1});
  run_epoch({1});
  EXPECT_EQ(get_row(), (PartitionRow{.replicas = {1, 4}}));
}

TEST_F(ReconfigurationTest, SingleReplicaGetsNoSecondOnServerWithoutRoom) {
  set_row({.replicas = {1}});
  advance_time(5s, {2, 3, 5, 6});
  for (const ServerId server_id : {1, 4}) {
    proto::HeartbeatRequest heartbeat = make_heartbeat(server_id);
    heartbeat.mutable_disks(0)->set_used_bytes(kDiskBytes / 2);
    tracker.record_heartbeat(heartbeat);
  }
  run_epoch({1});
  EXPECT_FALSE(get_row().is_moving());
}

TEST_F(ReconfigurationTest, StopStallsPartitionWithIncompleteCopy) {
  EXPECT_EQ(count_stalling_partitions(state.get_map(), tracker, {1}), 0);
  report_copy(2, CopyState::kIncomplete);
  EXPECT_EQ(count_stalling_partitions(state.get_map(), tracker, {1}), 1);
  EXPECT_EQ(count_stalling_partitions(state.get_map(), tracker, {2, 5}), 0);
}

class LargeRebuildTest : public ReconfigurationTest {
 protected:
  /// Spreads `max_edit_count` + 10 rows over `group_count` disjoint pairs of survivors, each with
  /// its own new server. Requires that the rebuild begins in two epochs.
  void check_split(std::size_t max_edit_count, ServerId group_count) {
    const auto partition_count = static_cast<std::uint32_t>(max_edit_count + 10);
    state = load_state(encode_change(build_initial_snapshot(partition_count))).value();
    add_servers(3 + (3 * group_count));
    std::optional<Duration> delay;
    const auto run_large_epoch = [&](bool includes_lost_server) {
      assignment.clear();
      for (PartitionId partition_id = 0; partition_id < partition_count; ++partition_id) {
        const auto get_id = [&](int index) {
          return static_cast<ServerId>(2 + (3 * (partition_id % group_count)) + index);
        };
        assignment.push_back(
            {get_id(0), get_id(1), includes_lost_server ? ServerId{1} : get_id(2)});
      }
      return commit_edit([&](ChangeDraft& draft) {
        Reconfiguration reconfiguration(draft, tracker, assignment);
        reconfiguration.assign_empty_rows();
        reconfiguration.advance_moves(true);
        delay = reconfiguration.get_continuation_delay(std::chrono::seconds(1));
        return reconfiguration.is_truncated();
      });
    };
    const auto count_moves = [&] {
      return std::ranges::count_if(state.get_map().rows, &PartitionRow::is_moving);
    };
    run_large_epoch(true);
    add_volume();
    replace_server(1);
    EXPECT_TRUE(run_large_epoch(false));
    EXPECT_EQ(count_moves(), max_edit_count);
    EXPECT_EQ(delay, std::chrono::milliseconds(100 * max_edit_count / 4096));
    EXPECT_FALSE(run_large_epoch(false));
    EXPECT_EQ(count_moves(), partition_count);
    EXPECT_EQ(delay, std::nullopt);
  }
};

TEST_F(ReconfigurationTest, LargeClusterBeginsOneRebalancePerTwoServersInAnEpoch) {
  constexpr std::uint32_t kPartitionCount = 300;
  constexpr ServerId kServerCount = 140;
  state = load_state(encode_change(build_initial_snapshot(kPartitionCount))).value();
  add_servers(kServerCount);
  const auto run_large_epoch = [&] {
    commit_edit([&](ChangeDraft& draft) {
      Reconfiguration reconfiguration(draft, tracker, assignment);
      reconfiguration.assign_empty_rows();
      reconfiguration.advance_moves(true);
      return reconfiguration.is_truncated();
    });
    return std::ranges::count_if(state.get_map().rows, &PartitionRow::is_moving);
  };
  assignment.assign(kPartitionCount, {1, 2, 3});
  run_large_epoch();
  add_volume();
  for (ServerId server_id = 1; server_id <= 3; ++server_id) {
    report_copy(server_id, CopyState::kComplete);
  }
  for (PartitionId partition_id = 0; partition_id < kPartitionCount; ++partition_id) {
    assignment[partition_id] = {1, 2, static_cast<ServerId>(4 + (partition_id % 100))};
  }
  EXPECT_EQ(run_large_epoch(), kServerCount / 2);
  EXPECT_EQ(run_large_epoch(), kServerCount);
}

TEST_F(LargeRebuildTest, IsSplitOverEpochs) { check_split(Reconfiguration::kMaxMoveEdits, 5); }

TEST_F(LargeRebuildTest, EditsABoundedNumberOfEachServersRowsPerEpoch) {
  check_split(Reconfiguration::kMaxMoveEditsPerServer, 1);
}

TEST_F(ReconfigurationTest, DropsRebalanceWithUnfilledTargetWhileAStayingReplicaIsAbsent) {
  run_epoch({1, 2, 4});
  advance_time(60s, {1});
  run_epoch({1, 2, 4});
  EXPECT_TRUE(get_row().is_moving()) << "no request waits";
  has_waiting_request = true;
  run_epoch({1, 2, 4});
  EXPECT_EQ(get_row(), (PartitionRow{.replicas = {1, 2, 3}}));
  run_epoch({1, 2, 5});
  EXPECT_FALSE(get_row().is_moving()) << "the move must not begin again";

  advance_time(1s);
  run_epoch({1, 2, 5});
  ASSERT_TRUE(get_row().is_moving());
  report_copy(2, CopyState::kFailed);
  run_epoch({1, 2, 5});
  EXPECT_FALSE(get_row().is_moving());
}

TEST_F(ReconfigurationTest, KeepsCopyOfDroppedTargetUntilTheReplicasReportAgain) {
  has_waiting_request = true;
  run_epoch({1, 2, 4});
  advance_time(5s, {1});
  run_epoch({1, 2, 4});
  ASSERT_FALSE(get_row().is_moving());
  // Servers 2 and 3 may have died before the drop, and server 1 lacks their last writes.
  advance_time(500ms, {2, 3});
  report_copy(1, CopyState::kIncomplete);
  EXPECT_THAT(run_epoch({1, 2, 4}), IsEmpty());
  advance_time(500ms);
  EXPECT_THAT(run_epoch({1, 2, 4}), ElementsAre(ReplicaKey{4, 0}));
}

TEST_F(ReconfigurationTest, KeepsRebalanceWithFilledTargetWhileAStayingReplicaIsDown) {
  run_epoch({1, 2, 4});
  advance_time(5s, {1});
  has_waiting_request = true;
  report_synchronized({4});
  run_epoch({1, 2, 4});
  EXPECT_TRUE(get_row().is_moving());
}

TEST_F(ReconfigurationTest, EditLimitGrowsWithThePartitionCount) {
  constexpr std::uint32_t kPartitionCount = 2 * kDefaultPartitionCount;
  state = load_state(encode_change(build_initial_snapshot(kPartitionCount))).value();
  add_servers(4);
  const auto run_large_epoch = [&](const ServerSet& planned_servers) {
    assignment.assign(kPartitionCount, planned_servers);
    commit_edit([&](ChangeDraft& draft) {
      Reconfiguration reconfiguration(draft, tracker, assignment);
      reconfiguration.assign_empty_rows();
      reconfiguration.advance_moves(true);
    });
  };
  run_large_epoch({1, 2, 3});
  add_volume();
  replace_server(3);
  run_large_epoch({1, 2, 4});
  EXPECT_EQ(std::ranges::count_if(state.get_map().rows, &PartitionRow::is_moving),
            2 * Reconfiguration::kMaxMoveEditsPerServer);
}

}  // namespace
}  // namespace kobalt
