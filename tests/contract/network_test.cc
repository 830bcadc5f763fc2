#include <functional>
#include <string>

#include "base/random.h"
#include "base/units.h"
#include "environment.h"
#include "sim/test_support.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

struct Endpoint final : RecordingPeer {
  void handle_bytes(ByteSpan bytes) override {
    EXPECT_EQ(close_count, 0);
    before_receive();
    RecordingPeer::handle_bytes(bytes);
  }
  void handle_drain() override { ++drain_count; }

  std::function<void()> before_receive = [] {};
  int drain_count = 0;
};

class NetworkTest : public ContractTest {
 protected:
  void connect_endpoints() {
    client.attach_stream(network.connect(listener->get_address()));
    ASSERT_TRUE(environment->run_until([&] { return server.stream != nullptr; }));
  }

  Network& network = environment->get_network();
  Endpoint client;
  Endpoint server;
  std::unique_ptr<Listener> listener = network
                                           .listen(environment->get_listen_address(),
                                                   [this](std::unique_ptr<Stream> stream) {
                                                     server.attach_stream(std::move(stream));
                                                   })
                                           .value();
};

INSTANTIATE_TEST_SUITE_P(All, NetworkTest, ContractTest::list_kinds(), ContractTest::get_kind_name);

TEST_P(NetworkTest, DeliversBytesQueuedBeforeConnectingAndReplies) {
  client.attach_stream(network.connect(listener->get_address()));
  client.stream->send_bytes(to_byte_span("request"));
  ASSERT_TRUE(environment->run_until([&] { return server.received == "request"; }));
  server.stream->send_bytes(to_byte_span("reply"));
  EXPECT_TRUE(environment->run_until([&] { return client.received == "reply"; }));
}

TEST_P(NetworkTest, PreservesOrderOfCopiedAndSharedBytes) {
  connect_endpoints();
  Random random(1);
  std::string expected;
  for (int index = 0; index < 5000; ++index) {
    const Buffer buffer = Buffer::allocate(random.generate_below(2U << random.generate_below(15)));
    random.fill_bytes(buffer.get_span());
    expected += to_string_view(buffer.get_span());
    if (random.generate_bool(0.5)) {
      client.stream->send_bytes(buffer.get_span());
    } else {
      client.stream->send_buffer(buffer);
    }
    if (index % 2000 == 0) {
      environment->run_for(0ms);
    }
  }
  ASSERT_TRUE(environment->run_until([&] { return server.received.size() >= expected.size(); }));
  EXPECT_TRUE(server.received == expected);
}

TEST_P(NetworkTest, AppliesBackpressureWhilePausedAndReportsDrain) {
  constexpr std::size_t kTotalBytes = 16 * kMiB;
  connect_endpoints();
  server.stream->set_receive_paused(true);
  client.stream->send_buffer(Buffer::allocate_zeroed(kTotalBytes));
  environment->run_for(50ms);
  EXPECT_GT(client.stream->get_queued_bytes(), 0);
  EXPECT_EQ(client.drain_count, 0);

  server.stream->set_receive_paused(false);
  ASSERT_TRUE(environment->run_until([&] { return server.received.size() == kTotalBytes; }));
  EXPECT_TRUE(environment->run_until([&] { return client.drain_count == 1; }));
  EXPECT_EQ(client.stream->get_queued_bytes(), 0);
}

TEST_P(NetworkTest, ReportsCloseOnceAfterDrainedBytes) {
  connect_endpoints();
  client.stream->send_bytes(to_byte_span("last"));
  ASSERT_TRUE(environment->run_until([&] { return client.drain_count == 1; }));
  client.stream.reset();
  ASSERT_TRUE(environment->run_until([&] { return server.close_count > 0; }));
  EXPECT_EQ(server.received, "last");
  server.stream->send_bytes(to_byte_span("ignored"));
  environment->run_for(5ms);
  EXPECT_EQ(server.close_count, 1);
}

TEST_P(NetworkTest, KeepsBytesValidIfHandlerDestroysStream) {
  connect_endpoints();
  server.before_receive = [&] { server.stream.reset(); };
  client.stream->send_bytes(to_byte_span("x"));
  ASSERT_TRUE(environment->run_until([&] { return client.close_count == 1; }));
  EXPECT_EQ(server.received, "x");
  EXPECT_EQ(server.close_count, 0);
}

TEST_P(NetworkTest, DropsPendingEventOfStreamThatAnotherHandlerDestroys) {
  connect_endpoints();
  server.before_receive = [&] { client.stream.reset(); };
  client.before_receive = [&] { server.stream.reset(); };
  client.stream->send_bytes(to_byte_span("x"));
  server.stream->send_bytes(to_byte_span("x"));
  ASSERT_TRUE(environment->run_until([&] { return client.close_count + server.close_count > 0; }));
  EXPECT_EQ(client.received + server.received, "x");
}

TEST_P(NetworkTest, ReportsRefusedConnectionAfterTheCall) {
  const std::string address = listener->get_address();
  listener.reset();
  client.attach_stream(network.connect(address));
  client.stream->send_bytes(to_byte_span("x"));
  EXPECT_EQ(client.close_count, 0);
  EXPECT_TRUE(environment->run_until([&] { return client.close_count == 1; }));
}

TEST_P(NetworkTest, RefusesAddressUntilItsListenerIsDestroyed) {
  connect_endpoints();
  const std::string address = listener->get_address();
  const auto ignore_stream = [](std::unique_ptr<Stream> /*stream*/) {};
  EXPECT_FALSE(network.listen(address, ignore_stream));
  listener.reset();
  EXPECT_TRUE(network.listen(address, ignore_stream));
}

}  // namespace
}  // namespace kobalt
