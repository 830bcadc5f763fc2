#pragma once

#include "monitor/servers/salvage_plan.h"
#include "monitor/servers/server_tracker.h"
#include "monitor/state/change_draft.h"

namespace kobalt {

/// Makes partitions without a quorum serve again, on an operator's request (rule R13).
///
/// The request fixes the copies to merge, and abandons the others. The row then serves no client
/// until all are merged, in rounds of up to three. A round has two steps: the holders make their
/// copies readable, and then merge from each other. A SalvageRecord lists the later rounds, so a
/// new leader continues. A round waits for a server that is down, until a further request gives it
/// up.
class LossAcceptance {
 public:
  /// The references outlive this object. `first_step_id` is random.
  LossAcceptance(const ClusterState& state, ServerTracker& tracker, std::uint64_t first_step_id)
      : state_(state), tracker_(tracker), step_id_(first_step_id) {}

  /// On failure the draft is unchanged.
  Result<proto::AcceptLossReply> accept_loss(ChangeDraft& draft, std::uint64_t outage_token,
                                             const proto::AcceptLossRequest& request);
  /// Returns the partitions, their counts and the unreadable servers of a dry run for all
  /// partitions. Is empty for very many, if the request cannot be confirmed now, or in a salvage.
  [[nodiscard]] proto::AcceptLossReply preview_loss() const;

  /// Ends the running step if all of its servers have carried it out. No row serves again unless
  /// `are_holders_fenced`. Returns whether that edited rows.
  bool advance_salvage(ChangeDraft& draft, bool are_holders_fenced);
  /// Adds the running step, and withdraws the release of disks that it may need.
  void amend_orders(ServerId server_id, proto::DiskOrders& orders) const;
  [[nodiscard]] bool is_salvaging() const { return !state_.get_salvages().empty(); }

 private:
  /// Whether a majority of the replicas is known to be down or without a valid copy.
  [[nodiscard]] bool has_lost_majority(PartitionId partition_id) const;
  [[nodiscard]] Result<std::vector<PartitionId>> select_partitions(
      const proto::AcceptLossRequest& request) const;
  /// Whether every server of the partition's present round is up and can read its copy.
  [[nodiscard]] bool can_run_round(PartitionId partition_id) const;
  /// Returns the servers whose absent disk may hold a stalled partition outside `accepted_ids`.
  [[nodiscard]] absl::btree_set<ServerId> find_servers_with_needed_disk(
      const std::vector<PartitionId>& accepted_ids,
      const std::vector<std::vector<ServerId>>& retaining_servers) const;
  [[nodiscard]] Result<ServerId> select_substitute(PartitionId partition_id) const;
  [[nodiscard]] ServerSet select_writable(const ServerSet& servers, PartitionId partition_id) const;
  void begin_salvage(ChangeDraft& draft, PartitionId partition_id, const SalvagePlan& plan);
  /// Puts the row of a round with `servers` and as many of the waiting ones as fit.
  void put_round(ChangeDraft& draft, proto::SalvageRecord salvage, ServerSet servers);
  void add_substitute(ChangeDraft& draft, proto::SalvageRecord salvage);
  /// Returns to the first step if the rounds that can run, or one of their servers, have changed.
  void follow_rounds();
  [[nodiscard]] bool is_step_complete() const;
  void begin_merges(ChangeDraft& draft);
  void finish_round(ChangeDraft& draft, proto::SalvageRecord salvage);
  void check_invariants() const;

  const ClusterState& state_;
  ServerTracker& tracker_;
  /// The rounds of the running step, and the incarnations of their servers.
  absl::btree_map<PartitionId, ServerSet> rounds_;
  absl::btree_map<ServerId, Incarnation> incarnations_;
  /// The partitions whose copies are all read-only, and that no other server can take.
  absl::btree_set<PartitionId> unstorable_ids_;
  /// The result of find_servers_with_needed_disk for the last confirmed request.
  absl::btree_set<ServerId> servers_with_needed_disk_;
  std::uint64_t step_id_;
  /// 0 during the first step.
  Epoch merge_epoch_ = 0;
};

}  // namespace kobalt
