#include "admin/backup/job_attempt.h"

#include <algorithm>

#include "base/units.h"

namespace kobalt {
namespace {

constexpr Duration kRenewalInterval = std::chrono::seconds(1);
constexpr Duration kProgressInterval = std::chrono::milliseconds(100);
/// It is shorter than kBackupLeaseTimeout, so that a cleanup ends before another attempt begins.
constexpr Duration kCleanupTimeout = std::chrono::seconds(5);
/// A job reads each block once.
constexpr std::uint64_t kOriginCacheBytes = 8 * kMiB;

}  // namespace

BackupAttempt::BackupAttempt(Session& session, proto::BackupJob job, proto::BackupTarget target,
                             bool will_retry, const std::atomic<int>& interruption_count)
    : session_(session),
      job_(std::move(job)),
      target_(std::move(target)),
      will_retry_(will_retry),
      interruption_count_(interruption_count),
      monitors_(session.get_rpc_context(), session.get_config().monitor_addresses),
      renewal_timer_(session.get_loop()) {
  proto::BackupReply claim;
  *claim.add_jobs() = job_;
  handle_renewal(claim, TimePoint::clock::now());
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
  options.record_response = [this] { ++response_count_; };
  // A backup can send an unavailable pack's blocks again, but a restore can only wait for it.
  options.will_retry_job = will_retry_ && job_.kind() == proto::BACKUP_JOB_RESTORE;
  return run_blocking([&] { return Repository::open_target(options, target_.key_path()); });
}

Result<void> BackupAttempt::use_access(const std::string& holder_name,
                                       absl::FunctionRef<Result<void>(VolumeAccess&)> work) {
  VolumeAccess access(session_, holder_name,
                      {.origin_cache_bytes = kOriginCacheBytes, .ignores_limits = true},
                      VolumeAccess::Cancellation::kOwner);
  Timer progress_timer(session_.get_loop());
  const std::function<void()> report_progress = [&] {
    std::ignore = access.report_progress(
        fmt::format("Job {}: {}", format_job_id(job_.job_id()), format_size(data_bytes_)));
    if (const Result<void> active = check_cancellation(); !active) {
      access.abandon_work(active.error());
    }
    progress_timer.start(kProgressInterval, report_progress);
  };
  progress_timer.start(kProgressInterval, report_progress);
  return work(access);
}

Result<void> BackupAttempt::use_origin_lock(VolumeId origin_id,
                                            absl::FunctionRef<Result<void>()> work) {
  const std::size_t previous_count = locked_origin_ids_.size();
  const auto request_lock = [&] {
    return check_cancellation().and_then([&] { return lock_origin(origin_id); });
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
  locked_origin_ids_.resize(previous_count);
  // Otherwise the other clones would wait for the next renewal.
  return result.and_then(
      [&] { return send_backup_command(session_, make_report()).map(kIgnoreReply); });
}

Result<void> BackupAttempt::lock_origin(VolumeId origin_id) {
  locked_origin_ids_.push_back(origin_id);
  return send_backup_command(session_, make_report())
      .map(kIgnoreReply)
      .or_else([&](const Error& /*error*/) { locked_origin_ids_.pop_back(); });
}

Result<void> BackupAttempt::begin_cleanup() {
  if (const auto renewed = send_backup_command(session_, make_report()); !renewed) {
    return forward_error(renewed);
  }
  cancel_attempt({ErrorCode::kTimeout, "the cleanup has timed out"});
  const std::scoped_lock lock(cancellation_mutex_);
  cleanup_deadline_ = TimePoint::clock::now() + kCleanupTimeout;
  ignored_interruption_count_ = interruption_count_;
  return {};
}

Result<void> BackupAttempt::check_cancellation() const {
  const std::scoped_lock lock(cancellation_mutex_);
  if (interruption_count_ > ignored_interruption_count_) {
    return make_error(ErrorCode::kFailedPrecondition, "interrupted");
  }
  if (cancellation_ && TimePoint::clock::now() >= cleanup_deadline_) {
    return tl::unexpected(*cancellation_);
  }
  return {};
}

void BackupAttempt::renew_lease() {
  monitors_.call_method(kChangeBackups, make_report(), kBackupLeaseTimeout,
                        lifetime_.guard([this, send_time = TimePoint::clock::now()](
                                            const Result<proto::BackupReply>& reply) {
                          handle_renewal(reply, send_time);
                        }));
}

void BackupAttempt::handle_renewal(const Result<proto::BackupReply>& reply, TimePoint send_time) {
  if (get_error_code(reply) == ErrorCode::kFenced) {
    cancel_attempt(reply.error());
    return;
  }
  if (reply && reply->jobs_size() == 1 && reply->jobs(0).is_cancelled()) {
    cancel_attempt({ErrorCode::kFailedPrecondition, "the job was cancelled"});
  }
  const std::uint64_t response_count = response_count_;
  const bool has_progressed =
      std::exchange(renewed_response_count_, response_count) != response_count;
  if (const std::scoped_lock lock(cancellation_mutex_);
      reply && has_progressed && send_time < cleanup_deadline_) {
    cleanup_deadline_ = std::max(cleanup_deadline_, send_time + kCleanupTimeout);
  }
  renewal_timer_.start(kRenewalInterval, [this] { renew_lease(); });
}

void BackupAttempt::cancel_attempt(const Error& reason) {
  const std::scoped_lock lock(cancellation_mutex_);
  cancellation_ = cancellation_.value_or(reason);
}

}  // namespace kobalt
