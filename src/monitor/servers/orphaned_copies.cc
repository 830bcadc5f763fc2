#include "monitor/servers/orphaned_copies.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "protocol/messages/commit_methods.h"

namespace kobalt {

bool is_orphaned(const ClusterState& state, ReplicaKey copy) {
  return absl::c_binary_search(state.get_servers().at(copy.server_id).unsalvaged_partition_ids(),
                               copy.partition_id);
}

absl::btree_set<PartitionId> list_orphaned_partitions(const ClusterState& state) {
  absl::btree_set<PartitionId> partition_ids;
  for (const auto& [server_id, entry] : state.get_map().servers) {
    const auto& ids = state.get_servers().at(server_id).unsalvaged_partition_ids();
    partition_ids.insert(ids.begin(), ids.end());
  }
  return partition_ids;
}

std::vector<ReplicaKey> list_unrecorded_copies(const ClusterState& state,
                                               const ServerTracker& tracker) {
  std::vector<ReplicaKey> copies;
  for (const auto& [server_id, entry] : state.get_map().servers) {
    for (const PartitionId partition_id : tracker.get_view(server_id).nonmember_copies) {
      if (!state.get_map().rows[partition_id].has_member(server_id) &&
          !state.get_retained_copies().contains({server_id, partition_id})) {
        copies.push_back({server_id, partition_id});
      }
    }
  }
  std::ranges::sort(copies);
  return copies;
}

bool record_orphaned_copies(ChangeDraft& draft, const ServerTracker& tracker) {
  if (draft.has_row_edits()) {
    return false;
  }
  const ClusterMap& map = draft.get_state().get_map();
  const std::vector<ReplicaKey> copies = list_unrecorded_copies(draft.get_state(), tracker);
  for (const ReplicaKey copy : copies) {
    if (const PartitionRow& row = map.rows[copy.partition_id];
        !row.is_serving() ||
        (row.forced_epoch != 0 && !spans_recovery(row.forced_epoch, map.epoch))) {
      draft.abandon_copy(copy);
      continue;
    }
    draft.put_retained_copy(copy);
    auto& ids = *draft.edit_record(copy.server_id).mutable_unsalvaged_partition_ids();
    ids.Add(copy.partition_id);
    std::ranges::sort(ids);
  }
  return !copies.empty();
}

void unmark_orphaned_copy(ChangeDraft& draft, ReplicaKey copy) {
  if (is_orphaned(draft.get_state(), copy)) {
    auto& ids = *draft.edit_record(copy.server_id).mutable_unsalvaged_partition_ids();
    const auto [first, last] = absl::c_equal_range(ids, copy.partition_id);
    ids.erase(first, last);
  }
}

}  // namespace kobalt
