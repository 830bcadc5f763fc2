#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "simulation/simulation.h"

namespace kobalt {

/// Checks the no-stall rule of docs/reference/guarantees.md for as long as it exists: no operation
/// of a guest waits longer than the bound while each chunk that it needs has one quorum that stays
/// usable.
///
/// A quorum is usable if its servers vote for the chunk in the newest epoch that any of them has,
/// have an undamaged disk with room for the operation, and reach the client and each other.
/// Connections may take kReconnectionTime to return after a disruption. The time by which the
/// quorum's disk operations and packets exceed 1 ms does not count.
class StallChecker {
 public:
  static constexpr Duration kMaxWait = std::chrono::milliseconds(100);
  static constexpr Duration kReconnectionTime = std::chrono::milliseconds(500);

  explicit StallChecker(Simulation& simulation);
  StallChecker(const StallChecker&) = delete;
  StallChecker& operator=(const StallChecker&) = delete;
  ~StallChecker() { environment_.scheduler.cancel_event(event_id_); }

 private:
  /// One quorum per needed chunk.
  using QuorumList = std::vector<std::pair<ChunkKey, MemberList>>;

  struct Wait {
    QuorumList quorums;
    /// Advances while the quorums are overloaded.
    Duration start_time;
    /// The last result of sum_overloaded_time.
    Duration overloaded_time{};
  };
  using WaitTable = absl::flat_hash_map<std::pair<const TestVolume*, OperationId>, Wait>;

  void check_guests();
  void check_operation(const ClientNode& client, TestVolume& volume, OperationId operation_id,
                       WaitTable& waits);
  /// Returns at least the first epoch of the guest's attachment, which waits until a server has it.
  Epoch bound_first_epoch(const ClientNode& client, const std::shared_ptr<Guest>& guest);
  /// Considers the client's connections, and those over which a quorum's members merge a chunk.
  [[nodiscard]] bool has_forgotten_connection(const ClientNode& client,
                                              const QuorumList& quorums) const;
  /// Returns whether the client has the newest epoch, or reaches a monitor or a server of its own
  /// map that has a later epoch.
  [[nodiscard]] bool can_obtain_map(const ClientNode& client) const;
  /// Sums the OverloadMeter of each disk and link that the client and the quorums use.
  [[nodiscard]] Duration sum_overloaded_time(const ClientNode& client,
                                             const QuorumList& quorums) const;
  /// A write that a full disk refuses waits for the other members, and holds up its chunk.
  [[nodiscard]] bool may_wait_for_space(const Guest& guest) const;
  [[nodiscard]] std::vector<ChunkKey> list_needed_chunks(const TestVolume& volume,
                                                         const GuestOperation& operation) const;
  [[nodiscard]] std::optional<MemberList> find_quorum(const ClientNode& client,
                                                      const ChunkKey& key) const;
  [[nodiscard]] bool is_usable(const ClientNode& client, const ChunkKey& key,
                               const MemberList& server_ids) const;
  [[nodiscard]] bool are_connected(const Node& first, const Node& second) const;
  /// Returns null if no running server has the newest epoch that any server has had.
  const ClusterMap* find_newest_map();

  Environment& environment_;
  Cluster& cluster_;
  Workload& workload_;
  Epoch newest_epoch_ = 0;
  /// Valid during check_guests.
  const ClusterMap* map_ = nullptr;
  /// Valid during check_guests: whether a full disk may refuse a write of the current guest.
  bool may_refuse_write_ = false;
  WaitTable waits_;
  /// The first epoch in which each server was observed in the map.
  std::map<ServerId, Epoch> join_epochs_;
  /// The highest epoch of each guest's client during the attach, and whether that has ended.
  std::map<std::weak_ptr<Guest>, std::pair<Epoch, bool>, std::owner_less<>> first_epochs_;
  Scheduler::EventId event_id_ = 0;
};

}  // namespace kobalt
