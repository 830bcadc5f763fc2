#include "placement/planner.h"

#include <algorithm>
#include <array>

#include "placement/load_balancing.h"
#include "placement/replica_table.h"
#include "placement/row_repair.h"

namespace kobalt {
namespace {

using ServerTable = absl::btree_map<ServerId, ServerEntry>;

/// Returns the slots of the rows that are neither frozen nor waiting for a mandatory move.
std::vector<ReplicaSlot> list_movable_slots(const ReplicaTable& table) {
  constexpr std::array<std::uint32_t, kReplicaCount> kSlots{0, 1, 2};
  std::vector<ReplicaSlot> slots;
  for (PartitionId partition_id = 0; partition_id < table.get_rows().size(); ++partition_id) {
    const bool is_valid = std::ranges::all_of(kSlots, [&](std::uint32_t slot) {
      return table.is_slot_valid(partition_id, slot, table.get_separations().front());
    });
    if (is_valid && !table.is_frozen(partition_id)) {
      for (const std::uint32_t slot : kSlots) {
        slots.push_back({partition_id, slot});
      }
    }
  }
  return slots;
}

/// Converts `row` to server ids, with the servers that are also in `current` at the same indexes.
ServerSet convert_row(const ReplicaTable& table, const ReplicaTable::Row& row,
                      const ServerSet& current) {
  absl::InlinedVector<ServerId, kReplicaCount> server_ids;
  for (const ReplicaTable::ServerIndex server : row) {
    if (server != ReplicaTable::kNoServer) {
      server_ids.push_back(table.get_servers()[server].id);
    }
  }
  for (std::size_t index = 0; index < current.size(); ++index) {
    if (auto* const kept = std::ranges::find(server_ids, current[index]);
        kept != server_ids.end()) {
      std::swap(*kept, server_ids[index]);
    }
  }
  ServerSet servers;
  for (const ServerId server_id : server_ids) {
    servers.push_back(server_id);
  }
  return servers;
}

std::vector<ServerSet> compute_assignment(const ServerTable& servers,
                                          std::span<const ServerSet> current,
                                          const PlanConstraints& constraints) {
  ReplicaTable table(servers, current, constraints);
  repair_rows(table);

  // Redirecting a replica that moves anyway copies no additional data, so those are tried first.
  const std::vector<ReplicaSlot> movable_slots = list_movable_slots(table);
  std::vector<ReplicaSlot> moving_slots;
  std::ranges::copy_if(movable_slots, std::back_inserter(moving_slots), [&](ReplicaSlot replica) {
    const auto server = table.get_rows()[replica.partition_id][replica.slot];
    return !current[replica.partition_id].contains(table.get_servers()[server].id);
  });
  balance_load(table, moving_slots);
  balance_load(table, movable_slots);

  std::vector<ServerSet> assignment(current.size());
  for (PartitionId partition_id = 0; partition_id < current.size(); ++partition_id) {
    assignment[partition_id] =
        convert_row(table, table.get_rows()[partition_id], current[partition_id]);
  }
  return assignment;
}

/// Returns the blocked replicas that would be created from `assignment` if none were blocked.
std::vector<ReplicaKey> find_requested_replicas(const ServerTable& servers,
                                                std::span<const ServerSet> assignment,
                                                const PlanConstraints& constraints) {
  if (constraints.blocked_replicas.empty()) {
    return {};
  }
  PlanConstraints unblocked = constraints;
  unblocked.blocked_replicas.clear();
  const std::vector<ServerSet> unblocked_assignment =
      compute_assignment(servers, assignment, unblocked);
  std::vector<ReplicaKey> requested_replicas;
  for (const ReplicaKey& replica : constraints.blocked_replicas) {
    if (replica.partition_id < assignment.size() &&
        unblocked_assignment[replica.partition_id].contains(replica.server_id) &&
        !assignment[replica.partition_id].contains(replica.server_id)) {
      requested_replicas.push_back(replica);
    }
  }
  return requested_replicas;
}

}  // namespace

Plan plan_assignment(const ServerTable& servers, std::span<const ServerSet> current,
                     const PlanConstraints& constraints) {
  Plan plan{.assignment = compute_assignment(servers, current, constraints)};
  plan.requested_replicas = find_requested_replicas(servers, plan.assignment, constraints);
  return plan;
}

}  // namespace kobalt
