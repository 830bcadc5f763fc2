#include "client/cluster/member_history.h"

#include <algorithm>
#include <functional>

#include "base/mutation.h"

namespace kobalt {
namespace {

/// Returns whether `next_row` begins, drops or commits a move (rule R9).
bool is_move_step(const PartitionRow& row, const PartitionRow& next_row) {
  return row.is_serving() && next_row.is_serving() && row.forced_epoch == next_row.forced_epoch &&
         (next_row.replicas == row.replicas || next_row.replicas == row.target);
}

}  // namespace

MemberHistory::MemberHistory(MapHistory& map_history) : map_history_(map_history) {
  map_history.set_row_observer(std::bind_front(&MemberHistory::record_row, this));
}

void MemberHistory::record_row(PartitionId partition_id, const PartitionRow& next_row) {
  const ClusterMap& map = map_history_.get_map();
  const PartitionRow& row = map.rows[partition_id];
  earlier_rows_.resize(map.rows.size());
  auto& [previous, before_previous] = earlier_rows_[partition_id];
  if (!is_move_step(row, next_row)) {
    previous = before_previous = {};
    return;
  }
  const Epoch row_age = map.epoch - map_history_.get_row_change_epoch(partition_id);
  const auto compute_age = [&](Epoch age) {
    return static_cast<std::uint16_t>(std::min<Epoch>(row_age + age, UINT16_MAX));
  };
  const MemberList members = row.get_members();
  const MemberList next_members = next_row.get_members();
  EarlierRow present{.age = compute_age(0)};
  present.present_indexes.fill(kNoIndex);
  for (std::size_t index = 0; index < next_members.size(); ++index) {
    if (const auto* member = std::ranges::find(members, next_members[index]);
        member != members.end()) {
      present.present_indexes[member - members.begin()] = static_cast<std::uint8_t>(index);
    } else {
      mark_incomplete(partition_id, next_members[index]);
    }
  }
  before_previous.age = compute_age(previous.age);
  std::ranges::transform(previous.present_indexes, before_previous.present_indexes.begin(),
                         [&](std::uint8_t index) {
                           return index == kNoIndex ? index : present.present_indexes[index];
                         });
  previous = present;
}

MemberMask MemberHistory::translate_members(PartitionId partition_id, Epoch epoch,
                                            MemberMask members) const {
  if (epoch == map_history_.get_epoch() || is_mutated("r8_ignore_member_change")) {
    return members;
  }
  if (epoch > map_history_.get_epoch()) {
    return {};
  }
  if (const Epoch row_epoch = map_history_.get_row_change_epoch(partition_id); epoch < row_epoch) {
    if (partition_id >= earlier_rows_.size()) {
      return {};
    }
    const auto& rows = earlier_rows_[partition_id];
    const auto* row = std::ranges::find_if(
        rows, [&](const EarlierRow& earlier) { return earlier.age >= row_epoch - epoch; });
    MemberMask translated;
    for (std::size_t index = 0; row != rows.end() && index < kMaxMemberCount; ++index) {
      if (members[index] && row->present_indexes[index] != kNoIndex) {
        translated.set(row->present_indexes[index]);
      }
    }
    members = translated;
  }
  // A full map counts as a new incarnation of every server, which voids the rows from before it.
  return members &
         ReplicaSet(map_history_.get_map(), partition_id).select_members([&](ServerId id) {
           return map_history_.get_incarnation_change_epoch(id) <= epoch;
         });
}

MemberMask MemberHistory::select_incomplete(const ReplicaSet& replica_set) const {
  const PartitionId partition_id = replica_set.get_partition_id();
  const ServerId incomplete_id =
      partition_id < incomplete_members_.size() ? incomplete_members_[partition_id].server_id : 0;
  return replica_set.get_joining_members() | replica_set.select_server(incomplete_id);
}

void MemberHistory::record_replies(const ReplicaSet& replica_set, MemberMask members,
                                   MemberMask outdated) {
  const PartitionId partition_id = replica_set.get_partition_id();
  replica_set.visit_members(members, [&](std::size_t member_index, ServerId server_id) {
    if (outdated[member_index]) {
      mark_incomplete(partition_id, server_id);
    } else if (partition_id < incomplete_members_.size()) {
      if (IncompleteMember& member = incomplete_members_[partition_id];
          member.server_id == server_id && --member.remaining_match_count == 0) {
        member = {};
      }
    }
  });
}

void MemberHistory::mark_incomplete(PartitionId partition_id, ServerId server_id) {
  incomplete_members_.resize(map_history_.get_map().rows.size());
  incomplete_members_[partition_id] = {server_id, kRequiredMatchCount};
}

}  // namespace kobalt
