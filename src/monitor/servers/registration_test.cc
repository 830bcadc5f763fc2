#include "monitor/servers/registration.h"

#include "monitor/monitor_fixture.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

class RegistrationTest : public MonitorFixture {
 protected:
  void SetUp() override { add_servers(4); }

  void report_position(LogPosition position) {
    proto::HeartbeatRequest heartbeat = make_heartbeat(1);
    heartbeat.mutable_disks(0)->set_log_position(position);
    tracker.record_heartbeat(heartbeat);
  }

  proto::RegisterServerRequest make_restart(LogPosition checked_position) {
    proto::RegisterServerRequest request = make_registration(1);
    request.mutable_disks(0)->set_log_position(checked_position);
    *request.mutable_checked_disks() = request.disks();
    return request;
  }

  [[nodiscard]] bool may_hold_last_copy() const {
    return !tracker.are_other_replicas_at_least(1, 0, CopyState::kComplete);
  }

  [[nodiscard]] LogPosition get_saved_position() const {
    return load_state(log_content)->get_servers().at(1).disks(0).log_position();
  }
};

TEST_F(RegistrationTest, RefusesSkippedIncarnationAndInvalidId) {
  proto::RegisterServerRequest request = make_registration(1);
  request.set_incarnation(3);
  EXPECT_EQ(get_error_code(commit_registration(request)), ErrorCode::kConflict);
  request.set_server_id(65537);
  EXPECT_EQ(get_error_code(commit_registration(request)), ErrorCode::kInvalidArgument);
}

TEST_F(RegistrationTest, RestartAfterCompletedTakeoverDoesNotDelayTheNextTakeover) {
  const auto try_start_machine = [&](const std::string& address) {
    proto::GetRegistrationRequest request;
    request.set_server_id(1);
    request.set_address(address);
    const auto registration =
        commit_edit([&](ChangeDraft& draft) { return get_registration(draft, tracker, request); });
    return !registration->is_other_machine_live();
  };
  advance_time(20s, {1});
  ASSERT_TRUE(try_start_machine("second:7400"));
  proto::RegisterServerRequest takeover = make_restart(1);
  takeover.set_address("second:7400");
  ASSERT_TRUE(commit_registration(takeover));

  ASSERT_TRUE(try_start_machine("second:7400"));
  advance_time(20s, {1});
  EXPECT_TRUE(try_start_machine("third:7400"));

  // A restart during a takeover does delay the next one.
  ASSERT_TRUE(try_start_machine("second:7400"));
  EXPECT_FALSE(try_start_machine("third:7400"));
}

TEST_F(RegistrationTest, LateReportOfClosedDisksAllowsNoTakeoverOfAResumedServer) {
  commit_edit([](ChangeDraft& draft) { draft.raise_version(kCurrentVersion); });
  const auto may_other_machine_write = [&] {
    proto::GetRegistrationRequest request;
    request.set_server_id(1);
    request.set_address("second:7400");
    return commit_edit(
               [&](ChangeDraft& draft) { return get_registration(draft, tracker, request); })
        ->may_other_machine_write();
  };
  tracker.record_release(1, 1);
  ASSERT_FALSE(may_other_machine_write());
  proto::StopServerRequest retraction;
  retraction.set_server_id(1);
  retraction.set_incarnation(1);
  retraction.set_is_retraction(true);
  ASSERT_TRUE(
      commit_edit([&](ChangeDraft& draft) { return stop_server(draft, tracker, retraction); }));
  tracker.record_release(1, 1);
  EXPECT_TRUE(may_other_machine_write());
}

TEST_F(RegistrationTest, RefusesDiskBehindHighestHeartbeat) {
  report_position(9);
  report_position(8);
  EXPECT_EQ(get_error_code(commit_registration(make_restart(8))), ErrorCode::kConflict);
  EXPECT_EQ(get_saved_position(), 9);
  EXPECT_TRUE(commit_registration(make_restart(9)));
}

TEST_F(RegistrationTest, CleanStopCountsForOneRegistrationAndItsRepetition) {
  proto::StopServerRequest stop;
  stop.set_server_id(1);
  stop.set_incarnation(1);
  const auto run_stop = [&](ChangeDraft& draft) { return stop_server(draft, tracker, stop); };
  ASSERT_TRUE(commit_edit(run_stop));

  const proto::RegisterServerRequest request = make_restart(1);
  EXPECT_TRUE(commit_registration(request)->was_stopped_cleanly());
  const Epoch epoch = state.get_map().epoch;
  EXPECT_TRUE(commit_registration(request)->was_stopped_cleanly());
  EXPECT_EQ(state.get_map().epoch, epoch);

  EXPECT_EQ(get_error_code(commit_edit(run_stop)), ErrorCode::kConflict);
  EXPECT_FALSE(commit_registration(make_restart(2))->was_stopped_cleanly());
}

