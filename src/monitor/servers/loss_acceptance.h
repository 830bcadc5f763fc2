#pragma once

#include "monitor/servers/server_tracker.h"
#include "monitor/state/change_draft.h"

namespace kobalt {

/// Returns whether an accepted loss has yet to merge the copy.
bool awaits_salvage(const ClusterState& state, ReplicaKey copy);

/// Makes partitions without a quorum serve again, on an operator's request. Each row becomes the
/// servers that still hold a copy of any kind, and a rebuild then restores three replicas.
///
/// Copies that do not vote (on failed disks, or retained) are *salvaged* in two steps: their
/// holders make them readable while none votes, and once the rows have changed they all merge from
/// each other. If there are more than three, the result is merged with the next one, and so on. The
/// state records the copies that remain to be merged, and none of them is deleted. If a server or
/// the leader stops, a repetition of the request continues with those. That is not automatic,
/// because it changes blocks that guests may have read since.
class LossAcceptance {
 public:
  /// The references outlive this object. `first_step_id` is random.
  LossAcceptance(const ClusterState& state, ServerTracker& tracker, std::uint64_t first_step_id)
      : state_(state), tracker_(tracker), step_id_(first_step_id) {}

  /// On failure the draft is unchanged.
  Result<proto::AcceptLossReply> accept_loss(ChangeDraft& draft, std::uint64_t outage_token,
                                             const proto::AcceptLossRequest& request);

  /// Records the copies whose moves a recovery has lost as retained, and as yet to be merged.
  /// Returns whether there was one, in which case no row of the draft may be edited.
  bool record_orphaned_copies(ChangeDraft& draft) const;

  /// Ends the running step of a salvage if all of its servers have carried it out. Returns whether
  /// that edited rows.
  bool advance_salvage(ChangeDraft& draft);
  /// Adds the running step, and withdraws the release of disks that it may need.
  void amend_orders(ServerId server_id, proto::DiskOrders& orders) const;
  [[nodiscard]] bool is_salvaging() const { return !salvaged_rows_.empty(); }

 private:
  struct Holders {
    /// The most recent copies first.
    std::vector<ServerId> servers;
    std::size_t voter_count = 0;
    bool has_complete_voter = false;
    /// A failed disk, or a server that has left, has a copy.
    bool has_old_copy = false;
  };

  struct SalvagedRow {
    /// Replaces `servers` with up to two of `kept`, and the first of `waiting`.
    void start_round(const ServerSet& kept);

    ServerSet servers;
    std::vector<ServerId> waiting;
    /// The replicas at the start of the round.
    ServerSet initial_replicas;
  };

  /// Returns the sorted copies that servers report, but that are neither in a row nor retained.
  [[nodiscard]] std::vector<ReplicaKey> list_orphaned_copies() const;
  /// Whether a majority of the replicas is known to be down or without a valid copy.
  [[nodiscard]] bool has_lost_majority(PartitionId partition_id) const;
  [[nodiscard]] Result<std::vector<PartitionId>> select_partitions(
      const proto::AcceptLossRequest& request) const;
  [[nodiscard]] Holders find_holders(PartitionId partition_id,
                                     const std::vector<ServerId>& retaining_servers) const;
  /// Returns the servers whose absent disk may hold a stalled partition outside `accepted_ids`.
  [[nodiscard]] absl::btree_set<ServerId> find_servers_with_needed_disk(
      const std::vector<PartitionId>& accepted_ids,
      const std::vector<std::vector<ServerId>>& retaining_servers) const;
  [[nodiscard]] Result<ServerId> select_substitute(PartitionId partition_id) const;
  [[nodiscard]] ServerSet select_writable(const ServerSet& servers, PartitionId partition_id) const;
  void put_row(ChangeDraft& draft, PartitionId partition_id, ServerSet& servers);
  /// Ends the salvage if one of its servers is down.
  [[nodiscard]] bool is_step_complete();
  void begin_merges(ChangeDraft& draft);
  void finish_round(ChangeDraft& draft);

  const ClusterState& state_;
  ServerTracker& tracker_;
  absl::btree_map<PartitionId, SalvagedRow> salvaged_rows_;
  /// The result of find_servers_with_needed_disk for the last confirmed request.
  absl::btree_set<ServerId> servers_with_needed_disk_;
  std::uint64_t step_id_;
  /// 0 during the first step.
  Epoch merge_epoch_ = 0;
};

}  // namespace kobalt
