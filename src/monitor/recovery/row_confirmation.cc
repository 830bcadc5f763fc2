#include "monitor/recovery/row_confirmation.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/map_lookup.h"
#include "monitor/status/findings.h"

namespace kobalt {
namespace {

Result<Inventory> decode_inventory(const proto::ReplicaInventory& message,
                                   std::size_t partition_count) {
  const auto select_valid_ids = [&](const auto& reported_ids) {
    std::vector<PartitionId> ids(reported_ids.begin(), reported_ids.end());
    std::erase_if(ids, [&](PartitionId id) { return id >= partition_count; });
    std::ranges::sort(ids);
    return ids;
  };
  return decode_replica_records(message.rows().records(), message.rows().epoch(), partition_count)
      .map([&](ReplicaRecords&& records) {
        return Inventory{.records = std::move(records),
                         .first_epoch = message.rows().first_epoch(),
                         .copies = select_valid_ids(message.copies()),
                         .failed_copies = select_valid_ids(message.failed_copies()),
                         .has_absent_disk = message.has_absent_disk()};
      });
}

/// Adds a server whose registration the recovery has lost, so that rows can name it.
void add_unregistered_server(ChangeDraft& draft, ServerId server_id) {
  draft.put_entry(server_id, {.host = fmt::format("unknown-{}", server_id)});
  proto::ServerRecord& record = draft.edit_record(server_id);
  record.set_is_removed(false);
  record.set_recovered_incarnation(0);
  record.set_needs_inventory(true);
}

}  // namespace

void RowConfirmation::handle_heartbeat(proto::HeartbeatRequest& request,
                                       proto::HeartbeatReply& reply) {
  const auto server_id = static_cast<ServerId>(request.server_id());
  if (tracker_.awaits_inventory(server_id) &&
      tracker_.get_view(server_id).inventory_state == InventoryState::kMissing) {
    const Epoch epoch = request.inventory().rows().epoch();
    Result<Inventory> inventory =
        decode_inventory(request.inventory(), state_.get_map().rows.size());
    if (inventory && epoch >= min_inventory_epoch_ && epoch <= state_.get_map().epoch) {
      inventory->has_unrecorded_copies = state_.get_servers().at(server_id).needs_inventory();
      inventories_[server_id] = std::move(*inventory);
      pending_server_ids_.insert(server_id);
      tracker_.set_inventory_state(server_id, InventoryState::kReceived);
    } else {
      reply.set_inventory_epoch(min_inventory_epoch_);
    }
  }
  request.clear_inventory();
}

bool RowConfirmation::apply_inventories(ChangeDraft& draft) {
  if (pending_server_ids_.empty()) {
    if (state_.get_history().get_unconfirmed_count() == 0) {
      inventories_.clear();
    }
    return false;
  }
  // The plan starts from the committed rows.
  if (draft.has_row_edits()) {
    return false;
  }
  absl::erase_if(inventories_,
                 [&](const auto& entry) { return draft.find_entry(entry.first) == nullptr; });
  apply_plan(draft, plan_recovery(state_.get_map(), inventories_));
  for (auto& [server_id, inventory] : inventories_) {
    if (std::exchange(inventory.has_unrecorded_copies, false) && !inventory.has_absent_disk) {
      draft.edit_record(server_id).set_needs_inventory(false);
    }
    if (tracker_.get_view(server_id).inventory_state == InventoryState::kReceived) {
      tracker_.set_inventory_state(server_id, InventoryState::kApplied);
    }
  }
  pending_server_ids_.clear();
  return true;
}

void RowConfirmation::apply_plan(ChangeDraft& draft, const RowRecoveryPlan& plan) const {
  const auto& recorded_copies = state_.get_retained_copies();
  for (const auto& [partition_id, row] : plan.rows) {
    for (const ServerId server_id : row.get_members()) {
      if (draft.find_entry(server_id) == nullptr) {
        add_unregistered_server(draft, server_id);
      }
      if (recorded_copies.contains({server_id, partition_id})) {
        draft.erase_retained_copy({server_id, partition_id});
      }
    }
    if (const proto::SalvageRecord* salvage = find_value(state_.get_salvages(), partition_id);
        salvage != nullptr && row.state != RowState::kSalvaging && !row.was_salvaging) {
      // The accepted loss has ended in a change that the recovery has lost.
      proto::SalvageRecord ended = *salvage;
      ended.set_begin_epoch(0);
      draft.put_salvage(std::move(ended));
    }
    draft.put_row(partition_id, row);
  }
  for (const ReplicaKey copy : plan.retained_copies) {
    if (recorded_copies.contains(copy)) {
      continue;
    }
    // An accepted loss that has begun merges no further copy.
    if (state_.get_map().rows[copy.partition_id].state == RowState::kSalvaging) {
      draft.abandon_copy(copy);
    } else {
      draft.put_retained_copy(copy);
    }
  }
  for (const ReplicaKey copy : plan.abandoned_copies) {
    spdlog::warn("abandoning the copy of partition {} on server {}, which has diverged",
                 copy.partition_id, copy.server_id);
    draft.abandon_copy(copy);
  }
}

void RowConfirmation::add_to_status(proto::ClusterStatus& status) const {
  if (state_.get_history().get_unconfirmed_count() == 0) {
    return;
  }
  const std::vector<PartitionRow>& rows = state_.get_map().rows;
  const auto list_awaited = [&](PartitionId partition_id) {
    return rows[partition_id].is_unconfirmed()
               ? list_awaited_members(partition_id, rows[partition_id], inventories_)
               : MemberList();
  };
  for (proto::StalledPartition& stalled : *status.mutable_stalled_partitions()) {
    if (const MemberList server_ids = list_awaited(stalled.partition_id()); !server_ids.empty()) {
      stalled.set_reason(fmt::format("it is unconfirmed since a recovery, and waits for servers {}",
                                     fmt::join(server_ids, ", ")));
    }
  }
  absl::btree_map<ServerId, std::size_t> partition_counts;
  for (PartitionId partition_id = 0; partition_id < rows.size(); ++partition_id) {
    for (const ServerId server_id : list_awaited(partition_id)) {
      ++partition_counts[server_id];
    }
  }
  std::vector<proto::Finding> findings;
  for (const auto& [server_id, partition_count] : partition_counts) {
    findings.push_back(make_finding(
        "unconfirmed_partitions", fmt::format("server {}", server_id),
        fmt::format("has not confirmed {} partitions since a recovery; start it with all of its "
                    "disks, or run `kobalt cluster accept-loss`",
                    partition_count)));
  }
  add_findings(findings, status);
}

}  // namespace kobalt
