#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <vector>

#include "placement/planner.h"
#include "placement/replica_record.h"

namespace kobalt {

// The decisions of docs/internals/row-recovery.md, as pure functions.

/// A decoded proto::ReplicaInventory.
struct Inventory {
  ReplicaRecords records;
  Epoch first_epoch = 0;
  /// Both are sorted.
  std::vector<PartitionId> copies;
  std::vector<PartitionId> failed_copies;
  bool has_absent_disk = false;
  /// The state may lack records of `copies`, also in partitions that are confirmed.
  bool has_unrecorded_copies = false;

  /// Whether `records` would show any row of the partition that the server stored after `epoch`.
  [[nodiscard]] bool is_complete_since(PartitionId partition_id, Epoch epoch) const;
};

using Inventories = absl::btree_map<ServerId, Inventory>;

struct RowRecoveryPlan {
  /// The rows that change. They may name servers that the map lacks.
  absl::btree_map<PartitionId, PartitionRow> rows;
  /// Copies on servers that are no members, which may be deleted under rule R9.
  absl::btree_set<ReplicaKey> retained_copies;
  /// Those that may have acknowledged writes that the members lack.
  absl::btree_set<ReplicaKey> abandoned_copies;
};

/// Returns the changes for the epoch after that of `map`.
RowRecoveryPlan plan_recovery(const ClusterMap& map, const Inventories& inventories);

/// Returns the members of the unconfirmed `row` that have not confirmed it.
MemberList list_awaited_members(PartitionId partition_id, const PartitionRow& row,
                                const Inventories& inventories);

}  // namespace kobalt
