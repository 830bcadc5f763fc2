#include "protocol/rpc/rpc_server.h"

#include <gmock/gmock.h>

#include "protocol/messages/upgrade_methods.h"
#include "protocol/rpc/inbound_connection.h"
#include "protocol/rpc/negotiation.h"
#include "protocol/rpc/test_support.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

void send_negotiation(Stream& stream) {
  const std::string metadata = encode_negotiation(kCurrentVersion, 0);
  stream.send_bytes(encode_frame_header({FrameType::kRequest, kNegotiate.id},
                                        {to_byte_span(metadata)}, ClusterVersion::kVersion1));
  stream.send_bytes(to_byte_span(metadata));
}

class RpcServerTest : public RpcTest, public StreamHandler {
 protected:
  void handle_bytes(ByteSpan /*bytes*/) override {}
  void handle_close(const Error& /*error*/) override { is_closed = true; }

  std::unique_ptr<Stream> open_raw_stream(
      const Handshake& handshake = encode_handshake(kTestClusterId)) {
    std::unique_ptr<Stream> stream = client.network->connect("server:1");
    stream->set_handler(*this);
    stream->send_bytes(handshake);
    return stream;
  }

  void expect_close_after_stall_timeout() {
    scheduler.run_for(InboundConnection::kStallTimeout - 1s);
    EXPECT_EQ(server.rpc.get_connection_count(), 1);
    scheduler.run_for(InboundConnection::kLivenessInterval + 2s);
    EXPECT_EQ(server.rpc.get_connection_count(), 0);
  }

  TestServer server{scheduler, network, "server"};
  RpcChannel channel{context, "server:1"};
  bool is_closed = false;
};

TEST_F(RpcServerTest, FailsUnknownMethodAndMalformedRequest) {
  EXPECT_THAT(call_and_wait(channel, Method<proto::Empty, proto::Empty>{999}).error().message,
              HasSubstr("unknown method_id=999"));
  std::optional<ErrorCode> code;
  channel.send_request(kHoldMethod.id, {to_byte_span("\xff")}, 1s,
                       [&](const Result<Message>& reply) { code = reply.error().code; });
  scheduler.run_for(1s);
  EXPECT_EQ(code, ErrorCode::kProtocolError);
  EXPECT_TRUE(server.held_responders.empty());
}

TEST_F(RpcServerTest, AnswersForDestroyedResponder) {
  server.process.loop.start_timer(1s, [&] { server.held_responders.clear(); });
  EXPECT_THAT(call_and_wait(channel, kHoldMethod).error().message, HasSubstr("abandoned"));
}

TEST_F(RpcServerTest, StopsDispatchingAtTheUnansweredLimitAndResumes) {
  constexpr std::size_t kLimit = InboundConnection::kMaxUnansweredCount;
  std::size_t reply_count = 0;
  for (std::size_t index = 0; index < kLimit + 100; ++index) {
    channel.call_method(kHoldMethod, {}, 1h, [&](const auto& /*reply*/) { ++reply_count; });
  }
  scheduler.run_for(5min);
  EXPECT_EQ(server.held_responders.size(), kLimit);
  EXPECT_EQ(reply_count, 0);
  server.held_responders.clear();
  scheduler.run_for(1s);
  EXPECT_EQ(server.held_responders.size(), 100);
  EXPECT_EQ(reply_count, kLimit);
}

TEST_F(RpcServerTest, DispatchesRequestsOfOverloadedConnectionInOrderAndInSmallBatches) {
  constexpr MethodId kOrderedMethod = 3;
  constexpr int kBurstCount = 1000;
  int request_count = 0;
  int batch_size = 0;
  int last_batch_size = 0;
  server.rpc.register_handler(kOrderedMethod, [&](const Message& request, Responder responder) {
    EXPECT_EQ(to_string_view(request.metadata), std::to_string(request_count++));
    if (batch_size++ == 0) {
      server.process.loop.defer_task([&] { last_batch_size = std::exchange(batch_size, 0); });
    }
    responder.send_reply(Message{});
  });
  const auto stream = open_raw_stream();
  send_negotiation(*stream);
  for (int end_index : {kBurstCount, 2 * kBurstCount}) {
    std::string burst;
    for (int index = end_index - kBurstCount; index < end_index; ++index) {
      const std::string text = std::to_string(index);
      burst += to_string_view(encode_frame_header({FrameType::kRequest, kOrderedMethod, 1},
                                                  {to_byte_span(text)}, ClusterVersion::kVersion1));
      burst += text;
    }
    stream->send_bytes(to_byte_span(burst));
    scheduler.run_for(100ms);
    EXPECT_EQ(request_count, end_index);
  }
  EXPECT_LE(last_batch_size, 16);
}

TEST_F(RpcServerTest, BoundsRepliesToPeerThatDoesNotReadAndClosesIt) {
  constexpr MethodId kLargeReplyMethod = 3;
  const Buffer data = Buffer::allocate_zeroed(kMaxDataBytes);
  std::size_t reply_bytes = 0;
  server.rpc.register_handler(kLargeReplyMethod,
                              [&](const Message& /*request*/, Responder responder) {
                                reply_bytes += data.size();
                                responder.send_reply({{}, data});
                              });
  const auto stream = open_raw_stream();
  send_negotiation(*stream);
  stream->set_receive_paused(true);
  for (int index = 0; index < 1000; ++index) {
    stream->send_bytes(encode_frame_header({FrameType::kRequest, kLargeReplyMethod, 1}, {},
                                           ClusterVersion::kVersion1));
  }
  expect_close_after_stall_timeout();
  EXPECT_LE(reply_bytes, 2 * InboundConnection::kMaxQueuedBytes);
}

TEST_F(RpcServerTest, ClosesConnectionThatStallsInsideAFrame) {
  const auto stream = open_raw_stream();
  stream->send_bytes(
      encode_frame_header({}, {to_byte_span("never sent")}, ClusterVersion::kVersion1));
  expect_close_after_stall_timeout();
}

TEST_F(RpcServerTest, ServesNothingAfterUnknownProtocolVersion) {
  Handshake handshake = encode_handshake(kTestClusterId);
  handshake[4] = std::byte{99};
  EXPECT_THAT(validate_handshake(handshake, kTestClusterId).error().message,
              HasSubstr("version 99"));
  const auto stream = open_raw_stream(handshake);
  stream->send_bytes(
      encode_frame_header({FrameType::kRequest, kEchoMethod.id, 1}, {}, ClusterVersion::kVersion1));
  EXPECT_TRUE(scheduler.run_until([&] { return is_closed; }, 100ms));
  EXPECT_EQ(server.echo_count, 0);
}

TEST_F(RpcServerTest, ClosesConnectionWithCorruptFrameAtOnce) {
  const auto stream = open_raw_stream();
  stream->send_bytes(EncodedFrameHeader(kBasicHeaderBytes));
  EXPECT_TRUE(scheduler.run_until([&] { return is_closed; }, 1s));
}

TEST_F(RpcServerTest, ClosesConnectionOfPeerThatVanished) {
  ASSERT_TRUE(call_and_wait(channel, kEchoMethod));
  network.set_host_isolated("client", true);
  scheduler.run_for(InboundConnection::kIdleTimeout + InboundConnection::kLivenessInterval + 1s);
  EXPECT_EQ(server.rpc.get_connection_count(), 0);
}

}  // namespace
}  // namespace kobalt
