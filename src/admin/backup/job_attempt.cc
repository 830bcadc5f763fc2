#include "admin/backup/job_attempt.h"

#include "base/units.h"

namespace kobalt {
namespace {

constexpr Duration kRenewalInterval = std::chrono::seconds(1);
constexpr Duration kProgressInterval = std::chrono::milliseconds(100);
constexpr Duration kCleanupTimeout = std::chrono::seconds(5);
/// A job reads each block once.
constexpr std::uint64_t kOriginCacheBytes = 8 * kMiB;

}  // namespace

BackupAttempt::BackupAttempt(Session& session, proto::BackupJob job, proto::BackupTarget target,
                             bool will_retry)
    : session_(session),
      job_(std::move(job)),
      target_(std::move(target)),
      will_retry_(will_retry),
      monitors_(session.get_rpc_context(), session.get_config().monitor_addresses),
      renewal_timer_(session.get_loop()) {
  proto::BackupReply claim;
  *claim.add_jobs() = job_;
  handle_renewal(claim);
}

proto::BackupCommand BackupAttempt::make_report() const {
  proto::BackupCommand command;
  proto::BackupJobReport& report = *command.mutable_report_job();
  report.set_job_id(job_.job_id());
  report.set_attempt(job_.attempt());
  report.mutable_origin_volume_ids()->Add(locked_origin_ids_.begin(), locked_origin_ids_.end());
  return command;
}

Result<Repository> BackupAttempt::open_repository() {
  ObjectStoreOptions options = make_store_options(target_);
  options.check_cancellation = [this] { return check_cancellation(); };
  // A backup can send an unavailable pack's blocks again, but a restore can only wait for it.
  options.will_retry_job = will_retry_ && job_.kind() == proto::BACKUP_JOB_RESTORE;
  return run_blocking([&] { return Repository::open_target(options, target_.key_path()); });
}

Result<void> BackupAttempt::use_access(const std::string& holder_name,
                                       absl::FunctionRef<Result<void>(VolumeAccess&)> work) {
  VolumeAccess access(session_, holder_name,
                      {.origin_cache_bytes = kOriginCacheBytes, .ignores_limits = true});
  Timer progress_timer(session_.get_loop());
  const std::function<void()> report_progress = [&] {
    const Result<void> reported = access.report_progress(
        fmt::format("Job {}: {}", format_job_id(job_.job_id()), format_size(data_bytes_)));
    if (!reported) {
      cancel_attempt(reported.error());
    }
    progress_timer.start(kProgressInterval, report_progress);
  };
  progress_timer.start(kProgressInterval, report_progress);
  return work(access);
}

Result<void> BackupAttempt::use_origin_lock(VolumeId origin_id,
                                            absl::FunctionRef<Result<void>()> work) {
  locked_origin_ids_.push_back(origin_id);
  const auto request_lock = [&] {
    return check_cancellation().and_then(
        [&] { return send_backup_command(session_, make_report()).map(kIgnoreReply); });
  };
  Result<void> result = request_lock();
  while (get_error_code(result) == ErrorCode::kInUse) {
    session_.run_loop_for(kProgressInterval);
    result = request_lock();
  }
  if (result) {
    result = work();
    if (!result && result.error().code != ErrorCode::kConflict) {
      return result;
    }
  }
  locked_origin_ids_.pop_back();
  // Otherwise the other clones would wait for the next renewal.
  return result.and_then(request_lock);
}

Result<void> BackupAttempt::begin_cleanup() {
  if (const auto renewed = send_backup_command(session_, make_report()); !renewed) {
    return forward_error(renewed);
  }
  cancel_attempt({ErrorCode::kTimeout, "the cleanup has timed out"});
  const std::scoped_lock lock(cancellation_mutex_);
  cleanup_deadline_ = TimePoint::clock::now() + kCleanupTimeout;
  return {};
}

Result<void> BackupAttempt::check_cancellation() const {
  const std::scoped_lock lock(cancellation_mutex_);
  if (cancellation_ && TimePoint::clock::now() >= cleanup_deadline_) {
    return tl::unexpected(*cancellation_);
  }
  return {};
}

void BackupAttempt::renew_lease() {
  monitors_.call_method(
      kChangeBackups, make_report(), kBackupLeaseTimeout,
      lifetime_.guard([this](const Result<proto::BackupReply>& reply) { handle_renewal(reply); }));
}

void BackupAttempt::handle_renewal(const Result<proto::BackupReply>& reply) {
  if (get_error_code(reply) == ErrorCode::kFenced) {
    cancel_attempt(reply.error());
    return;
  }
  if (reply && reply->jobs_size() == 1 && reply->jobs(0).is_cancelled()) {
    cancel_attempt({ErrorCode::kFailedPrecondition, "the job was cancelled"});
  }
  renewal_timer_.start(kRenewalInterval, [this] { renew_lease(); });
}

void BackupAttempt::cancel_attempt(const Error& reason) {
  const std::scoped_lock lock(cancellation_mutex_);
  cancellation_ = cancellation_.value_or(reason);
}

}  // namespace kobalt
