#include "monitor/status/findings.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <vector>

namespace kobalt {
namespace {

TEST(FindingsTest, HealthIsTheWorstSeverity) {
  proto::ClusterStatus status = make_healthy_status();
  add_finding(make_cluster_finding("low_space", "a"), status);
  EXPECT_EQ(status.health(), proto::HEALTH_OK);
  add_finding(make_cluster_finding("disk_nearly_full", "b"), status);
  EXPECT_EQ(status.health(), proto::HEALTH_DEGRADED);
  EXPECT_TRUE(status.is_fully_replicated());
  add_finding(make_cluster_finding("partitions_stalled", "c"), status);
  add_finding(make_cluster_finding("lossy", "d"), status);
  EXPECT_EQ(status.health(), proto::HEALTH_UNAVAILABLE);
  EXPECT_FALSE(status.is_fully_replicated());
  EXPECT_THAT(status.problems(), testing::ElementsAre("a", "b", "c", "d"));
}

TEST(FindingsTest, ManyFindingsOfOneKindHideNoneOfAnother) {
  std::vector findings(300, make_finding("empty_server_down", "server 1", "is down"));
  findings.push_back(make_finding("disk_absent", "server 2", "has an offline disk"));
  proto::ClusterStatus status = make_healthy_status();
  add_findings(findings, status);
  EXPECT_EQ(status.health(), proto::HEALTH_DEGRADED);
  EXPECT_EQ(status.findings_size(), 201);
  EXPECT_EQ(status.findings(200).kind(), "disk_absent");
  ASSERT_EQ(status.problems_size(), 12);
  EXPECT_EQ(status.problems(10), "server 2 has an offline disk");
  EXPECT_THAT(status.problems(11), testing::StartsWith("290 more problems"));
}

}  // namespace
}  // namespace kobalt
