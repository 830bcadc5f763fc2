#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/random.h"
#include "base/result.h"
#include "io/event_loop.h"
#include "io/notifier.h"
#include "io/poller.h"
#include "io/polling_policy.h"
#include "io/timer_queue.h"
#include "io/worker_pool.h"

namespace kobalt {

class DiskRing;

/// The EventLoop of a real process: epoll for sockets and timers, io_uring for disks. An iteration
/// handles events, then timers, then deferred tasks, and ends by sending what those queued.
///
/// One thread at a time may use it, post_task excepted. It installs no signal handler, and starts
/// threads only for run_in_background.
class LinuxEventLoop final : public EventLoop {
 public:
  static Result<std::unique_ptr<LinuxEventLoop>> create();
  ~LinuxEventLoop() override;

  /// Runs iterations until stop is called.
  void run();
  /// Makes the current or the next call of run return at the end of an iteration.
  void stop() { is_stop_requested_ = true; }

  /// Runs the deferred tasks and submits the I/O that were queued since the last iteration. Then
  /// runs one iteration, which waits up to `max_wait` for an event unless there was such work.
  void run_once(Duration max_wait);

  /// Runs iterations until `condition` returns true.
  template <typename Condition>
  void run_until(Condition condition) {
    while (!condition()) {
      run_once(std::chrono::seconds(1));
    }
  }

  /// Calls `start` with a Callback<T>, and runs iterations until that has been called.
  template <typename T, typename Function>
  Result<T> wait_for_result(Function start) {
    std::optional<Result<T>> result;
    start(Callback<T>([&](Result<T> value) { result.emplace(std::move(value)); }));
    run_until([&] { return result.has_value(); });
    return std::move(*result);
  }

  /// Returns a descriptor that is readable when run_once has work to do, for use in another event
  /// loop. After starting an operation, call run_once before waiting for the descriptor.
  [[nodiscard]] Result<int> get_poll_descriptor() const { return poller_.get_descriptor(); }

  /// Runs `task` on the loop. Thread-safe.
  void post_task(Task task);

  /// Reads the clock when it is called outside an iteration.
  [[nodiscard]] TimePoint get_time() const override;
  std::uint64_t generate_random() override { return random_.generate_uint64(); }
  void defer_task(Task task) override { deferred_tasks_.push_back(std::move(task)); }
  TimerId start_timer(Duration delay, Task task) override;
  void cancel_timer(TimerId timer_id) override { timers_.take_timer(timer_id); }
  void run_in_background(Task work, Task completion) override;

  // For the adapters of this directory.

  Poller& get_poller() { return poller_; }
  void update_time() { time_ = read_clock(); }
  /// Creates the ring on first use, so that a process without disks needs no io_uring.
  Result<DiskRing*> get_disk_ring();
  /// Runs `task` as the event of an operation that finished inside its submitting call: in this
  /// iteration, unless such events have already kept the loop from its descriptors for too long.
  void queue_completion(Task task) { completions_.push_back(std::move(task)); }

  // For LoopPool, which waits in the loop's place.

  /// Unlike the steady clock, it counts the time that the machine is suspended, so that a lease
  /// expires meanwhile.
  static TimePoint read_clock();

  /// Runs one iteration that does not wait, in which `tasks` follow the events. Unless `has_events`
  /// or a timer is late, it does not check the descriptors. The tasks that exceed the iteration's
  /// time budget stay in `tasks`.
  void run_turn(std::vector<Task>& tasks, bool has_events);
  /// Runs and removes `tasks`. It is not reentrant.
  void run_tasks(std::vector<Task>& tasks);
  /// Returns when an iteration has work, apart from events.
  [[nodiscard]] TimePoint get_ready_time() const;
  [[nodiscard]] bool is_stop_requested() const { return is_stop_requested_; }

 private:
  explicit LinuxEventLoop(FileDescriptor epoll);

  void start_running();
  void run_iteration(TimePoint wait_deadline);
  void wait_for_events(TimePoint deadline);
  void finish_iteration();
  void run_first_tasks(std::vector<Task>& tasks);
  void run_posted_tasks();
  void trim_memory();
  [[nodiscard]] bool has_ready_work() const;

  Poller poller_;
  TimerQueue timers_;
  PollingPolicy polling_policy_;
  Random random_;
  std::unique_ptr<DiskRing> disk_ring_;

  TimePoint time_;
  bool is_running_ = false;
  bool is_trimming_memory_ = false;
  bool is_stop_requested_ = false;
  std::vector<Task> deferred_tasks_;
  std::vector<Task> completions_;
  std::vector<Task> running_tasks_;

  Notifier post_notifier_;
  std::mutex post_mutex_;
  std::vector<Task> posted_tasks_;
  /// They stay on this thread, because they may hold Buffers.
  std::map<std::uint64_t, Task> background_completions_;
  std::uint64_t last_background_id_ = 0;
  /// Last, because its threads use the members above until it is destroyed.
  WorkerPool workers_;
};

}  // namespace kobalt
