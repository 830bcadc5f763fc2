#include "io/socket_network.h"

#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <array>
#include <filesystem>
#include <optional>
#include <vector>

#include "io/socket_address.h"
#include "io/socket_factory.h"
#include "io/test_support.h"

namespace {

/// The next calls of accept4 fail with these errors, the last one first.
std::vector<int> accept_errors;  // NOLINT(*-avoid-non-const-global-variables)

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): replaces the C library's.
extern "C" int accept4(int socket, sockaddr* address, socklen_t* size_bytes, int flags) {
  if (accept_errors.empty()) {
    return static_cast<int>(::syscall(SYS_accept4, socket, address, size_bytes, flags));
  }
  errno = accept_errors.back();
  accept_errors.pop_back();
  return -1;
}

namespace kobalt {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class SocketNetworkTest : public testing::Test, public StreamHandler {
 protected:
  void handle_bytes(ByteSpan bytes) override { received_text += to_string_view(bytes); }
  void handle_close(const Error& error) override { close_error = error; }

  Result<std::unique_ptr<Listener>> start_listener(const std::string& address) {
    return network.listen(address, [this](std::unique_ptr<Stream> stream) {
      stream->set_handler(*this);
      accepted_streams.push_back(std::move(stream));
    });
  }

  std::unique_ptr<Stream> open_stream(const std::string& address) {
    std::unique_ptr<Stream> stream = network.connect(address);
    stream->set_handler(*this);
    return stream;
  }

  bool wait_for_accept() {
    return run_loop_until(*loop, [&] { return !accepted_streams.empty(); });
  }

