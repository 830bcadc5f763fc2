#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <mutex>
#include <stop_token>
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

  SessionPool(ClusterConfig config, std::size_t max_thread_count)
      : config_(std::move(config)), max_thread_count_(max_thread_count) {}
  ~SessionPool();

  /// `work` runs inside this call if the queue is full.
  void submit_work(Work work);
  /// Runs the work that has been queued for over `max_delay`, with an error, inside this call.
  void refuse_overdue_work(Duration max_delay);
  /// Applies to the sessions that are opened from now on. Open ones learn the monitors themselves.
  void set_monitor_addresses(std::vector<std::string> addresses);

 private:
  struct QueuedWork {
    Work work;
    TimePoint submit_time;
  };

  void run_worker(const std::stop_token& stop_token);
  /// Returns null after a timeout, or if the pool is stopping.
  Work wait_for_work(const std::stop_token& stop_token);
  Result<std::unique_ptr<Session>> open_session(FrontEnd& front_end);

  std::mutex mutex_;
  ClusterConfig config_;
  std::size_t max_thread_count_;
  std::condition_variable_any condition_;
  std::deque<QueuedWork> queue_;
  std::size_t idle_thread_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace kobalt
