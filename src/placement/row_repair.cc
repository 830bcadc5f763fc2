#include "placement/row_repair.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <tuple>
#include <utility>
#include <vector>

#include "placement/server_queue.h"
#include "placement/stable_hash.h"

namespace kobalt {
namespace {

using Row = ReplicaTable::Row;
using Separation = ReplicaTable::Separation;
using ServerIndex = ReplicaTable::ServerIndex;
constexpr ServerIndex kNoServer = ReplicaTable::kNoServer;

class RowRepairer {
 public:
  RowRepairer(ReplicaTable& table, bool may_exceed_limits)
      : table_(table), may_exceed_limits_(may_exceed_limits) {
    for (ServerIndex server = 0; server < table.get_servers().size(); ++server) {
      while (receivers_.size() <= table.get_servers()[server].location.site) {
        receivers_.emplace_back(table.get_servers().size());
      }
      update_priority(server);
    }
  }

  void repair_row(PartitionId partition_id) {
    const Row original = table_.get_rows()[partition_id];
    while (repair_one_slot(partition_id)) {
    }
    const Row& repaired = table_.get_rows()[partition_id];
    if (repaired != original && !has_three_hosts(repaired)) {
      for (std::size_t slot = 0; slot < kReplicaCount; ++slot) {
        assign_slot(partition_id, slot, original[slot]);
      }
    }
  }

 private:
  bool repair_one_slot(PartitionId partition_id) {
    const Row& row = table_.get_rows()[partition_id];
    std::array<std::size_t, kReplicaCount> slots{0, 1, 2};
    std::ranges::sort(slots, std::greater{},
                      [&](std::size_t slot) { return get_urgency(row, slot); });
    return std::ranges::any_of(slots, [&](std::size_t slot) {
      // Separate sites or racks alone are not worth a full server.
      if (may_exceed_limits_ &&
          table_.is_slot_valid(partition_id, slot, ReplicaTable::kHostSeparation)) {
        return false;
      }
      for (const Separation separation : table_.get_separations()) {
        if (table_.is_slot_valid(partition_id, slot, separation)) {
          break;
        }
        if (const ServerIndex receiver = find_receiver(partition_id, slot, separation);
            receiver != kNoServer) {
          assign_slot(partition_id, slot, receiver);
          return true;
        }
      }
      return false;
    });
  }

  /// Orders the slots that keep the row from having three hosts first, so that no other slot takes
  /// the only eligible server, and then by load, which is infinite for a vacated server.
  [[nodiscard]] std::tuple<bool, double, std::size_t> get_urgency(const Row& row,
                                                                  std::size_t slot) const {
    const bool has_weight = row[slot] != kNoServer && table_.get_servers()[row[slot]].weight > 0;
    const double load = has_weight ? table_.get_servers()[row[slot]].get_load(0)
                                   : std::numeric_limits<double>::infinity();
    return {lacks_own_host(row, slot), load, kReplicaCount - slot};
  }

  [[nodiscard]] bool lacks_own_host(const Row& row, std::size_t slot) const {
    return row[slot] == kNoServer ||
           table_.has_conflict(row, slot, row[slot], ReplicaTable::kHostSeparation);
  }

  /// Returns the least loaded eligible server, or kNoServer.
  [[nodiscard]] ServerIndex find_receiver(PartitionId partition_id, std::size_t slot,
                                          Separation separation) const {
    std::pair best(std::numeric_limits<double>::infinity(), kNoServer);
    for (std::uint32_t site = 0; site < receivers_.size(); ++site) {
      if (table_.is_site_full(table_.get_rows()[partition_id], slot, site, separation)) {
        continue;
      }
      const ServerQueue& receivers = receivers_[site];
      const auto receiver = std::find_if(receivers.begin(), receivers.end(), [&](auto entry) {
        return table_.can_assign(partition_id, slot, entry.second, separation);
      });
      if (receiver != receivers.end()) {
        best = std::min(best, *receiver);
      }
    }
    return best.second;
  }

  [[nodiscard]] bool has_three_hosts(const Row& row) const {
    for (std::size_t slot = 0; slot < kReplicaCount; ++slot) {
      if (lacks_own_host(row, slot)) {
        return false;
      }
    }
    return true;
  }

  void assign_slot(PartitionId partition_id, std::size_t slot, ServerIndex server) {
    const ServerIndex previous = table_.get_rows()[partition_id][slot];
    table_.assign_slot(partition_id, slot, server);
    update_priority(previous);
    update_priority(server);
  }

  /// The jitter reorders the servers after every replica. In a fixed order, the same neighbours
  /// would share all their partitions, and few servers would take part in a rebuild.
  void update_priority(ServerIndex server) {
    if (server == kNoServer || !table_.get_servers()[server].can_receive) {
      return;
    }
    const ReplicaTable::Server& state = table_.get_servers()[server];
    ServerQueue& receivers = receivers_[state.location.site];
    if (state.replica_count >= state.replica_limit && !may_exceed_limits_) {
      receivers.erase_server(server);
      return;
    }
    const double jitter =
        std::ldexp(static_cast<std::uint32_t>(hash_pair(state.id, state.replica_count)), -32);
    receivers.set_priority(server, state.get_load(jitter));
  }

  ReplicaTable& table_;
  bool may_exceed_limits_;
  /// Indexed by site, so that a search skips the hundreds of servers of an ineligible one.
  std::vector<ServerQueue> receivers_;
};

}  // namespace

void repair_rows(ReplicaTable& table) {
  for (const bool may_exceed_limits : {false, true}) {
    RowRepairer repairer(table, may_exceed_limits);
    for (PartitionId partition_id = 0; partition_id < table.get_rows().size(); ++partition_id) {
      if (!table.is_frozen(partition_id)) {
        repairer.repair_row(partition_id);
      }
    }
    if (std::ranges::all_of(table.get_servers(), [](const ReplicaTable::Server& server) {
          return server.replica_count < server.replica_limit;
        })) {
      return;
    }
  }
}

}  // namespace kobalt
