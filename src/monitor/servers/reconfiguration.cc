#include "monitor/servers/reconfiguration.h"

#include <algorithm>
#include <utility>

#include "base/mutation.h"
#include "monitor/status/awaited_members.h"

namespace kobalt {
namespace {

/// A moving partition costs its writes a fourth copy, so a server receives about a quarter of the
/// mean share at a time. Smaller steps would cost more epochs, and leave little to choose sources
/// from.
std::size_t get_max_incoming_moves(const ClusterMap& map) {
  return 32 + (map.rows.size() * kReplicaCount / map.servers.size() / 4);
}

/// The members of a move connect to each other, which takes seven TLS handshakes in a cluster that
/// is too large to stay connected. The second term bounds the duration of a large expansion.
std::size_t get_max_rebalance_begins(const ClusterMap& map, std::size_t waiting_count) {
  constexpr std::size_t kMaxConnectedServers = 128;
  constexpr std::size_t kWaitingCountDivisor = 32;
  return map.servers.size() <= kMaxConnectedServers
             ? waiting_count
             : std::max(map.servers.size() / 2, waiting_count / kWaitingCountDivisor);
}

}  // namespace

Reconfiguration::Reconfiguration(ChangeDraft& draft, const ServerTracker& tracker,
                                 const Assignment& assignment,
                                 PartitionPredicate may_request_wait_for)
    : draft_(draft),
      state_(draft.get_state()),
      map_(state_.get_map()),
      tracker_(tracker),
      assignment_(assignment),
      may_request_wait_for_(std::move(may_request_wait_for)),
      topology_(map_.servers),
      edit_limit_factor_(std::max<std::size_t>(1, map_.rows.size() / kDefaultPartitionCount)) {
  for (const auto& [server_id, record] : state_.get_servers()) {
    is_lost_.resize(std::size_t{server_id} + 1);
    is_lost_[server_id] = record.is_replaced() || record.disks().empty();
  }
  incoming_move_counts_.resize(is_lost_.size());
  edit_counts_.resize(is_lost_.size());
}

void Reconfiguration::assign_empty_rows() {
  const bool is_cluster_empty = state_.get_last_volume_id() == 0;
  for (PartitionId partition_id = 0; partition_id < map_.rows.size(); ++partition_id) {
    const ServerSet& replicas = map_.rows[partition_id].replicas;
    if ((is_cluster_empty || replicas.empty()) && !state_.get_salvages().contains(partition_id) &&
        have_different_servers(replicas, assignment_[partition_id])) {
      draft_.put_row(partition_id, {.replicas = assignment_[partition_id]});
    }
  }
}

void Reconfiguration::advance_moves(bool includes_rebalances) {
  if (state_.get_last_volume_id() == 0) {
    return;
  }
  std::vector<PartitionId> moves;
  std::vector<PartitionId> rebalances;
  std::vector<PartitionId> single_replica_rows;
  for (PartitionId partition_id = 0; partition_id < map_.rows.size() && !is_truncated();
       ++partition_id) {
    const PartitionRow& row = map_.rows[partition_id];
    if (!row.is_serving()) {
      continue;
    }
    if (row.is_moving()) {
      moves.push_back(partition_id);
    } else if (must_refill_in_place(partition_id)) {
      remove_lost_replica(partition_id);
    } else if (row.replicas.size() == 1 && assignment_[partition_id].size() < kReplicaCount) {
      // The plan changes a row only if it finds three hosts.
      single_replica_rows.push_back(partition_id);
    } else if (row.replicas.empty() ||
               !have_different_servers(row.replicas, assignment_[partition_id])) {
      continue;
    } else if (get_survivors(partition_id).size() < kReplicaCount) {
      begin_move(partition_id, select_rebuild_target(partition_id));
    } else if (includes_rebalances) {
      rebalances.push_back(partition_id);
    }
  }
  // Copying starts when a rebuild begins, so all begins precede the commits.
  for (const PartitionId partition_id : moves) {
    if (!is_truncated()) {
      finish_move(partition_id, includes_rebalances);
    }
  }
  add_second_replicas(single_replica_rows);
  const std::size_t max_edit_count =
      move_edit_count_ + get_max_rebalance_begins(map_, rebalances.size());
  for (const PartitionId partition_id : rebalances) {
    if (is_truncated() || move_edit_count_ == max_edit_count) {
      break;
    }
    if (const ServerSet target = select_rebalance_target(partition_id);
        can_begin_rebalance(partition_id, target)) {
      begin_move(partition_id, target);
    }
  }
}

std::optional<Duration> Reconfiguration::get_continuation_delay(Duration epoch_interval) const {
  constexpr std::size_t kMinLargeRebuildEdits = 256;
  const Duration full_delay = epoch_interval / 10;
  if (is_truncated_) {
    return full_delay * static_cast<int>(move_edit_count_) / static_cast<int>(kMaxMoveEdits);
  }
  // A second failure stalls a partition until its rebuild commits, so the commits do not wait.
  return rebuild_edit_count_ >= kMinLargeRebuildEdits ? std::optional(full_delay) : std::nullopt;
}

ServerSet Reconfiguration::get_survivors(PartitionId partition_id) const {
  ServerSet survivors;
  for (const ServerId server_id : map_.rows[partition_id].replicas) {
    if (!is_lost(server_id, partition_id)) {
      survivors.push_back(server_id);
    }
  }
  return survivors;
}

bool Reconfiguration::must_refill_in_place(PartitionId partition_id) const {
  const ServerSet& replicas = map_.rows[partition_id].replicas;
  // A single replica is a majority of its row, and would acknowledge writes alone.
  if (replicas.size() < kReplicaCount) {
    return false;
  }
  return std::ranges::any_of(replicas, [&](ServerId server_id) {
    return tracker_.get_view(server_id).assessment.may_refill &&
           tracker_.is_copy_lost(server_id, partition_id) && tracker_.is_up(server_id) &&
           assignment_[partition_id].contains(server_id) &&
           get_survivors(partition_id).size() + 1 == replicas.size() &&
           tracker_.are_other_replicas_at_least(server_id, partition_id, CopyState::kComplete);
  });
}

/// Its server joins again through a rebuild, once it has released the disk.
void Reconfiguration::remove_lost_replica(PartitionId partition_id) {
  const ServerSet survivors = get_survivors(partition_id);
  // The move makes two survivors merge from each other, after which each has every write.
  if (!is_mutated("r10_refill_before_survivors_merge")) {
    edit_row(partition_id, {map_.rows[partition_id].replicas, survivors, draft_.get_next_epoch()});
  } else {
    edit_row(partition_id, {.replicas = survivors});
  }
}

bool Reconfiguration::has_usable_majority(const ServerSet& servers,
                                          PartitionId partition_id) const {
  return servers.has_majority([&](ServerId server_id) {
    const CopyState state = tracker_.get_copy_state(server_id, partition_id);
    return state != CopyState::kDown && state != CopyState::kFailed;
  });
}

void Reconfiguration::finish_move(PartitionId partition_id, bool includes_rebalances) {
  const PartitionRow& row = map_.rows[partition_id];
  if ((!row.is_pinned || is_mutated("rows_drop_pinned_move")) && is_move_obsolete(partition_id)) {
    edit_row(partition_id, {.replicas = row.replicas});
    has_dropped_move_ = true;
  } else if ((includes_rebalances || get_survivors(partition_id).size() < kReplicaCount) &&
             can_commit_move(partition_id)) {
    edit_row(partition_id, {.replicas = row.target});
  } else {
    count_incoming_moves(row.replicas, row.target);
  }
}

/// Without a replica that stays, each quorum of a rebalance includes a new member. A seal then
/// waits until that member has copied every layer of its chunk (rule R6), although the replicas
/// could seal it at once. The move cannot commit without that replica either.
bool Reconfiguration::does_quorum_need_unfilled_target(PartitionId partition_id) const {
  const PartitionRow& row = map_.rows[partition_id];
  const auto is_absent_replica = [&](ServerId server_id) {
    const CopyState state = tracker_.get_copy_state(server_id, partition_id);
    return row.replicas.contains(server_id) &&
           (state == CopyState::kDown || state == CopyState::kFailed);
  };
  const auto is_unfilled = [&](ServerId server_id) {
    return !row.replicas.contains(server_id) &&
           tracker_.get_copy_state(server_id, partition_id) != CopyState::kUnreported &&
           !tracker_.is_synchronized(server_id, partition_id);
  };
  return get_survivors(partition_id).size() == kReplicaCount &&
         std::ranges::any_of(row.target, is_absent_replica) &&
         std::ranges::any_of(row.target, is_unfilled);
}

bool Reconfiguration::is_move_obsolete(PartitionId partition_id) const {
  const PartitionRow& row = map_.rows[partition_id];
  // If the replicas cannot serve either, the target may hold the only reachable copies.
  if (!has_usable_majority(row.replicas, partition_id)) {
    return false;
  }
  const auto is_unusable = [&](ServerId server_id) {
    if (is_lost(server_id, partition_id) || row.replicas.contains(server_id)) {
      return is_lost(server_id, partition_id);
    }
    const ServerView& view = tracker_.get_view(server_id);
    const bool is_filled = tracker_.is_synchronized(server_id, partition_id) &&
                           tracker_.get_copy_state(server_id, partition_id) == CopyState::kComplete;
    return map_.servers.at(server_id).weight == 0 ||
           view.assessment.reachability == Reachability::kUnreachable ||
           (view.missing_partitions.contains(partition_id) && view.has_absent_disk()) ||
           (tracker_.is_out_of_space(server_id) && !is_filled);
  };
  // A step of a rebalance keeps replicas that leave later, and its commit would wait for them.
  const auto is_leaving_and_down = [&](ServerId server_id) {
    return row.replicas.contains(server_id) && !assignment_[partition_id].contains(server_id) &&
           tracker_.get_copy_state(server_id, partition_id) == CopyState::kDown &&
           get_survivors(partition_id).size() == kReplicaCount;
  };
  // Two members with failed disks wait for each other (rule R10). At most one of them is a replica,
  // so dropping the move lets it recover.
  const auto is_failed = [&](ServerId server_id) {
    return tracker_.get_copy_state(server_id, partition_id) == CopyState::kFailed;
  };
  const auto failed_count = std::ranges::count_if(row.get_members(), is_failed);
  // So do a failed copy and one that may lack an acknowledged write. Dropping the move ends that
  // deadlock unless both are replicas. The commit of a rebuild removes a lost replica.
  const bool causes_deadlock =
      failed_count == 1 && std::ranges::any_of(row.target, is_failed) &&
      is_failed_copy_awaited(tracker_, row, partition_id) &&
      !is_failed_copy_awaited(tracker_, {.replicas = row.replicas}, partition_id);
  return failed_count > 1 || causes_deadlock || std::ranges::any_of(row.target, is_unusable) ||
         std::ranges::any_of(row.target, is_leaving_and_down) ||
         // A drop discards the partial copy, and leaves new writes with two copies instead of
         // three.
         (does_quorum_need_unfilled_target(partition_id) && may_request_wait_for_ &&
          may_request_wait_for_(partition_id)) ||
         !has_usable_majority(row.target, partition_id) ||
         row.target.size() < get_survivors(partition_id).size();
}

bool Reconfiguration::can_commit_move(PartitionId partition_id) const {
  const PartitionRow& row = map_.rows[partition_id];
  const auto is_synchronized = [&](ServerId server_id) {
    return tracker_.is_synchronized(server_id, partition_id) && tracker_.is_up(server_id);
  };
  const std::size_t synchronized_count = std::ranges::count_if(row.target, is_synchronized);
  if (is_mutated("r9_commit_without_majority")) {
    return true;
  }
  // Only its commit ends a pinned move.
  if (row.is_pinned && is_move_obsolete(partition_id)) {
    return row.target.has_majority(is_synchronized);
  }
  const std::size_t survivor_count = get_survivors(partition_id).size();
  const auto count_complete = [&](const ServerSet& servers) {
    return std::ranges::count_if(servers, [&](ServerId server_id) {
      return tracker_.get_copy_state(server_id, partition_id) == CopyState::kComplete;
    });
  };
  // A majority makes the commit safe. As many as the surviving replicas keep the redundancy, unless
  // a synchronized target has missed a later write.
  return row.target.has_majority(is_synchronized) && synchronized_count >= survivor_count &&
         (survivor_count < kReplicaCount ||
          count_complete(row.target) >= count_complete(row.replicas));
}

bool Reconfiguration::can_begin_rebalance(PartitionId partition_id, const ServerSet& target) const {
  const ServerSet& replicas = map_.rows[partition_id].replicas;
  // Filling the copies that stay comes first. But one with a lost block is never complete, and a
  // drain must end.
  const bool is_drain = std::ranges::any_of(replicas, [&](ServerId server_id) {
    return state_.get_servers().at(server_id).membership() != proto::MEMBERSHIP_ACTIVE;
  });
  const CopyState min_state = is_drain ? CopyState::kIncomplete : CopyState::kComplete;
  return std::ranges::all_of(target, [&](ServerId server_id) {
    return replicas.contains(server_id)
               ? tracker_.get_copy_state(server_id, partition_id) >= min_state
               : incoming_move_counts_[server_id] < get_max_incoming_moves(map_);
  });
}

/// Replaces one replica of those that the plan moves. The other two are then a quorum, so a seal
/// does not wait until a new member has copied every layer of its chunk (rule R6).
ServerSet Reconfiguration::select_rebalance_target(PartitionId partition_id) const {
  const ServerSet& replicas = map_.rows[partition_id].replicas;
  const ServerSet& planned = assignment_[partition_id];
  const auto is_planned = [&](ServerId server_id) { return planned.contains(server_id); };
  if (planned.size() < kReplicaCount || replicas.has_majority(is_planned)) {
    return planned;
  }
  // A copy that the plan moves may never become complete, and the commit would wait for it.
  const auto can_stay = [&](ServerId server_id) {
    return is_planned(server_id) ||
           tracker_.get_copy_state(server_id, partition_id) == CopyState::kComplete;
  };
  const auto keeps_separation = [&](const ServerSet& target, DomainLevel level) {
    return topology_.count_shared_domains(target, level) <=
           std::max(topology_.count_shared_domains(replicas, level),
                    topology_.count_shared_domains(planned, level));
  };
  for (const ServerId leaving_id : replicas) {
    for (const ServerId joining_id : planned) {
      if (is_planned(leaving_id) || replicas.contains(joining_id)) {
        continue;
      }
      ServerSet target;
      for (const ServerId server_id : replicas) {
        target.push_back(server_id == leaving_id ? joining_id : server_id);
      }
      if (std::ranges::all_of(target, can_stay) &&
          topology_.count_shared_domains(target, &Location::host) == 0 &&
          keeps_separation(target, &Location::rack) && keeps_separation(target, &Location::site)) {
        return target;
      }
    }
  }
  return planned;
}

/// Keeps every survivor, even if the plan moves it too, so that the commit needs no copy.
ServerSet Reconfiguration::select_rebuild_target(PartitionId partition_id) const {
  ServerSet target = get_survivors(partition_id);
  for (const DomainLevel level : {&Location::site, &Location::rack, &Location::host}) {
    for (const ServerId candidate : assignment_[partition_id]) {
      const bool is_separate = std::ranges::none_of(target, [&](ServerId server_id) {
        return topology_.get_location(server_id).*level == topology_.get_location(candidate).*level;
      });
      if (is_separate && target.size() < kReplicaCount) {
        target.push_back(candidate);
      }
    }
  }
  return target;
}

void Reconfiguration::begin_move(PartitionId partition_id, const ServerSet& target) {
  const ServerSet& replicas = map_.rows[partition_id].replicas;
  const auto is_usable = [&](ServerId server_id) {
    return !is_lost(server_id, partition_id) &&
           (replicas.contains(server_id) ||
            (tracker_.is_up(server_id) && !state_.get_servers().at(server_id).needs_inventory()));
  };
  const std::size_t min_target_size = std::min<std::size_t>(kReplicaCount, replicas.size() + 1);
  if (target.size() < min_target_size || !std::ranges::all_of(target, is_usable) ||
      !has_usable_majority(replicas, partition_id) || !has_usable_majority(target, partition_id)) {
    return;
  }
  // Until every row is confirmed, a blank server marks each copy that it gets as failed, so
  // is_move_obsolete would drop this move again.
  if (state_.get_history().get_unconfirmed_count() > 0 &&
      has_waiting_copy(tracker_, map_.rows[partition_id], partition_id)) {
    return;
  }
  bool is_blocked = false;
  for (const ServerId server_id : target) {
    if (state_.get_retained_copies().contains({server_id, partition_id})) {
      blocking_copies_.insert({server_id, partition_id});
      is_blocked = true;
    }
  }
  if (!is_blocked) {
    edit_row(partition_id, {replicas, target, draft_.get_next_epoch()});
    count_incoming_moves(replicas, target);
  }
}

void Reconfiguration::add_second_replicas(const std::vector<PartitionId>& partition_ids) {
  if (partition_ids.empty()) {
    return;
  }
  absl::btree_map<ServerId, double> room_bytes_by_server;
  for (const auto& [server_id, entry] : map_.servers) {
    if (entry.weight > 0 && can_receive_replicas(tracker_, server_id)) {
      room_bytes_by_server[server_id] = compute_planned_room(tracker_.get_usable_space(server_id));
    }
  }
  for (const PartitionId partition_id : partition_ids) {
    const ServerId holder_id = map_.rows[partition_id].replicas[0];
    const double copy_bytes = static_cast<double>(tracker_.get_space(holder_id).used_bytes + 1) /
                              state_.get_partition_count(holder_id);
    std::pair<double, ServerId> largest_room;
    for (const auto& [server_id, room_bytes] : room_bytes_by_server) {
      if (map_.servers.at(server_id).host != map_.servers.at(holder_id).host &&
          !state_.is_abandoned({server_id, partition_id})) {
        const double incoming_bytes = (incoming_move_counts_[server_id] + 1) * copy_bytes;
        largest_room = std::max(largest_room, {room_bytes - incoming_bytes, server_id});
      }
    }
    if (largest_room.first > 0 && !is_truncated()) {
      begin_move(partition_id, {holder_id, largest_room.second});
    }
  }
}

void Reconfiguration::edit_row(PartitionId partition_id, PartitionRow row) {
  row.forced_epoch = map_.rows[partition_id].forced_epoch;
  draft_.put_row(partition_id, row);
  rebuild_edit_count_ += get_survivors(partition_id).size() < kReplicaCount ? 1 : 0;
  is_truncated_ |= ++move_edit_count_ == edit_limit_factor_ * kMaxMoveEdits;
  // A commit or a drop also concerns the members that leave.
  for (const ServerId server_id : (row.is_moving() ? row : map_.rows[partition_id]).get_members()) {
    is_truncated_ |= !is_lost_[server_id] &&
                     ++edit_counts_[server_id] == edit_limit_factor_ * kMaxMoveEditsPerServer;
  }
}

void Reconfiguration::count_incoming_moves(const ServerSet& replicas, const ServerSet& target) {
  for (const ServerId server_id : target) {
    incoming_move_counts_[server_id] += replicas.contains(server_id) ? 0 : 1;
  }
}

std::vector<ReplicaKey> Reconfiguration::select_deletable_copies() const {
  std::vector<ReplicaKey> copies;
  for (const auto& [copy, leave_epoch] : state_.get_retained_copies()) {
    // A replica that has not reported since its registration may have lost its data, and one that
    // has not since `leave_epoch` may have died before the copy left.
    const auto may_delete_early = [&, key = copy, epoch = leave_epoch] {
      return (blocking_copies_.contains(key) ||
              tracker_.get_space(key.server_id).is_nearly_full()) &&
             map_.rows[key.partition_id].replicas.has_majority([&](ServerId server_id) {
               return tracker_.get_copy_state(server_id, key.partition_id) > CopyState::kFailed &&
                      tracker_.get_view(server_id).report_epoch >= epoch;
             });
    };
    if (tracker_.is_up(copy.server_id) && !state_.is_abandoned(copy) &&
        state_.get_servers().at(copy.server_id).unsalvaged_partition_ids().empty() &&
        map_.rows[copy.partition_id].is_serving() &&
        (tracker_.is_fully_replicated(copy.partition_id) || may_delete_early())) {
      copies.push_back(copy);
    }
  }
  return copies;
}

}  // namespace kobalt
