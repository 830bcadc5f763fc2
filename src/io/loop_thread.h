#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <mutex>
#include <vector>

#include "base/adaptive_mutex.h"
#include "io/linux_event_loop.h"

namespace kobalt {

class LoopThread;

inline constexpr std::size_t kCacheLineBytes = 64;

/// An event loop with an inbox of tasks, which a LoopThread runs in *turns* of one iteration.
class BoundLoop {
 public:
  BoundLoop() = default;
  BoundLoop(const BoundLoop&) = delete;
  BoundLoop& operator=(const BoundLoop&) = delete;
  virtual ~BoundLoop() = default;

  /// Moves `tasks` to the inbox, and requests a turn. Thread-safe.
  void deliver_tasks(std::vector<Task>& tasks);
  /// Thread-safe.
  void request_turn();
  /// `tasks` is empty, and receives the inbox. Thread-safe.
  void take_tasks(std::vector<Task>& tasks);

  /// Waits for the end of a running turn, and delays the next one until resume_turns. Only one
  /// thread may call the two.
  void suspend_turns();
  void resume_turns();
  [[nodiscard]] bool is_suspended() const { return is_suspended_; }

  /// Returns the total duration of the turns. Thread-safe.
  [[nodiscard]] Duration get_busy_duration() const { return busy_duration_; }

  [[nodiscard]] virtual LinuxEventLoop& get_event_loop() = 0;

 private:
  friend class LoopThread;

  /// Delivers the tasks that the turn has produced for other loops.
  virtual void finish_turn() = 0;

  /// Held during a turn. It also covers a move, during which two threads have the loop.
  std::mutex turn_mutex_;
  std::atomic<bool> is_suspended_;
  std::atomic<Duration> busy_duration_;

  alignas(kCacheLineBytes) std::atomic<bool> is_turn_requested_;
  std::atomic<LoopThread*> thread_;
  AdaptiveMutex inbox_mutex_;
  std::vector<Task> inbox_;
};

/// Runs the loops that are bound to one thread, and waits for their descriptors and timers. Tasks
/// between those loops cost no system call.
class LoopThread {
 public:
  /// Totals over all cycles.
  struct CycleSums {
    double seconds = 0;
    double squared_seconds = 0;
  };

  static Result<std::unique_ptr<LoopThread>> create();

  /// Replaces the thread's loops before its next cycle. It runs them in this order. Thread-safe.
  void assign_loops(std::vector<BoundLoop*> loops);
  /// Ends the current or the next wait. Thread-safe.
  void interrupt_wait();
  /// Thread-safe.
  [[nodiscard]] CycleSums get_cycle_sums() const {
    return {cycle_seconds_, squared_cycle_seconds_};
  }

  /// Waits until a loop has work, but not beyond `deadline`. Then runs a *cycle*: enough turns for
  /// a request to pass through all of its loops. Returns the time.
  TimePoint run_cycle(TimePoint deadline);

 private:
  friend class BoundLoop;

  struct Entry {
    BoundLoop* loop = nullptr;
    TimePoint ready_time;
    bool has_events = false;
  };

  explicit LoopThread(FileDescriptor epoll);

  [[nodiscard]] bool watch_descriptor(int descriptor, epoll_event event) const;
  void wake_if_sleeping();
  void adopt_loops();
  /// Returns when the first loop has work, apart from events that have not been collected.
  [[nodiscard]] TimePoint find_ready_time() const;
  void wait_for_work(TimePoint deadline);
  /// Returns whether a loop has work.
  bool poll_for_work(TimePoint deadline);
  /// Returns whether there were any.
  bool collect_events(bool is_blocking);
  /// Returns whether any loop had work.
  bool run_ready_loops();
  void run_turn(Entry& entry);

  /// Watches the two below, and the epoll descriptor of each loop.
  FileDescriptor epoll_;
  FileDescriptor timer_;
  FileDescriptor wakeup_event_;

  std::vector<Entry> entries_;
  /// The tasks of the running turn.
  std::vector<Task> tasks_;
  TimePoint time_;
  TimePoint next_trim_time_;
  /// Most timers are cancelled, so a pending `timer_` is only ever moved to an earlier time.
  TimePoint expiration_time_ = TimePoint::max();
  PollingPolicy polling_policy_;
  std::atomic<double> cycle_seconds_;
  std::atomic<double> squared_cycle_seconds_;

  alignas(kCacheLineBytes) std::atomic<bool> is_sleeping_;
  std::atomic<bool> has_assignment_;
  std::mutex assignment_mutex_;
  std::vector<BoundLoop*> assigned_loops_;
};

}  // namespace kobalt
