#include "monitor/status/status_report.h"

#include <gmock/gmock.h>

#include "monitor/monitor_fixture.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;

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

}  // namespace
}  // namespace kobalt
