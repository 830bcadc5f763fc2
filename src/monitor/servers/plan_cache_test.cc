#include "monitor/servers/plan_cache.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "monitor/monitor_fixture.h"
#include "sim/simulated_loop.h"

namespace kobalt {
namespace {

double compute_planned_fill(std::uint64_t capacity_bytes) {
  return 0.5 + compute_planned_room({capacity_bytes, capacity_bytes / 2}) / capacity_bytes;
}

TEST(PlanCacheTest, MarginBelow85PercentShrinksWithTheServersSize) {
  EXPECT_NEAR(compute_planned_fill(512 * kMiB), 0.80, 1e-6);
  EXPECT_NEAR(compute_planned_fill(1024 * kGiB), 0.8465, 0.0005);
  EXPECT_EQ(compute_planned_room({100 * kGiB, 86 * kGiB}), 0);
}

TEST(PlanCacheTest, RepeatedPlansReach85Percent) {
  SpaceUsage space{512 * kMiB, 256 * kMiB};
  for (int plan_count = 0; plan_count < 8; ++plan_count) {
    space.used_bytes += static_cast<std::uint64_t>(compute_planned_room(space));
  }
  EXPECT_NEAR(static_cast<double>(space.used_bytes) / space.capacity_bytes, 0.85, 1e-3);
}

/// The servers 1 and 4 share one of three racks. Server 1 has left, and the map follows a plan that
/// fills server 4 to its limit. No server has reported that map yet.
class ReplicaLimitTest : public MonitorFixture {
 protected:
  static constexpr PartitionId kPartitionCount = 200;

  void SetUp() override {
    state = load_state(encode_change(build_initial_snapshot(kPartitionCount))).value();
    for (ServerId server_id = 1; server_id <= 6; ++server_id) {
      proto::RegisterServerRequest request = make_registration(server_id);
      request.set_rack(fmt::format("rack-{}", server_id % 3));
      ASSERT_TRUE(commit_registration(request));
    }
    for (PartitionId partition_id = 0; partition_id < kPartitionCount; ++partition_id) {
      set_row({.replicas = partition_id % 2 == 0 ? ServerSet{1, 2, 3} : ServerSet{4, 5, 6}},
              partition_id);
    }
    commit_edit([](ChangeDraft& draft) {
      draft.edit_record(1).set_is_replaced(true);
      update_weight(draft, 1);
    });
    for (ServerId server_id = 1; server_id <= 6; ++server_id) {
      report_usage(server_id, 50 * kMiB, CopyState::kComplete);
    }
    first_planned_count = count_planned_replicas();
    ASSERT_NEAR(first_planned_count, 160, 1);
    const Assignment assignment = *cache.get_assignment();
    for (PartitionId partition_id = 0; partition_id < kPartitionCount; ++partition_id) {
      set_row({.replicas = assignment[partition_id]}, partition_id);
    }
    ASSERT_TRUE(get_row().replicas.contains(4));
  }

  /// `copy_state` is that of partition 0.
  void report_usage(ServerId server_id, std::uint64_t used_bytes, CopyState copy_state) {
    proto::HeartbeatRequest heartbeat = make_heartbeat(server_id);
    heartbeat.mutable_disks(0)->set_used_bytes(used_bytes);
    tracker.record_heartbeat(heartbeat);
    report_copy(server_id, copy_state);
  }

  /// Returns a heartbeat that reports every copy of the server as incomplete.
  proto::HeartbeatRequest make_incomplete_heartbeat(ServerId server_id, std::uint64_t used_bytes) {
    proto::HeartbeatRequest heartbeat = make_heartbeat(server_id);
    heartbeat.mutable_disks(0)->set_used_bytes(used_bytes);
    for (PartitionId partition_id = 0; partition_id < kPartitionCount; ++partition_id) {
      if (state.get_map().rows[partition_id].replicas.contains(server_id)) {
        heartbeat.mutable_report()->add_incomplete(partition_id);
      }
    }
    return heartbeat;
  }

