#include "monitor/status/status_report.h"

#include <gmock/gmock.h>

#include "monitor/monitor_fixture.h"
#include "monitor/status/loss_advice.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

/// The planner has found no better row than the present one.
class StatusReportTest : public MonitorFixture {
 protected:
  void SetUp() override {
    add_servers(4);
    set_row({.replicas = {1, 2, 3}});
    ASSERT_EQ(build_status().health(), proto::HEALTH_OK);
  }

  proto::ClusterStatus build_status() {
    advance_time(1s);
    const Assignment assignment{get_row().replicas};
    return build_cluster_status({state, tracker, &assignment, policy, 0});
  }

  void expect_problem(const std::string& kind, const std::string& text) {
    const proto::ClusterStatus status = build_status();
    EXPECT_EQ(status.health(), proto::HEALTH_DEGRADED);
    EXPECT_FALSE(status.is_fully_replicated());
    EXPECT_THAT(status.problems(), Contains(HasSubstr(text)));
    EXPECT_THAT(status.findings(), Contains(testing::Property(&proto::Finding::kind, kind)));
  }

  proto::ClusterStatus build_status_after_outage(const ServerIdSet& down_ids) {
    advance_time(5s, down_ids);
    commit_edit([&](ChangeDraft& draft) { policy.update_members(draft); });
    return build_cluster_status({state, tracker, nullptr, policy, 0});
  }

  MembershipPolicy policy{tracker, options};
};

TEST_F(StatusReportTest, UnfinishedDrainIsDegraded) {
  commit_edit(
      [](ChangeDraft& draft) { draft.edit_record(1).set_membership(proto::MEMBERSHIP_DRAINING); });
  expect_problem("server_draining", "server 1 is draining");
  set_row({.replicas = {4, 2, 3}});
  EXPECT_EQ(build_status().health(), proto::HEALTH_OK);
}

TEST_F(StatusReportTest, DiskBalancingIsListedAsProblem) {
  proto::HeartbeatRequest heartbeat = make_heartbeat(1);
  heartbeat.mutable_disk_heartbeat()->set_is_balancing(true);
  tracker.record_heartbeat(heartbeat);
  expect_problem("disks_moving", "1 servers are balancing");
}

TEST_F(StatusReportTest, TwoCopiesOnOneHostAreDegraded) {
  proto::RegisterServerRequest request = make_registration(3);
  request.set_host("host-1");
  ASSERT_TRUE(commit_registration(request));
  expect_problem("shared_host", "two copies on one host");
}

TEST_F(StatusReportTest, AnnouncesNoRebuildThatTheSpaceGuardRefuses) {
  EXPECT_THAT(build_status_after_outage({1}).problems(), Contains(HasSubstr("rebuild starts in")));
  advance_time(1s);
  EXPECT_THAT(build_status_after_outage({1, 2}).problems(),
              Not(Contains(HasSubstr("rebuild starts in"))));
}

TEST_F(StatusReportTest, AnnouncesNoRebuildWhileASiteIsDown) {
  for (ServerId server_id = 1; server_id <= 6; ++server_id) {
    proto::RegisterServerRequest request = make_registration(server_id);
    request.set_site(fmt::format("site-{}", server_id % 3));
    ASSERT_TRUE(commit_registration(request));
  }
  EXPECT_THAT(build_status_after_outage({1, 4}).problems(),
              Contains("server 1 is down; its partitions are not being rebuilt"));
}

TEST_F(StatusReportTest, CapacityOmitsDrainedServersAndDisks) {
  EXPECT_EQ(build_status().capacity_bytes(), 4 * kDiskBytes);
  commit_edit([](ChangeDraft& draft) {
    draft.edit_record(4).set_membership(proto::MEMBERSHIP_DRAINING);
    proto::DiskDirective& directive = *draft.edit_record(3).add_disk_directives();
    directive.set_disk_id(3);
    directive.set_goal(proto::DISK_GOAL_DRAIN);
  });
  EXPECT_EQ(build_status().capacity_bytes(), 2 * kDiskBytes);
}

TEST_F(StatusReportTest, AdvisesJoinAndNoLossForServerRefusedOnAnotherMachine) {
  advance_time(5s, {1, 2});
  proto::GetRegistrationRequest request;
  request.set_server_id(1);
  request.set_address("other-host:7400");
  ASSERT_TRUE(commit_edit([&](ChangeDraft& draft) {
                return get_registration(draft, tracker, request);
              })->may_other_machine_write());
  proto::ClusterStatus status = build_status_after_outage({1, 2});
  EXPECT_THAT(status.problems(), Contains(HasSubstr("refused at other-host:7400")));

  proto::AcceptLossReply preview;
  preview.add_unreadable_server_ids(1);
  preview.add_unreadable_server_ids(2);
  status.clear_problems();
  add_loss_advice(preview, tracker, status);
  EXPECT_THAT(status.problems(), ElementsAre(HasSubstr("--previous-machine-is-off")));
}

}  // namespace
}  // namespace kobalt
