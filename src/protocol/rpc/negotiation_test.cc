#include <gmock/gmock.h>

#include "protocol/messages/monitor_methods.h"
#include "protocol/messages/server_methods.h"
#include "protocol/messages/upgrade_methods.h"
#include "protocol/rpc/monitor_channel.h"
#include "protocol/rpc/test_support.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// No method of version 2 has this id.
constexpr Method<proto::Empty, proto::Empty> kNewMethod{1000};

class NegotiationTest : public RpcTest {
 protected:
  static void serve_method(TestServer& server, MethodId method_id,
                           const Result<proto::Empty>& reply = {}) {
    server.rpc.register_handler(
        method_id,
        [reply](const Message& /*request*/, Responder responder) { responder.send_result(reply); });
  }

  TestServer current{scheduler, network, "current"};
  TestServer previous{scheduler, network, "previous", kTestClusterId, kMinPeerVersion};
};

TEST_F(NegotiationTest, GivesBothEndsTheOlderReleaseBeforeTheFirstRequest) {
  for (const ClusterVersion caller_version : {kMinPeerVersion, kCurrentVersion}) {
    context.version = caller_version;
    RpcChannel to_current(context, "current:1");
    RpcChannel to_previous(context, "previous:1");
    for (RpcChannel* channel : {&to_current, &to_previous}) {
      EXPECT_EQ(channel->get_peer_version(), std::nullopt);
      channel->call_method(kHoldMethod, {}, 1h, [](const auto& /*reply*/) {});
    }
    scheduler.run_for(1s);
    EXPECT_EQ(to_current.get_peer_version(), caller_version);
    EXPECT_EQ(current.held_responders.back().get_caller().version, caller_version);
    EXPECT_EQ(to_previous.get_peer_version(), kMinPeerVersion);
    EXPECT_EQ(previous.held_responders.back().get_caller().version, kMinPeerVersion);
  }
}

TEST_F(NegotiationTest, SendsTheFirstRequestWithoutWaitingForTheReply) {
  network.get_conditions().minimum_delay = network.get_conditions().maximum_delay = 10ms;
  RpcChannel channel(context, "current:1");
  channel.call_method(kHoldMethod, {}, 1h, [](const auto& /*reply*/) {});
  ASSERT_TRUE(scheduler.run_until([&] { return !current.held_responders.empty(); }));
  EXPECT_EQ(channel.get_peer_version(), std::nullopt);
}

TEST_F(NegotiationTest, RefusesListenerOfVersion1) {
  const TestServer unsupported{scheduler, network, "unsupported", kTestClusterId,
                               ClusterVersion::kVersion1};
  RpcChannel to_unsupported(context, "unsupported:1");
  const auto reply = call_and_wait(to_unsupported, kEchoMethod);
  ASSERT_EQ(get_error_code(reply), ErrorCode::kUnavailable);
  EXPECT_THAT(reply.error().message, testing::HasSubstr("it runs release 0.1.0"));
}

TEST_F(NegotiationTest, FailsNewMethodOnPreviousReleaseAsUnsupported) {
  serve_method(previous, kNewMethod.id);
  RpcChannel channel(context, "previous:1");
  // The first call is sent before the release is known, and the second after.
  EXPECT_EQ(get_error_code(call_and_wait(channel, kNewMethod)), ErrorCode::kUnsupported);
  EXPECT_EQ(get_error_code(call_and_wait(channel, kNewMethod)), ErrorCode::kUnsupported);
}

TEST_F(NegotiationTest, CarriesDeadlineAndServerTime) {
  RpcChannel channel(context, "current:1");
  ASSERT_TRUE(call_and_wait(channel, kEchoMethod));
  std::optional<Duration> server_time;
  channel.send_request(kHoldMethod.id, {}, 7s,
                       [&](const Result<Message>& reply) { server_time = reply->server_time; });
  ASSERT_TRUE(scheduler.run_until([&] { return !current.held_responders.empty(); }));
  Responder& responder = current.held_responders.front();
  EXPECT_EQ(responder.get_deadline() - responder.get_arrival_time(), 7s);
  current.process.loop.start_timer(2s, [&] { responder.send_reply(Message()); });
  ASSERT_TRUE(scheduler.run_until([&] { return server_time.has_value(); }));
  EXPECT_GE(*server_time, 2s);
  EXPECT_LT(*server_time, 2s + 1ms);
}

TEST_F(NegotiationTest, SkipsOutdatedFollowerAndReportsOutdatedLeader) {
  const auto not_leader = make_error(ErrorCode::kNotLeader, "follower");
  serve_method(previous, kGetMonitorMap.id, not_leader);
  serve_method(current, kNewMethod.id);
  MonitorChannel monitors(context, {"previous:1", "current:1"});
  EXPECT_TRUE(call_and_wait(monitors, kNewMethod));

  serve_method(previous, kGetMonitorMap.id);
  serve_method(current, kNewMethod.id, not_leader);
  EXPECT_EQ(get_error_code(call_and_wait(monitors, kNewMethod)), ErrorCode::kUnsupported);
  EXPECT_LT(call_duration, 1s);
}

TEST_F(NegotiationTest, FinalizedServerIgnoresOutdatedMonitorInBothDirections) {
  MonitorChannel monitors(context, {"previous:1"});
  EXPECT_TRUE(call_and_wait(monitors, kEchoMethod));
  monitors.ignore_outdated_monitors(kCurrentVersion);
  EXPECT_EQ(get_error_code(call_and_wait(monitors, kEchoMethod)), ErrorCode::kUnavailable);

  serve_method(current, kActivateEpoch.id);
  context.version = kMinPeerVersion;
  RpcChannel channel(context, "current:1");
  EXPECT_TRUE(call_and_wait(channel, kActivateEpoch));
  current.rpc.refuse_outdated_monitors(kCurrentVersion);
  EXPECT_EQ(get_error_code(call_and_wait(channel, kActivateEpoch)), ErrorCode::kPermissionDenied);
  EXPECT_TRUE(call_and_wait(channel, kEchoMethod));
}

}  // namespace
}  // namespace kobalt
