#include <algorithm>
#include <functional>
#include <vector>

#include "client/client_fixture.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

// These tests use simulated time, so their results do not depend on the machine.
class TailLatencyTest : public ClientFixture {
 protected:
  static constexpr Duration kArrivalInterval = 20us;

  TailLatencyTest() {
    for (const auto& [server_id, server] : servers) {
      server->disk_latency = 100us;
    }
    run_open_loop(200ms);
    latencies.clear();
  }

  /// Issues 70% reads and 30% writes at a fixed rate.
  void run_open_loop(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kArrivalInterval) {
      Random& random = scheduler.get_random();
      const std::uint64_t offset =
          (random.generate_below(16) * kChunkBytes) + (random.generate_below(16) * kBlockBytes);
      auto record = [this, start_time = scheduler.get_time()](const auto& result) {
        EXPECT_TRUE(result);
        latencies.push_back(scheduler.get_time() - start_time);
        --pending_count;
      };
      ++pending_count;
      if (random.generate_below(10) < 7) {
        volume->read_data(offset, kBlockBytes, record);
      } else {
        volume->write_data(offset, block, record);
      }
      scheduler.run_for(kArrivalInterval);
    }
  }

  /// Continues the load through an epoch change and the request timeout.
  void expect_fault_is_hidden() {
    run_open_loop(500ms);
    publish_delta({});
    run_open_loop(3s);
    ASSERT_TRUE(scheduler.run_until([&] { return pending_count == 0; }));
    std::ranges::sort(latencies);
    RecordProperty("p999_us", std::to_string(latencies[latencies.size() * 999 / 1000] / 1us));
    RecordProperty("max_us", std::to_string(latencies.back() / 1us));
    EXPECT_LT(latencies[latencies.size() * 999 / 1000], 5ms);
    EXPECT_LT(latencies.back(), 20ms);
  }

  Buffer block = make_pattern(kBlockBytes, 'a');
  std::vector<Duration> latencies;
  std::size_t pending_count = 0;
};

TEST_F(TailLatencyTest, HidesKilledServerWithoutMonitors) {
  network.set_host_isolated("monitor", true);
  servers[1]->stop_serving();
  expect_fault_is_hidden();
}

TEST_F(TailLatencyTest, ReadsFromOneIdleServerWhateverTheOrderOfReplicas) {
  ASSERT_TRUE(scheduler.run_until([&] { return pending_count == 0; }));
  for (const auto& [server_id, server] : servers) {
    server->request_counts.clear();
  }
  for (const PartitionRow& row : {PartitionRow{{2, 3, 1}}, {{3, 1, 2}}, {{1, 2, 3}}}) {
    publish_row(row);
    ASSERT_TRUE(write_pattern(0, kBlockBytes, 'a'));
    scheduler.run_for(10ms);
    ASSERT_TRUE(read_sectors(0, kBlockBytes));
  }
  EXPECT_EQ(
      std::ranges::count_if(
          servers, [](const auto& entry) { return entry.second->request_counts[kReadBlocks] > 0; }),
      1);
}

TEST_F(TailLatencyTest, HidesPausedServer) {
  servers[1]->process.loop.set_paused(true);
  expect_fault_is_hidden();
}

TEST_F(TailLatencyTest, HidesSlowDiskAndUsesItAgainAfterwards) {
  servers[1]->disk_latency = 200ms;
  expect_fault_is_hidden();
  EXPECT_FALSE(servers[1]->hints.empty());
  EXPECT_LT(servers[1]->request_counts[kWriteBlocks], servers[2]->request_counts[kWriteBlocks] / 2);

  servers[1]->disk_latency = 100us;
  run_open_loop(1500ms);
  servers[1]->request_counts.clear();
  servers[2]->request_counts.clear();
  run_open_loop(100ms);
  scheduler.run_for(10ms);
  EXPECT_NEAR(servers[1]->request_counts[kWriteBlocks], servers[2]->request_counts[kWriteBlocks],
              10);
}

TEST_F(TailLatencyTest, HidesOneSlowDiskOfTwo) {
  servers[1]->second_disk_latency = 200ms;
  expect_fault_is_hidden();
}

TEST_F(TailLatencyTest, HidesOneHungDiskOfTwo) {
  servers[1]->second_disk_latency = 60s;
  expect_fault_is_hidden();
}

