#include "io/splice_sender.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <list>
#include <string>

#include "io/test_support.h"

namespace kobalt {
namespace {

constexpr std::size_t kOutputBytes = SpliceSender::kMinOutputBytes;

/// A Unix socket keeps references to spliced pages until they are read, as loopback TCP does.
struct SocketPair {
  SocketPair() {
    std::array<int, 2> ends{};
    KOBALT_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) == 0);
    local = FileDescriptor(ends[0]);
    peer = FileDescriptor(ends[1]);
  }

  [[nodiscard]] std::string receive_text() const {
    std::string text(1U << 20, '\0');
    text.resize(std::max<ssize_t>(::recv(peer.get_number(), text.data(), text.size(), 0), 0));
    return text;
  }

  FileDescriptor local;
  FileDescriptor peer;
};

class SpliceSenderTest : public testing::Test {
 protected:
  SpliceSenderTest() {
    std::signal(SIGPIPE, SIG_IGN);
    SpliceSender::enable_pools();
  }

  /// Sends kOutputBytes copies of `character`.
  static ssize_t send_text(SpliceSender& sender, const SocketPair& sockets, char character,
                           std::uint64_t end_position) {
    const std::span<std::byte> region = sender.acquire_region();
    KOBALT_CHECK(!region.empty());
    std::ranges::fill(region, static_cast<std::byte>(character));
    return sender.send_region(sockets.local.get_number(), kOutputBytes, end_position);
  }

  std::unique_ptr<LinuxEventLoop> loop = LinuxEventLoop::create().value();
  std::shared_ptr<SplicePool> pool = SpliceSender::create_pool(*loop);
  SocketPair first_sockets;
  SocketPair second_sockets;
};

TEST_F(SpliceSenderTest, ReusesARegionOnlyAfterItsLastByteIsConfirmed) {
  SpliceSender sender(pool);
  const std::byte* region = sender.acquire_region().data();
  ASSERT_EQ(sender.send_region(first_sockets.local.get_number(), kOutputBytes, 100), kOutputBytes);
  sender.confirm_receipt(99);
  EXPECT_NE(sender.acquire_region().data(), region);
  sender.confirm_receipt(100);
  EXPECT_EQ(sender.acquire_region().data(), region);
}

TEST_F(SpliceSenderTest, BytesThatAFullSocketRefusesReachNoOtherSocket) {
  constexpr int kSendBufferBytes = 4096;
  ASSERT_EQ(::setsockopt(first_sockets.local.get_number(), SOL_SOCKET, SO_SNDBUF, &kSendBufferBytes,
                         sizeof(int)),
            0);
  SpliceSender first_sender(pool);
  std::size_t total_bytes = 0;
  for (ssize_t sent_bytes = 0; sent_bytes >= 0;
       sent_bytes = send_text(first_sender, first_sockets, 'a', 1)) {
    total_bytes += sent_bytes;
  }
  EXPECT_EQ(errno, EAGAIN);
  SpliceSender second_sender(pool);
  ASSERT_EQ(send_text(second_sender, second_sockets, 'b', 1), kOutputBytes);
  EXPECT_TRUE(first_sockets.receive_text() == std::string(total_bytes, 'a'));
  EXPECT_TRUE(second_sockets.receive_text() == std::string(kOutputBytes, 'b'));
}

TEST_F(SpliceSenderTest, ReportsAClosedPeer) {
  SpliceSender sender(pool);
  first_sockets.peer = {};
  EXPECT_EQ(send_text(sender, first_sockets, 'a', 1), -1);
  EXPECT_EQ(errno, EPIPE);
}

TEST_F(SpliceSenderTest, LimitsTheRegionsOfEachSenderAndOfThePool) {
  const auto acquire_all_regions = [](SpliceSender& sender) {
    std::size_t count = 0;
    while (!sender.acquire_region().empty()) {
      ++count;
    }
    return count;
  };
  std::list<SpliceSender> senders;
  while (senders.size() < SpliceSender::kPoolRegionCount / SpliceSender::kMaxSenderRegionCount) {
    EXPECT_EQ(acquire_all_regions(senders.emplace_back(pool)), SpliceSender::kMaxSenderRegionCount);
  }
  EXPECT_EQ(acquire_all_regions(senders.emplace_back(pool)), 0);
  senders.pop_front();
  EXPECT_EQ(acquire_all_regions(senders.back()), SpliceSender::kMaxSenderRegionCount);
}

}  // namespace
}  // namespace kobalt
