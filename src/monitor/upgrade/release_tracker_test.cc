#include "monitor/upgrade/release_tracker.h"

#include <gmock/gmock.h>

#include "monitor/monitor_fixture.h"
#include "monitor/upgrade/finalization.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

class ReleaseTrackerTest : public MonitorFixture {
 protected:
  ReleaseTrackerTest() {
    log_content = encode_change(build_initial_snapshot(1, kMinPeerVersion));
    state = load_state(log_content).value();
    add_servers(3);
    for (ServerId server_id = 1; server_id <= 3; ++server_id) {
      releases.record_server(server_id, kCurrentVersion);
    }
    releases.record_monitor("follower:1", kCurrentVersion);
    advance_time(1s);
  }

  /// Returns whether the automatic finalization is due afterwards.
  bool pass_time(Duration duration, const absl::btree_set<ServerId>& silent_servers = {}) {
    advance_time(duration, silent_servers);
    return releases.advance_delay();
  }

  std::string get_refusal(bool ignores_down_processes) {
    proto::FinalizeUpgradeRequest request;
    request.set_ignores_down_processes(ignores_down_processes);
    const Result<void> result = releases.check_request(request);
    return result ? "" : result.error().message;
  }

  ReleaseTracker releases{
      state, tracker, {.monitor_addresses = {"follower:1"}, .finalization_delay = 60s}};
};

TEST_F(ReleaseTrackerTest, CountsTheDelayFromTheLastUpgrade) {
  releases.record_server(2, kMinPeerVersion);
  EXPECT_FALSE(pass_time(100s));
  EXPECT_FALSE(releases.build_status().has_remaining_seconds());
  releases.record_server(2, kCurrentVersion);
  EXPECT_FALSE(pass_time(59s));
  EXPECT_EQ(releases.build_status().remaining_seconds(), 1);
  EXPECT_TRUE(pass_time(1s));
}

TEST_F(ReleaseTrackerTest, PostponesFinalizationWhileUpgradedServerIsDown) {
  EXPECT_FALSE(pass_time(100s, {2}));
  EXPECT_THAT(releases.build_status().down_processes(), ElementsAre("server 2"));
  EXPECT_TRUE(pass_time(1s));
}

TEST_F(ReleaseTrackerTest, IgnoresReplacedServerOnlyWhileItIsDown) {
  releases.record_server(2, kMinPeerVersion);
  commit_edit([](ChangeDraft& draft) { draft.edit_record(2).set_is_replaced(true); });
  EXPECT_THAT(get_refusal(true), HasSubstr("still runs on server 2"));
  advance_time(10s, {2});
  EXPECT_EQ(get_refusal(false), "");
}

TEST_F(ReleaseTrackerTest, OverridesOnlyProcessesThatAreDown) {
  releases.record_monitor("follower:1", kMinPeerVersion);
  EXPECT_THAT(get_refusal(true), HasSubstr("still runs on monitor follower:1"));
  releases.record_monitor("follower:1", std::nullopt);
  EXPECT_THAT(get_refusal(false), HasSubstr("monitor follower:1"));
  EXPECT_EQ(get_refusal(true), "");
  advance_time(10s, {1, 2});
  EXPECT_THAT(get_refusal(true), HasSubstr("1 of 3 are up"));
}

TEST_F(ReleaseTrackerTest, WaitsForOutdatedGatewayUnlessForced) {
  EXPECT_FALSE(pass_time(58s));
  releases.record_gateway("hypervisor", kMinPeerVersion);
  EXPECT_FALSE(pass_time(2s));
  EXPECT_THAT(get_refusal(false), HasSubstr("still runs on gateway hypervisor"));
  EXPECT_EQ(get_refusal(true), "");
  // It holds no volume, so it no longer counts once it has stopped.
  advance_time(10s);
  EXPECT_EQ(get_refusal(false), "");
}

TEST_F(ReleaseTrackerTest, ForgetsRemovedMonitor) {
  releases.record_monitor("follower:1", kMinPeerVersion);
  releases.forget_monitors([](const std::string& address) { return address == "follower:1"; });
  EXPECT_EQ(get_refusal(false), "");
}

TEST_F(ReleaseTrackerTest, KeepsTheSchemaVersionInLogAndSnapshot) {
  EXPECT_EQ(state.build_snapshot().schema_version(), 2);
  EXPECT_FALSE(check_enabled(ChangeDraft(state), Feature::kStoredRows, "the operation"));
  commit_edit(finalize_upgrade);
  EXPECT_TRUE(check_enabled(ChangeDraft(state), Feature::kStoredRows, "the operation"));
  EXPECT_TRUE(load_state(log_content)->is_enabled(Feature::kStoredRows));
  EXPECT_TRUE(load_state(state.encode_snapshot())->is_enabled(Feature::kStoredRows));
  EXPECT_FALSE(pass_time(100s));
}

}  // namespace
}  // namespace kobalt
