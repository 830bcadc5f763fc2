#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "io/timer.h"
#include "monitor/activity_table.h"
#include "monitor/lease_table.h"
#include "monitor/map_sender.h"
#include "monitor/membership_policy.h"
#include "monitor/partition_survey.h"
#include "monitor/plan_cache.h"
#include "monitor/state_recovery.h"
#include "monitor/transaction_pipeline.h"
#include "monitor/update_distributor.h"
#include "monitor/volume_watches.h"

namespace kobalt {

/// Everything that exists for one term of leadership, and the periodic work that drives it.
class Leader {
 public:
  /// `store_context` and `log` outlive the leader. `state` is the content of `log`.
  /// `restart_handler` runs when `log` has other content, and must replace the leader.
  Leader(const RpcContext& context, const KeyValueContext& store_context, ChangeLog& log,
         ClusterState state, Task restart_handler);

  [[nodiscard]] TimePoint get_time() const { return loop_.get_time(); }
  [[nodiscard]] const ClusterState& get_state() const { return state_; }
  [[nodiscard]] const MembershipPolicy& get_membership() const { return membership_; }
  ServerTracker& get_tracker() { return tracker_; }
  LeaseTable& get_leases() { return leases_; }
  ActivityTable& get_activity() { return activity_; }
  VolumeWatches& get_watches() { return watches_; }
  TransactionPipeline& get_pipeline() { return pipeline_; }
  PlanCache& get_plans() { return plans_; }
  UpdateDistributor& get_distributor() { return distributor_; }
  MapSender& get_map_sender() { return map_sender_; }

  /// See AcceptLossReply.
  [[nodiscard]] std::uint64_t get_outage_token() const {
    return first_outage_token_ + tracker_.get_outage_revision();
  }

  Result<proto::HeartbeatReply> handle_heartbeat(proto::HeartbeatRequest request);

  /// Returns whether a server holds more than the committed state. Either this leader was deposed,
  /// or etcd lost data; the next commit tells which, and in the second case stops the monitors.
  bool detect_stale_state(std::uint32_t server_id, proto::KnownState known);

  Result<proto::OfferArchiveReply> handle_offer(proto::OfferArchiveRequest request);
  /// Replaces a stale state with one derived from the servers' archive.
  void recover_state(const proto::RecoverClusterRequest& request,
                     Callback<proto::RecoverClusterReply> callback);

  /// Both return a round that is higher than those of all earlier calls and leaders.
  std::uint64_t start_check();
  std::uint64_t start_scrub();

  /// Both restart a round that an earlier leader began.
  proto::ClusterStatus get_status(std::uint64_t check_round);
  proto::ScrubStatus get_scrub_status(std::uint64_t round);

 private:
  void handle_tick();
  void handle_commit();
  void run_policies(ChangeDraft& draft);
  void edit_map(ChangeDraft& draft);
  void add_deletable_copies(ServerId server_id, proto::HeartbeatReply& reply) const;

  EventLoop& loop_;
  const MonitorOptions& options_;
  Duration tick_interval_;
  ClusterState state_;
  ServerTracker tracker_;
  LeaseTable leases_;
  ActivityTable activity_;
  VolumeWatches watches_;
  MembershipPolicy membership_;
  PlanCache plans_;
  MapSender map_sender_;
  UpdateDistributor distributor_;
  Archiver archiver_;
  TransactionPipeline pipeline_;
  StateRecovery recovery_;
  Task restart_handler_;
  ProgressEstimator progress_;
  /// Sorted.
  std::vector<ReplicaKey> deletable_copies_;
  bool has_uncommitted_drop_ = false;
  std::string pending_stale_reason_;
  std::uint64_t last_round_;
  /// Random, because terms recur after etcd is erased.
  std::uint64_t first_outage_token_;
  /// Readings of the tracker's running time.
  Duration position_time_{};
  Duration survey_time_{};
  Duration next_rebalance_time_{};
  Timer tick_timer_;
};

}  // namespace kobalt
