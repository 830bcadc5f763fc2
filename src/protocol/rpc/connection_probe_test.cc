#include "protocol/rpc/connection_probe.h"

#include <gmock/gmock.h>

#include "protocol/rpc/test_support.h"
#include "sim/test_support.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

/// Counts the connections of a channel that has completed one call.
class ConnectionProbeTest : public RpcTest, private Network {
 protected:
  void SetUp() override { ASSERT_TRUE(call_and_wait(channel, kEchoMethod)); }

  TestServer server{scheduler, network, "server"};
  int connect_count = 0;
  RpcContext context{client.loop, *this, kTestClusterId};
  RpcChannel channel{context, "server:1"};

 private:
  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler handler) override {
    return client.network->listen(address, std::move(handler));
  }
  std::unique_ptr<Stream> connect(const std::string& address) override {
    ++connect_count;
    return client.network->connect(address);
  }
};

TEST_F(ConnectionProbeTest, ReplacesConnectionThatFirewallForgot) {
  int handler_count = 0;
  channel.set_connect_handler([&] { ++handler_count; });
  for (int round = 1; round <= 3; ++round) {
    network.forget_connections("server");
    EXPECT_THAT(call_and_wait(channel, kEchoMethod).error().message, HasSubstr("replaced"));
    EXPECT_LT(call_duration, 450ms);
    scheduler.run_for(10s);
    EXPECT_TRUE(call_and_wait(channel, kEchoMethod));
    EXPECT_EQ(connect_count, 1 + round);
    EXPECT_EQ(handler_count, round);
  }
}

TEST_F(ConnectionProbeTest, ReplacesConnectionAfterClockStepWhileIdle) {
  scheduler.run_for(1s);
  client.loop.advance_clock(1h);
  network.forget_connections("server");
  EXPECT_THAT(call_and_wait(channel, kEchoMethod).error().message, HasSubstr("replaced"));
  EXPECT_LT(call_duration, 450ms);
}

TEST_F(ConnectionProbeTest, OpensNoConnectionWhileServerWorksOnRequest) {
  EXPECT_EQ(get_error_code(call_and_wait(channel, kHoldMethod, 20s)), ErrorCode::kTimeout);
  EXPECT_EQ(connect_count, 1);
}

TEST_F(ConnectionProbeTest, OpensNoConnectionWhileRequestCrossesSlowLink) {
  network.get_conditions().link_bytes_per_second = 1 << 20;
  network.get_conditions().window_bytes = 16 << 10;
  EXPECT_TRUE(run_until_result<Message>(scheduler, [&](auto callback) {
    channel.send_request(kEchoMethod.id, {{}, Buffer::allocate_zeroed(kMaxDataBytes)}, 30s,
                         callback);
  }));
  EXPECT_EQ(connect_count, 1);
}

TEST_F(ConnectionProbeTest, OpensNoConnectionThatTheSilenceTimeoutWouldEnd) {
  RpcChannel short_channel{context, "server:1", 300ms};
  server.process.loop.set_paused(true);
  EXPECT_EQ(get_error_code(call_and_wait(short_channel, kEchoMethod)), ErrorCode::kTimeout);
  EXPECT_EQ(connect_count, 2);
}

TEST_F(ConnectionProbeTest, KeepsConnectionToPausedServerAndBacksOff) {
  for (Duration pause = 150ms; pause < 4500ms; pause += pause / 5) {
    const int previous_count = connect_count;
    server.process.loop.set_paused(true);
    client.loop.start_timer(pause, [&] { server.process.loop.set_paused(false); });
    EXPECT_THAT(call_and_wait(channel, kHoldMethod, pause + 1s).error().message,
                HasSubstr("request timed out"));
    EXPECT_LE(connect_count - previous_count, pause < 600ms ? 1 : 4);
    EXPECT_EQ(server.rpc.get_connection_count(), 1);
  }
}

}  // namespace
}  // namespace kobalt
