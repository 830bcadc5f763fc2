#include "client/cluster/cluster_model.h"

#include "client/machines/machine_fixture.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

class ReadBatchingTest : public MachineFixture {
 protected:
  /// Records requests that took `latency` inside an otherwise idle server.
  void set_work_latency(Duration latency) {
    for (std::uint32_t index = 0; index < 100 * kReplicaCount; ++index) {
      const RequestRecord request{.submit_time = now - latency, .send_time = now - latency};
      cluster.record_success(get_health(index % kReplicaCount), request, latency, now);
    }
  }

  void submit_request(std::uint32_t member_index) {
    RequestRecord request;
    get_health(member_index).add_request(request);
    cluster.add_to_batch(get_health(member_index));
  }

  std::uint32_t select_member() {
    return get_index(cluster.select_fastest(chunks.locate_chunk(0), 0b111, now));
  }
};

TEST_F(ReadBatchingTest, PrefersAServerOfTheBatchUpToFourPendingRequests) {
  set_work_latency(50us);
  const std::uint32_t member_index = (select_member() + 1) % kReplicaCount;
  for (int pending_count = 1; pending_count <= 5; ++pending_count) {
    submit_request(member_index);
    EXPECT_EQ(select_member() == member_index, pending_count <= 4) << pending_count;
  }
}

TEST_F(ReadBatchingTest, PreferenceEndsWithTheBatch) {
  const std::uint32_t member_index = select_member();
  submit_request(member_index);
  cluster.end_batch();
  EXPECT_NE(select_member(), member_index);
}

TEST_F(ReadBatchingTest, SpreadsReadsOverSlowDisks) {
  set_work_latency(5ms);
  const std::uint32_t member_index = select_member();
  submit_request(member_index);
  EXPECT_NE(select_member(), member_index);
}

TEST_F(ReadBatchingTest, OnlyTheFirstRequestStartsABatch) {
  EXPECT_TRUE(cluster.add_to_batch(get_health(0)));
  EXPECT_FALSE(cluster.add_to_batch(get_health(1)));
  cluster.end_batch();
  EXPECT_TRUE(cluster.add_to_batch(get_health(1)));
}

class SaturatedThreadTest : public MachineFixture {
 protected:
  SaturatedThreadTest() {
    cluster.get_saturation_detector().set_source([this] { return busy_time; });
    for (std::uint32_t index = 0; index < kReplicaCount; ++index) {
      cluster.record_success(get_health(index), {.submit_time = now, .send_time = now}, {}, now);
    }
  }

  /// Completes large reads with a delay far above the windows' targets, for 10 s.
  void run_delayed_reads(int busy_percent, Direction busy_direction = Direction::kRead,
                         std::uint64_t bytes_per_reply = 4U << 20) {
    constexpr Duration kDelay = 5ms;
    for (std::uint32_t index = 0; index < 2000; ++index) {
      const RequestRecord request{.data_bytes = 1U << 20, .submit_time = now, .send_time = now};
      now += kDelay;
      busy_time += kDelay * busy_percent / 100;
      cluster.get_saturation_detector().record_transfer(busy_direction, bytes_per_reply);
      cluster.record_success(get_health(index % kReplicaCount), request, {}, now);
    }
  }

  std::uint32_t get_piece_bytes() {
    return cluster.get_piece_bytes(chunks.locate_chunk(0), Direction::kRead, now);
  }

  Duration busy_time{};
  CongestionWindow& link_window = cluster.get_link_window(Direction::kRead);
  CongestionWindow& server_window = get_health(0).get_window(Direction::kRead);
};

TEST_F(SaturatedThreadTest, DelayOfAnIdleThreadClosesTheWindows) {
  run_delayed_reads(60);
  EXPECT_TRUE(link_window.is_at_minimum());
  EXPECT_TRUE(server_window.is_at_minimum());
  EXPECT_EQ(get_piece_bytes(), 64U << 10);
}

TEST_F(SaturatedThreadTest, ReopensItsWindowsAndSplitsNothing) {
  run_delayed_reads(0);
  run_delayed_reads(70);
  EXPECT_EQ(link_window.get_capacity_bytes(), 4U << 20);
  EXPECT_EQ(server_window.get_capacity_bytes(), 2U << 20);
  EXPECT_EQ(get_piece_bytes(), kChunkBytes);
}

TEST_F(SaturatedThreadTest, DelayAtALowRateClosesTheWindows) {
  run_delayed_reads(100, Direction::kRead, 512U << 10);
  EXPECT_TRUE(link_window.is_at_minimum());
  EXPECT_EQ(get_piece_bytes(), 64U << 10);
}

TEST_F(SaturatedThreadTest, RateOfTheOtherDirectionOpensNoWindow) {
  run_delayed_reads(100, Direction::kWrite);
  EXPECT_TRUE(link_window.is_at_minimum());
  EXPECT_EQ(get_piece_bytes(), 64U << 10);
}

TEST_F(SaturatedThreadTest, SaturationExpiresWithoutReplies) {
  run_delayed_reads(100);
  now += 2 * SaturationDetector::kInterval;
  EXPECT_LT(get_piece_bytes(), kChunkBytes);
}

}  // namespace
}  // namespace kobalt
