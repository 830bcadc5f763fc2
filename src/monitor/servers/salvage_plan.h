#pragma once

#include <vector>

#include "monitor/servers/server_tracker.h"
#include "monitor/state/change_draft.h"

namespace kobalt {

/// What an accepted loss does with each copy of one partition that is not abandoned already.
struct SalvagePlan {
  /// Merged. The most recent copies first.
  std::vector<ServerId> readable_ids;
  /// Abandoned, if the operator gives them up.
  std::vector<ServerId> unreadable_ids;
  /// Retained copies that a readable one supersedes. They may hold writes that were refused.
  std::vector<ServerId> superseded_ids;
  bool has_complete_voter = false;
  /// A readable copy is on a failed disk, or on a server that has left the row.
  bool has_old_copy = false;
};

/// Returns, for each partition, the servers that retain a copy that is not abandoned, the last to
/// leave first.
std::vector<std::vector<ServerId>> list_retaining_servers(const ClusterState& state);

SalvagePlan plan_salvage(const ClusterState& state, const ServerTracker& tracker,
                         PartitionId partition_id, const std::vector<ServerId>& retaining_ids);

/// Updates RetainedCopyRecord.superseding_server_ids, except for copies about to be deleted.
void record_superseding_servers(ChangeDraft& draft, const ServerTracker& tracker);

}  // namespace kobalt
