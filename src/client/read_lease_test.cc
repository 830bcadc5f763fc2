#include "client/client_fixture.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

class ReadLeaseTest : public ClientFixture {
 protected:
  /// A lease counts by a server's clock only if a reading has preceded its renewal.
  ReadLeaseTest() {
    EXPECT_TRUE(write_pattern(kChunkBytes, kBlockBytes, 'z'));
    scheduler.run_for(100ms);
  }

  /// Reads often enough to cause a check, and waits for it.
  void warm_chunk() {
    for (int index = 0; index < 70; ++index) {
      ASSERT_TRUE(read_sectors(0, kSectorBytes));
    }
    scheduler.run_for(20ms);
  }

  /// Returns the number of requests that one read of the first block causes.
  std::size_t count_read_requests(std::string_view expected) {
    const std::size_t previous_count = count_requests(kReadBlocks) + count_requests(kReadVersions);
    EXPECT_EQ(read_sectors(0, kSectorBytes), expected);
    return count_requests(kReadBlocks) + count_requests(kReadVersions) - previous_count;
  }

  /// Reads concurrently, so that every readable replica is used.
  void expect_concurrent_reads(char expected) {
    int completed_count = 0;
    for (int index = 0; index < 100; ++index) {
      volume->read_data(0, kSectorBytes, [&](const Result<Buffer>& data) {
        EXPECT_EQ(static_cast<char>(*data->data()), expected);
        ++completed_count;
      });
    }
    ASSERT_TRUE(scheduler.run_until([&] { return completed_count == 100; }));
  }
};

TEST_F(ReadLeaseTest, RarelyReadChunksAreNotChecked) {
  for (std::uint64_t offset = 0; offset < kVolumeBytes; offset += kChunkBytes / 2) {
    ASSERT_TRUE(read_sectors(offset, kSectorBytes));
  }
  scheduler.run_for(1s);
  EXPECT_EQ(count_requests(kGetChunkDigests.id), 0);
}

TEST_F(ReadLeaseTest, UsesOneReplicaOnlyWhileTheLeaseIsValid) {
  EXPECT_EQ(count_read_requests("."), 2);
  warm_chunk();
  EXPECT_EQ(count_read_requests("."), 1);
  network.set_host_isolated("monitor", true);
  scheduler.run_for(FakeMonitor::kLeaseDuration);
  EXPECT_EQ(count_read_requests("."), 2);
  network.unblock_all_links();
  scheduler.run_for(5s);
  EXPECT_EQ(count_read_requests("."), 1);
}

TEST_F(ReadLeaseTest, LeaseEndsByTheServersClockIfTheClientsHasStopped) {
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'a'));
  scheduler.run_for(FakeMonitor::kLeaseDuration / 2);
  warm_chunk();
  EXPECT_EQ(count_read_requests("a"), 1);
  for (const auto& [server_id, server] : servers) {
    server->process.loop.advance_clock(FakeMonitor::kLeaseDuration);
  }
  EXPECT_EQ(count_read_requests("a"), 2);
  scheduler.run_for(10s);
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'b'));
  scheduler.run_for(FakeMonitor::kLeaseDuration / 2);
  EXPECT_EQ(count_read_requests("b"), 1);
}

TEST_F(ReadLeaseTest, ChecksChunkThatAlwaysHasWritesInFlight) {
  servers[1]->disk_latency = servers[2]->disk_latency = servers[3]->disk_latency = 500us;
  std::function<void(const Result<void>&)> write_again = [&](const Result<void>&) {
    volume->write_data(kBlockBytes, make_pattern(kBlockBytes, 'a'), write_again);
  };
  write_again({});
  write_again({});
  warm_chunk();
  EXPECT_EQ(count_read_requests("."), 1);
  EXPECT_EQ(count_requests(kGetChunkDigests.id), 3);
}

TEST_F(ReadLeaseTest, AvoidsReplicaThatMissedWrite) {
  warm_chunk();
  servers[1]->write_error = ErrorCode::kNoSpace;
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'a'));
  expect_concurrent_reads('a');
  ASSERT_TRUE(drain_replication());
  warm_chunk();
  expect_concurrent_reads('a');
  EXPECT_EQ(count_read_requests("a"), 1);
}

TEST_F(ReadLeaseTest, ChecksAgainAfterMemberRestartsButNotAfterUnrelatedEpoch) {
  warm_chunk();
  publish_delta({});
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'a'));
  ASSERT_TRUE(drain_replication());
  EXPECT_EQ(count_read_requests("a"), 1);

  ServerEntry restarted = monitor.map.get_map().servers.at(1);
  ++restarted.incarnation;
  servers[1]->chunks.clear();
  publish_delta({.changed_servers = {{1, restarted}}});
  expect_concurrent_reads('a');
}

TEST_F(ReadLeaseTest, AbandonedWriteDisqualifiesItsOnlyHolder) {
  warm_chunk();
  servers[2]->write_error = servers[3]->write_error = ErrorCode::kNoSpace;
  ASSERT_FALSE(write_pattern(0, kBlockBytes, 'a'));
  expect_concurrent_reads('\0');
}

}  // namespace
}  // namespace kobalt