  std::ptrdiff_t count_planned_replicas(ServerId server_id = 4) {
    while (cache.get_assignment() == nullptr) {
      scheduler.run_for(std::chrono::seconds(1));
    }
    return std::ranges::count_if(*cache.get_assignment(), [&](const ServerSet& servers) {
      return servers.contains(server_id);
    });
  }

  Scheduler scheduler{1};
  SimulatedLoop loop{scheduler};
  PlanCache cache{loop, state, tracker};
  std::ptrdiff_t first_planned_count = 0;
};

TEST_F(ReplicaLimitTest, OutdatedReportDoesNotRaiseLimit) {
  cache.invalidate_plan();
  EXPECT_EQ(count_planned_replicas(), first_planned_count);
}

TEST_F(ReplicaLimitTest, LimitRisesOnlyAfterTheLastReplicaIsComplete) {
  report_usage(4, 60 * kMiB, CopyState::kIncomplete);
  cache.invalidate_plan();
  EXPECT_EQ(count_planned_replicas(), first_planned_count);
  for (ServerId server_id = 1; server_id <= 6; ++server_id) {
    report_usage(server_id, tracker.get_space(server_id).used_bytes, CopyState::kComplete);
  }
  EXPECT_GT(count_planned_replicas(), first_planned_count);
}

TEST_F(ReplicaLimitTest, FreedSpaceRaisesLimitWhileAReplicaIsIncomplete) {
  report_usage(4, 40 * kMiB, CopyState::kIncomplete);
  cache.invalidate_plan();
  EXPECT_GT(count_planned_replicas(), first_planned_count);
}

TEST_F(ReplicaLimitTest, OverfullServerGivesUpCopyThatBecomesIncompleteLater) {
  for (const PartitionId partition_id : {1, 3}) {
    proto::HeartbeatRequest heartbeat = make_heartbeat(4);
    heartbeat.mutable_disks(0)->set_used_bytes(92 * kMiB);
    heartbeat.mutable_report()->add_incomplete(partition_id);
    tracker.record_heartbeat(heartbeat);
    scheduler.run_for(std::chrono::seconds(5));
    count_planned_replicas();
    EXPECT_FALSE(cache.get_assignment()->at(partition_id).contains(4));
  }
}

TEST_F(ReplicaLimitTest, RepeatedPlansDoNotRaiseLimit) {
  report_usage(4, 60 * kMiB, CopyState::kIncomplete);
  for (int plan_index = 0; plan_index < 3; ++plan_index) {
    cache.invalidate_plan();
    EXPECT_EQ(count_planned_replicas(), first_planned_count);
  }
}

TEST_F(ReplicaLimitTest, PlanDuringCatchUpDoesNotCapLaterLimits) {
  const std::ptrdiff_t initial_count = count_planned_replicas(2);
  tracker.record_heartbeat(make_incomplete_heartbeat(2, 50 * kMiB));
  cache.invalidate_plan();
  ASSERT_EQ(count_planned_replicas(2), initial_count);
  report_usage(2, 50 * kMiB, CopyState::kIncomplete);
  commit_edit([](ChangeDraft& draft) {
    draft.edit_record(5).set_is_replaced(true);
    update_weight(draft, 5);
  });
  EXPECT_GT(count_planned_replicas(2), initial_count + 50);
}

TEST_F(ReplicaLimitTest, MostlyIncompleteServerGivesUpAnEighthOnlyWithAFullDisk) {
  for (const bool is_full : {false, true}) {
    proto::HeartbeatRequest heartbeat = make_incomplete_heartbeat(4, 91 * kMiB);
    heartbeat.mutable_disks(0)->set_is_full(is_full);
    tracker.record_heartbeat(heartbeat);
    EXPECT_EQ(first_planned_count - count_planned_replicas(),
              is_full ? first_planned_count / 8 : 0);
  }
  scheduler.run_for(std::chrono::seconds(10));
  EXPECT_NE(cache.get_assignment(), nullptr);
}

}  // namespace
}  // namespace kobalt
