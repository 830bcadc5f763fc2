#include "monitor/space/space_meter.h"

#include <gmock/gmock.h>

#include "io/socket_network.h"
#include "io/test_support.h"
#include "monitor/monitor_fixture.h"
#include "protocol/messages/space_usage_methods.h"
#include "protocol/rpc/rpc_server.h"

namespace kobalt {
namespace {

/// Each server is the only replica of one partition, and one listener answers for all of them.
class SpaceMeterTest : public MonitorFixture {
 protected:
  static constexpr ServerId kServerCount = 100;
  static constexpr VolumeId kVolumeCount = 1000;

  SpaceMeterTest() {
    state = load_state(encode_change(build_initial_snapshot(kServerCount))).value();
    const std::string address = listener.listen("127.0.0.1:0").value();
    add_servers(kServerCount);
    commit_edit([&](ChangeDraft& draft) {
      for (const auto& [server_id, committed_entry] : state.get_map().servers) {
        ServerEntry entry = committed_entry;
        entry.address = address;
        draft.put_entry(server_id, entry);
        draft.put_row(server_id - 1, {.replicas = {server_id}});
      }
    });
    advance_time(std::chrono::milliseconds(1));
  }

  Result<std::shared_ptr<const SpaceMeter::VolumeBytes>> measure_volumes(
      const std::string& reply_bytes) {
    listener.register_handler(kMeasureVolumes.id, [&](const Message&, Responder responder) {
      responder.send_reply(Message{to_byte_span(reply_bytes)});
    });
    std::optional<Result<std::shared_ptr<const SpaceMeter::VolumeBytes>>> result;
    meter.measure_volumes([&](auto measured) { result = std::move(measured); });
    EXPECT_TRUE(run_loop_until(*loop, [&] { return result.has_value(); }));
    return result.value_or(make_error(ErrorCode::kTimeout, "the measurement hangs"));
  }

  std::unique_ptr<LinuxEventLoop> loop = LinuxEventLoop::create().value();
  SocketNetwork network{*loop};
  RpcContext context{*loop, network, 1};
  RpcServer listener{context};
  SpaceMeter meter{context, state, tracker};
};

TEST_F(SpaceMeterTest, SumsEveryReplyOnce) {
  proto::MeasureVolumesReply reply;
  for (VolumeId volume_id = 1; volume_id <= kVolumeCount; ++volume_id) {
    reply.add_volume_id_deltas(1);
    reply.add_block_counts(volume_id);
  }
  const auto volumes = measure_volumes(reply.SerializeAsString()).value();
  ASSERT_EQ(volumes->size(), kVolumeCount);
  for (const auto& [volume_id, used_bytes] : *volumes) {
    ASSERT_EQ(used_bytes, volume_id * kServerCount * kBlockBytes);
  }
}

TEST_F(SpaceMeterTest, FailsIfTheOnlyReplicaSendsMalformedReply) {
  EXPECT_EQ(get_error_code(measure_volumes("\xff")), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace kobalt
