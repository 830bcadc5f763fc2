#include "protocol/rpc/memory_budget.h"

#include <gmock/gmock.h>

#include <deque>

#include "base/units.h"
#include "protocol/messages/block_messages.h"
#include "protocol/messages/server_methods.h"
#include "protocol/messages/upgrade_methods.h"
#include "protocol/rpc/negotiation.h"
#include "protocol/rpc/test_support.h"
#include "sim/test_support.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kLimitBytes = 16 * kMiB;
constexpr std::size_t kLargeBytes = 128 * kKiB;

/// The server holds every request that it admits.
class MemoryBudgetTest : public RpcTest {
 protected:
  MemoryBudgetTest() {
    for (const MethodId method_id : {kWriteBlocks, kReadBlocks, kGetServerMap.id}) {
      server.register_handler(method_id, [this](const Message& /*request*/, Responder responder) {
        responders.push_back(std::move(responder));
      });
    }
    KOBALT_CHECK(server.listen("server:1"));
  }

  RpcChannel& add_channel(std::uint64_t process_id) {
    context.process_id = process_id;
    return channels.emplace_back(context, "server:1");
  }

  /// Returns how many of `count` requests were admitted. The others must be answered.
  std::size_t send_requests(RpcChannel& channel, MethodId method_id, const Message& request,
                            std::size_t count) {
    const std::size_t previous_count = responders.size();
    busy_count = 0;
    for (std::size_t index = 0; index < count; ++index) {
      channel.send_request(method_id, request, 1h, [this](const Result<Message>& reply) {
        busy_count += get_error_code(reply) == ErrorCode::kOverloaded ? 1 : 0;
      });
    }
    EXPECT_TRUE(scheduler.run_until(
        [&] { return responders.size() - previous_count + busy_count == count; }, 1s));
    return responders.size() - previous_count;
  }

  std::size_t send_writes(std::uint64_t process_id, std::size_t size_bytes, std::size_t count) {
    return send_requests(add_channel(process_id), kWriteBlocks,
                         {{}, Buffer::allocate_zeroed(size_bytes)}, count);
  }

  std::shared_ptr<MemoryBudget> budget = std::make_shared<MemoryBudget>(kLimitBytes);
  SimulatedProcess process{scheduler, network, "server"};
  RpcServer server{{.loop = process.loop,
                    .network = *process.network,
                    .cluster_id = kTestClusterId,
                    .memory_budget = budget}};
  std::vector<Responder> responders;
  std::deque<RpcChannel> channels;
  std::size_t busy_count = 0;
};

TEST_F(MemoryBudgetTest, CapsAllConnectionsOfOneProcessTogether) {
  EXPECT_EQ(send_writes(1, kLargeBytes, 30), kLimitBytes * 5 / 8 / 4 / kLargeBytes);
  EXPECT_EQ(send_writes(1, kLargeBytes, 1), 0);
  EXPECT_EQ(send_writes(1, kBlockBytes, 1), 1);
  EXPECT_EQ(send_writes(2, kLargeBytes, 1), 1);
}

TEST_F(MemoryBudgetTest, KeepsReservesUnderThousandPeersAndRecovers) {
  std::uint64_t process_id = 0;
  while (process_id < 100) {
    send_writes(++process_id, kLargeBytes, 2);
  }
  EXPECT_EQ(send_writes(++process_id, kLargeBytes, 1), 0);
  EXPECT_EQ(send_writes(++process_id, kBlockBytes, 1), 1);
  while (process_id < 1000) {
    send_writes(++process_id, kBlockBytes, 2);
  }
  EXPECT_EQ(send_writes(++process_id, kBlockBytes, 1), 0);
  EXPECT_EQ(send_requests(channels.front(), kGetServerMap.id, {}, 1), 1);
  EXPECT_LE(budget->get_used_bytes(), kLimitBytes);

  // A request occupies its memory until it is answered, even if its connection is gone.
  channels.clear();
  scheduler.run_for(1s);
  EXPECT_EQ(send_writes(1, kLargeBytes, 1), 0);
  responders.clear();
  EXPECT_EQ(budget->get_used_bytes(), 0);
}

TEST_F(MemoryBudgetTest, ChargesRepliesOfReadsUntilTheyAreSent) {
  const EncodedMetadata read = encode_block_request({.range = {0, 256}}, {});
  ASSERT_EQ(send_requests(add_channel(1), kReadBlocks, {read}, 10), 3);
  network.set_link_blocked("server", "client", true);
  for (Responder& responder : responders) {
    responder.send_reply({{}, Buffer::allocate_zeroed(kMiB)});
  }
  scheduler.run_for(100ms);
  EXPECT_GT(budget->get_used_bytes(), 2 * kMiB);
  network.unblock_all_links();
  scheduler.run_for(100ms);
  EXPECT_EQ(budget->get_used_bytes(), 0);
}

TEST_F(MemoryBudgetTest, RevokesMemoryOfStalledFrameAndAnswersIt) {
  RpcChannel& channel = add_channel(1);
  std::optional<ErrorCode> code;
  channel.send_request(kWriteBlocks, {{}, Buffer::allocate_zeroed(kMaxDataBytes)}, 1h,
                       [&](const Result<Message>& reply) { code = get_error_code(reply); });
  ASSERT_TRUE(scheduler.run_until([&] { return budget->get_used_bytes() > kMaxDataBytes; }));
  network.set_link_blocked("client", "server", true);
  scheduler.run_for(1s);
  EXPECT_EQ(budget->get_used_bytes(), 0);
  network.unblock_all_links();
  scheduler.run_for(1s);
  EXPECT_EQ(code, ErrorCode::kOverloaded);
  EXPECT_EQ(send_requests(channel, kGetServerMap.id, {}, 1), 1);
}

TEST_F(MemoryBudgetTest, ReleasesMemoryOfNegotiationThatArrivedInPieces) {
  struct ReplyCounter : FrameHandler {
    void handle_frame(Frame& frame) override {
      reply_count += frame.header.type == FrameType::kReply ? 1 : 0;
    }
    void handle_failure(const Error& error) override { ADD_FAILURE() << error.message; }

    int reply_count = 0;
  } counter;
  FrameStream stream(context, context.network.connect("server:1"), counter);
  stream.send_frame({FrameType::kRequest, kNegotiate.id, 1},
                    {to_byte_span(encode_negotiation(kCurrentVersion, 0)),
                     Buffer::allocate_zeroed(kMaxDataBytes)});
  ASSERT_TRUE(scheduler.run_until([&] { return budget->get_used_bytes() > kMaxDataBytes; }));
  ASSERT_TRUE(scheduler.run_until([&] { return counter.reply_count == 1; }));
  EXPECT_EQ(budget->get_used_bytes(), 0);

  // The next request must not inherit the negotiation's charge.
  stream.send_frame({FrameType::kRequest, kWriteBlocks, 2}, {});
  ASSERT_TRUE(scheduler.run_until([&] { return !responders.empty(); }));
  EXPECT_LT(budget->get_used_bytes(), kBlockBytes);
}

TEST_F(MemoryBudgetTest, BoundsTheUnansweredMapRequestsOfOnePeer) {
  EXPECT_THAT(send_requests(add_channel(1), kGetServerMap.id, {}, 4000),
              testing::AllOf(testing::Gt(400), testing::Le(512)));
}

}  // namespace
}  // namespace kobalt
