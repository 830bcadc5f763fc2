#include "monitor/servers/split_racks.h"

#include <gmock/gmock.h>

#include <functional>
#include <map>

#include "monitor/monitor_fixture.h"
#include "monitor/servers/membership_policy.h"
#include "monitor/status/link_table.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

/// The servers 1 and 4 are in the rack that is cut off, 2 and 5 in the leader's, and 3 and 6 in one
/// that reaches both. The gateways have the numbers of the racks' first servers.
class SplitRacksTest : public MonitorFixture {
 protected:
  /// Returns whether the probers of `prober_rack` reach the servers of `server_rack`.
  using Network = std::function<bool(int prober_rack, int server_rack)>;

  static bool is_reachable_in_split(int prober_rack, int server_rack) {
    return prober_rack + server_rack != 3;
  }

  void SetUp() override {
    for (ServerId server_id = 1; server_id <= 6; ++server_id) {
      add_server(server_id, server_id % 3);
      orders[{.server_id = server_id}];
    }
    set_row({.replicas = {1, 2, 3}});
  }

  void add_server(ServerId server_id, int rack) {
    proto::RegisterServerRequest request = make_registration(server_id);
    request.set_rack(fmt::format("rack-{}", rack));
    ASSERT_TRUE(commit_registration(request));
  }

  void run_cluster(Duration duration, const ServerIdSet& silent_ids, const Network& network) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1s) {
      advance_time(1s, silent_ids);
      table.update_diagnosis();
      for (auto& [prober_id, last_orders] : orders) {
        proto::LinkReport report;
        prober_id.is_gateway() ? report.set_gateway_name(prober_id.gateway_name)
                               : report.set_server_id(prober_id.server_id);
        const int rack =
            (prober_id.is_gateway() ? std::stoi(prober_id.gateway_name) : prober_id.server_id) % 3;
        for (const auto& target : last_orders.targets()) {
          proto::LinkSample& sample = *report.add_samples();
          sample.set_server_id(target.server_id());
          sample.set_echo_count(target.server_id() == reachable_server_id ||
                                        (are_servers_connected && !prober_id.is_gateway()) ||
                                        network(rack, static_cast<int>(target.server_id() % 3))
                                    ? 1
                                    : 0);
        }
        last_orders = table.handle_report(report);
      }
      for (const auto& [server_id, entry] : state.get_map().servers) {
        tracker.set_reachability(server_id, table.get_reachability(server_id));
        tracker.edit_assessment(server_id).is_partly_reachable =
            table.is_partly_reachable(server_id);
      }
      commit_edit([&](ChangeDraft& draft) { policy.update_members(draft); });
    }
  }

  [[nodiscard]] bool is_replaced(ServerId server_id) const {
    return state.get_servers().at(server_id).is_replaced();
  }

  MembershipPolicy policy{tracker, options};
  LinkTable table{state, tracker};
  std::map<ProberId, proto::ProbeOrders> orders;
  /// Every prober reaches it.
  ServerId reachable_server_id = 0;
  /// The network then applies only to gateways.
  bool are_servers_connected = false;
};

TEST_F(SplitRacksTest, RackIsReplacedOnlyOnceNoServerReachesIt) {
  run_cluster(60s, {1, 4}, is_reachable_in_split);
  EXPECT_FALSE(is_replaced(1) || is_replaced(4));
  EXPECT_THAT(policy.get_refusal_reason(), HasSubstr("2 servers of rack rack-1 cannot reach"));
  run_cluster(20s, {1, 4}, [](int /*prober_rack*/, int server_rack) { return server_rack != 1; });
  EXPECT_TRUE(is_replaced(1) && is_replaced(4));
  EXPECT_EQ(policy.get_refusal_reason(), "");
}

TEST_F(SplitRacksTest, ShortRebuildDelayWaitsForTheProbes) {
  options.rebuild_delay = 1s;
  run_cluster(30s, {1, 4}, is_reachable_in_split);
  EXPECT_FALSE(is_replaced(1) || is_replaced(4));
}

