#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "io/timer.h"
#include "monitor/commit/state_recovery.h"
#include "monitor/commit/transaction_pipeline.h"

namespace kobalt {

/// Replaces the state in etcd on an operator's request. The servers first exchange their commit ids
/// for that of the new state, so that no leader on the old one can get a quorum afterwards.
class RecoveryService {
 public:
  /// The references outlive the service. `restart_handler` runs when etcd holds the new state.
  RecoveryService(EventLoop& loop, const ClusterState& state, CommitQuorum& quorum,
                  TransactionPipeline& pipeline, Task restart_handler);

  Result<proto::OfferArchiveReply> handle_offer(proto::OfferArchiveRequest request);

  /// Replaces a stale state with one derived from the servers' archives.
  void recover_cluster(const proto::RecoverClusterRequest& request, std::uint64_t outage_token,
                       Responder responder, const AuditAuthor& author = {});
  /// Serves kOverrideQuorum. A refusal with a token says whether the override would make the
  /// volumes unverified, and how many are attached.
  void override_quorum(const proto::RecoverClusterRequest& request, std::uint64_t outage_token,
                       Responder responder, const AuditAuthor& author = {});

  /// While this holds, the service must get the polls of kPollCommits.
  [[nodiscard]] bool is_running() const { return attempt_.has_value(); }
  Result<proto::CommitOrder> handle_poll(const proto::CommitReport& report);

 private:
  struct Attempt {
    RecoveryPlan plan;
    Responder responder;
    /// The servers that have stored the new id.
    absl::btree_set<ServerId> server_ids;
  };

  /// Returns the reply for a current state, which the request's command may have recovered.
  [[nodiscard]] proto::RecoverClusterReply describe_current_state(
      const proto::RecoverClusterRequest& request) const;
  void start_attempt(RecoveryPlan plan, std::uint64_t request_token, Responder responder);
  [[nodiscard]] bool has_every_voter() const;
  void finish_attempt();

  EventLoop& loop_;
  const ClusterState& state_;
  CommitQuorum& quorum_;
  TransactionPipeline& pipeline_;
  Task restart_handler_;
  StateRecovery archives_;
  std::optional<TimePoint> first_offer_time_;
  std::optional<Attempt> attempt_;
  /// Pending while the servers exchange their ids.
  Timer timer_;
};

}  // namespace kobalt
