#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "io/timer.h"
#include "monitor/audit/event_recorder.h"
#include "monitor/backup/backup_scheduler.h"
#include "monitor/backup/backup_status.h"
#include "monitor/catalog/lease_table.h"
#include "monitor/catalog/salvage_fence.h"
#include "monitor/catalog/volume_watches.h"
#include "monitor/commit/generation_log.h"
#include "monitor/commit/lost_change_finder.h"
#include "monitor/commit/recovery_service.h"
#include "monitor/commit/transaction_pipeline.h"
#include "monitor/commit/update_distributor.h"
#include "monitor/gateways/command_relay.h"
#include "monitor/gateways/gateway_authorizer.h"
#include "monitor/keys/key_custody.h"
#include "monitor/map_sender.h"
#include "monitor/recovery/row_confirmation.h"
#include "monitor/servers/disk_policy.h"
#include "monitor/servers/loss_acceptance.h"
#include "monitor/servers/membership_policy.h"
#include "monitor/servers/plan_cache.h"
#include "monitor/servers/retained_source_sender.h"
#include "monitor/snapshot_group_coordinator.h"
#include "monitor/space/space_meter.h"
#include "monitor/state/log_replayer.h"
#include "monitor/status/activity_table.h"
#include "monitor/status/content_findings.h"
#include "monitor/status/expiry_checks.h"
#include "monitor/status/status_service.h"

namespace kobalt {

/// Everything that exists for one term of leadership, and the periodic work that drives it.
class Leader {
 public:
  /// `store_context` and `log` outlive the leader. `content` is that of `log`.
  /// `restart_handler` runs when `log` has other content, and must replace the leader.
  Leader(const RpcContext& context, const KeyValueContext& store_context, ChangeLog& log,
         ReplayedLog content, Task restart_handler);

  std::uint64_t generate_random() { return loop_.generate_random(); }
  [[nodiscard]] TimePoint get_time() const { return loop_.get_time(); }
  [[nodiscard]] const MonitorOptions& get_options() const { return options_; }
  [[nodiscard]] const ClusterState& get_state() const { return state_; }
  MembershipPolicy& get_membership() { return membership_; }
  ServerTracker& get_tracker() { return tracker_; }
  LeaseTable& get_leases() { return leases_; }
  ReleaseTracker& get_releases() { return releases_; }
  ActivityTable& get_activity() { return activity_; }
  VolumeWatches& get_watches() { return watches_; }
  GatewayTable& get_gateways() { return gateways_; }
  CommandRelay& get_command_relay() { return command_relay_; }
  GatewayAuthorizer& get_authorizer() { return authorizer_; }
  CommitQuorum& get_quorum() { return quorum_; }
  TransactionPipeline& get_pipeline() { return pipeline_; }
  /// Runs `task`, which processes the whole state, once the followers know that it may take long.
  void run_long_step(Task task);

  RecoveryService& get_recovery() { return recovery_; }
  [[nodiscard]] const LostChangeFinder& get_lost_changes() const { return lost_changes_; }
  StatusService& get_status_service() { return status_; }
  PlanCache& get_plans() { return plans_; }
  DiskPolicy& get_disk_policy() { return disk_policy_; }
  KeyCustody& get_key_custody() { return key_custody_; }
  LossAcceptance& get_loss_acceptance() { return loss_acceptance_; }
  SalvageFence& get_salvage_fence() { return salvage_fence_; }
  GenerationLog& get_generation_log() { return generation_log_; }
  UpdateDistributor& get_distributor() { return distributor_; }
  MapSender& get_map_sender() { return map_sender_; }
  SpaceMeter& get_space_meter() { return space_meter_; }
  EventRecorder& get_events() { return events_; }
  BackupScheduler& get_backups() { return backups_; }
  SnapshotGroupCoordinator& get_snapshot_groups() { return snapshot_groups_; }

  /// See catalog/trash.h.
  [[nodiscard]] Duration get_trash_time() const { return trash_time_; }

  /// See AcceptLossReply.
  [[nodiscard]] std::uint64_t get_outage_token() const {
    return first_outage_token_ + tracker_.get_outage_revision();
  }

  /// Returns a serialized HeartbeatReply.
  Result<std::string> handle_heartbeat(proto::HeartbeatRequest request, ClusterVersion version);

  /// Returns whether a server holds more than the committed state. Either this leader was deposed,
  /// or etcd lost data; the next commit tells which, and in the second case stops the monitors.
  bool detect_stale_state(std::uint32_t server_id, const proto::KnownState& known);
  /// Fails if the state is not finalized, and `known` has a commit that cannot descend from it. A
  /// blank server stores such a commit in a wiped etcd, and it does not make this state stale.
  [[nodiscard]] Result<void> check_commit_related(const proto::KnownState& known) const;

  void handle_commit_poll(const proto::CommitReport& report, Responder responder);
  Result<proto::OfferArchiveReply> handle_archive_offer(proto::OfferArchiveRequest offer);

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
  void save_all_positions(ChangeDraft& draft);
  void edit_map(ChangeDraft& draft);
  void add_deletable_copies(ServerId server_id, proto::HeartbeatReply& reply) const;

  EventLoop& loop_;
  ChangeLog& log_;
  const MonitorOptions& options_;
  Duration tick_interval_;
  ClusterState state_;
  ServerTracker tracker_;
  LeaseTable leases_;
  ExpiryChecks expiry_checks_;
  ReleaseTracker releases_;
  ActivityTable activity_;
  VolumeWatches watches_;
  GatewayTable gateways_;
  CommandRelay command_relay_;
  GatewayAuthorizer authorizer_{loop_, state_};
  MembershipPolicy membership_;
  DiskPolicy disk_policy_;
  KeyCustody key_custody_{state_, tracker_, options_};
  RowConfirmation row_confirmation_;
  LossAcceptance loss_acceptance_;
  SalvageFence salvage_fence_{state_, leases_};
  PlanCache plans_;
  MapSender map_sender_;
  GenerationLog generation_log_{state_, options_.generation_page_size};
  UpdateDistributor distributor_;
  CommitQuorum quorum_;
  TransactionPipeline pipeline_;
  RecoveryService recovery_;
  StatusService status_;
  SpaceMeter space_meter_;
  LostChangeFinder lost_changes_;
  /// The largest archive that a server has offered in this term.
  std::uint64_t offered_archive_bytes_ = 0;
  RetainedSourceSender retained_sources_;
  EventRecorder events_;
  BackupScheduler backups_{loop_, options_, state_, leases_};
  BackupSurvey backup_survey_;
  SnapshotGroupCoordinator snapshot_groups_;
  Duration trash_time_;
  /// Sorted.
  std::vector<ReplicaKey> deletable_copies_;
  bool has_uncommitted_drop_ = false;
  ContentFindings content_findings_;
  std::uint64_t last_round_;
  /// Random, because terms recur after etcd is erased.
  std::uint64_t first_outage_token_;
  /// Readings of the tracker's running time.
  Duration position_time_{};
  Duration next_rebalance_time_{};
  Duration next_copy_scan_time_{};
  Timer tick_timer_;
};

}  // namespace kobalt
