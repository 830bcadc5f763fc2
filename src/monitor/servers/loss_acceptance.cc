#include "monitor/servers/loss_acceptance.h"

#include <absl/algorithm/container.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/map_lookup.h"
#include "base/mutation.h"
#include "monitor/catalog/salvage_fence.h"
#include "monitor/state/change_series.h"
#include "monitor/status/awaited_members.h"
#include "protocol/messages/given_up_servers.h"

namespace kobalt {
namespace {

void describe_plans(const absl::btree_map<PartitionId, SalvagePlan>& plans,
                    proto::AcceptLossReply& reply) {
  absl::btree_set<ServerId> unreadable_ids;
  for (const auto& [partition_id, plan] : plans) {
    unreadable_ids.insert(plan.unreadable_ids.begin(), plan.unreadable_ids.end());
    if (plan.readable_ids.empty()) {
      reply.set_emptied_partition_count(reply.emptied_partition_count() + 1);
    } else if (plan.has_old_copy) {
      reply.set_salvaged_partition_count(reply.salvaged_partition_count() + 1);
    } else if (!plan.has_complete_voter) {
      reply.set_incomplete_partition_count(reply.incomplete_partition_count() + 1);
    }
  }
  reply.mutable_unreadable_server_ids()->Add(unreadable_ids.begin(), unreadable_ids.end());
}

}  // namespace

bool LossAcceptance::has_lost_majority(PartitionId partition_id) const {
  const PartitionRow& row = state_.get_map().rows[partition_id];
  const auto get_state = [&](ServerId id) { return tracker_.get_copy_state(id, partition_id); };
  const auto is_majority_lost = [&](const ServerSet& servers) {
    return std::ranges::count(servers, CopyState::kUnreported, get_state) == 0 &&
           !servers.has_majority([&](ServerId id) { return get_state(id) > CopyState::kFailed; });
  };
  // Any other move is dropped when its target loses the majority.
  return !row.replicas.empty() && (!row.is_serving() || is_majority_lost(row.replicas) ||
                                   is_failed_copy_awaited(tracker_, row, partition_id) ||
                                   (row.is_pinned && is_majority_lost(row.target)));
}

bool LossAcceptance::can_run_round(PartitionId partition_id) const {
  const PartitionRow& row = state_.get_map().rows[partition_id];
  return row.state == RowState::kSalvaging &&
         std::ranges::all_of(row.replicas, [&](ServerId server_id) {
           const ServerView& view = tracker_.get_view(server_id);
           return tracker_.is_up(server_id) && (!view.missing_partitions.contains(partition_id) ||
                                                view.salvageable_partitions.contains(partition_id));
         });
}

Result<std::vector<PartitionId>> LossAcceptance::select_partitions(
    const proto::AcceptLossRequest& request) const {
  const std::size_t partition_count = state_.get_map().rows.size();
  for (const PartitionId partition_id : request.partition_ids()) {
    if (partition_id >= partition_count) {
      return make_error(ErrorCode::kInvalidArgument, "partition {} is not below partition_count={}",
                        partition_id, partition_count);
    }
    if (!has_lost_majority(partition_id)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "partition {} has not lost a majority of its replicas; see `kobalt status`",
                        partition_id);
    }
  }
  std::vector<PartitionId> selected(request.partition_ids().begin(), request.partition_ids().end());
  for (PartitionId id = 0; request.partition_ids().empty() && id < partition_count; ++id) {
    if (has_lost_majority(id)) {
      selected.push_back(id);
    }
  }
  return selected;
}

absl::btree_set<ServerId> LossAcceptance::find_servers_with_needed_disk(
    const std::vector<PartitionId>& accepted_ids,
    const std::vector<std::vector<ServerId>>& retaining_servers) const {
  const PartitionIdSet accepted(accepted_ids.begin(), accepted_ids.end());
  absl::btree_set<ServerId> server_ids;
  for (PartitionId id = 0; id < state_.get_map().rows.size(); ++id) {
    if (accepted.contains(id) || !has_lost_majority(id)) {
      continue;
    }
    server_ids.insert(retaining_servers[id].begin(), retaining_servers[id].end());
    for (const ServerId server_id : state_.get_map().rows[id].get_members()) {
      if (tracker_.get_view(server_id).missing_partitions.contains(id)) {
        server_ids.insert(server_id);
      }
    }
  }
  return server_ids;
}

