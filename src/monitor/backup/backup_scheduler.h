#pragma once

#include <map>
#include <set>
#include <string>

#include "io/event_loop.h"
#include "monitor/backup/backup_records.h"
#include "monitor/backup/backup_workers.h"
#include "monitor/catalog/lease_table.h"
#include "monitor/state/monitor_options.h"

namespace kobalt {

/// Hands the backup jobs to workers, one at a time for each volume, and creates those of policies
/// when a worker asks. The leases last for one term. They only avoid duplicate work: a worker that
/// has lost its job harms neither a target nor a volume.
class BackupScheduler {
 public:
  /// The references outlive the scheduler.
  BackupScheduler(EventLoop& loop, const MonitorOptions& options, const ClusterState& state,
                  LeaseTable& volume_leases);

  Result<proto::BackupReply> apply_command(ChangeDraft& draft, const proto::BackupCommand& command);

  [[nodiscard]] const BackupWorkerTable& get_workers() const { return workers_; }

  /// Returns the policies whose jobs may be deleting backups.
  [[nodiscard]] std::set<std::string> list_expiring_policies() const;
  [[nodiscard]] bool has_valid_lease(std::uint64_t job_id) const;

  /// Exactly the running jobs have leases.
  void check_invariants(const ChangeDraft& draft) const;

 private:
  struct JobLease {
    TimePoint expiry_time;
    std::set<VolumeId> volume_ids;
    /// See BackupJobReport.origin_volume_ids.
    std::set<VolumeId> origin_ids;
    std::string target_name;
    std::string policy_name;
    /// The backups that the job may delete.
    std::set<std::string> expired_backup_ids;
  };

  Result<void> apply_once(ChangeDraft& draft, const proto::BackupCommand& command,
                          proto::BackupReply& reply);
  void claim_jobs(ChangeDraft& draft, proto::BackupClaim claim, proto::BackupReply& reply);
  /// Both subtract their jobs from `claim`. The first returns the volumes of the jobs that wait for
  /// a lock, which no later job may take.
  std::set<VolumeId> claim_queued_jobs(ChangeDraft& draft, proto::BackupClaim& claim,
                                       proto::BackupReply& reply);
  void claim_policy_jobs(ChangeDraft& draft, const proto::BackupPolicy& policy,
                         const std::set<VolumeId>& reserved_ids, proto::BackupClaim& claim,
                         proto::BackupReply& reply);
  proto::BackupJob start_attempt(ChangeDraft& draft, proto::BackupJob job,
                                 const std::string& worker_name);
  Result<proto::BackupJob> apply_report(ChangeDraft& draft, const proto::BackupJobReport& report);
  Result<void> renew_lease(const ChangeDraft& draft, const proto::BackupJobReport& report);
  /// Protects the backups that are being restored, and all if the job's policy was deleted.
  void grant_expiry(const ChangeDraft& draft, const proto::BackupJob& job,
                    const proto::BackupExpiry& expiry, proto::BackupReply& reply);
  /// Refuses to restore a backup that a policy is deleting, and to delete one during its restore.
  [[nodiscard]] Result<void> check_backup_use(const ChangeDraft& draft,
                                              const proto::BackupJob& job) const;
  Result<proto::BackupJob> cancel_job(ChangeDraft& draft, std::uint64_t job_id);
  proto::BackupJob finish_job(ChangeDraft& draft, proto::BackupJob job);

  void grant_lease(const proto::BackupJob& job);

  EventLoop& loop_;
  const MonitorOptions& options_;
  LeaseTable& volume_leases_;
  BackupWorkerTable workers_;
  /// By job id.
  std::map<std::uint64_t, JobLease> leases_;
  /// By policy: the volume name after which its search for due volumes continues.
  std::map<std::string, std::string> search_positions_;
  std::size_t claim_count_ = 0;
};

}  // namespace kobalt
