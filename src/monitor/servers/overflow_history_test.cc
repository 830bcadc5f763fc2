#include "monitor/servers/overflow_history.h"

#include <gmock/gmock.h>

#include "monitor/monitor_fixture.h"
#include "monitor/servers/reconfiguration.h"
#include "placement/stable_hash.h"
#include "sim/simulated_loop.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

TEST(OverflowHistoryTest, RoomShrinksWithEachOverflowUntilSpaceIsFreed) {
  OverflowHistory history;
  const auto record_usage = [&](std::uint64_t used_bytes, bool is_settled) {
    history.record_sample(1, {1s, {100, used_bytes}, used_bytes > 90, is_settled});
  };
  record_usage(92, false);
  EXPECT_THAT(history.list_counts(), IsEmpty()) << "no plan has added a replica";
  for (const double expected_fraction : {1.0, 0.5, 0.25, 0.0, 0.0}) {
    record_usage(80, true);
    history.record_receiver(1);
    record_usage(92, false);
    record_usage(92, false);
    record_usage(80, true);
    EXPECT_EQ(history.get_room_fraction(1), expected_fraction);
  }
  record_usage(77, true);
  EXPECT_THAT(history.list_counts(), IsEmpty());
}

/// Runs the leader's plans and moves against servers that copy one chunk per partition and step,
/// and that refuse data beyond 92%.
class NearlyFullClusterTest : public MonitorFixture, public testing::WithParamInterface<int> {
 protected:
  static constexpr PartitionId kPartitionCount = 128;
  static constexpr std::uint64_t kCapacityChunks = 72;

  void add_server(ServerId server_id) {
    proto::RegisterServerRequest request = make_registration(server_id);
    request.set_rack(fmt::format("rack-{}", server_id % 3));
    request.mutable_disks(0)->set_capacity_bytes(kCapacityChunks * kChunkBytes);
    ASSERT_TRUE(commit_registration(request));
  }

  [[nodiscard]] bool is_full(ServerId server_id) {
    return used_chunks[server_id] >= 92 * kCapacityChunks / 100;
  }

  void store_chunk(ServerId server_id, PartitionId partition_id) {
    if (!is_full(server_id) &&
        stored_chunks[{server_id, partition_id}] < chunk_counts[partition_id]) {
      ++stored_chunks[{server_id, partition_id}];
      ++used_chunks[server_id];
    }
  }

  /// Writes chunks to pseudo-random partitions, unless a majority of the replicas is full.
  void write_chunks(std::uint64_t count) {
    for (std::uint64_t index = 0; index < count; ++index) {
      const PartitionId partition_id = hash_pair(GetParam(), index) % kPartitionCount;
      const ServerSet& replicas = state.get_map().rows[partition_id].replicas;
      if (!replicas.has_majority([this](ServerId id) { return is_full(id); })) {
        ++chunk_counts[partition_id];
        for (const ServerId server_id : replicas) {
          store_chunk(server_id, partition_id);
        }
      }
    }
  }

  void run_server(ServerId server_id) {
    proto::HeartbeatRequest heartbeat = make_heartbeat(server_id);
    for (PartitionId partition_id = 0; partition_id < kPartitionCount; ++partition_id) {
      if (state.get_map().rows[partition_id].has_member(server_id)) {
        store_chunk(server_id, partition_id);
        stored_chunks[{server_id, partition_id}] < chunk_counts[partition_id]
            ? heartbeat.mutable_report()->add_incomplete(partition_id)
            : heartbeat.mutable_report()->add_synchronized(partition_id);
      }
    }
    heartbeat.mutable_disks(0)->set_used_bytes(used_chunks[server_id] * kChunkBytes);
    heartbeat.mutable_disks(0)->set_is_full(is_full(server_id));
    tracker.record_heartbeat(heartbeat);
  }

  /// Returns whether a row has changed.
  bool run_step() {
    for (const auto& [server_id, entry] : state.get_map().servers) {
      run_server(server_id);
    }
    do {
      scheduler.run_for(1s);
    } while (cache.get_assignment() == nullptr);
    const Epoch epoch = state.get_map().epoch;
    const bool has_dropped_move = commit_edit([&](ChangeDraft& draft) {
      Reconfiguration reconfiguration(draft, tracker, *cache.get_assignment());
      reconfiguration.assign_empty_rows();
      reconfiguration.advance_moves(true);
      for (const ReplicaKey& copy : reconfiguration.select_deletable_copies()) {
        used_chunks[copy.server_id] -= std::exchange(stored_chunks[copy], 0);
        draft.erase_retained_copy(copy);
      }
      return reconfiguration.has_dropped_move();
    });
    if (has_dropped_move) {
      cache.invalidate_plan();
    }
    return state.get_map().epoch != epoch;
  }

  /// Returns whether no row changes for 20 steps, within 300.
  bool run_until_settled() {
    int quiet_count = 0;
    for (int count = 0; count < 300 && quiet_count < 20; ++count) {
      quiet_count = run_step() ? 0 : quiet_count + 1;
    }
    return quiet_count == 20;
  }

  Scheduler scheduler{1};
  SimulatedLoop loop{scheduler};
  PlanCache cache{loop, state, tracker};
  std::array<std::uint64_t, kPartitionCount> chunk_counts{};
  absl::btree_map<ReplicaKey, std::uint64_t> stored_chunks;
  absl::btree_map<ServerId, std::uint64_t> used_chunks;
};

TEST_P(NearlyFullClusterTest, MovesEndAndAnAddedServerIsFilled) {
  state = load_state(encode_change(build_initial_snapshot(kPartitionCount))).value();
  const auto server_count = static_cast<ServerId>(4 + (GetParam() % 5));
  for (ServerId server_id = 1; server_id <= server_count; ++server_id) {
    add_server(server_id);
  }
  run_step();
  add_volume();
  const int fill_percent = 76 + (GetParam() % 17);
  write_chunks(server_count * kCapacityChunks * fill_percent / 100 / kReplicaCount);
  EXPECT_TRUE(run_until_settled());

  add_server(server_count + 1);
  EXPECT_TRUE(run_until_settled());
  EXPECT_GT(used_chunks[server_count + 1], kCapacityChunks / 4);
}

INSTANTIATE_TEST_SUITE_P(Layouts, NearlyFullClusterTest, testing::Range(0, 85));

}  // namespace
}  // namespace kobalt
