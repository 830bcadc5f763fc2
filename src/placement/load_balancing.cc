#include "placement/load_balancing.h"

#include <absl/container/flat_hash_set.h>

#include <utility>
#include <vector>

#include "placement/server_queue.h"
#include "placement/stable_hash.h"

namespace kobalt {
namespace {

using ServerIndex = ReplicaTable::ServerIndex;

/// Adding a replica raises replica_count^2 / weight by twice the load at half a replica more, and
/// removing one lowers it by twice the load at half a replica less.
constexpr double kHalfReplica = 0.5;

class LoadBalancer {
 public:
  LoadBalancer(ReplicaTable& table, std::span<const ReplicaSlot> movable_slots)
      : table_(table),
        slots_of_server_(table.get_servers().size()),
        sources_(table.get_servers().size()),
        destinations_(table.get_servers().size()) {
    for (const ReplicaSlot& replica : movable_slots) {
      slots_of_server_[table.get_rows()[replica.partition_id][replica.slot]].push_back(replica);
    }
  }

  /// Returns whether a replica moved. A move can enable a source or destination that this pass has
  /// already rejected, so only a pass without moves proves a minimum.
  bool run_pass() {
    const std::uint64_t initial_move_count = move_count_;
    rejections_.clear();
    for (ServerIndex server = 0; server < slots_of_server_.size(); ++server) {
      update_priorities(server);
    }
    while (!sources_.empty()) {
      const ServerIndex source = sources_.begin()->second;
      if (!move_from_source(source)) {
        sources_.erase_server(source);
      }
    }
    return move_count_ != initial_move_count;
  }

 private:
  bool move_from_source(ServerIndex source) {
    const double source_load = table_.get_servers()[source].get_load(-kHalfReplica);
    for (const auto& [destination_load, destination] : destinations_) {
      if (destination_load >= source_load) {
        return false;
      }
      const auto rejection = std::pair(source, get_eligibility_class(destination));
      if (!rejections_.contains(rejection)) {
        if (move_replica(source, destination)) {
          return true;
        }
        rejections_.insert(rejection);
      }
    }
    return false;
  }

  /// Returns a number that is equal for destinations that can take the same replicas.
  [[nodiscard]] std::size_t get_eligibility_class(ServerIndex destination) const {
    const ReplicaTable::Server& state = table_.get_servers()[destination];
    return state.has_blocked_replicas || state.has_vacated_replicas
               ? table_.get_servers().size() + destination
               : table_.get_failure_domain(destination);
  }

  /// Starts the search at a pseudo-random replica, so that the destination gets unrelated peers.
  bool move_replica(ServerIndex source, ServerIndex destination) {
    std::vector<ReplicaSlot>& candidates = slots_of_server_[source];
    const std::uint32_t start = static_cast<std::uint32_t>(hash_pair(destination, move_count_));
    for (std::size_t offset = 0; offset < candidates.size(); ++offset) {
      ReplicaSlot& candidate = candidates[(start + offset) % candidates.size()];
      if (table_.can_assign(candidate.partition_id, candidate.slot, destination,
                            table_.get_separations().front())) {
        table_.assign_slot(candidate.partition_id, candidate.slot, destination);
        slots_of_server_[destination].push_back(std::exchange(candidate, candidates.back()));
        candidates.pop_back();
        ++move_count_;
        update_priorities(source);
        update_priorities(destination);
        return true;
      }
    }
    return false;
  }

  void update_priorities(ServerIndex server) {
    const ReplicaTable::Server& state = table_.get_servers()[server];
    if (slots_of_server_[server].empty()) {
      sources_.erase_server(server);
    } else {
      sources_.set_priority(server, -state.get_load(-kHalfReplica));
    }
    if (state.can_receive && !state.is_at_strict_limit()) {
      destinations_.set_priority(server, state.get_load(kHalfReplica));
    } else {
      destinations_.erase_server(server);
    }
  }

  ReplicaTable& table_;
  std::vector<std::vector<ReplicaSlot>> slots_of_server_;
  ServerQueue sources_;
  ServerQueue destinations_;
  /// The sources and eligibility classes for which this pass found no replica to move.
  absl::flat_hash_set<std::pair<ServerIndex, std::size_t>> rejections_;
  std::uint64_t move_count_ = 0;
};

}  // namespace

void balance_load(ReplicaTable& table, std::span<const ReplicaSlot> movable_slots) {
  LoadBalancer balancer(table, movable_slots);
  while (balancer.run_pass()) {
  }
}

}  // namespace kobalt
