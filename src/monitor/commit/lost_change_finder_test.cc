#include "monitor/commit/lost_change_finder.h"

#include <gmock/gmock.h>

#include "monitor/commit/state_recovery.h"
#include "monitor/monitor_fixture.h"
#include "protocol/messages/layer_codec.h"
#include "protocol/messages/space_usage_methods.h"
#include "protocol/rpc/rpc_server.h"
#include "sim/simulated_process.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

constexpr VolumeId kVolumeCount = 1000;

/// After a recovery from an outdated state. Only server 1 listens.
class LostChangeFinderTest : public MonitorFixture {
 protected:
  void SetUp() override {
    add_servers(3);
    set_row({.replicas = {1, 2, 3}});
    commit_edit([](ChangeDraft& draft) {
      for (VolumeId index = 1; index <= kVolumeCount; ++index) {
        proto::VolumeRecord volume;
        volume.set_volume_id(draft.allocate_volume_id());
        volume.set_name(fmt::format("data-{}", index));
        *volume.mutable_layers() = encode_layer_set(LayerSet(0));
        draft.put_volume(volume);
      }
    });
    later_sequence = state.get_change_sequence() + 1;
    state = load_state(encode_change(plan_quorum_override(state, false, 1).snapshot)).value();
    ASSERT_TRUE(listener.listen(state.get_map().servers.at(1).address));
  }

  /// Every volume has data, and the last one also in a later layer.
  void serve_usage(bool reports_layers) {
    listener.register_method(kMeasureVolumes, [=](const auto& /*request*/, Responder responder) {
      proto::MeasureVolumesReply reply;
      for (VolumeId volume_id = 1; volume_id <= kVolumeCount; ++volume_id) {
        reply.add_volume_id_deltas(1);
        if (reports_layers) {
          reply.add_highest_layer_ids(volume_id == kVolumeCount ? 1 : 0);
        }
      }
      responder.send_reply(reply);
    });
    listener.register_method(kMeasureExclusiveData, [](const auto& request, Responder responder) {
      proto::MeasureExclusiveDataReply reply;
      reply.add_block_counts(request.volume_id() == kVolumeCount ? 1 : 0);
      responder.send_reply(reply);
    });
    advance_time(1s);
  }

  static std::string describe_status(const LostChangeFinder& finder) {
    proto::ClusterStatus status;
    finder.add_to_status(status);
    return status.SerializeAsString();
  }

  Scheduler scheduler{1};
  SimulatedNetwork network{scheduler};
  SimulatedProcess process{scheduler, network, "host-1"};
  RpcContext context{process.loop, *process.network, 1};
  RpcServer listener{context};
  SpaceMeter meter{context, state, tracker};
  std::uint64_t later_sequence = 0;
};

TEST_F(LostChangeFinderTest, FindsLaterLayersOfAllVolumesAtOnce) {
  serve_usage(true);
  const LostChangeFinder finder(context, state, tracker, meter);
  EXPECT_THAT(describe_status(finder), HasSubstr("wait until the leader has searched"));
  scheduler.run_for(3s);
  EXPECT_THAT(describe_status(finder), HasSubstr("volume data-1000"));
  EXPECT_THAT(describe_status(finder), Not(HasSubstr("volume data-999")));
  EXPECT_THAT(describe_status(finder), Not(HasSubstr("wait until")));
}

TEST_F(LostChangeFinderTest, MeasuresEachVolumeIfAServerReportsNoLayers) {
  serve_usage(false);
  const LostChangeFinder finder(context, state, tracker, meter);
  scheduler.run_for(3s);
  EXPECT_THAT(describe_status(finder), HasSubstr("wait until the leader has searched"));
  scheduler.run_for(60s);
  EXPECT_THAT(describe_status(finder), HasSubstr("volume data-1000"));
  EXPECT_THAT(describe_status(finder), Not(HasSubstr("volume data-999")));
}

TEST_F(LostChangeFinderTest, AcceptanceWaitsForAnArchiveThatIsStillArriving) {
  advance_time(1s);
  LostChangeFinder finder(context, state, tracker, meter);
  ASSERT_TRUE(finder.check_complete());
  proto::OfferArchiveRequest offer;
  offer.set_server_id(2);
  offer.mutable_known_state()->set_archive_sequence(later_sequence);
  offer.set_size_bytes(kGiB);
  for (int index = 0; index < 5; ++index) {
    ASSERT_TRUE(finder.handle_offer(offer).has_next_offset_bytes());
    advance_time(5s);
    EXPECT_EQ(get_error_code(finder.check_complete()), ErrorCode::kUnavailable);
  }
  // The server has stopped.
  advance_time(10s, {2});
  EXPECT_TRUE(finder.check_complete());
}

TEST_F(LostChangeFinderTest, AcceptanceWaitsUntilANewLeaderKnowsTheServers) {
  const ServerTracker new_tracker(state, options, now);
  EXPECT_EQ(get_error_code(LostChangeFinder(context, state, new_tracker, meter).check_complete()),
            ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace kobalt