/// Returns a server that can start an empty copy. One with an absent disk can only by giving that
/// disk up, so it is the last resort, and only if nothing can be read from the disk, and no other
/// partition needs it.
Result<ServerId> LossAcceptance::select_substitute(PartitionId partition_id) const {
  std::vector<ServerId> candidates;
  for (const bool accepts_absent_disk : {false, true}) {
    for (const auto& [server_id, entry] : state_.get_map().servers) {
      const ServerView& view = tracker_.get_view(server_id);
      const bool can_release = accepts_absent_disk && view.salvageable_partitions.empty() &&
                               view.heartbeat.disk_heartbeat().can_refill() &&
                               !servers_with_needed_disk_.contains(server_id);
      if (tracker_.is_up(server_id) && entry.weight > 0 &&
          !state_.get_retained_copies().contains({server_id, partition_id}) &&
          (can_release || !view.has_absent_disk())) {
        candidates.push_back(server_id);
      }
    }
    if (!candidates.empty()) {
      return candidates[partition_id % candidates.size()];
    }
  }
  return make_error(
      ErrorCode::kFailedPrecondition,
      "no server can take partition {}; start or add a server, or bring back an offline disk",
      partition_id);
}

ServerSet LossAcceptance::select_writable(const ServerSet& servers,
                                          PartitionId partition_id) const {
  ServerSet writable;
  for (const ServerId server_id : servers) {
    if (!tracker_.get_view(server_id).missing_partitions.contains(partition_id)) {
      writable.push_back(server_id);
    }
  }
  return writable;
}

proto::AcceptLossReply LossAcceptance::preview_loss() const {
  // Every status plans these partitions again, on the leader's thread.
  constexpr int kMaxPreviewedPartitionCount = 16'384;
  proto::AcceptLossReply reply;
  if (!state_.is_enabled(Feature::kFinalLossAcceptance) || tracker_.count_starting_servers() > 0 ||
      is_salvaging()) {
    return reply;
  }
  for (PartitionId id = 0; id < state_.get_map().rows.size(); ++id) {
    if (has_lost_majority(id)) {
      reply.add_partition_ids(id);
    }
    if (reply.partition_ids_size() > kMaxPreviewedPartitionCount) {
      return {};
    }
  }
  const auto retaining_servers = list_retaining_servers(state_);
  absl::btree_map<PartitionId, SalvagePlan> plans;
  for (const PartitionId id : reply.partition_ids()) {
    plans[id] = plan_salvage(state_, tracker_, id, retaining_servers[id]);
  }
  describe_plans(plans, reply);
  return reply;
}

Result<proto::AcceptLossReply> LossAcceptance::accept_loss(
    ChangeDraft& draft, std::uint64_t outage_token, const proto::AcceptLossRequest& request) {
  // A dry run fails too, because the irreversible override of the commit quorum follows it.
  if (Result<void> enabled =
          check_enabled(draft, Feature::kFinalLossAcceptance, "accepting a loss");
      !enabled) {
    enabled.error().message +=
        ". If most servers are lost, go back to the previous release, and accept the loss there";
    return forward_error(enabled);
  }
  const std::uint32_t starting_count = tracker_.count_starting_servers();
  if (!request.is_dry_run() &&
      (request.outage_token() != outage_token || starting_count > 0 || draft.has_row_edits())) {
    return make_error(ErrorCode::kConflict,
                      "the servers' states or the leader changed during the command, or a server "
                      "is starting; see `kobalt status` and try again");
  }
  const Result<std::vector<PartitionId>> partition_ids = select_partitions(request);
  if (!partition_ids) {
    return forward_error(partition_ids);
  }
  proto::AcceptLossReply reply;
  reply.set_outage_token(outage_token);
  reply.mutable_partition_ids()->Add(partition_ids->begin(), partition_ids->end());
  const auto retaining_servers = list_retaining_servers(state_);
  if (!request.is_dry_run()) {
    servers_with_needed_disk_ = find_servers_with_needed_disk(*partition_ids, retaining_servers);
  }
  absl::btree_map<PartitionId, SalvagePlan> plans;
  for (const PartitionId id : *partition_ids) {
    plans[id] = plan_salvage(state_, tracker_, id, retaining_servers[id]);
    if (plans[id].readable_ids.empty() && !request.is_dry_run()) {
      if (const Result<ServerId> substitute = select_substitute(id); !substitute) {
        return forward_error(substitute);
      }
    }
  }
  describe_plans(plans, reply);
  if (const Result<void> allowed = check_given_up(request, reply);
      !allowed && !request.is_dry_run()) {
    return forward_error(allowed);
  }
  reply.set_altered_snapshot_count(
      mark_altered_snapshots(draft, *partition_ids, request.is_dry_run()));
  if (!request.is_dry_run()) {
    // These marks are committed, and the repetition of the request skips them.
    if (is_draft_full(draft)) {
      return make_error(ErrorCode::kUnavailable, "the affected snapshots are still being marked");
    }
    spdlog::warn("an operator accepts the loss of copies of {} partitions", plans.size());
    tracker_.record_accepted_loss();
    rounds_.clear();
    unstorable_ids_.clear();
    for (const auto& [partition_id, plan] : plans) {
      begin_salvage(draft, partition_id, plan);
    }
  }
  reply.set_merging_partition_count(
      std::ranges::count_if(state_.get_salvages(), [&](const auto& entry) {
        return can_run_round(entry.first) && !unstorable_ids_.contains(entry.first);
      }));
  reply.set_starting_server_count(starting_count);
  return reply;
}

