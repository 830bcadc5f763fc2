#include "protocol/rpc/remote_connection_set.h"

#include <gtest/gtest.h>

#include <deque>

#include "io/loop_pool.h"
#include "protocol/rpc/test_support.h"

namespace kobalt {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(60);

Result<void> refuse_empty_request(const Message& request) {
  if (request.metadata.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the metadata is empty");
  }
  return {};
}

/// A server with two connection loops. Its clients run on its main loop.
class RemoteConnectionSetTest : public testing::Test {
 protected:
  /// Returns the server's address.
  std::string start_server(RpcServer::Handler handler) {
    server->register_handler(kEchoMethod.id, std::move(handler));
    server->register_validator(kEchoMethod.id, refuse_empty_request);
    for (int count = 0; count < 2; ++count) {
      PooledLoop& remote = **pool->add_loop();
      SocketNetwork& network = remote_networks.emplace_back(remote.get_loop());
      const RpcContext remote_context{.loop = remote.get_loop(),
                                      .network = network,
                                      .cluster_id = kTestClusterId,
                                      .memory_budget = budget};
      connection_loops.push_back({remote, network, remote_context});
      server->add_connection_loop(connection_loops.back());
    }
    return server->listen("127.0.0.1:0").value();
  }

  std::shared_ptr<MemoryBudget> budget =
      std::make_shared<MemoryBudget>(MemoryBudget::kDefaultLimitBytes);
  std::unique_ptr<LoopPool> pool = LoopPool::create(3).value();
  std::unique_ptr<LinuxEventLoop> loop = LinuxEventLoop::create().value();
  SocketNetwork sockets{*loop};
  RpcContext context{
      .loop = *loop, .network = sockets, .cluster_id = kTestClusterId, .process_id = 1};
  std::deque<SocketNetwork> remote_networks;
  std::deque<ConnectionLoop> connection_loops;
  std::unique_ptr<RpcServer> server = std::make_unique<RpcServer>(context);
};

TEST_F(RemoteConnectionSetTest, AnswersTheRequestsOfEachConnectionInOrder) {
  static constexpr int kRequestCount = 2000;
  const std::string address = start_server(
      [](Message request, Responder responder) { responder.send_reply(std::move(request)); });
  std::deque<RpcChannel> channels;
  std::vector<int> reply_counts(4);
  std::size_t finished_count = 0;
  for (int& reply_count : reply_counts) {
    RpcChannel& channel = channels.emplace_back(context, address, kTimeout);
    const auto check_reply = [&](const Result<Message>& reply) {
      const std::string expected = std::to_string(reply_count++);
      if (reply_count == kRequestCount && ++finished_count == reply_counts.size()) {
        loop->stop();
      }
      ASSERT_TRUE(reply) << reply.error().message;
      EXPECT_EQ(to_string_view(reply->metadata), expected);
      EXPECT_EQ(to_string_view(reply->data.get_span()), expected);
    };
    for (int number = 0; number < kRequestCount; ++number) {
      const Buffer text = Buffer::copy_from(to_byte_span(std::to_string(number)));
      channel.send_request(kEchoMethod.id, {text.get_span(), text}, kTimeout, check_reply);
    }
  }
  pool->run(*loop);
}

TEST_F(RemoteConnectionSetTest, RefusesAnInvalidRequestBeforeItsHandler) {
  RpcChannel channel(context, start_server([](const Message&, const Responder&) { FAIL(); }),
                     kTimeout);
  channel.send_request(kEchoMethod.id, {}, kTimeout, [this](const Result<Message>& reply) {
    EXPECT_EQ(get_error_code(reply), ErrorCode::kInvalidArgument);
    loop->stop();
  });
  pool->run(*loop);
}

TEST_F(RemoteConnectionSetTest, DestructionClosesConnectionsAndRespondersReleaseTheBudgetLater) {
  std::vector<Responder> held_responders;
  const std::string address = start_server([&](const Message& /*request*/, Responder responder) {
    held_responders.push_back(std::move(responder));
    loop->defer_task([this] { server.reset(); });
  });
  RpcChannel channel(context, address, kTimeout);
  channel.send_request(kEchoMethod.id, {to_byte_span("held")}, kTimeout,
                       [this](const Result<Message>& reply) {
                         EXPECT_EQ(get_error_code(reply), ErrorCode::kUnavailable);
                         loop->stop();
                       });
  pool->run(*loop);

  EXPECT_GT(budget->get_used_bytes(), 0);
  held_responders.clear();
  for (const ConnectionLoop& remote : connection_loops) {
    remote.loop.run_exclusively([] {});
  }
  EXPECT_EQ(budget->get_used_bytes(), 0);
}

}  // namespace
}  // namespace kobalt
