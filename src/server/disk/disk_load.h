#pragma once

#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

#include "placement/space_usage.h"

namespace kobalt {

// How a server spreads partitions over its disks. Free of I/O.

struct DiskLoad {
  SpaceUsage space;
  /// The partitions on the disk of which the server is a member.
  std::size_t partition_count = 0;
  bool is_draining = false;

  /// A new partition goes to the disk for which this is lowest.
  [[nodiscard]] std::tuple<bool, bool, double> get_placement_cost() const;
};

/// Limits of one batch of partitions that would make the disks more equal.
struct LocalMove {
  /// Indexes into the loads.
  std::size_t source_index = 0;
  std::size_t target_index = 0;
  std::uint64_t max_bytes = 0;
  /// Partitions without data, which decide where later data goes.
  std::size_t max_empty_count = 0;
  /// The target may be filled as far as a replica's repair would fill it.
  bool uses_reserve = false;

  friend bool operator==(const LocalMove&, const LocalMove&) = default;
};

struct BalanceConditions {
  /// The partitions of draining disks cannot move to other servers.
  bool must_drain = false;
  /// Balancing has begun, and continues until the disks are equal.
  bool is_running = false;
  /// Partitions are moving between servers, which changes the loads anyway.
  bool are_loads_changing = false;
  /// A repair has recently failed for lack of space.
  bool is_repair_blocked = false;
};

/// Returns the moves to try, the most urgent first.
std::vector<LocalMove> plan_local_moves(std::span<const DiskLoad> loads,
                                        const BalanceConditions& conditions);

}  // namespace kobalt