void LossAcceptance::begin_salvage(ChangeDraft& draft, PartitionId partition_id,
                                   const SalvagePlan& plan) {
  const proto::SalvageRecord* previous = find_value(state_.get_salvages(), partition_id);
  proto::SalvageRecord salvage;
  salvage.set_partition_id(partition_id);
  salvage.set_begin_epoch(draft.get_next_epoch());
  salvage.mutable_waiting_server_ids()->Add(plan.readable_ids.begin(), plan.readable_ids.end());
  salvage.mutable_superseded_server_ids()->Add(plan.superseded_ids.begin(),
                                               plan.superseded_ids.end());
  salvage.set_needs_fence(!plan.unreadable_ids.empty() ||
                          (previous != nullptr && previous->needs_fence()));
  // The substitute of an emptied partition may be a member that replaces its unreadable disk.
  const ServerId substitute_id = plan.readable_ids.empty() ? *select_substitute(partition_id) : 0;
  for (const ServerId server_id : plan.unreadable_ids) {
    if (server_id != substitute_id && !is_mutated("salvage_abandons_nothing")) {
      draft.abandon_copy({server_id, partition_id});
    }
  }
  plan.readable_ids.empty() ? add_substitute(draft, std::move(salvage))
                            : put_round(draft, std::move(salvage), {});
}

void LossAcceptance::put_round(ChangeDraft& draft, proto::SalvageRecord salvage,
                               ServerSet servers) {
  const PartitionId partition_id = salvage.partition_id();
  auto& waiting_ids = *salvage.mutable_waiting_server_ids();
  while (servers.size() < kReplicaCount && !waiting_ids.empty()) {
    if (!servers.contains(waiting_ids[0])) {
      servers.push_back(waiting_ids[0]);
    }
    waiting_ids.erase(waiting_ids.begin());
  }
  if (is_mutated("salvage_stops_at_three_copies")) {
    waiting_ids.Clear();
  }
  for (const ServerId server_id : servers) {
    if (state_.get_retained_copies().contains({server_id, partition_id})) {
      draft.erase_retained_copy({server_id, partition_id});
    }
  }
  draft.put_row(partition_id, {.replicas = servers,
                               .state = RowState::kSalvaging,
                               .forced_epoch = state_.get_map().rows[partition_id].forced_epoch});
  draft.put_salvage(std::move(salvage));
  draft.invalidate_content_ids();
}

void LossAcceptance::add_substitute(ChangeDraft& draft, proto::SalvageRecord salvage) {
  const Result<ServerId> substitute = select_substitute(salvage.partition_id());
  if (!substitute) {
    unstorable_ids_.insert(salvage.partition_id());
    return;
  }
  unstorable_ids_.erase(salvage.partition_id());
  tracker_.edit_assessment(*substitute).is_release_forced =
      tracker_.get_view(*substitute).has_absent_disk();
  put_round(draft, std::move(salvage), {*substitute});
}

bool LossAcceptance::advance_salvage(ChangeDraft& draft, bool are_holders_fenced) {
  check_invariants();
  follow_rounds();
  if (!is_step_complete() || (merge_epoch_ != 0 && !are_holders_fenced)) {
    return false;
  }
  ++step_id_;
  if (std::exchange(merge_epoch_, 0) == 0) {
    begin_merges(draft);
  } else {
    for (const auto& [partition_id, servers] : rounds_) {
      finish_round(draft, state_.get_salvages().at(partition_id));
    }
  }
  return draft.has_row_edits();
}

