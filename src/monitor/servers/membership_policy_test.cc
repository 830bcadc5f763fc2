#include "monitor/servers/membership_policy.h"

#include <gmock/gmock.h>

#include "monitor/monitor_fixture.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class MembershipPolicyTest : public MonitorFixture {
 protected:
  /// Returns the servers without weight after `duration`.
  std::vector<ServerId> run_policy(Duration duration, const ServerIdSet& silent_servers = {}) {
    advance_time(duration, silent_servers);
    commit_edit([&](ChangeDraft& draft) { policy.update_members(draft); });
    std::vector<ServerId> server_ids;
    for (const auto& [server_id, entry] : state.get_map().servers) {
      if (entry.weight == 0) {
        server_ids.push_back(server_id);
      }
    }
    return server_ids;
  }

  Result<proto::Empty> commit_membership(ServerId server_id, proto::Membership membership) {
    proto::SetMembershipRequest request;
    request.set_server_id(server_id);
    request.set_membership(membership);
    request.set_known_sequence(state.get_sequence());
    return commit_edit([&](ChangeDraft& draft) { return policy.set_membership(draft, request); });
  }

  void commit_maintenance(ServerId server_id, bool is_in_maintenance) {
    proto::SetMaintenanceRequest request;
    request.add_server_ids(server_id);
    request.set_is_in_maintenance(is_in_maintenance);
    request.set_known_sequence(state.get_sequence());
    ASSERT_TRUE(commit_edit([&](ChangeDraft& draft) { return set_maintenance(draft, request); }));
  }

  /// Removes server 1 while it is a replica.
  void remove_replica() {
    add_servers(4);
    set_row({.replicas = {1, 2, 3}});
    ASSERT_TRUE(commit_membership(1, proto::MEMBERSHIP_REMOVING));
  }

  [[nodiscard]] bool is_replaced(ServerId server_id) const {
    return state.get_servers().at(server_id).is_replaced();
  }

  MembershipPolicy policy{tracker, options};
};

TEST_F(MembershipPolicyTest, ReplacesAfterDelayAndDelaysRejoinOfFlappingServer) {
  add_servers(6);
  EXPECT_THAT(run_policy(9s, {1, 2}), IsEmpty());
  EXPECT_THAT(run_policy(1s, {1, 2}), ElementsAre(1, 2));
  EXPECT_THAT(run_policy(1s), IsEmpty());
  EXPECT_THAT(run_policy(10s, {1}), ElementsAre(1));
  EXPECT_THAT(run_policy(9s), ElementsAre(1));
  EXPECT_THAT(run_policy(2s), IsEmpty());
}

TEST_F(MembershipPolicyTest, MassFailureStartsNoRebuildUnlessOperatorRemovesServer) {
  add_servers(9);
  set_row({.replicas = {1, 4, 5}});
  EXPECT_THAT(run_policy(60s, {1, 2, 3}), IsEmpty());
  EXPECT_THAT(policy.get_refusal_reason(), HasSubstr("3 of 9 servers"));
  ASSERT_TRUE(commit_membership(1, proto::MEMBERSHIP_REMOVING));
  run_policy(1s, {1, 2, 3});
  EXPECT_TRUE(state.get_servers().at(1).is_replaced());
}

TEST_F(MembershipPolicyTest, MassFailureIsRecognizedBeforeEveryServerHasTimedOut) {
  options.rebuild_delay = options.failure_timeout;
  add_servers(12);
  advance_time(500ms, {1, 2});
  EXPECT_THAT(run_policy(options.failure_timeout - 500ms, {1, 2, 3, 4}), IsEmpty());
  EXPECT_THAT(policy.get_refusal_reason(), HasSubstr("4 of 12 servers"));
}

TEST_F(MembershipPolicyTest, RebuildDelayRestartsWhenMassFailureEnds) {
  add_servers(12);
  EXPECT_THAT(run_policy(options.failure_timeout, {1, 2, 3, 4}), IsEmpty());
  EXPECT_THAT(run_policy(60s, {1, 2, 3, 4}), IsEmpty());
  EXPECT_THAT(policy.get_refusal_reason(), HasSubstr("4 of 12 servers"));
  EXPECT_THAT(run_policy(100ms, {3, 4}), IsEmpty());
  EXPECT_THAT(policy.get_refusal_reason(), IsEmpty());
  EXPECT_THAT(run_policy(9s, {3, 4}), IsEmpty());
  EXPECT_THAT(run_policy(1s, {4}), ElementsAre(4));
}

