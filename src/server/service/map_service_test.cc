#include "server/service/map_service.h"

#include <gtest/gtest.h>

#include "protocol/messages/epoch_methods.h"
#include "protocol/messages/server_methods.h"
#include "protocol/rpc/rpc_channel.h"
#include "sim/simulated_process.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

class MapServiceTest : public testing::Test {
 protected:
  struct Announcement {
    std::string map_update;
    /// The server's, when the reply arrived.
    Epoch server_epoch = 0;
  };

  MapServiceTest() {
    ClusterMap map{.epoch = 1, .rows = {{.replicas = {1, 2, 3}}}};
    for (ServerId server_id = 1; server_id <= 3; ++server_id) {
      const std::string name = std::to_string(server_id);
      map.servers[server_id] = {.address = name, .host = name, .weight = 1, .incarnation = 1};
    }
    monitor_history.install_map(map);
    view.set_observer({.handle_new_epoch = [this] { service.handle_new_epoch(); }});
    EXPECT_TRUE(view.apply_update(build_update(0)));
    EXPECT_TRUE(rpc_server.listen("server"));
  }

  [[nodiscard]] proto::ServerUpdate build_update(Epoch known_epoch) const {
    proto::ServerUpdate update;
    update.set_map_update(monitor_history.encode_update(known_epoch));
    return update;
  }

  /// Commits an epoch, and stages everything since the first one.
  void stage_epoch() {
    ASSERT_TRUE(monitor_history.apply_delta({.epoch = monitor_history.get_epoch() + 1}));
    ASSERT_TRUE(view.stage_update(monitor_history.get_epoch(), build_update(1)));
  }

  void send_activation() {
    proto::ActivateEpochRequest request;
    request.set_epoch(monitor_history.get_epoch());
    channel.call_method(kActivateEpoch, request, 1s, [](const auto& reply) { EXPECT_TRUE(reply); });
  }

  void await_epoch(Epoch known_epoch) {
    proto::GetMapRequest request;
    request.set_known_epoch(known_epoch);
    channel.call_method(kAwaitEpoch, request, 1min, [this](const auto& reply) {
      announcements.push_back({reply.value().map_update(), view.get_epoch()});
    });
  }

  Scheduler scheduler{1};
  SimulatedNetwork network{scheduler};
  SimulatedProcess server{scheduler, network, "server"};
  SimulatedProcess client{scheduler, network, "client"};
  MapHistory monitor_history;
  ClusterView view;
  std::vector<Announcement> announcements;
  RpcServer rpc_server{RpcContext{server.loop, *server.network, {}}};
  MapService service{server.loop, view, rpc_server};
  RpcChannel channel{RpcContext{client.loop, *client.network, {}}, "server"};
};

TEST_F(MapServiceTest, AnnouncesOnlyTheNewDeltaBetweenActivationAndInstallation) {
  stage_epoch();
  view.activate_epoch(2);
  await_epoch(2);
  stage_epoch();
  scheduler.run_for(1s);
  EXPECT_TRUE(announcements.empty());

  send_activation();
  scheduler.run_for(1s);
  ASSERT_EQ(announcements.size(), 1);
  EXPECT_EQ(announcements[0].map_update, monitor_history.encode_update(2));
  EXPECT_EQ(announcements[0].server_epoch, 2);
  EXPECT_EQ(view.get_epoch(), 3);
}

TEST_F(MapServiceTest, AnnouncesAnEpochThatIsInstalledWithoutActivation) {
  await_epoch(1);
  await_epoch(2);
  scheduler.run_for(100ms);
  stage_epoch();
  view.activate_epoch(2);
  scheduler.run_for(100ms);
  ASSERT_EQ(announcements.size(), 1);
  EXPECT_EQ(announcements[0].map_update, monitor_history.encode_update(1));
}

TEST_F(MapServiceTest, ActivationOfAnEarlierEpochKeepsTheStagedOneBack) {
  await_epoch(1);
  scheduler.run_for(100ms);
  send_activation();
  stage_epoch();
  scheduler.run_for(1s);
  EXPECT_TRUE(announcements.empty());
  EXPECT_EQ(view.get_epoch(), 1);
}

TEST_F(MapServiceTest, OutdatedExcessAndExpiredWaitersGetAnEmptyUpdate) {
  await_epoch(0);
  for (std::size_t count = 0; count <= MapService::kMaxWaiterCount; ++count) {
    await_epoch(1);
  }
  scheduler.run_for(1s);
  EXPECT_EQ(announcements.size(), 2);
  scheduler.run_for(MapService::kMaxWaitDuration);
  EXPECT_EQ(announcements.size(), MapService::kMaxWaiterCount + 2);
  for (const Announcement& announcement : announcements) {
    EXPECT_EQ(announcement.map_update, "");
  }
}

}  // namespace
}  // namespace kobalt
