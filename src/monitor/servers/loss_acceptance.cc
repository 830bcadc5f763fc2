#include "monitor/servers/loss_acceptance.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/mutation.h"
#include "protocol/messages/commit_methods.h"

namespace kobalt {
namespace {

/// Returns, for each partition, the servers that retain a copy, the last to leave first.
std::vector<std::vector<ServerId>> list_retaining_servers(const ClusterState& state) {
  absl::btree_multimap<Epoch, ReplicaKey, std::greater<>> copies;
  for (const auto& [copy, leave_epoch] : state.get_retained_copies()) {
    copies.emplace(leave_epoch, copy);
  }
  std::vector<std::vector<ServerId>> servers(state.get_map().rows.size());
  for (const auto& [leave_epoch, copy] : copies) {
    servers[copy.partition_id].push_back(copy.server_id);
  }
  return servers;
}

/// Returns whether the merge of the unsalvaged `copy` is deferred until its server is up, because
/// it may be the target of a move that a recovery has lost.
bool is_merge_deferred(const ClusterState& state, const ServerTracker& tracker, ReplicaKey copy) {
  return spans_recovery(0, state.get_map().epoch) && !tracker.is_up(copy.server_id) &&
         state.get_retained_copies().contains(copy);
}

absl::btree_set<PartitionId> list_unsalvaged_partitions(const ClusterState& state,
                                                        const ServerTracker& tracker) {
  absl::btree_set<PartitionId> partition_ids;
  for (const auto& [server_id, entry] : state.get_map().servers) {
    for (const PartitionId id : state.get_servers().at(server_id).unsalvaged_partition_ids()) {
      if (!is_merge_deferred(state, tracker, {server_id, id})) {
        partition_ids.insert(id);
      }
    }
  }
  return partition_ids;
}

void set_unsalvaged_copy(ChangeDraft& draft, ReplicaKey copy, bool is_unsalvaged) {
  if (is_unsalvaged ==
      absl::c_binary_search(draft.find_record(copy.server_id)->unsalvaged_partition_ids(),
                            copy.partition_id)) {
    return;
  }
  auto& ids = *draft.edit_record(copy.server_id).mutable_unsalvaged_partition_ids();
  if (is_unsalvaged) {
    ids.Add(copy.partition_id);
    std::rotate(std::lower_bound(ids.begin(), ids.end() - 1, copy.partition_id), ids.end() - 1,
                ids.end());
  } else {
    ids.erase(absl::c_lower_bound(ids, copy.partition_id));
  }
}

/// Records that exactly the copies of `server_ids` and the deferred ones remain to be merged.
void set_unsalvaged_copies(ChangeDraft& draft, const ServerTracker& tracker,
                           PartitionId partition_id, const std::vector<ServerId>& server_ids) {
  if (!draft.is_finalized() || is_mutated("salvage_forgets_remaining_copies")) {
    return;
  }
  for (const auto& [server_id, entry] : draft.get_state().get_map().servers) {
    const bool remains = absl::c_linear_search(server_ids, server_id);
    if (remains || !is_merge_deferred(draft.get_state(), tracker, {server_id, partition_id})) {
      set_unsalvaged_copy(draft, {server_id, partition_id}, remains);
    }
  }
}

}  // namespace

bool awaits_salvage(const ClusterState& state, ReplicaKey copy) {
  return absl::c_binary_search(state.get_servers().at(copy.server_id).unsalvaged_partition_ids(),
                               copy.partition_id);
}

void LossAcceptance::SalvagedRow::start_round(const ServerSet& kept) {
  // Guests write between the rounds, and each of their quorums includes one of any two servers.
  servers = kept.size() == kReplicaCount ? ServerSet{kept[0], kept[1]} : kept;
  while (servers.size() < kReplicaCount && !waiting.empty()) {
    if (!servers.contains(waiting.front())) {
      servers.push_back(waiting.front());
    }
    waiting.erase(waiting.begin());
  }
}

std::vector<ReplicaKey> LossAcceptance::list_orphaned_copies() const {
  std::vector<ReplicaKey> copies;
  for (const auto& [server_id, entry] : state_.get_map().servers) {
    for (const PartitionId partition_id : tracker_.get_view(server_id).nonmember_copies) {
      if (state_.is_finalized() && !state_.get_map().rows[partition_id].has_member(server_id) &&
          !state_.get_retained_copies().contains({server_id, partition_id})) {
        copies.push_back({server_id, partition_id});
      }
    }
  }
  std::ranges::sort(copies);
  return copies;
}

bool LossAcceptance::record_orphaned_copies(ChangeDraft& draft) const {
  if (draft.has_row_edits()) {
    return false;
  }
  const std::vector<ReplicaKey> copies = list_orphaned_copies();
  for (const ReplicaKey copy : copies) {
    draft.put_retained_copy(copy);
    set_unsalvaged_copy(draft, copy, true);
  }
  return !copies.empty();
}

bool LossAcceptance::has_lost_majority(PartitionId partition_id) const {
  const ServerSet& replicas = state_.get_map().rows[partition_id].replicas;
  const auto get_state = [&](ServerId id) { return tracker_.get_copy_state(id, partition_id); };
  return !replicas.empty() && !salvaged_rows_.contains(partition_id) &&
         std::ranges::count(replicas, CopyState::kUnreported, get_state) == 0 &&
         !replicas.has_majority([&](ServerId id) { return get_state(id) > CopyState::kFailed; });
}

Result<std::vector<PartitionId>> LossAcceptance::select_partitions(
    const proto::AcceptLossRequest& request) const {
  const std::size_t partition_count = state_.get_map().rows.size();
  const absl::btree_set<PartitionId> unsalvaged = list_unsalvaged_partitions(state_, tracker_);
  for (const PartitionId partition_id : request.partition_ids()) {
    if (partition_id >= partition_count) {
      return make_error(ErrorCode::kInvalidArgument, "partition {} is not below partition_count={}",
                        partition_id, partition_count);
    }
    if (!has_lost_majority(partition_id) && !unsalvaged.contains(partition_id)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "partition {} has not lost a majority of its replicas; see `kobalt status`",
                        partition_id);
    }
  }
  std::vector<PartitionId> selected(request.partition_ids().begin(), request.partition_ids().end());
  for (PartitionId id = 0; request.partition_ids().empty() && id < partition_count; ++id) {
    if (has_lost_majority(id) || unsalvaged.contains(id)) {
      selected.push_back(id);
    }
  }
  return selected;
}