  TemporaryDirectory directory;
  std::string socket_path = directory.get_path("socket");
  std::unique_ptr<LinuxEventLoop> loop = LinuxEventLoop::create().value();
  SocketNetwork network{*loop};
  std::vector<std::unique_ptr<Stream>> accepted_streams;
  std::string received_text;
  std::optional<Error> close_error;
};

TEST_F(SocketNetworkTest, ServesAnEstablishedConnectionBeforeABacklogOfNewOnes) {
  constexpr std::size_t kNewCount = 300;
  std::vector<FileDescriptor> peers;
  while (peers.size() <= kNewCount) {
    std::array<int, 2> ends{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    peers.emplace_back(ends[0]);
    accepted_streams.emplace_back(network.adopt_socket(FileDescriptor(ends[1])))
        ->set_handler(*this);
  }
  const auto send_character = [](const FileDescriptor& peer, char character) {
    ASSERT_EQ(::write(peer.get_number(), &character, 1), 1);
  };
  for (std::size_t count = 1; count <= 10; ++count) {
    send_character(peers.back(), 'a');
    ASSERT_TRUE(run_loop_until(*loop, [&] { return received_text.size() == count; }));
  }
  received_text.clear();

  for (const FileDescriptor& peer : peers) {
    send_character(peer, &peer == &peers.back() ? 'e' : 'n');
  }
  loop->run_once({});
  EXPECT_THAT(received_text, HasSubstr("e"));
  EXPECT_LT(received_text.size(), 20);
  EXPECT_TRUE(run_loop_until(*loop, [&] { return received_text.size() == peers.size(); }));
}

/// A loop and a network with one accepted stream, whose peer has sent `text`.
struct AcceptingLoop final : StreamHandler {
  explicit AcceptingLoop(std::string_view text) {
    std::array<int, 2> ends{};
    EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    peer = FileDescriptor(ends[0]);
    stream = network.adopt_socket(FileDescriptor(ends[1]));
    stream->set_handler(*this);
    EXPECT_EQ(::write(ends[0], text.data(), text.size()), std::ssize(text));
  }

  void handle_bytes(ByteSpan bytes) override {
    if (nested_loop != nullptr) {
      nested_loop->wait_for_bytes();
    }
    received_text = to_string_view(bytes);
    buffer_address = bytes.data();
  }
  void handle_close(const Error& /*error*/) override {}

  void wait_for_bytes() {
    EXPECT_TRUE(run_loop_until(*loop, [&] { return !received_text.empty(); }));
  }

  std::unique_ptr<LinuxEventLoop> loop = LinuxEventLoop::create().value();
  SocketNetwork network{*loop};
  FileDescriptor peer;
  std::unique_ptr<Stream> stream;
  AcceptingLoop* nested_loop = nullptr;
  std::string received_text;
  const std::byte* buffer_address = nullptr;
};

TEST(ReceiveBufferTest, IsSharedByTheAcceptingLoopsOfAThread) {
  AcceptingLoop first("first");
  AcceptingLoop second("second");
  first.wait_for_bytes();
  second.wait_for_bytes();
  EXPECT_EQ(first.buffer_address, second.buffer_address);
}

TEST(ReceiveBufferTest, IsNotOverwrittenByANestedLoop) {
  AcceptingLoop outer("outer");
  AcceptingLoop inner("inner");
  outer.nested_loop = &inner;
  outer.wait_for_bytes();
  EXPECT_EQ(outer.received_text, "outer");
  EXPECT_EQ(inner.received_text, "inner");
}

TEST_F(SocketNetworkTest, CreatesUnixSocketForItsOwnerAndRemovesIt) {
  auto listener = start_listener("unix:" + socket_path).value();
  EXPECT_EQ(std::filesystem::status(socket_path).permissions(),
            std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
  listener.reset();
  EXPECT_FALSE(std::filesystem::exists(socket_path));
}

TEST_F(SocketNetworkTest, ReplacesStaleSocketButNoOtherFile) {
  const SocketAddress address =
      resolve_address("unix:" + socket_path, NameLookup::kForbidden).value();
  ASSERT_EQ(::bind(create_socket(address)->get_number(), address.get_pointer(), address.size_bytes),
            0);
  EXPECT_TRUE(start_listener("unix:" + socket_path));

  const std::string file_path = directory.create_file("file", 1);
  EXPECT_FALSE(start_listener("unix:" + file_path));
  EXPECT_TRUE(std::filesystem::is_regular_file(file_path));
}

TEST_F(SocketNetworkTest, ResolvesHostName) {
  const auto listener = start_listener("localhost:0").value();
  EXPECT_THAT(listener->get_address(), testing::StartsWith("localhost:"));
  const auto stream = open_stream(listener->get_address());
  EXPECT_TRUE(wait_for_accept());
}

TEST_F(SocketNetworkTest, RefusesMalformedAddresses) {
  for (const std::string& address : std::vector<std::string>{
           "", "127.0.0.1", ":1", "127.0.0.1:65536", "unix:", "unix:" + std::string(108, 'x')}) {
    EXPECT_EQ(start_listener(address).error().code, ErrorCode::kInvalidArgument) << address;
  }
  const auto stream = open_stream("127.0.0.1");
  ASSERT_TRUE(run_loop_until(*loop, [&] { return close_error.has_value(); }));
  EXPECT_THAT(close_error->message, HasSubstr("expected HOST:PORT"));
}

TEST_F(SocketNetworkTest, DetectsClosedPeerBehindUnreadBytes) {
  const auto listener = start_listener("127.0.0.1:0").value();
  auto stream = open_stream(listener->get_address());
  ASSERT_TRUE(wait_for_accept());
  Stream& accepted = *accepted_streams.front();
  accepted.set_receive_paused(true);
  stream->send_bytes(to_byte_span("unread"));
  ASSERT_TRUE(run_loop_until(*loop, [&] { return stream->get_queued_bytes() == 0; }));
  EXPECT_FALSE(accepted.is_peer_closed());
  stream.reset();
  EXPECT_TRUE(run_loop_until(*loop, [&] { return accepted.is_peer_closed(); }));
}

TEST_F(SocketNetworkTest, UnixPeerIsNotClosedWhileItCanReceive) {
  const auto listener = start_listener("unix:" + socket_path).value();
  const SocketAddress address =
      resolve_address("unix:" + socket_path, NameLookup::kForbidden).value();
  FileDescriptor peer = create_socket(address).value();
  ASSERT_EQ(::connect(peer.get_number(), address.get_pointer(), address.size_bytes), 0);
  ASSERT_TRUE(wait_for_accept());
  ASSERT_EQ(::shutdown(peer.get_number(), SHUT_WR), 0);
  EXPECT_FALSE(accepted_streams.front()->is_peer_closed());
  peer = {};
  EXPECT_TRUE(accepted_streams.front()->is_peer_closed());
}

TEST_F(SocketNetworkTest, KeepsAcceptingAfterNetworkErrorOfOneConnection) {
  const auto listener = start_listener("127.0.0.1:0").value();
  const auto stream = open_stream(listener->get_address());
  accept_errors = {EPROTO, EHOSTUNREACH};
  ASSERT_TRUE(run_loop_until(*loop, [&] { return accept_errors.size() < 2; }));
  EXPECT_EQ(accepted_streams.size(), 1U);
  accept_errors.clear();
}

TEST_F(SocketNetworkTest, AcceptsWaitingConnectionAfterDescriptorExhaustion) {
  const auto listener = start_listener("127.0.0.1:0").value();
  const auto stream = open_stream(listener->get_address());
  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit exhausted{0, limit.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &exhausted), 0);
  bool has_elapsed = false;
  loop->start_timer(20ms, [&] { has_elapsed = true; });
  EXPECT_TRUE(run_loop_until(*loop, [&] { return has_elapsed; }));
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_TRUE(accepted_streams.empty());
  EXPECT_TRUE(wait_for_accept());
}

}  // namespace
}  // namespace kobalt
