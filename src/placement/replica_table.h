#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "placement/plan_constraints.h"
#include "placement/topology.h"

namespace kobalt {

/// The planner's working copy of an assignment. Servers are identified by their index in id order.
class ReplicaTable {
 public:
  using ServerIndex = std::uint32_t;
  using Row = std::array<ServerIndex, kReplicaCount>;
  static constexpr ServerIndex kNoServer = std::numeric_limits<ServerIndex>::max();

  /// The most replicas of a row in one site and in one rack. A host always has at most one.
  struct Separation {
    std::uint32_t max_per_site = kReplicaCount;
    std::uint32_t max_per_rack = kReplicaCount;

    friend bool operator==(const Separation&, const Separation&) = default;
  };
  static constexpr Separation kHostSeparation{kReplicaCount, kReplicaCount};

  struct Server {
    ServerId id = 0;
    std::uint32_t weight = 0;
    Location location;
    std::uint32_t replica_count = 0;
    std::uint32_t replica_limit = 0;
    bool has_strict_limit = false;
    bool can_receive = false;
    bool has_blocked_replicas = false;
    bool has_vacated_replicas = false;

    [[nodiscard]] bool is_at_strict_limit() const {
      return has_strict_limit && replica_count >= replica_limit;
    }
    /// Returns the replicas per unit of weight after adding `extra_replicas`. Requires a weight.
    [[nodiscard]] double get_load(double extra_replicas) const {
      return (replica_count + extra_replicas) / weight;
    }
  };

  /// `constraints` must outlive the table.
  ReplicaTable(const absl::btree_map<ServerId, ServerEntry>& servers,
               std::span<const ServerSet> assignment, const PlanConstraints& constraints);

  [[nodiscard]] const std::vector<Server>& get_servers() const { return servers_; }
  [[nodiscard]] const std::vector<Row>& get_rows() const { return rows_; }
  [[nodiscard]] bool is_frozen(PartitionId partition_id) const;

  /// Returns the strictest separation that the topology permits, followed by its fallbacks. Each
  /// implies the later ones, and the last is kHostSeparation.
  [[nodiscard]] const std::vector<Separation>& get_separations() const { return separations_; }
  /// Returns the largest domain in which a row has at most one replica under the first separation.
  [[nodiscard]] std::uint32_t get_failure_domain(ServerIndex server) const;
  /// Returns whether the other slots of `row` hold all the replicas that `site` may have.
  [[nodiscard]] bool is_site_full(const Row& row, std::size_t slot, std::uint32_t site,
                                  Separation separation) const;

  /// Returns whether `server` is not separated from a server in another slot of `row`.
  [[nodiscard]] bool has_conflict(const Row& row, std::size_t slot, ServerIndex server,
                                  Separation separation) const;
  /// Returns whether the slot is not vacated, and has a server with weight that is separated from
  /// the others.
  [[nodiscard]] bool is_slot_valid(PartitionId partition_id, std::size_t slot,
                                   Separation separation) const;
  /// Returns whether `server` may replace the server in the slot.
  [[nodiscard]] bool can_assign(PartitionId partition_id, std::size_t slot, ServerIndex server,
                                Separation separation) const;

  void assign_slot(PartitionId partition_id, std::size_t slot, ServerIndex server);

 private:
  [[nodiscard]] bool is_vacated(const Server& server, PartitionId partition_id) const;

  const PlanConstraints& constraints_;
  std::vector<Server> servers_;
  std::vector<Separation> separations_;
  std::vector<Row> rows_;
};

}  // namespace kobalt