LossAcceptance::Holders LossAcceptance::find_holders(
    PartitionId partition_id, const std::vector<ServerId>& retaining_servers) const {
  const PartitionRow& row = state_.get_map().rows[partition_id];
  Holders holders;
  const auto add_holder = [&](ServerId server_id, bool is_old_copy) {
    if (std::ranges::count(holders.servers, server_id) == 0 && tracker_.is_up(server_id) &&
        tracker_.get_view(server_id).heartbeat.has_disk_heartbeat() &&
        !(is_old_copy && is_mutated("salvage_ignores_old_copies"))) {
      holders.servers.push_back(server_id);
      holders.has_old_copy |= is_old_copy;
    }
  };
  for (const ServerId server_id : row.replicas) {
    if (const CopyState state = tracker_.get_copy_state(server_id, partition_id);
        state > CopyState::kFailed) {
      holders.servers.push_back(server_id);
      ++holders.voter_count;
      holders.has_complete_voter |= state == CopyState::kComplete;
    }
  }
  // Guests read after the first round, and the targets of a lost move have the latest writes.
  for (const ServerId server_id : retaining_servers) {
    if (tracker_.get_view(server_id).nonmember_copies.contains(partition_id) &&
        awaits_salvage(state_, {server_id, partition_id})) {
      add_holder(server_id, true);
    }
  }
  const bool has_orphaned_copy = holders.has_old_copy;
  for (const ServerId server_id : row.get_members()) {
    const ServerView& view = tracker_.get_view(server_id);
    const bool is_on_failed_disk = view.salvageable_partitions.contains(partition_id);
    if (is_on_failed_disk || !view.missing_partitions.contains(partition_id)) {
      add_holder(server_id, is_on_failed_disk);
    }
  }
  const std::size_t member_count = holders.servers.size();
  for (const ServerId server_id : retaining_servers) {
    const ServerView& view = tracker_.get_view(server_id);
    if (!view.has_absent_disk() || view.salvageable_partitions.contains(partition_id)) {
      add_holder(server_id, true);
    }
  }
  // The newest retained copy may be the only intact one, and a salvage can end after one round.
  if (!holders.has_complete_voter && !has_orphaned_copy && member_count >= kReplicaCount &&
      holders.servers.size() > member_count && !is_mutated("salvage_stops_at_three_copies")) {
    std::swap(holders.servers[kReplicaCount - 1], holders.servers[member_count]);
  }
  return holders;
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

Result<proto::AcceptLossReply> LossAcceptance::accept_loss(
    ChangeDraft& draft, std::uint64_t outage_token, const proto::AcceptLossRequest& request) {
  const bool has_unrecorded_copy = !list_orphaned_copies().empty();
  const std::uint32_t starting_count =
      std::max(tracker_.count_starting_servers(), has_unrecorded_copy ? 1U : 0U);
  if (!request.is_dry_run() &&
      (request.outage_token() != outage_token || is_salvaging() || starting_count > 0)) {
    return make_error(
        ErrorCode::kConflict,
        "the servers' states or the leader changed during the command, a server is "
        "starting, or an earlier command is still running; see `kobalt status` and try again");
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
  std::vector<std::pair<PartitionId, Holders>> edits;
  for (const PartitionId partition_id : *partition_ids) {
    const Holders holders = find_holders(partition_id, retaining_servers[partition_id]);
    if (!request.is_dry_run() && !has_lost_majority(partition_id) &&
        2 * holders.voter_count <= state_.get_map().rows[partition_id].replicas.size()) {
      return make_error(ErrorCode::kConflict,
                        "the replicas of partition {} have not reported yet; try again",
                        partition_id);
    }
    if (holders.servers.empty()) {
      if (const auto substitute = select_substitute(partition_id);
          !substitute && !request.is_dry_run()) {
        return forward_error(substitute);
      }
      reply.set_emptied_partition_count(reply.emptied_partition_count() + 1);
    } else if (holders.has_old_copy) {
      reply.set_salvaged_partition_count(reply.salvaged_partition_count() + 1);
    } else if (!holders.has_complete_voter) {
      reply.set_incomplete_partition_count(reply.incomplete_partition_count() + 1);
    }
    edits.emplace_back(partition_id, holders);
  }
  if (!request.is_dry_run()) {
    spdlog::warn("an operator accepts the loss of copies of {} partitions", edits.size());
    tracker_.record_accepted_loss();
    ++step_id_;
    merge_epoch_ = 0;
    for (auto& [partition_id, holders] : edits) {
      SalvagedRow row{.waiting = holders.servers,
                      .initial_replicas = state_.get_map().rows[partition_id].replicas};
      row.start_round({});
      if (holders.servers.size() > holders.voter_count) {
        salvaged_rows_[partition_id] = std::move(row);
      } else {
        set_unsalvaged_copies(draft, tracker_, partition_id, {});
        if (has_lost_majority(partition_id)) {
          put_row(draft, partition_id, row.servers);
        }
      }
    }
  }
  reply.set_merging_partition_count(salvaged_rows_.size());
  reply.set_starting_server_count(starting_count);
  return reply;
}

/// Adds a substitute to `servers` if none of them can store the partition.
void LossAcceptance::put_row(ChangeDraft& draft, PartitionId partition_id, ServerSet& servers) {
  if (select_writable(servers, partition_id).empty()) {
    const Result<ServerId> substitute = select_substitute(partition_id);
    if (!substitute) {
      spdlog::warn("{}", substitute.error().message);
      return;
    }
    ServerSet extended{*substitute};
    for (const ServerId server_id : servers) {
      if (extended.size() < kReplicaCount && server_id != *substitute) {
        extended.push_back(server_id);
      }
    }
    servers = extended;
    tracker_.edit_assessment(*substitute).is_release_forced =
        tracker_.get_view(*substitute).has_absent_disk();
  }
  draft.put_row(partition_id, {.replicas = servers});
  draft.invalidate_content_ids();
  for (const ServerId server_id : servers) {
    if (state_.get_retained_copies().contains({server_id, partition_id})) {
      draft.erase_retained_copy({server_id, partition_id});
    }
  }
}

bool LossAcceptance::advance_salvage(ChangeDraft& draft) {
  if (!is_step_complete()) {
    return false;
  }
  merge_epoch_ == 0 ? begin_merges(draft) : finish_round(draft);
  ++step_id_;
  return draft.has_row_edits();
}

bool LossAcceptance::is_step_complete() {
  absl::btree_set<ServerId> server_ids;
  for (const auto& [partition_id, row] : salvaged_rows_) {
    server_ids.insert(row.servers.begin(), row.servers.end());
  }
  for (const ServerId server_id : server_ids) {
    if (!state_.get_map().servers.contains(server_id) || !tracker_.is_up(server_id)) {
      spdlog::warn("server {} is down, so the salvage of its partitions ends early", server_id);
      absl::erase_if(salvaged_rows_,
                     [&](const auto& entry) { return entry.second.servers.contains(server_id); });
    }
  }
  return is_salvaging() && std::ranges::all_of(server_ids, [&](ServerId server_id) {
           const ServerView& view = tracker_.get_view(server_id);
           return !view.heartbeat.has_disk_heartbeat() ||
                  (view.heartbeat.disk_heartbeat().completed_salvage_step_id() == step_id_ &&
                   view.report_epoch != 0);
         });
}

void LossAcceptance::begin_merges(ChangeDraft& draft) {
  // After a move, only a majority of the new replicas is sure to have the guests' latest writes.
  absl::erase_if(salvaged_rows_, [&](const auto& entry) {
    const SalvagedRow& row = entry.second;
    const ServerSet& replicas = state_.get_map().rows[entry.first].replicas;
    return replicas != row.initial_replicas &&
           !replicas.has_majority([&](ServerId id) { return row.servers.contains(id); });
  });
  for (auto& [partition_id, row] : salvaged_rows_) {
    std::vector<ServerId> unsalvaged = row.waiting;
    unsalvaged.insert(unsalvaged.end(), row.servers.begin(), row.servers.end());
    set_unsalvaged_copies(draft, tracker_, partition_id, unsalvaged);
    put_row(draft, partition_id, row.servers);
  }
  absl::erase_if(salvaged_rows_, [&](const auto& entry) {
    return select_writable(entry.second.servers, entry.first).empty();
  });
  merge_epoch_ = draft.get_next_epoch();
}

void LossAcceptance::finish_round(ChangeDraft& draft) {
  for (auto& [partition_id, row] : std::exchange(salvaged_rows_, {})) {
    const ServerSet writable = select_writable(row.servers, partition_id);
    const PartitionRow& present = state_.get_map().rows[partition_id];
    if (writable.empty() || present.replicas != row.servers) {
      continue;
    }
    set_unsalvaged_copies(draft, tracker_, partition_id, row.waiting);
    // An id that was computed during the merges may be that of the content before them.
    draft.invalidate_content_ids();
    if (!row.waiting.empty() && !is_mutated("salvage_stops_at_three_copies")) {
      row.initial_replicas = present.replicas;
      row.start_round(writable);
      salvaged_rows_[partition_id] = std::move(row);
    } else if (writable != row.servers && !present.is_moving()) {
      // The read-only copies have been merged from, and leave.
      draft.put_row(partition_id, {.replicas = writable});
    }
  }
  merge_epoch_ = 0;
}

void LossAcceptance::amend_orders(ServerId server_id, proto::DiskOrders& orders) const {
  for (const auto& [partition_id, row] : salvaged_rows_) {
    if (row.servers.contains(server_id) || std::ranges::count(row.waiting, server_id) > 0) {
      orders.mutable_salvage()->add_partition_ids(partition_id);
    }
  }
  if (orders.has_salvage()) {
    orders.mutable_salvage()->set_step_id(step_id_);
    orders.mutable_salvage()->set_merge_epoch(merge_epoch_);
  }
  if ((orders.has_salvage() ||
       !state_.get_servers().at(server_id).unsalvaged_partition_ids().empty()) &&
      !tracker_.get_view(server_id).assessment.is_release_forced) {
    orders.clear_released_disk_ids();
  }
}

}  // namespace kobalt