TEST_F(TailLatencyTest, SlowdownOfEveryServerDoesNotMultiplyReads) {
  for (const auto& [server_id, server] : servers) {
    server->disk_latency = 20ms;
  }
  const std::size_t initial_count = count_requests(kReadBlocks);
  constexpr Duration kDuration = 100ms;
  run_open_loop(kDuration);
  ASSERT_TRUE(scheduler.run_until([&] { return pending_count == 0; }));
  const std::size_t read_count = kDuration / kArrivalInterval * 7 / 10;
  const std::size_t request_count = count_requests(kReadBlocks) - initial_count;
  RecordProperty("requests_per_100_reads", std::to_string(100 * request_count / read_count));
  EXPECT_LT(request_count, 2 * read_count);
}

TEST_F(TailLatencyTest, BurstOfLargeWritesReachesEveryReplicaAndDoesNotDelayReads) {
  scheduler.run_for(10ms);
  const Buffer data = make_pattern(kChunkBytes, 'a');
  for (std::uint64_t offset = 0; offset < kVolumeBytes / 2; offset += kChunkBytes) {
    volume->write_data(offset, data, [&](const Result<void>&) { --pending_count; });
    ++pending_count;
  }
  ASSERT_TRUE(read_sectors(kVolumeBytes - kBlockBytes, kBlockBytes));
  EXPECT_LT(servers[1]->chunks.size(), 20) << "the read waited behind the writes";
  ASSERT_TRUE(scheduler.run_until([&] { return pending_count == 0; }));
  scheduler.run_for(1s);
  EXPECT_EQ(servers[1]->log_position, servers[2]->log_position);
  EXPECT_EQ(servers[1]->log_position, servers[3]->log_position);
}

TEST_F(TailLatencyTest, BurstOfLargeReadsWaitsInTheClientAndIsNotHedged) {
  constexpr std::size_t kReadCount = 300;
  for (const ServerId server_id : {1, 2, 3}) {
    servers[server_id]->disk_latency = 1ms;
  }
  scheduler.run_for(10ms);
  const std::size_t initial_count = count_requests(kReadBlocks);
  for (std::size_t index = 0; index < kReadCount; ++index) {
    volume->read_data(0, 1U << 20,
                      [&](const Result<Buffer>& data) { pending_count -= data ? 1 : 0; });
    ++pending_count;
  }
  scheduler.run_for(1ms);
  EXPECT_LE(count_requests(kReadBlocks) - initial_count, 6) << "the window is two reads per server";
  ASSERT_TRUE(scheduler.run_until([&] { return pending_count == 0; }));
  scheduler.run_for(1s);
  EXPECT_LT(count_requests(kReadBlocks) - initial_count, 1.1 * kReadCount);
}

TEST_F(TailLatencyTest, LargeReadsAreNotHedgedForTakingLongerThanSmallOnes) {
  constexpr std::size_t kReadCount = 50;
  scheduler.run_for(10ms);
  for (const auto& [server_id, server] : servers) {
    server->disk_latency = 30ms;
  }
  const std::size_t initial_count = count_requests(kReadBlocks);
  for (std::size_t index = 0; index < kReadCount; ++index) {
    ASSERT_TRUE(read_sectors(0, 1U << 20));
  }
  EXPECT_EQ(count_requests(kReadBlocks) - initial_count, kReadCount);
}

TEST_F(TailLatencyTest, LargeReadsAvoidPausedServer) {
  const auto measure_longest_read = [&] {
    Duration longest{};
    for (int index = 0; index < 50; ++index) {
      const Duration start_time = scheduler.get_time();
      EXPECT_TRUE(read_sectors(0, 64U << 10));
      longest = std::max(longest, scheduler.get_time() - start_time);
    }
    return longest;
  };
  EXPECT_LT(measure_longest_read(), 2ms);
  servers[1]->process.loop.set_paused(true);
  EXPECT_LT(measure_longest_read(), 15ms);
}

TEST_F(TailLatencyTest, SlowerReplicaThatKeepsUpReceivesEveryWrite) {
  servers[1]->write_interval = 30us;
  constexpr int kWriteCount = 30000;
  int remaining_count = kWriteCount;
  std::function<void()> write_next = [&] {
    if (remaining_count-- > 0) {
      volume->write_data(0, block, [&](const Result<void>&) { write_next(); });
    }
  };
  for (int depth = 0; depth < 64; ++depth) {
    write_next();
  }
  const Duration start_time = scheduler.get_time();
  ASSERT_TRUE(scheduler.run_until([&] { return remaining_count == -64; }));
  EXPECT_GT(scheduler.get_time() - start_time, 0.9 * kWriteCount * 30us);
  ASSERT_TRUE(drain_replication());
  EXPECT_EQ(servers[1]->log_position, servers[2]->log_position);
}

}  // namespace
}  // namespace kobalt
