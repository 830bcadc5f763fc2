#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>

#include <csignal>
#include <vector>

#include "base/random.h"
#include "io/socket_network.h"
#include "io/splice_sender.h"
#include "io/test_support.h"
#include "protocol/rpc/rpc_channel.h"
#include "protocol/rpc/test_support.h"
#include "security/credential_authenticator.h"

namespace {

std::size_t vmsplice_count = 0;  // NOLINT(*-avoid-non-const-global-variables)

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): replaces the C library's.
extern "C" ssize_t vmsplice(int pipe, const iovec* vectors, std::size_t count, unsigned int flags) {
  ++vmsplice_count;
  return ::syscall(SYS_vmsplice, pipe, vectors, count, flags);
}

namespace kobalt {
namespace {

/// Each end has its own loop, so that the test decides when the server reads its socket.
struct TlsProcess {
  TlsProcess(const Authority& authority, PeerRole role)
      : authenticator(*loop, issue_credential(authority, role), SecurityMode::kTls, 1) {}

  std::unique_ptr<LinuxEventLoop> loop = LinuxEventLoop::create().value();
  SocketNetwork network{*loop};
  CredentialAuthenticator authenticator;
  RpcContext context{*loop, network, kTestClusterId, &authenticator};
};

class SplicedRequestsTest : public testing::Test {
 protected:
  static constexpr Duration kTimeout = std::chrono::minutes(5);

  SplicedRequestsTest() {
    std::signal(SIGPIPE, SIG_IGN);
    SpliceSender::enable_pools();
    rpc_server.register_handler(kEchoMethod.id, [](Message request, Responder responder) {
      responder.send_reply(std::move(request));
    });
    send_request(1);
    wait_for_replies();
    vmsplice_count = 0;
  }

  void send_request(std::size_t size_bytes) {
    const Buffer data = Buffer::allocate(size_bytes);
    random.fill_bytes(data.get_span());
    ++pending_count;
    channel.send_request(
        kEchoMethod.id, {{}, data}, kTimeout, [this, data](const Result<Message>& reply) {
          --pending_count;
          ASSERT_TRUE(reply) << reply.error().message;
          EXPECT_TRUE(to_string_view(reply->data.get_span()) == to_string_view(data.get_span()));
        });
  }

  void wait_for_replies() {
    while (pending_count > 0) {
      client.loop->run_once({});
      server.loop->run_once({});
    }
  }

  Authority authority = create_authority(kTestClusterId);
  TlsProcess client{authority, PeerRole::kClient};
  TlsProcess server{authority, PeerRole::kServer};
  RpcServer rpc_server{server.context};
  RpcChannel channel{client.context, rpc_server.listen("127.0.0.1:0").value(), kTimeout};
  Random random{1};
  std::size_t pending_count = 0;
};

TEST_F(SplicedRequestsTest, EachReplyFreesTheRegionOfItsRequest) {
  constexpr std::size_t kRequestCount = 2 * SpliceSender::kPoolRegionCount;
  for (std::size_t index = 0; index < kRequestCount; ++index) {
    send_request(SpliceSender::kMinOutputBytes);
    wait_for_replies();
  }
  EXPECT_EQ(vmsplice_count, kRequestCount);
}

TEST_F(SplicedRequestsTest, RequestsStayIntactWhileTheServerLags) {
  for (int round = 0; round < 20; ++round) {
    for (int index = 0; index < 50; ++index) {
      send_request(1 + random.generate_below(1U << (10 + random.generate_below(11))));
      client.loop->run_once({});
      if (random.generate_bool(0.2)) {
        server.loop->run_once({});
      }
    }
    wait_for_replies();
  }
  EXPECT_GT(vmsplice_count, SpliceSender::kPoolRegionCount);
}

}  // namespace
}  // namespace kobalt
