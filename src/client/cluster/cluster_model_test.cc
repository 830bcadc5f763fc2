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

}  // namespace
}  // namespace kobalt
