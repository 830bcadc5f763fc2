#include "simulation/recovery_steps.h"

#include <spdlog/spdlog.h>

#include "monitor/commit/commit_sets.h"
#include "monitor/state/log_replayer.h"
#include "protocol/messages/commit_methods.h"

namespace kobalt {

bool recover_cluster(Simulation& simulation, bool accepts_loss) {
  const auto read_recovery_id = [&] {
    const Result<ClusterState> state = load_state(simulation.cluster.get_etcd().read_log());
    return state ? state->get_commits().history_id().recovery_id() : 0;
  };
  const auto initial_recovery_id = read_recovery_id();
  proto::RecoverClusterRequest request;
  Result<proto::RecoverClusterReply> reply;
  simulation.cluster.wait_until("the state in etcd is current", [&] {
    reply = simulation.cluster.get_operator().try_request(kRecoverCluster, request);
    spdlog::info("recovery: {}", reply ? reply->refusal_reason() : reply.error().message);
    if (accepts_loss && reply && reply->has_outage_token()) {
      request.set_outage_token(reply->outage_token());
    }
    return reply && reply->refusal_reason().empty();
  });
  // A request that timed out may have recovered the state, so that its repetition finds it current.
  return reply->was_recovered() || read_recovery_id() != initial_recovery_id;
}

proto::RecoverClusterReply confirm_recovery(Simulation& simulation, bool accepts_outdated_archive) {
  OperatorNode& operator_node = simulation.cluster.get_operator();
  simulation.scheduler.run_for(std::chrono::seconds(20));
  proto::RecoverClusterRequest request;
  request.set_outage_token(operator_node.execute_request(kRecoverCluster).outage_token());
  request.set_accepts_outdated_archive(accepts_outdated_archive);
  return operator_node.execute_request(kRecoverCluster, request);
}

void accept_unverified_volumes(Simulation& simulation) {
  if (!read_etcd_state(simulation).get_catalog_totals().unverified_ids.empty()) {
    simulation.cluster.get_operator().execute_request(kAcceptVolumes);
  }
}

void override_commit_quorum(Simulation& simulation) {
  proto::RecoverClusterRequest request;
  simulation.cluster.wait_until("there is a commit quorum", [&] {
    const auto reply = simulation.cluster.get_operator().execute_request(kOverrideQuorum, request);
    request.set_outage_token(reply.outage_token());
    simulation.outdated_override_count += reply.may_be_outdated() ? 1 : 0;
    return reply.refusal_reason().empty();
  });
  accept_unverified_volumes(simulation);
}

bool has_quorum_without(const ClusterState& state, const std::set<ServerId>& server_ids) {
  const auto is_intact = [&](ServerId server_id) { return !server_ids.contains(server_id); };
  return has_commit_quorum(state.get_commits().sets(), is_intact, is_intact) &&
         has_commit_quorum(state.get_commits().previous_sets(), is_intact, is_intact);
}

void override_quorum_of_wiped_servers(Simulation& simulation) {
  if (simulation.wiped_server_ids.empty()) {
    return;
  }
  // Every server that can report must have done so, or the override would drop its vote.
  simulation.scheduler.run_for(std::chrono::seconds(15));
  if (!has_quorum_without(read_etcd_state(simulation), simulation.wiped_server_ids)) {
    override_commit_quorum(simulation);
  }
}

ClusterState read_etcd_state(Simulation& simulation) {
  return load_state(simulation.cluster.get_etcd().read_log()).value();
}

}  // namespace kobalt
