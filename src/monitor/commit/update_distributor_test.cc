#include "monitor/commit/update_distributor.h"

#include "monitor/monitor_fixture.h"
#include "protocol/gateway_id.h"
#include "protocol/messages/layer_codec.h"
#include "protocol/messages/server_methods.h"
#include "protocol/rpc/rpc_server.h"
#include "sim/simulated_process.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// Only server 1 listens.
class UpdateDistributorTest : public MonitorFixture {
 protected:
  void start_cluster(ServerId server_count) {
    add_servers(server_count);
    add_volume();
    listener.register_method(kStageUpdate, [this](const auto& request, Responder responder) {
      ++push_count;
      EXPECT_TRUE(table.apply_update(request.update().generations()));
      proto::StageUpdateReply reply;
      reply.set_generation_revision(table.get_revision());
      responder.send_reply(reply);
    });
    ASSERT_TRUE(listener.listen(state.get_map().servers.at(1).address));
    distributor.emplace(context, state, tracker, log);
  }

  template <typename Edit>
  void edit_volume(Edit edit) {
    commit_edit([&](ChangeDraft& draft) {
      proto::VolumeRecord volume = state.get_volumes().at(1);
      edit(volume);
      volume.set_revision(draft.allocate_revision());
      draft.put_volume(volume);
    });
    distributor->distribute_epoch();
  }

  /// Commits a change of the volume every 50 ms, and then waits for the last push.
  template <typename Edit>
  void edit_volume_repeatedly(int count, Edit edit) {
    for (int index = 0; index < count; ++index) {
      edit_volume(edit);
      scheduler.run_for(50ms);
    }
    scheduler.run_for(2s);
  }

  static void add_ready_snapshot(proto::VolumeRecord& volume) {
    const LayerId layer_id = volume.snapshots_size();
    proto::SnapshotRecord& snapshot = *volume.add_snapshots();
    *snapshot.mutable_layers() = encode_layer_set(LayerSet(layer_id));
    snapshot.mutable_info()->set_is_ready(true);
  }

  static void add_grant(proto::VolumeRecord& volume) {
    volume.set_holder("gateway");
    volume.set_generation(1);
    volume.add_grants()->set_gateway_id(compute_gateway_id("gateway"));
  }

  static void add_layer(proto::VolumeRecord& volume) {
    *volume.mutable_layers() = encode_layer_set(LayerSet(get_top_layer(volume.layers()) + 1));
  }

  [[nodiscard]] LayerId get_granted_layer() const {
    return get_top_layer(table.get_grants().find_grants(1)->at(0).readable(0).layers());
  }

  bool is_holder_told() {
    proto::RenewLeasesReply reply;
    reply.add_changed()->set_volume_id(1);
    reply.mutable_changed(0)->set_has_pending_snapshot(true);
    distributor->withhold_unpushed_layers(reply);
    return !reply.changed().empty();
  }

  Scheduler scheduler{1};
  SimulatedNetwork network{scheduler};
  SimulatedProcess process{scheduler, network, "host-1"};
  RpcContext context{process.loop, *process.network, 1};
  RpcServer listener{context};
  GenerationLog log{state, GenerationTable::kDefaultPageSize};
  std::optional<UpdateDistributor> distributor;
  GenerationTable table;
  int push_count = 0;
};

TEST_F(UpdateDistributorTest, ServerBetweenTwoPagesIsNotFenced) {
  start_cluster(3);
  advance_time(1s);
  proto::HeartbeatRequest heartbeat = make_heartbeat(2);
  heartbeat.set_generation_revision(20);
  heartbeat.set_complete_revision(5);
  tracker.record_heartbeat(heartbeat);
  EXPECT_FALSE(distributor->is_unfenced(2, 5));
  EXPECT_TRUE(distributor->is_unfenced(2, 10));
  heartbeat.set_complete_revision(20);
  tracker.record_heartbeat(heartbeat);
  EXPECT_FALSE(distributor->is_unfenced(2, 10));
}

TEST_F(UpdateDistributorTest, PushesTheLastSnapshotOfASeriesInASmallCluster) {
  start_cluster(50);
  edit_volume_repeatedly(40, add_ready_snapshot);
  EXPECT_EQ(table.get_first_mutable_layer(1), 40);
  EXPECT_LE(push_count, 22);
}

TEST_F(UpdateDistributorTest, PushesOnlyTheFirstSnapshotOfASeriesInALargeCluster) {
  start_cluster(250);
  edit_volume_repeatedly(40, add_ready_snapshot);
  EXPECT_EQ(push_count, 1);
  edit_volume_repeatedly(1, add_ready_snapshot);
  EXPECT_EQ(table.get_first_mutable_layer(1), 41);
}

TEST_F(UpdateDistributorTest, PushesEveryGenerationDuringASeriesOfSnapshots) {
  start_cluster(250);
  edit_volume_repeatedly(40, [](proto::VolumeRecord& volume) {
    add_ready_snapshot(volume);
    volume.set_generation(volume.generation() + 2);
  });
  EXPECT_EQ(push_count, 40);
  EXPECT_EQ(table.get_generation(1), 80);
}

TEST_F(UpdateDistributorTest, HolderLearnsOfALayerAfterItsPushOrWithTheSecondRenewal) {
  start_cluster(400);
  edit_volume_repeatedly(1, add_grant);
  edit_volume(add_layer);
  EXPECT_TRUE(is_holder_told());
  scheduler.run_for(50ms);
  EXPECT_EQ(get_granted_layer(), 1);

  edit_volume(add_layer);
  scheduler.run_for(50ms);
  EXPECT_EQ(get_granted_layer(), 1);
  EXPECT_FALSE(is_holder_told());
  EXPECT_TRUE(is_holder_told());
  scheduler.run_for(150ms);
  EXPECT_EQ(get_granted_layer(), 2);
  EXPECT_TRUE(is_holder_told());
}

TEST_F(UpdateDistributorTest, OtherChangesOfAGrantDoNotWaitForTheIntervalOfLayers) {
  start_cluster(400);
  edit_volume_repeatedly(1, add_grant);
  const auto expect_prompt_push = [this](auto edit) {
    edit_volume(add_layer);
    edit_volume(edit);
    EXPECT_TRUE(is_holder_told());
    scheduler.run_for(90ms);
    EXPECT_EQ(table.get_revision(), state.get_generation_revision());
  };
  expect_prompt_push([](auto& volume) { volume.set_generation(2); });
  expect_prompt_push([](auto& volume) { volume.set_exclusive_generation(2); });
  expect_prompt_push([](auto& volume) { volume.mutable_grants(0)->set_credential_id(5); });
  expect_prompt_push([](auto& volume) { volume.clear_holder(); });
  EXPECT_EQ(table.get_grants().find_grants(1), nullptr);
}

}  // namespace
}  // namespace kobalt
