#include "server/disk/disk_load.h"

#include <algorithm>
#include <limits>

namespace kobalt {
namespace {

/// Disks are equal if none exceeds the mean by more than this fraction of it.
constexpr double kTolerance = 0.02;
/// Chance makes nearly empty disks unequal, which does no harm. Balancing begins if the fullest
/// disk is this full and exceeds twice the tolerance, if it exceeds the mean by this fraction of
/// its capacity, or if the partition counts show that a disk is new.
constexpr double kMinStartFill = 0.25;
constexpr double kStartFillExcess = 0.06;
constexpr double kStartCountSpread = 0.25;
/// A disk that is this full is relieved without waiting for moves between servers.
constexpr double kUrgentFill = 0.75;
constexpr double kMaxDrainTargetFill = 0.9;
/// Anything below twice the excess reduces the difference between the two disks.
constexpr double kMaxMoveFactor = 1.25;
/// A disk that refuses a repair is fuller than this.
constexpr double kMinBlockedFill = 0.9;
/// The limit of SpacePolicy::kUseCatchUpReserve.
constexpr double kMaxRepairFill = 0.938;

/// The extremes of one quantity per byte of capacity, among the disks that are not draining.
struct Distribution {
  std::size_t highest_index = 0;
  std::size_t lowest_index = 0;
  double highest = -1;
  double lowest = std::numeric_limits<double>::infinity();
  double mean = 0;
  /// Moving this much from the highest disk to the lowest makes the two equal.
  double excess = 0;
};

template <typename Quantity>
Distribution compute_distribution(std::span<const DiskLoad> loads, Quantity get_quantity) {
  Distribution result;
  double total = 0;
  double total_capacity = 0;
  for (std::size_t index = 0; index < loads.size(); ++index) {
    if (loads[index].is_draining) {
      continue;
    }
    const auto quantity = static_cast<double>(get_quantity(loads[index]));
    const double density = quantity / loads[index].space.capacity_bytes;
    total += quantity;
    total_capacity += loads[index].space.capacity_bytes;
    if (density > result.highest) {
      result.highest = density;
      result.highest_index = index;
    }
    if (density < result.lowest) {
      result.lowest = density;
      result.lowest_index = index;
    }
  }
  result.mean = total / total_capacity;
  const double source_capacity = loads[result.highest_index].space.capacity_bytes;
  const double target_capacity = loads[result.lowest_index].space.capacity_bytes;
  result.excess = (result.highest - result.lowest) / (1 / source_capacity + 1 / target_capacity);
  return result;
}

}  // namespace

std::tuple<bool, bool, double> DiskLoad::get_placement_cost() const {
  return {is_draining, space.is_nearly_full(),
          static_cast<double>(partition_count + 1) / static_cast<double>(space.capacity_bytes)};
}

std::vector<LocalMove> plan_local_moves(std::span<const DiskLoad> loads,
                                        const BalanceConditions& conditions) {
  std::vector<LocalMove> moves;
  if (std::ranges::all_of(loads, &DiskLoad::is_draining)) {
    return moves;
  }
  const Distribution fill =
      compute_distribution(loads, [](const DiskLoad& load) { return load.space.used_bytes; });
  const Distribution count =
      compute_distribution(loads, [](const DiskLoad& load) { return load.partition_count; });
  const auto get_room = [&](double max_fill) {
    return std::max(max_fill - fill.lowest, 0.0) * loads[fill.lowest_index].space.capacity_bytes;
  };
  for (std::size_t index = 0; index < loads.size() && conditions.must_drain; ++index) {
    if (loads[index].is_draining && loads[index].partition_count > 0) {
      moves.push_back({index, fill.lowest_index,
                       static_cast<std::uint64_t>(get_room(kMaxDrainTargetFill)),
                       loads[index].partition_count});
    }
  }
  // The other replicas divide the same data differently, so it may fit only on equally full disks.
  if (conditions.is_repair_blocked && fill.highest > kMinBlockedFill && fill.excess > 0) {
    const double max_bytes = std::min(kMaxMoveFactor * fill.excess, get_room(kMaxRepairFill));
    moves.push_back(
        {fill.highest_index, fill.lowest_index, static_cast<std::uint64_t>(max_bytes), 0, true});
    return moves;
  }
  const bool should_start =
      (fill.highest > kMinStartFill && fill.highest > fill.mean * (1 + 2 * kTolerance)) ||
      fill.highest - fill.mean > kStartFillExcess ||
      (count.excess >= 1 && count.highest - count.lowest > count.mean * kStartCountSpread);
  if ((!should_start && !conditions.is_running) ||
      (conditions.are_loads_changing && fill.highest < kUrgentFill)) {
    return moves;
  }
  if (fill.highest > fill.mean * (1 + kTolerance)) {
    moves.push_back({fill.highest_index, fill.lowest_index,
                     static_cast<std::uint64_t>(kMaxMoveFactor * fill.excess), 0});
  }
  if (count.highest > count.mean * (1 + kTolerance) && count.excess >= 1) {
    moves.push_back(
        {count.highest_index, count.lowest_index, 0, static_cast<std::size_t>(count.excess)});
  }
  return moves;
}

}  // namespace kobalt
