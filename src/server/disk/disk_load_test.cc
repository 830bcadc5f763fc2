#include "server/disk/disk_load.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "base/units.h"
#include "placement/planner.h"

namespace kobalt {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

DiskLoad make_load(std::uint64_t used_bytes, std::size_t partition_count) {
  return {{1024, used_bytes}, partition_count};
}

TEST(DiskLoadTest, NewDiskGetsDataFirstAndThenEmptyPartitions) {
  const std::vector loads{make_load(128, 128), make_load(0, 0)};
  EXPECT_THAT(plan_local_moves(loads, {}),
              ElementsAre(LocalMove{0, 1, 80, 0}, LocalMove{0, 1, 0, 64}));
  EXPECT_THAT(plan_local_moves(loads, {.are_loads_changing = true}), IsEmpty());
}

TEST(DiskLoadTest, NearlyEmptyDisksAreLeftAloneUnlessBalancingHasBegun) {
  const std::vector loads{make_load(80, 100), make_load(40, 100)};
  EXPECT_THAT(plan_local_moves(loads, {}), IsEmpty());
  EXPECT_EQ(plan_local_moves(loads, {.is_running = true}).size(), 1);
}

TEST(DiskLoadTest, DrainingDiskIsNoTargetAndEmptiesOnlyOnRequest) {
  std::vector loads{make_load(0, 5), make_load(512, 100)};
  loads[0].is_draining = true;
  EXPECT_THAT(plan_local_moves(loads, {}), IsEmpty());
  EXPECT_THAT(plan_local_moves(loads, {.must_drain = true}), ElementsAre(LocalMove{0, 1, 409, 5}));
  loads[1].is_draining = true;
  EXPECT_THAT(plan_local_moves(loads, {.must_drain = true}), IsEmpty());
}

TEST(DiskLoadTest, BlockedRepairEqualizesFullDisksIntoTheReserve) {
  const std::vector loads{make_load(960, 100), make_load(944, 100)};
  EXPECT_THAT(plan_local_moves(loads, {}), IsEmpty());
  EXPECT_THAT(plan_local_moves(loads, {.is_repair_blocked = true}),
              ElementsAre(LocalMove{0, 1, 10, 0, true}));
}

/// A server of ten disks whose partitions have equal sizes.
class ModelServer {
 public:
  static constexpr std::uint64_t kDiskBytes = 4096 * kGiB;
  static constexpr std::size_t kDiskCount = 10;

  /// The planner takes partitions from random disks, because it does not know them.
  void set_partition_count(std::size_t count, Random& random) {
    for (; partition_count_ < count; ++partition_count_) {
      ++std::ranges::min_element(loads_, {}, &DiskLoad::get_placement_cost)->partition_count;
    }
    for (; partition_count_ > count; --partition_count_) {
      --random.choose_element(loads_).partition_count;
    }
  }

  /// Returns the fill of the fullest disk afterwards.
  double balance_disks(std::uint64_t partition_bytes) {
    for (bool is_running = false;; is_running = true) {
      for (DiskLoad& load : loads_) {
        load.space.used_bytes = load.partition_count * partition_bytes;
      }
      const std::vector<LocalMove> moves = plan_local_moves(loads_, {.is_running = is_running});
      if (moves.empty() || moves.front().max_bytes < partition_bytes) {
        const DiskLoad fullest = std::ranges::max(loads_, {}, &DiskLoad::partition_count);
        return static_cast<double>(fullest.space.used_bytes) / kDiskBytes;
      }
      --loads_[moves.front().source_index].partition_count;
      ++loads_[moves.front().target_index].partition_count;
    }
  }

 private:
  std::vector<DiskLoad> loads_{kDiskCount, DiskLoad{{kDiskBytes}}};
  std::size_t partition_count_ = 0;
};

TEST(DiskLoadTest, FullestDiskStaysWithinEightPercentFrom400To1000Servers) {
  constexpr double kMeanFill = 0.7;
  Random random(1);
  absl::btree_map<ServerId, ServerEntry> entries;
  std::vector<ModelServer> servers;
  std::vector<ServerSet> rows(kDefaultPartitionCount);
  for (std::size_t server_count = 400; server_count <= 1000; server_count += 20) {
    for (std::size_t id = entries.size() + 1; id <= server_count; ++id) {
      entries[id] = {.host = std::to_string(id), .rack = std::to_string(id % 20), .weight = 1000};
    }
    const std::vector<ServerSet> previous_rows =
        std::exchange(rows, plan_assignment(entries, rows).assignment);
    std::vector<std::size_t> counts(server_count);
    double moved_count = 0;
    for (PartitionId partition_id = 0; partition_id < rows.size(); ++partition_id) {
      for (const ServerId server_id : rows[partition_id]) {
        ++counts[server_id - 1];
        moved_count += servers.empty() || previous_rows[partition_id].contains(server_id) ? 0 : 1;
      }
    }
    const double replica_count = kReplicaCount * rows.size();
    EXPECT_LT(moved_count / replica_count, 0.05) << "server_count=" << server_count;
    const auto partition_bytes =
        static_cast<std::uint64_t>(kMeanFill * server_count * ModelServer::kDiskCount *
                                   ModelServer::kDiskBytes / replica_count);
    servers.resize(server_count);
    for (std::size_t index = 0; index < server_count; ++index) {
      servers[index].set_partition_count(counts[index], random);
      ASSERT_LT(servers[index].balance_disks(partition_bytes), 1.08 * kMeanFill)
          << "server_count=" << server_count;
    }
  }
}

}  // namespace
}  // namespace kobalt