TEST_F(RegistrationTest, SecondProcessCannotTakeIdOfLiveServer) {
  proto::RegisterServerRequest request = make_registration(1);
  request.set_address("other:7400");
  EXPECT_EQ(get_error_code(commit_registration(request)), ErrorCode::kConflict);
  advance_time(options.failure_timeout, {1});
  EXPECT_TRUE(commit_registration(request));
}

TEST_F(RegistrationTest, OtherAddressWithoutRegisteredDiskCannotTakeIdOfDownServer) {
  proto::RegisterServerRequest request = make_registration(1);
  request.mutable_disks(0)->set_disk_id(99);
  request.set_address("other:7400");
  advance_time(options.failure_timeout, {1});
  EXPECT_EQ(get_error_code(commit_registration(request)), ErrorCode::kFailedPrecondition);
  request.set_address(make_registration(1).address());
  EXPECT_TRUE(commit_registration(request));
}

TEST_F(RegistrationTest, CopyOfDisksOnAnotherMachineCannotTakeIdOfLiveServer) {
  proto::RegisterServerRequest request = make_restart(1);
  request.set_machine_id("original");
  ASSERT_TRUE(commit_registration(request));
  request = make_restart(2);
  request.set_machine_id("clone");
  EXPECT_EQ(get_error_code(commit_registration(request)), ErrorCode::kConflict);
  advance_time(options.failure_timeout, {1});
  EXPECT_TRUE(commit_registration(request));
}

TEST_F(RegistrationTest, OnlyReinstatementLowersPosition) {
  report_position(9);
  ASSERT_TRUE(commit_registration(make_registration(1)));
  EXPECT_EQ(get_saved_position(), 9);
  proto::RegisterServerRequest request = make_registration(1);
  request.add_reinstated_disk_ids(1);
  ASSERT_TRUE(commit_registration(request));
  EXPECT_EQ(get_saved_position(), 0);
}

TEST_F(RegistrationTest, CopyMayBeLastUnlessAllOthersAreComplete) {
  set_row({.replicas = {1, 2, 3}});
  advance_time(options.failure_timeout);
  EXPECT_FALSE(may_hold_last_copy());
  tracker.record_rollback_check(2);
  EXPECT_TRUE(may_hold_last_copy());
  report_copy(2, CopyState::kIncomplete);
  EXPECT_TRUE(may_hold_last_copy());
  report_copy(2, CopyState::kFailed);
  EXPECT_TRUE(may_hold_last_copy());
  advance_time(options.failure_timeout, {3});
  EXPECT_TRUE(may_hold_last_copy());
}

TEST_F(RegistrationTest, OneHeartbeatOfDownServerDoesNotProveAnotherCopy) {
  set_row({.replicas = {1, 2, 3}});
  advance_time(options.failure_timeout, {2});
  report_copy(2, CopyState::kComplete);
  EXPECT_TRUE(may_hold_last_copy());
  advance_time(options.failure_timeout);
  EXPECT_FALSE(may_hold_last_copy());
}

TEST_F(RegistrationTest, WeightFollowsUsableDisks) {
  proto::RegisterServerRequest request = make_registration(1);
  request.add_disks()->set_capacity_bytes(kDiskBytes);
  ASSERT_TRUE(commit_registration(request));
  EXPECT_EQ(state.get_map().servers.at(1).weight, 200);
  ASSERT_TRUE(commit_registration(make_registration(1)));
  EXPECT_EQ(state.get_map().servers.at(1).weight, 100);
}

TEST_F(RegistrationTest, DeletionNeedsLeaveEpochAndIsSavedWithPosition) {
  add_volume();
  set_row({.replicas = {1, 2, 3}});
  set_row({.replicas = {4, 2, 3}});
  const auto confirm_deletion = [&](Epoch leave_epoch) {
    proto::HeartbeatRequest heartbeat = make_heartbeat(1);
    heartbeat.mutable_disks(0)->set_log_position(5);
    heartbeat.add_deleted_copies()->set_leave_epoch(leave_epoch);
    tracker.record_heartbeat(heartbeat);
    commit_edit([&](ChangeDraft& draft) { save_deletions(draft, tracker, 1); });
  };
  confirm_deletion(state.get_map().epoch - 1);
  EXPECT_EQ(load_state(log_content)->get_retained_copies().size(), 1);
  confirm_deletion(state.get_map().epoch);
  EXPECT_TRUE(state.get_retained_copies().empty());
  EXPECT_EQ(get_saved_position(), 5);
}

}  // namespace
}  // namespace kobalt
