#include "monitor/commit/recovery_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/map_lookup.h"
#include "base/mutation.h"
#include "monitor/commit/archive_proof.h"
#include "monitor/state/commit_history.h"
#include "monitor/state/log_replayer.h"
#include "protocol/messages/commit_methods.h"

namespace kobalt {
namespace {

/// Every server that reaches the leader polls at least twice in this time.
constexpr Duration kExchangeTimeout = std::chrono::seconds(4);
/// Every server that reaches the leader repeats its offer within this time.
constexpr Duration kCollectionDuration = std::chrono::seconds(3);

proto::RecoverClusterReply make_refusal(std::string reason) {
  proto::RecoverClusterReply reply;
  reply.set_refusal_reason(std::move(reason));
  return reply;
}

/// Makes `server_ids` the only voters.
void restrict_voters(proto::StateChange& snapshot, const absl::btree_set<ServerId>& server_ids) {
  proto::StateChange membership;
  membership.set_map(snapshot.map());
  *membership.mutable_servers() = snapshot.servers();
  ClusterState state;
  KOBALT_CHECK(state.apply_change(std::move(membership)).has_value());
  proto::CommitSets sets;
  for (const auto& [server_id, entry] : state.get_map().servers) {
    sets.add_absent_ids(server_id);
  }
  proto::CommitHistory& commits = *snapshot.mutable_commit_history();
  *commits.mutable_previous_sets() = *commits.mutable_sets() = select_commit_sets(
      state, sets, [&](ServerId server_id) { return server_ids.contains(server_id); });
}

/// Returns `snapshot` with previous sets that have no witness, and so no quorum. No term can begin
/// on it, also if it is restored from a backup; only another override continues from it.
proto::StateChange build_provisional_state(proto::StateChange snapshot, const ClusterMap& map) {
  proto::CommitSets sets;
  for (const auto& [server_id, entry] : map.servers) {
    sets.add_voter_ids(server_id);
  }
  sets.set_needs_majority(true);
  *snapshot.mutable_commit_history()->mutable_previous_sets() = std::move(sets);
  return snapshot;
}

}  // namespace

RecoveryService::RecoveryService(EventLoop& loop, const ClusterState& state, CommitQuorum& quorum,
                                 TransactionPipeline& pipeline, Task restart_handler)
    : loop_(loop),
      state_(state),
      quorum_(quorum),
      pipeline_(pipeline),
      restart_handler_(std::move(restart_handler)),
      timer_(loop) {}

Result<proto::OfferArchiveReply> RecoveryService::handle_offer(proto::OfferArchiveRequest request) {
  first_offer_time_ = first_offer_time_.value_or(loop_.get_time());
  const bool is_ahead = quorum_.is_behind(request.known_state());
  return archives_.handle_offer(std::move(request), quorum_.get_commits(), is_ahead);
}

void RecoveryService::recover_cluster(const proto::RecoverClusterRequest& request,
                                      std::uint64_t outage_token, Responder responder,
                                      const AuditAuthor& author) {
  proto::RecoverClusterReply reply;
  if (is_running()) {
    reply = make_refusal(kRunningRecoveryReason);
  } else if (!state_.get_stale_reason().empty()) {
    // A confirmation gives up only the servers that have had the time to report.
    const bool is_collected =
        first_offer_time_ && loop_.get_time() - *first_offer_time_ >= kCollectionDuration;
    reply = archives_.check_request(is_collected ? request : proto::RecoverClusterRequest(),
                                    outage_token);
  } else if (!pipeline_.is_established() || pipeline_.is_marked_stale() ||
             state_.get_map().servers.empty()) {
    reply =
        make_refusal("too few servers have reported to tell whether etcd is current; start them");
  } else {
    responder.send_reply(describe_current_state(request));
    return;
  }
  if (reply.was_recovered()) {
    start_attempt(archives_.plan_recovery(state_, loop_.generate_random(), author),
                  request.request_token(), std::move(responder));
  } else {
    responder.send_reply(reply);
  }
}

void RecoveryService::override_quorum(const proto::RecoverClusterRequest& request,
                                      std::uint64_t outage_token, Responder responder,
                                      const AuditAuthor& author) {
  if (const Result<void> current = check_not_stale(state_.get_stale_reason()); !current) {
    responder.send_error(current.error());
  } else if (is_running() || pipeline_.is_marked_stale() ||
             (!quorum_.is_reachable() && quorum_.get_outage().empty())) {
    responder.send_error(
        {ErrorCode::kUnavailable, "the leader is waiting for the servers' reports"});
  } else if (quorum_.is_reachable()) {
    responder.send_reply(describe_current_state(request));
  } else if (!pipeline_.is_established() && !state_.is_enabled(Feature::kStoredRows)) {
    responder.send_error(
        {ErrorCode::kFailedPrecondition,
         "the state in etcd may be outdated, and the upgrade is not finalized; start more servers, "
         "or go back to the previous release and accept the loss with it"});
  } else if (!request.has_outage_token() || request.outage_token() != outage_token) {
    proto::RecoverClusterReply reply = make_refusal(quorum_.get_outage());
    reply.set_outage_token(outage_token);
    reply.set_may_be_outdated(!pipeline_.is_established());
    reply.set_volume_count(state_.get_catalog_totals().attached_count);
    responder.send_reply(reply);
  } else {
    // The commit that waits for its quorum has not taken effect, and is dropped.
    start_attempt(
        plan_quorum_override(state_, pipeline_.is_established(), loop_.generate_random(), author),
        request.request_token(), std::move(responder));
  }
}

proto::RecoverClusterReply RecoveryService::describe_current_state(
    const proto::RecoverClusterRequest& request) const {
  proto::RecoverClusterReply reply;
  if (state_.get_commands().has_token(request.request_token())) {
    const proto::LostChanges& lost = state_.get_commits().lost_changes();
    reply.set_was_recovered(true);
    reply.set_may_be_outdated(!lost.ranges().empty() && !lost.is_accepted());
    reply.set_volume_count(state_.get_volumes().size());
  }
  return reply;
}

void RecoveryService::start_attempt(RecoveryPlan plan, std::uint64_t request_token,
                                    Responder responder) {
  if (request_token != 0) {
    plan.snapshot.add_command_tokens(request_token);
  }
  const Duration timeout = plan.snapshot.has_commit_history() ? kExchangeTimeout : Duration::zero();
  attempt_ = {std::move(plan), std::move(responder)};
  const auto start_exchange = [this, timeout] {
    timer_.start(timeout, [this] { finish_attempt(); });
  };
  if (pipeline_.is_marked_stale()) {
    start_exchange();
    return;
  }
  // etcd must list the new id before a server stores it, or the next leader would mark it as stale.
  pipeline_.write_provisional_state(
      build_provisional_state(attempt_->plan.snapshot, state_.get_map()), start_exchange);
}

Result<proto::CommitOrder> RecoveryService::handle_poll(const proto::CommitReport& report) {
  const RecoveryPlan& plan = attempt_->plan;
  const auto server_id = static_cast<ServerId>(report.server_id());
  const proto::CommitId& stored = report.known_state().commit();
  const proto::CommitId* expected =
      plan.expected_commits ? find_value(*plan.expected_commits, server_id) : &stored;
  const auto record = std::ranges::find(plan.snapshot.servers(), report.server_id(),
                                        &proto::ServerRecord::server_id);
  proto::CommitOrder order;
  *order.mutable_commit() = get_last_commit(plan.snapshot.commit_history());

  if (timer_.is_pending() && expected != nullptr && record != plan.snapshot.servers().end()) {
    if (is_same_commit(stored, order.commit())) {
      attempt_->server_ids.insert(server_id);
    } else if (const auto disk_ids = select_intact_disks(*record, report);
               (is_same_commit(stored, *expected) || is_mutated("recovery_swaps_any_commit")) &&
               !disk_ids.empty()) {
      order.mutable_disk_ids()->Assign(disk_ids.begin(), disk_ids.end());
      return order;
    }
    if (has_every_voter()) {
      finish_attempt();
    }
  }
  return make_error(ErrorCode::kConflict, "a recovery is running");
}

bool RecoveryService::has_every_voter() const {
  const auto& expected_commits = attempt_->plan.expected_commits;
  return expected_commits && (attempt_->server_ids.size() == expected_commits->size() ||
                              is_mutated("recovery_without_swap"));
}

void RecoveryService::finish_attempt() {
  timer_.cancel();
  proto::StateChange& snapshot = attempt_->plan.snapshot;
  const RecoveryPlan& plan = attempt_->plan;
  const bool needs_all_voters = plan.evidence == RecoveryEvidence::kAllVoters;
  if (snapshot.has_commit_history() && !(needs_all_voters && has_every_voter())) {
    const auto has_exchanged = [this](ServerId id) { return attempt_->server_ids.contains(id); };
    if (needs_all_voters ||
        (plan.expected_commits && !intersects_every_quorum(plan.source_commits, has_exchanged))) {
      std::exchange(attempt_, std::nullopt)
          ->responder.send_reply(make_refusal("a server has changed or stopped since it reported"));
      archives_ = {};
      first_offer_time_.reset();
      return;
    }
    restrict_voters(snapshot, attempt_->server_ids);
  }
  spdlog::warn("replacing the state in etcd, at sequence={}", snapshot.sequence());
  pipeline_.replace_state(snapshot, [this] {
    proto::RecoverClusterReply reply;
    reply.set_was_recovered(true);
    reply.set_may_be_outdated(attempt_->plan.evidence == RecoveryEvidence::kNone);
    reply.set_volume_count(attempt_->plan.snapshot.volumes_size());
    attempt_->responder.send_reply(reply);
    restart_handler_();
  });
}

}  // namespace kobalt
