#include "security/tls/tls_stream.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <optional>
#include <string>

#include "base/random.h"
#include "io/socket_network.h"
#include "io/test_support.h"

namespace kobalt {
namespace {

/// One end of a connection, which records what it receives.
struct Endpoint final : StreamHandler {
  void handle_bytes(ByteSpan bytes) override {
    ++batch_count;
    handle_more_bytes(bytes);
  }

  void handle_more_bytes(ByteSpan bytes) override {
    ++delivery_count;
    if (!space.empty() && bytes.data() == space.data() + received.size()) {
      direct_bytes += bytes.size();
    }
    received += to_string_view(bytes);
    if (should_destroy_stream) {
      stream.reset();
      transport.reset();
    }
  }

  Buffer get_receive_space(std::size_t /*pending_bytes*/) override {
    return space.empty() ? space : space.slice(received.size(), space.size() - received.size());
  }

  void handle_close(const Error& error) override { close_error = error; }

  std::unique_ptr<Stream> transport;
  std::optional<TlsStream> stream;
  bool is_ready = false;
  bool should_destroy_stream = false;
  Buffer space;
  std::string received;
  std::size_t direct_bytes = 0;
  int batch_count = 0;
  int delivery_count = 0;
  std::optional<Error> close_error;
};

/// Both ends are sockets of one loop, so they share one buffer for sending and receiving.
class TlsStreamTest : public testing::Test {
 protected:
  TlsStreamTest() {
    std::array<int, 2> sockets{};
    KOBALT_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0);
    start_endpoint(caller, sockets[0], ConnectionSide::kCaller);
    start_endpoint(listener, sockets[1], ConnectionSide::kListener);
    KOBALT_CHECK(run_loop_until(*loop, [&] { return caller.is_ready && listener.is_ready; }));
  }

  void start_endpoint(Endpoint& endpoint, int socket, ConnectionSide side) {
    // The kernel doubles it. A full flush is then sent only in part.
    constexpr int kSendBufferBytes = 48 << 10;
    KOBALT_CHECK(::setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &kSendBufferBytes, sizeof(int)) == 0);
    endpoint.transport = network.adopt_socket(FileDescriptor(socket));
    endpoint.stream.emplace(*loop, handshakes, *endpoint.transport, side, Secret{},
                            [&endpoint] { endpoint.is_ready = true; });
    endpoint.stream->set_handler(endpoint);
  }

  /// Returns the bytes that it has queued.
  std::string send_random_bytes(Endpoint& sender, std::size_t size_bytes) {
    const Buffer data = Buffer::allocate(size_bytes);
    random.fill_bytes(data.get_span());
    sender.stream->send_buffer(data);
    return std::string(to_string_view(data.get_span()));
  }

  bool wait_for_bytes(const Endpoint& receiver, std::size_t size_bytes) {
    return run_loop_until(*loop, [&] { return receiver.received.size() >= size_bytes; });
  }

  std::unique_ptr<LinuxEventLoop> loop = LinuxEventLoop::create().value();
  SocketNetwork network{*loop};
  HandshakeQueue handshakes{*loop};
  Random random{1};
  Endpoint caller;
  Endpoint listener;
};

TEST_F(TlsStreamTest, CarriesBothDirectionsThroughSocketsThatAreOftenFull) {
  std::string caller_text;
  std::string listener_text;
  for (int index = 0; index < 300; ++index) {
    const std::size_t size_bytes = 1 + random.generate_below(1U << random.generate_below(21));
    caller_text += send_random_bytes(caller, size_bytes);
    listener_text += send_random_bytes(listener, size_bytes);
    listener.stream->set_receive_paused(random.generate_bool(0.3));
    loop->run_once({});
  }
  listener.stream->set_receive_paused(false);
  ASSERT_TRUE(wait_for_bytes(listener, caller_text.size()));
  ASSERT_TRUE(wait_for_bytes(caller, listener_text.size()));
  EXPECT_TRUE(listener.received == caller_text);
  EXPECT_TRUE(caller.received == listener_text);
  EXPECT_EQ(caller.stream->get_queued_bytes(), 0);
}

TEST_F(TlsStreamTest, DecryptsAllButTheLastRecordIntoTheHandlersSpace) {
  listener.space = Buffer::allocate(64 * RecordLayer::kMaxPlaintextBytes);
  const std::string text = send_random_bytes(caller, listener.space.size());
  ASSERT_TRUE(wait_for_bytes(listener, text.size()));
  EXPECT_TRUE(listener.received == text);
  EXPECT_EQ(listener.direct_bytes, text.size() - RecordLayer::kMaxPlaintextBytes);
}

TEST_F(TlsStreamTest, DeliversTheRecordsOfOneReceiveCallAsOneBatch) {
  ASSERT_TRUE(wait_for_bytes(
      listener, send_random_bytes(caller, 3 * RecordLayer::kMaxPlaintextBytes).size()));
  EXPECT_EQ(listener.delivery_count, 3);
  EXPECT_EQ(listener.batch_count, 1);
}

TEST_F(TlsStreamTest, DeliversNothingAfterTheHandlerHasDestroyedIt) {
  listener.should_destroy_stream = true;
  send_random_bytes(caller, 3 * RecordLayer::kMaxPlaintextBytes);
  ASSERT_TRUE(run_loop_until(*loop, [&] { return caller.close_error.has_value(); }));
  EXPECT_EQ(listener.delivery_count, 1);
}

TEST_F(TlsStreamTest, LeavesTheLoopIdleWhenItIsClosedWithUnsentBytes) {
  send_random_bytes(caller, 1);
  caller.stream->handle_close({ErrorCode::kUnavailable, "closed"});
  loop->run_once({});
  EXPECT_FALSE(loop->get_poller().has_scheduled_flushes());
  EXPECT_EQ(listener.received, "");
}

}  // namespace
}  // namespace kobalt
