#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <mutex>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "admin/session.h"

namespace kobalt {

/// Runs blocking workflows in the role kApi, on threads that start on demand and have one Session
/// each. Thread-safe. Destruction cancels the running workflows, waits for them, and drops the
/// rest.
class SessionPool {
 public:
  static constexpr std::size_t kMaxQueuedCount = 1024;

  /// Receives an error if the queue is full, or if no session can be opened.
  using Work = absl::AnyInvocable<void(Result<Session*>)>;

  /// The work of one group occupies at most `max_group_thread_count` threads.
  SessionPool(ClusterConfig config, std::size_t max_thread_count,
              std::size_t max_group_thread_count = SIZE_MAX)
      : config_(std::move(config)),
        max_thread_count_(max_thread_count),
        max_group_thread_count_(max_group_thread_count) {}
  ~SessionPool();

  /// `work` runs inside this call if the queue is full.
  void submit_work(Work work, std::string group_name = {});
  /// Runs the work that has been queued for over `max_delay`, with an error, inside this call.
  void refuse_overdue_work(Duration max_delay);
  /// Applies to the sessions that are opened from now on. Open ones learn the monitors themselves.
  void set_monitor_addresses(std::vector<std::string> addresses);

 private:
  struct QueuedWork {
    Work work;
    TimePoint submit_time;
    std::string group_name;
  };

  void run_worker(const std::stop_token& stop_token);
  /// Returns nothing after a timeout, or if the pool is stopping. The caller then calls
  /// finish_work.
  std::optional<QueuedWork> wait_for_work(const std::stop_token& stop_token);
  void finish_work(const std::string& group_name);
  Result<std::unique_ptr<Session>> open_session(FrontEnd& front_end);

  std::mutex mutex_;
  ClusterConfig config_;
  std::size_t max_thread_count_;
  std::size_t max_group_thread_count_;
  /// One for each running work.
  std::multiset<std::string> running_group_names_;
  std::condition_variable_any condition_;
  std::deque<QueuedWork> queue_;
  std::size_t idle_thread_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace kobalt
