#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <utility>
#include <vector>

#include "monitor/commit/commit_quorum.h"
#include "monitor/servers/membership_policy.h"
#include "monitor/servers/plan_cache.h"
#include "monitor/state/change_draft.h"
#include "monitor/status/control_plane_prober.h"
#include "monitor/status/holder_table.h"
#include "monitor/status/progress_estimator.h"

namespace kobalt {

/// The one place where the cluster's status is computed. The command line, the status page and the
/// metrics only display it.
class StatusService {
 public:
  /// The references outlive the service.
  struct Sources {
    const ClusterState& state;
    ServerTracker& tracker;
    const MembershipPolicy& membership;
    PlanCache& plans;
    const CommitQuorum& quorum;
    const GatewayTable& gateways;
    ReleaseTracker& releases;
  };

  StatusService(const RpcContext& context, const KeyValueContext& store_context,
                const Sources& sources);

  LinkTable& get_links() { return links_; }
  HolderTable& get_holders() { return holders_; }

  /// Called periodically, after the tracker has advanced.
  void advance_time();
  /// Tells the tracker which servers may receive partitions. Call it before each plan.
  void update_reachability();

  /// Runs `task` once this leader has heard from every server, or regards it as down. An earlier
  /// status would show running servers as missing. While a healthy cluster's placement is planned
  /// again, which usually moves nothing, it also waits for the next call of advance_time.
  void call_when_informed(Task task);
  /// Runs `task` once every server has sent another heartbeat, or is down. One that has just died
  /// counts as up until the failure timeout.
  void call_after_heartbeats(Task task);

  /// The status shows only the saved progress of a rebuild, so that a failover cannot lower it.
  [[nodiscard]] bool has_unsaved_progress() const;
  void save_progress(ChangeDraft& draft) const;

  proto::ClusterStatus build_status(std::uint64_t check_round);
  /// `request_time` is the tracker's running time at which the check was requested.
  [[nodiscard]] proto::CheckStopReply check_stop(const ServerIdSet& server_ids,
                                                 Duration request_time);
  /// Returns whether the stop would stall partitions, but only until voting copies have caught up
  /// and every disk has completed an operation after `request_time`.
  [[nodiscard]] bool awaits_catch_up(const ServerIdSet& server_ids, Duration request_time) const;

 private:
  [[nodiscard]] ServerIdSet add_servers_in_maintenance(ServerIdSet server_ids) const;
  /// Returns the servers with a network finding, or with a used disk that has completed no
  /// operation after `request_time`.
  [[nodiscard]] ServerIdSet find_impaired_servers(Duration request_time) const;
  [[nodiscard]] bool has_heard_every_server() const;
  void run_tasks_after_heartbeats();
  void sample_progress();

  const MonitorOptions& options_;
  Sources sources_;
  LinkTable links_;
  HolderTable holders_;
  ControlPlaneProber control_plane_;
  ProgressEstimator progress_;
  /// Each server's ServerCounters.repair_served_bytes in the last sample.
  absl::flat_hash_map<ServerId, std::uint64_t> served_bytes_;
  Duration sample_time_{};
  bool is_informed_ = false;
  /// In the last status.
  bool was_healthy_ = false;
  std::vector<Task> waiting_tasks_;
  /// Each with the tracker's running time of its submission, the oldest first.
  std::deque<std::pair<Duration, Task>> heartbeat_tasks_;
};

}  // namespace kobalt