TEST_F(MembershipPolicyTest, RepeatedMassFailuresDoNotKeepDeadServerInTheMap) {
  add_servers(12);
  for (int round = 0; round < 4; ++round) {
    run_policy(options.failure_timeout, {1, 2, 3});
    run_policy(1s, {1});
    run_policy(5s, {1});
  }
  EXPECT_TRUE(state.get_servers().at(1).is_replaced());
}

TEST_F(MembershipPolicyTest, DrainedServersDoNotCountAsMassFailure) {
  add_servers(6);
  ASSERT_TRUE(commit_membership(1, proto::MEMBERSHIP_DRAINING));
  ASSERT_TRUE(commit_membership(2, proto::MEMBERSHIP_DRAINING));
  EXPECT_THAT(run_policy(10s, {1, 2, 3}), ElementsAre(1, 2, 3));
}

TEST_F(MembershipPolicyTest, RebuildsWholeRack) {
  for (ServerId server_id = 1; server_id <= 12; ++server_id) {
    proto::RegisterServerRequest request = make_registration(server_id);
    request.set_rack(fmt::format("rack-{}", server_id % 4));
    ASSERT_TRUE(commit_registration(request));
  }
  EXPECT_THAT(run_policy(10s, {1, 5, 9}), ElementsAre(1, 5, 9));
}

TEST_F(MembershipPolicyTest, RebuildWaitsForSpace) {
  add_servers(4);
  set_row({.replicas = {1, 2, 3}});
  for (const ServerId server_id : get_row().replicas) {
    proto::HeartbeatRequest heartbeat = make_heartbeat(server_id);
    heartbeat.mutable_disks(0)->set_used_bytes(90 * kMiB);
    tracker.record_heartbeat(heartbeat);
  }
  EXPECT_THAT(run_policy(10s, {1}), IsEmpty());
  EXPECT_THAT(policy.get_refusal_reason(), HasSubstr("85%"));
  ASSERT_TRUE(commit_registration(make_registration(5)));
  EXPECT_THAT(run_policy(1s, {1}), ElementsAre(1));
}

TEST_F(MembershipPolicyTest, MaintenancePreventsReplacement) {
  add_servers(4);
  proto::SetMaintenanceRequest request;
  request.add_server_ids(1);
  request.set_is_in_maintenance(true);
  ASSERT_TRUE(commit_edit([&](ChangeDraft& draft) { return set_maintenance(draft, request); }));
  EXPECT_THAT(run_policy(60s, {1}), IsEmpty());
}

TEST_F(MembershipPolicyTest, RebuildDelayRestartsWhenMaintenanceEnds) {
  add_servers(4);
  commit_maintenance(1, true);
  EXPECT_THAT(run_policy(60s, {1}), IsEmpty());
  commit_maintenance(1, false);
  EXPECT_THAT(run_policy(9s, {1}), IsEmpty());
  EXPECT_THAT(run_policy(1s, {1}), ElementsAre(1));
}

TEST_F(MembershipPolicyTest, ServerThatRestartsDuringRemovalGetsRebuildDelay) {
  remove_replica();
  run_policy(1s);
  run_policy(9s, {1});
  EXPECT_FALSE(is_replaced(1));
  run_policy(1s, {1});
  EXPECT_TRUE(is_replaced(1));
}

TEST_F(MembershipPolicyTest, MaintenanceAppliesDuringRemoval) {
  remove_replica();
  commit_maintenance(1, true);
  run_policy(60s, {1});
  EXPECT_FALSE(is_replaced(1));
  ASSERT_TRUE(commit_membership(1, proto::MEMBERSHIP_REMOVING));
  EXPECT_TRUE(is_replaced(1));
}

TEST_F(MembershipPolicyTest, RemovedServerStaysInMapDuringSalvage) {
  remove_replica();
  set_row({.replicas = {4, 2, 3}});
  commit_edit([&](ChangeDraft& draft) { policy.update_members(draft, /*is_salvaging=*/true); });
  EXPECT_TRUE(state.get_map().servers.contains(1));
  run_policy(1s);
  EXPECT_FALSE(state.get_map().servers.contains(1));
}

TEST_F(MembershipPolicyTest, ServerThatDiedJustBeforeRemovalIsReplacedOnceDown) {
  remove_replica();
  run_policy(options.failure_timeout, {1});
  EXPECT_TRUE(is_replaced(1));
}

