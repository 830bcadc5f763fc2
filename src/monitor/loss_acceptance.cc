#include "monitor/loss_acceptance.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <optional>
#include <utility>
#include <vector>

namespace kobalt {
namespace {

/// Returns the replicas that are up and not on a failed disk, unless they are a majority or a
/// replica has yet to report.
std::optional<ServerSet> find_survivors(const ServerSet& replicas, const ServerTracker& tracker,
                                        PartitionId partition_id) {
  ServerSet survivors;
  for (const ServerId server_id : replicas) {
    const CopyState state = tracker.get_copy_state(server_id, partition_id);
    if (state == CopyState::kUnreported) {
      return std::nullopt;
    }
    if (state > CopyState::kFailed) {
      survivors.push_back(server_id);
    }
  }
  if (replicas.empty() || 2 * survivors.size() > replicas.size()) {
    return std::nullopt;
  }
  return survivors;
}

/// Returns the server that restarts a partition of which no replica survives. A member is
/// preferred, because it may hold a part of the data.
Result<ServerId> select_substitute(const ClusterState& state, const ServerTracker& tracker,
                                   PartitionId partition_id) {
  const ClusterMap& map = state.get_map();
  const auto is_suitable = [&](ServerId server_id) {
    return tracker.is_up(server_id) && map.servers.at(server_id).weight > 0 &&
           !state.get_retained_copies().contains({server_id, partition_id});
  };
  const MemberList members = map.rows[partition_id].get_members();
  if (const auto* member = std::ranges::find_if(members, is_suitable); member != members.end()) {
    return *member;
  }
  for (const auto& [server_id, entry] : map.servers) {
    if (is_suitable(server_id)) {
      return server_id;
    }
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "no server can take partition {}; start or add a server", partition_id);
}

std::vector<PartitionId> list_partitions(const ClusterMap& map,
                                         const proto::AcceptLossRequest& request) {
  std::vector<PartitionId> partition_ids(request.partition_ids().begin(),
                                         request.partition_ids().end());
  if (partition_ids.empty()) {
    partition_ids.resize(map.rows.size());
    std::iota(partition_ids.begin(), partition_ids.end(), 0);
  }
  return partition_ids;
}

}  // namespace

Result<proto::AcceptLossReply> accept_loss(ChangeDraft& draft, ServerTracker& tracker,
                                           std::uint64_t outage_token,
                                           const proto::AcceptLossRequest& request) {
  if (!request.is_dry_run() && request.outage_token() != outage_token) {
    return make_error(ErrorCode::kConflict,
                      "the servers' states or the leader changed during the command; see `kobalt "
                      "status` and try again");
  }
  const ClusterMap& map = draft.get_state().get_map();
  proto::AcceptLossReply reply;
  reply.set_outage_token(outage_token);
  std::vector<std::pair<PartitionId, ServerSet>> edits;
  for (const PartitionId partition_id : list_partitions(map, request)) {
    if (partition_id >= map.rows.size()) {
      return make_error(ErrorCode::kInvalidArgument, "partition {} is not below partition_count={}",
                        partition_id, map.rows.size());
    }
    std::optional<ServerSet> survivors =
        find_survivors(map.rows[partition_id].replicas, tracker, partition_id);
    if (!survivors) {
      if (request.partition_ids().empty()) {
        continue;
      }
      return make_error(ErrorCode::kFailedPrecondition,
                        "partition {} has not lost a majority of its replicas; see `kobalt status`",
                        partition_id);
    }
    if (survivors->empty()) {
      const Result<ServerId> substitute =
          select_substitute(draft.get_state(), tracker, partition_id);
      if (!substitute) {
        return forward_error(substitute);
      }
      survivors->push_back(*substitute);
      reply.set_emptied_partition_count(reply.emptied_partition_count() + 1);
    }
    reply.add_partition_ids(partition_id);
    edits.emplace_back(partition_id, *survivors);
  }
  if (!request.is_dry_run()) {
    spdlog::warn("an operator accepts the loss of copies of {} partitions", edits.size());
    tracker.record_accepted_loss();
    for (const auto& [partition_id, survivors] : edits) {
      draft.put_row(partition_id, {.replicas = survivors});
    }
  }
  return reply;
}

}  // namespace kobalt
