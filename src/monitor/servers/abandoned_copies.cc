#include "monitor/servers/abandoned_copies.h"

#include <algorithm>
#include <utility>

#include "monitor/status/findings.h"

namespace kobalt {

std::vector<PartitionId> list_abandoned_partitions(const ClusterState& state, ServerId server_id) {
  const auto& copies = state.get_abandoned_copies();
  std::vector<PartitionId> partition_ids;
  for (auto copy = copies.lower_bound({server_id, 0});
       copy != copies.end() && copy->server_id == server_id; ++copy) {
    partition_ids.push_back(copy->partition_id);
  }
  return partition_ids;
}

Result<proto::AbandonedCopiesReply> list_abandoned_copies(
    const ClusterState& state, const proto::AbandonedCopiesRequest& request) {
  if (!std::in_range<ServerId>(request.server_id()) ||
      !state.get_map().servers.contains(request.server_id())) {
    return make_error(ErrorCode::kNotFound, "server {} does not exist; see `kobalt server list`",
                      request.server_id());
  }
  const auto partition_ids = list_abandoned_partitions(state, request.server_id());
  proto::AbandonedCopiesReply reply;
  reply.mutable_partition_ids()->Add(partition_ids.begin(), partition_ids.end());
  reply.set_epoch(state.get_map().epoch);
  return reply;
}

Result<proto::Empty> delete_abandoned_copies(ChangeDraft& draft,
                                             const proto::AbandonedCopiesRequest& request) {
  const ClusterState& state = draft.get_state();
  return list_abandoned_copies(state, request).map([&](const proto::AbandonedCopiesReply& listed) {
    for (const PartitionId partition_id : listed.partition_ids()) {
      const ReplicaKey copy{static_cast<ServerId>(request.server_id()), partition_id};
      if (state.get_retained_copies().at(copy) <= request.known_epoch()) {
        draft.set_superseding_servers(copy, {});
      }
    }
    draft.log_action({"damage.delete-abandoned", fmt::format("server {}", request.server_id()),
                      fmt::format("{} partitions", listed.partition_ids_size())});
    return proto::Empty();
  });
}

void abandon_unsalvaged_copies(ChangeDraft& draft) {
  const ClusterState& state = draft.get_state();
  if (!state.is_enabled(Feature::kFinalLossAcceptance)) {
    return;
  }
  for (const auto& [server_id, record] : state.get_servers()) {
    for (const PartitionId partition_id : record.unsalvaged_partition_ids()) {
      if (state.get_retained_copies().contains({server_id, partition_id})) {
        draft.abandon_copy({server_id, partition_id});
      }
    }
    if (!record.unsalvaged_partition_ids().empty()) {
      draft.edit_record(server_id).clear_unsalvaged_partition_ids();
    }
  }
}

std::vector<proto::Finding> list_loss_findings(const ClusterState& state,
                                               const ServerTracker& tracker) {
  std::vector<proto::Finding> findings;
  const std::vector<PartitionRow>& rows = state.get_map().rows;
  if (const auto count = std::ranges::count(rows, RowState::kSalvaging, &PartitionRow::state);
      count > 0) {
    findings.push_back(make_finding(
        "unfinished_salvage", "the cluster",
        fmt::format("has yet to merge the copies of {} partitions, which serve nobody until then; "
                    "if a server or disk with one is lost, repeat `kobalt cluster accept-loss`",
                    count)));
  }
  const auto has_one_member = [](const PartitionRow& row) {
    return row.is_serving() && row.replicas.size() == 1 && !row.is_moving();
  };
  if (const auto count = std::ranges::count_if(rows, has_one_member); count > 0) {
    findings.push_back(make_finding(
        "single_member", "the cluster",
        fmt::format("has {} partitions with one member, whose writes wait for a server on a second "
                    "host that has room and no abandoned copy of them",
                    count)));
  }
  for (const auto& [server_id, entry] : state.get_map().servers) {
    if (const std::size_t count = list_abandoned_partitions(state, server_id).size();
        count > 0 && tracker.is_up(server_id)) {
      findings.push_back(make_finding(
          "abandoned_copies", fmt::format("server {}", server_id),
          fmt::format("has {0} abandoned copies; save them with `kobalt damage export-abandoned "
                      "{1} DIRECTORY`, and run `kobalt damage delete-abandoned {1}`",
                      count, server_id)));
    }
  }
  return findings;
}

}  // namespace kobalt
