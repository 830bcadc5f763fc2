#pragma once

#include <deque>
#include <span>

#include "io/timer.h"
#include "placement/plan_constraints.h"
#include "server/replica_context.h"

namespace kobalt {

/// Merges partitions from every other member of their rows. Unlike a recovery (rule R10), it skips
/// no member that is unreachable, since a later merge would change blocks that guests have read.
class SalvageMerge {
 public:
  /// Ignores the partitions of which the server has no writable copy.
  SalvageMerge(const ReplicaContext& context, std::span<const PartitionId> partition_ids);

  [[nodiscard]] bool is_complete() const { return sources_.empty() && running_count_ == 0; }

 private:
  void start_merges();

  const ReplicaContext& context_;
  std::deque<ReplicaKey> sources_;
  /// The number of `sources_`, from the front, that may start before the next retry.
  std::size_t due_count_ = 0;
  std::size_t running_count_ = 0;
  Timer retry_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
