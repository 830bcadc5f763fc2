#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "monitor/servers/plan_cache.h"
#include "monitor/servers/server_tracker.h"
#include "protocol/messages/admin.pb.h"

namespace kobalt {

struct PartitionSurvey {
  proto::PartitionCounts counts;
  /// The first few.
  std::vector<PartitionId> stalled_partitions;
  /// Partitions that move, wait to move, or have a live replica that is not complete.
  std::uint32_t busy_count = 0;
};

/// `assignment` is null while the plan is unknown.
PartitionSurvey survey_partitions(const ClusterMap& map, const ServerTracker& tracker,
                                  const Assignment* assignment);

/// Counts the partitions of `server_ids` that lack a quorum of copies in `min_state` without them
/// and without `impaired_ids`.
std::uint32_t count_stalling_partitions(const ClusterMap& map, const ServerTracker& tracker,
                                        const absl::btree_set<ServerId>& server_ids,
                                        const absl::btree_set<ServerId>& impaired_ids = {},
                                        CopyState min_state = CopyState::kComplete);

}  // namespace kobalt