TEST_F(MembershipPolicyTest, DrainIsRefusedIfSmallHostCannotHoldItsCopy) {
  add_servers(3);
  proto::RegisterServerRequest request = make_registration(4);
  request.mutable_disks(0)->set_capacity_bytes(kDiskBytes / 4);
  ASSERT_TRUE(commit_registration(request));
  set_row({.replicas = {1, 2, 3}});
  const auto report_usage = [&](std::uint64_t used_bytes) {
    for (const ServerId server_id : get_row().replicas) {
      proto::HeartbeatRequest heartbeat = make_heartbeat(server_id);
      heartbeat.mutable_disks(0)->set_used_bytes(used_bytes);
      tracker.record_heartbeat(heartbeat);
    }
  };
  report_usage(40 * kMiB);
  EXPECT_EQ(get_error_code(commit_membership(1, proto::MEMBERSHIP_DRAINING)),
            ErrorCode::kFailedPrecondition);
  report_usage(20 * kMiB);
  EXPECT_TRUE(commit_membership(1, proto::MEMBERSHIP_DRAINING));
}

TEST_F(MembershipPolicyTest, DrainKeepsThreeHostsAndCanBeCancelled) {
  add_servers(4);
  EXPECT_TRUE(commit_membership(1, proto::MEMBERSHIP_DRAINING));
  EXPECT_EQ(get_error_code(commit_membership(2, proto::MEMBERSHIP_DRAINING)),
            ErrorCode::kFailedPrecondition);
  EXPECT_EQ(get_error_code(commit_membership(9, proto::MEMBERSHIP_DRAINING)), ErrorCode::kNotFound);
  EXPECT_THAT(run_policy(1s), ElementsAre(1));
  EXPECT_TRUE(commit_membership(1, proto::MEMBERSHIP_ACTIVE));
  EXPECT_THAT(run_policy(1s), IsEmpty());
}

TEST_F(MembershipPolicyTest, RemovedServerLeavesWhenEmptyAndCannotReturn) {
  add_servers(4);
  add_volume();
  set_row({.replicas = {1, 2, 3}});
  ASSERT_TRUE(commit_membership(1, proto::MEMBERSHIP_REMOVING));
  EXPECT_THAT(run_policy(1s), ElementsAre(1));
  set_row({.replicas = {4, 2, 3}});
  EXPECT_FALSE(policy.is_settled(state));
  run_policy(1s);
  EXPECT_TRUE(policy.is_settled(state));
  EXPECT_FALSE(state.get_map().servers.contains(1));
  EXPECT_THAT(state.get_retained_copies(), IsEmpty());
  EXPECT_EQ(get_error_code(commit_registration(make_registration(1))),
            ErrorCode::kPermissionDenied);
}

TEST_F(MembershipPolicyTest, NewLeaderContinuesTheRebuildDelay) {
  add_servers(6);
  const auto change_leader = [&] {
    commit_edit([&](ChangeDraft& draft) {
      for (const auto& [server_id, entry] : state.get_map().servers) {
        save_outage_times(draft, tracker, server_id);
      }
    });
    std::destroy_at(&tracker);
    std::construct_at(&tracker, state, options, now);
  };
  EXPECT_THAT(run_policy(8s, {1, 2}), IsEmpty());
  change_leader();
  EXPECT_THAT(run_policy(2s, {1, 2}), IsEmpty()) << "this leader has not seen them down";
  change_leader();
  EXPECT_THAT(run_policy(1s, {1}), IsEmpty());
  EXPECT_THAT(run_policy(4s, {1, 2}), ElementsAre(1));
}

TEST_F(MembershipPolicyTest, RestartThatOutlastsTheDelayStartsNoRebuild) {
  add_servers(6);
  advance_time(1s, {1, 2});
  tracker.record_start(1);
  EXPECT_THAT(run_policy(15s, {1, 2}), ElementsAre(2));
  tracker.record_start(1);
  EXPECT_THAT(run_policy(4s, {1, 2}), ElementsAre(1, 2));
}

TEST_F(MembershipPolicyTest, ServerInCrashLoopIsReplaced) {
  add_servers(6);
  for (int count = 0; count < 4 && !is_replaced(1); ++count) {
    advance_time(1s);
    tracker.record_start(1);
    run_policy(15s, {1});
  }
  EXPECT_TRUE(is_replaced(1));
}

}  // namespace
}  // namespace kobalt
