#include "monitor/recovery/row_recovery.h"

#include <absl/algorithm/container.h>

#include "base/map_lookup.h"
#include "base/mutation.h"

namespace kobalt {
namespace {

/// Replaces each unconfirmed row by the latest one that any server has stored.
void adopt_latest_rows(std::vector<PartitionRow>& rows, const Inventories& inventories) {
  for (const auto& [server_id, inventory] : inventories) {
    for (const auto& [partition_id, record] : inventory.records) {
      PartitionRow& row = rows[partition_id];
      if (row.is_unconfirmed() && record.epoch > row.evidence_epoch &&
          !is_mutated("rows_ignore_records")) {
        row = record.row;
        row.state = RowState::kUnconfirmed;
        row.evidence_epoch = record.epoch;
      }
    }
  }
}

bool can_confirm(PartitionId partition_id, const PartitionRow& row,
                 const Inventories& inventories) {
  const MemberList awaited_ids = list_awaited_members(partition_id, row, inventories);
  const auto has_reported = [&](ServerId server_id) {
    return !absl::c_linear_search(awaited_ids, server_id);
  };
  return is_mutated("rows_one_report_suffices") ? absl::c_any_of(row.replicas, has_reported)
                                                : row.has_quorum(has_reported);
}

void confirm_row(PartitionRow& row, Epoch epoch) {
  row.state = std::exchange(row.was_salvaging, false) ? RowState::kSalvaging : RowState::kServing;
  row.evidence_epoch = 0;
  row.is_pinned = row.is_moving();
  row.begin_epoch = row.is_moving() ? epoch : 0;
}

ServerSet remove_server(const ServerSet& servers, ServerId removed_id) {
  ServerSet remaining;
  for (const ServerId server_id : servers) {
    if (server_id != removed_id) {
      remaining.push_back(server_id);
    }
  }
  return remaining;
}

/// A forked copy has not voted since the confirmation, and every quorum of the other members was a
/// quorum of the whole row.
void remove_forked_member(PartitionRow& row, ServerId server_id, Epoch epoch) {
  if (row.has_quorum([&](ServerId member_id) { return member_id != server_id; })) {
    row.replicas = remove_server(row.replicas, server_id);
    row.target = remove_server(row.target, server_id);
    row.begin_epoch = row.is_moving() ? epoch : 0;
  }
}

void remove_forked_members(std::vector<PartitionRow>& rows, const Inventories& inventories,
                           Epoch epoch) {
  for (const auto& [server_id, inventory] : inventories) {
    for (const auto& [partition_id, record] : inventory.records) {
      PartitionRow& row = rows[partition_id];
      if (inventory.has_unrecorded_copies && row.is_serving() && row.has_member(server_id) &&
          record.row.forced_epoch > row.forced_epoch && !is_mutated("rows_forked_copy_votes")) {
        remove_forked_member(row, server_id, epoch);
      }
    }
  }
}

/// Whether an accepted loss separates the copy from `row`. Either side may then have unique writes.
bool is_divergent(const ReplicaRecord* record, const PartitionRow& row) {
  return record == nullptr ? row.forced_epoch != 0
                           : record->is_divergent || record->row.forced_epoch != row.forced_epoch;
}

}  // namespace

bool Inventory::is_complete_since(PartitionId partition_id, Epoch epoch) const {
  // A row is durable on the disk of the copy before the copy is used in it.
  const bool has_intact_copy = records.contains(partition_id) &&
                               absl::c_binary_search(copies, partition_id) &&
                               !absl::c_binary_search(failed_copies, partition_id);
  return has_intact_copy || (!has_absent_disk && first_epoch <= epoch) ||
         is_mutated("rows_count_incomplete_inventory");
}

MemberList list_awaited_members(PartitionId partition_id, const PartitionRow& row,
                                const Inventories& inventories) {
  MemberList server_ids;
  for (const ServerId server_id : row.get_members()) {
    const Inventory* inventory = find_value(inventories, server_id);
    if (inventory == nullptr || !inventory->is_complete_since(partition_id, row.evidence_epoch)) {
      server_ids.push_back(server_id);
    }
  }
  return server_ids;
}

RowRecoveryPlan plan_recovery(const ClusterMap& map, const Inventories& inventories) {
  std::vector<PartitionRow> rows = map.rows;
  adopt_latest_rows(rows, inventories);
  for (PartitionId partition_id = 0; partition_id < rows.size(); ++partition_id) {
    if (PartitionRow& row = rows[partition_id];
        row.is_unconfirmed() && can_confirm(partition_id, row, inventories)) {
      confirm_row(row, map.epoch + 1);
    }
  }
  remove_forked_members(rows, inventories, map.epoch + 1);

  RowRecoveryPlan plan;
  for (PartitionId partition_id = 0; partition_id < rows.size(); ++partition_id) {
    if (rows[partition_id] != map.rows[partition_id]) {
      plan.rows.emplace(partition_id, rows[partition_id]);
    }
  }
  for (const auto& [server_id, inventory] : inventories) {
    for (const PartitionId partition_id : inventory.copies) {
      const PartitionRow& row = rows[partition_id];
      if (row.has_member(server_id) ||
          !(inventory.has_unrecorded_copies || map.rows[partition_id].is_unconfirmed())) {
        continue;
      }
      const bool is_abandoned =
          row.is_serving() && is_divergent(find_value(inventory.records, partition_id), row);
      (is_abandoned ? plan.abandoned_copies : plan.retained_copies)
          .insert({server_id, partition_id});
    }
  }
  return plan;
}

}  // namespace kobalt
