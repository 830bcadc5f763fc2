#include "monitor/servers/server_tracker.h"

#include "monitor/monitor_fixture.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

class ServerTrackerTest : public MonitorFixture {
 protected:
  void SetUp() override {
    add_servers(3);
    set_row({.replicas = {1, 2, 3}});
  }
};

TEST_F(ServerTrackerTest, MonitorPauseIsNotHeldAgainstServers) {
  tracker.advance_time(now += 1h);
  EXPECT_TRUE(tracker.is_up(1));
  advance_time(options.failure_timeout, {1});
  EXPECT_EQ(tracker.get_view(1).liveness, Liveness::kDown);
  EXPECT_LT(tracker.get_silence(1), options.rebuild_delay);
}

TEST_F(ServerTrackerTest, NewLeaderAssumesNothing) {
  advance_time(1s);
  const ServerTracker successor(state, options, now);
  EXPECT_EQ(successor.get_view(1).liveness, Liveness::kUnknown);
  EXPECT_FALSE(successor.has_heard_majority());
  EXPECT_FALSE(successor.is_fully_replicated(0));
}

TEST_F(ServerTrackerTest, IgnoresReorderedReport) {
  const proto::HeartbeatRequest delayed = make_heartbeat(1);
  report_copy(1, CopyState::kFailed);
  tracker.record_heartbeat(delayed);
  EXPECT_EQ(tracker.get_copy_state(1, 0), CopyState::kFailed);
}

TEST_F(ServerTrackerTest, ReportThatPredatesMembershipProvesNoCompleteCopy) {
  ASSERT_TRUE(commit_registration(make_registration(4)));
  advance_time(1s);
  set_row({.replicas = {1, 2, 3}, .target = {1, 2, 4}, .begin_epoch = state.get_map().epoch + 1});
  EXPECT_EQ(tracker.get_copy_state(4, 0), CopyState::kIncomplete);
  set_row({.replicas = {1, 2, 4}});
  EXPECT_FALSE(tracker.is_fully_replicated(0));
}

TEST_F(ServerTrackerTest, PartitionStaysFullyReplicatedThroughMove) {
  ASSERT_TRUE(commit_registration(make_registration(4)));
  advance_time(1s);
  set_row({.replicas = {1, 2, 3}, .target = {1, 2, 4}, .begin_epoch = state.get_map().epoch + 1});
  EXPECT_TRUE(tracker.is_fully_replicated(0));
  advance_time(1s);
  set_row({.replicas = {1, 2, 4}});
  EXPECT_TRUE(tracker.is_fully_replicated(0));
}

TEST_F(ServerTrackerTest, FirstReportAfterOutageProvesNoCompleteCopy) {
  advance_time(options.failure_timeout, {1});
  proto::HeartbeatRequest heartbeat = make_heartbeat(1);
  tracker.record_heartbeat(heartbeat);
  tracker.record_heartbeat(heartbeat);
  EXPECT_EQ(tracker.get_copy_state(1, 0), CopyState::kIncomplete);
  report_copy(1, CopyState::kComplete);
  EXPECT_TRUE(tracker.is_fully_replicated(0));
}

TEST_F(ServerTrackerTest, NewRoundWaitsForRunningRound) {
  tracker.request_check(5);
  advance_time(1s);
  tracker.request_check(6);
  tracker.request_check(7);
  advance_time(1s);
  EXPECT_EQ(tracker.get_view(1).check_round, 5);
  proto::HeartbeatRequest heartbeat = make_heartbeat(1);
  heartbeat.set_completed_check_round(5);
  tracker.record_heartbeat(heartbeat);
  EXPECT_EQ(tracker.get_view(1).check_round, 7);
}

}  // namespace
}  // namespace kobalt