TEST_F(SplitRacksTest, ServerIsReplacedIfItsRackHasAnotherReceiver) {
  run_cluster(11s, {1}, [](int /*prober_rack*/, int /*server_rack*/) { return true; });
  EXPECT_TRUE(is_replaced(1));
}

TEST_F(SplitRacksTest, RackIsReplacedIfThreeOthersRemain) {
  add_server(8, 3);
  run_cluster(11s, {1, 4}, is_reachable_in_split);
  EXPECT_TRUE(is_replaced(1) && is_replaced(4));
}

TEST_F(SplitRacksTest, RackIsEvacuatedOnlyOnceNoGatewayNeedsIt) {
  for (const char* name : {"1", "2", "3", "5", "8"}) {
    orders[{.gateway_name = name}];
  }
  run_cluster(60s, {}, is_reachable_in_split);
  ASSERT_EQ(table.get_reachability(1), Reachability::kUnreachable);
  EXPECT_FALSE(tracker.get_view(1).assessment.is_evacuated);
  orders.erase({.gateway_name = "1"});
  are_servers_connected = true;
  run_cluster(20s, {}, is_reachable_in_split);
  EXPECT_TRUE(tracker.get_view(1).assessment.is_evacuated);
}

TEST_F(SplitRacksTest, UnreachableServerStaysAlthoughItsRackHasAnotherReceiver) {
  add_server(7, 1);
  for (const char* name : {"1", "2", "5", "8"}) {
    orders[{.gateway_name = name}];
  }
  reachable_server_id = 7;
  run_cluster(60s, {}, is_reachable_in_split);
  ASSERT_EQ(table.get_reachability(1), Reachability::kUnreachable);
  ASSERT_EQ(table.get_reachability(7), Reachability::kReachable);
  EXPECT_FALSE(tracker.get_view(1).assessment.is_evacuated);
}

TEST_F(SplitRacksTest, RackStaysWhileAndAfterTheThirdOneIsSilent) {
  run_cluster(30s, {1, 4}, is_reachable_in_split);
  run_cluster(30s, {1, 3, 4, 6},
              [](int prober_rack, int server_rack) { return prober_rack == server_rack; });
  run_cluster(30s, {1, 4}, is_reachable_in_split);
  EXPECT_FALSE(is_replaced(1) || is_replaced(3) || is_replaced(4) || is_replaced(6));
}

TEST_F(SplitRacksTest, ThirdRackIsNotRebuiltIntoTheLeadersBesideASplit) {
  commit_edit([](ChangeDraft& draft) {
    for (const ServerId server_id : {4, 6}) {
      draft.edit_record(server_id).set_membership(proto::MEMBERSHIP_DRAINING);
      update_weight(draft, server_id);
    }
  });
  add_server(8, 2);
  run_cluster(30s, {1, 4, 6}, is_reachable_in_split);
  run_cluster(30s, {1, 3, 4, 6},
              [](int prober_rack, int server_rack) { return prober_rack == server_rack; });
  EXPECT_FALSE(is_replaced(1) || is_replaced(3));
}

TEST_F(SplitRacksTest, UnreachableRackStaysWithoutGateways) {
  for (const ServerId server_id : {8, 11, 14}) {
    add_server(server_id, 2);
    orders[{.server_id = server_id}];
  }
  run_cluster(60s, {}, is_reachable_in_split);
  ASSERT_EQ(table.get_reachability(1), Reachability::kUnreachable);
  EXPECT_FALSE(tracker.get_view(1).assessment.is_evacuated);
  run_cluster(30s, {}, [](int prober_rack, int server_rack) {
    return (prober_rack == 1) == (server_rack == 1);
  });
  EXPECT_TRUE(tracker.get_view(1).assessment.is_evacuated);
}

}  // namespace
}  // namespace kobalt