void LossAcceptance::follow_rounds() {
  absl::btree_map<PartitionId, ServerSet> rounds;
  absl::btree_map<ServerId, Incarnation> incarnations;
  for (const auto& [partition_id, salvage] : state_.get_salvages()) {
    if (can_run_round(partition_id)) {
      rounds[partition_id] = state_.get_map().rows[partition_id].replicas;
      for (const ServerId server_id : rounds[partition_id]) {
        incarnations[server_id] = state_.get_map().servers.at(server_id).incarnation;
      }
    }
  }
  if (rounds != rounds_ || incarnations != incarnations_) {
    rounds_ = std::move(rounds);
    incarnations_ = std::move(incarnations);
    merge_epoch_ = 0;
    ++step_id_;
  }
}

bool LossAcceptance::is_step_complete() const {
  return !rounds_.empty() && std::ranges::all_of(incarnations_, [&](const auto& entry) {
    const ServerView& view = tracker_.get_view(entry.first);
    return view.heartbeat.disk_heartbeat().completed_salvage_step_id() == step_id_;
  }) && std::ranges::all_of(rounds_, [&](const auto& round) {
    // An earlier report does not tell whether the copy is writable.
    return std::ranges::all_of(round.second, [&](ServerId server_id) {
      return tracker_.get_view(server_id).report_epoch >=
             std::max<Epoch>(1, state_.get_membership_epoch(server_id, round.first));
    });
  });
}

void LossAcceptance::begin_merges(ChangeDraft& draft) {
  for (const auto& [partition_id, servers] : rounds_) {
    if (select_writable(servers, partition_id).empty()) {
      proto::SalvageRecord salvage = state_.get_salvages().at(partition_id);
      salvage.mutable_waiting_server_ids()->Add(servers.begin(), servers.end());
      add_substitute(draft, std::move(salvage));
    }
  }
  merge_epoch_ = draft.has_row_edits() ? 0 : state_.get_map().epoch;
}

void LossAcceptance::finish_round(ChangeDraft& draft, proto::SalvageRecord salvage) {
  const PartitionId partition_id = salvage.partition_id();
  const ServerSet writable = select_writable(rounds_.at(partition_id), partition_id);
  if (writable.empty()) {
    return;
  }
  if (!salvage.waiting_server_ids().empty() || writable != rounds_.at(partition_id)) {
    // The read-only copies have been merged from, and leave.
    put_round(draft, std::move(salvage),
              writable.size() == kReplicaCount ? ServerSet{writable[0], writable[1]} : writable);
    return;
  }
  for (const std::uint32_t server_id : salvage.superseded_server_ids()) {
    if (const ReplicaKey copy{static_cast<ServerId>(server_id), partition_id};
        state_.get_retained_copies().contains(copy)) {
      draft.abandon_copy(copy);
    }
  }
  draft.put_row(partition_id, {.replicas = writable, .forced_epoch = draft.get_next_epoch()});
  draft.invalidate_content_ids();
  salvage.set_begin_epoch(0);
  draft.put_salvage(std::move(salvage));
}

void LossAcceptance::amend_orders(ServerId server_id, proto::DiskOrders& orders) const {
  bool has_unmerged_copy = !state_.get_servers().at(server_id).unsalvaged_partition_ids().empty();
  for (const auto& [partition_id, salvage] : state_.get_salvages()) {
    if (state_.get_map().rows[partition_id].has_member(server_id) ||
        absl::c_linear_search(salvage.waiting_server_ids(), server_id)) {
      if (rounds_.contains(partition_id)) {
        orders.mutable_salvage()->add_partition_ids(partition_id);
      }
      has_unmerged_copy = true;
    }
  }
  if (has_unmerged_copy && !tracker_.get_view(server_id).assessment.is_release_forced) {
    orders.clear_released_disk_ids();
  }
  if (orders.has_salvage()) {
    orders.mutable_salvage()->set_step_id(step_id_);
    orders.mutable_salvage()->set_merge_epoch(merge_epoch_);
  }
}

void LossAcceptance::check_invariants() const {
  for (const auto& [partition_id, salvage] : state_.get_salvages()) {
    const PartitionRow& row = state_.get_map().rows[partition_id];
    KOBALT_CHECK(row.state != RowState::kSalvaging || !row.is_moving());
    KOBALT_CHECK(salvage.begin_epoch() <= state_.get_map().epoch);
  }
}

}  // namespace kobalt
