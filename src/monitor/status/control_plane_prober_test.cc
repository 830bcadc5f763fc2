#include "monitor/status/control_plane_prober.h"

#include <gtest/gtest.h>

namespace kobalt {
namespace {

TEST(ControlPlaneProberTest, StopMustLeaveAMajorityOfEtcd) {
  const std::vector<std::string> urls{"http://a:2379", "http://b:2379", "http://c:2379"};
  EXPECT_FALSE(does_stop_endanger_etcd(urls, {}, {"a", "a", "d"}));
  EXPECT_TRUE(does_stop_endanger_etcd(urls, {}, {"a", "b"}));
  EXPECT_TRUE(does_stop_endanger_etcd(urls, {urls[1]}, {"a"}));
  EXPECT_FALSE(does_stop_endanger_etcd(urls, {urls[0]}, {"a"}));
}

TEST(ControlPlaneProberTest, MachineWithTheMajorityOfEtcdMayStop) {
  EXPECT_FALSE(does_stop_endanger_etcd({"http://a:2379"}, {}, {"a"}));
}

}  // namespace
}  // namespace kobalt
