#pragma once

#include <atomic>
#include <future>
#include <mutex>
#include <optional>
#include <set>

#include "admin/backup/backup_requests.h"
#include "admin/volume_access.h"
#include "base/lifetime.h"

namespace kobalt {

/// One worker's attempt at a claimed job. The session's thread runs the loop, which renews the
/// job's lease and does the volumes' I/O. Requests to the target block, so other threads make them.
class BackupAttempt {
 public:
  /// With `will_retry`, another attempt follows a transient failure. `interruption_count` counts
  /// the user's requests to stop: one cancels the attempt, and a later one its cleanup.
  BackupAttempt(Session& session, proto::BackupJob job, proto::BackupTarget target, bool will_retry,
                const std::atomic<int>& interruption_count);

  [[nodiscard]] Session& get_session() const { return session_; }
  [[nodiscard]] const proto::BackupJob& get_job() const { return job_; }
  /// Has no outcome.
  [[nodiscard]] proto::BackupCommand make_report() const;

  /// Its requests fail once the attempt is cancelled.
  Result<Repository> open_repository();

  /// Runs `work` with an access that ignores the volumes' limits, and shows the progress meanwhile.
  /// A cancellation fails its operations. An empty `holder_name` selects that of the process.
  Result<void> use_access(const std::string& holder_name,
                          absl::FunctionRef<Result<void>(VolumeAccess&)> work);

  /// Waits until no other job stores a backup of the origin, and keeps them from it during `work`.
  /// After a failure that ends the attempt, the lock remains for the cleanup.
  Result<void> use_origin_lock(VolumeId origin_id, absl::FunctionRef<Result<void>()> work);

  /// Takes that lock until the attempt ends. Fails with kInUse instead of waiting.
  Result<void> lock_origin(VolumeId origin_id);

  [[nodiscard]] const std::vector<VolumeId>& get_locked_origin_ids() const {
    return locked_origin_ids_;
  }

  /// The templates that the attempt has stored, and that may have no pin yet.
  [[nodiscard]] std::vector<BackupId>& get_template_ids() { return template_ids_; }

  /// The backups that the attempt has found damaged. Only one thread at a time may use it.
  [[nodiscard]] std::set<BackupId>& get_damaged_ids() { return damaged_ids_; }

  /// Ends a cancellation for as long as the target answers and the lease is renewed. Fails if
  /// another attempt may have begun.
  Result<void> begin_cleanup();

  /// Runs the loop while another thread runs `function`, and returns its result.
  template <typename Function>
  auto run_blocking(Function function) {
    std::optional<decltype(function())> result;
    bool is_done = false;
    session_.get_loop().run_in_background([&] { result.emplace(function()); },
                                          [&] { is_done = true; });
    session_.get_loop().run_until([&] { return is_done; });
    return std::move(result).value();
  }

  // The remaining functions are for the threads of run_blocking.

  /// Calls `start(Callback<T>)` on the loop.
  template <typename T, typename Start>
  std::future<Result<T>> start_on_loop(Start start) {
    std::promise<Result<T>> promise;
    std::future<Result<T>> future = promise.get_future();
    session_.get_loop().post_task(
        [start = std::move(start), promise = std::move(promise)]() mutable {
          start([moved = std::move(promise)](Result<T> result) mutable {
            moved.set_value(std::move(result));
          });
        });
    return future;
  }

  template <typename Request, typename Reply>
  Result<Reply> call_monitor(Method<Request, Reply> method, const Request& request) {
    return start_on_loop<Reply>([&](Callback<Reply> callback) {
             monitors_.call_method(method, request, kBackupLeaseTimeout, std::move(callback));
           })
        .get();
  }

  [[nodiscard]] Result<void> check_cancellation() const;
  [[nodiscard]] bool has_target_responded() const { return response_count_ > 0; }
  void add_progress(std::uint64_t size_bytes) { data_bytes_ += size_bytes; }
  [[nodiscard]] std::uint64_t get_data_bytes() const { return data_bytes_; }

 private:
  void renew_lease();
  void handle_renewal(const Result<proto::BackupReply>& reply, TimePoint send_time);
  void cancel_attempt(const Error& reason);

  Session& session_;
  proto::BackupJob job_;
  proto::BackupTarget target_;
  bool will_retry_;
  std::vector<VolumeId> locked_origin_ids_;
  std::vector<BackupId> template_ids_;
  std::set<BackupId> damaged_ids_;
  std::atomic<std::uint64_t> data_bytes_ = 0;

  mutable std::mutex cancellation_mutex_;
  std::optional<Error> cancellation_;
  /// During the cleanup, a cancellation takes effect only at this time.
  TimePoint cleanup_deadline_;
  const std::atomic<int>& interruption_count_;
  /// The interruptions that preceded the cleanup.
  int ignored_interruption_count_ = 0;
  std::atomic<std::uint64_t> response_count_ = 0;
  /// Its value at the last renewal.
  std::uint64_t renewed_response_count_ = 0;

  MonitorChannel monitors_;
  Timer renewal_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
