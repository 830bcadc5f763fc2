#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "base/adaptive_mutex.h"
#include "io/linux_event_loop.h"

namespace kobalt {

class LoopThread;

inline constexpr std::size_t kCacheLineBytes = 64;

/// An event loop with an inbox of tasks, which LoopThreads run in *turns* of one iteration. Its
/// *owner* is the thread that waits for its descriptors and timers. During a turn, the thread that
/// runs it takes over that responsibility for tasks and timers.
class BoundLoop {
 public:
  BoundLoop() = default;
  BoundLoop(const BoundLoop&) = delete;
  BoundLoop& operator=(const BoundLoop&) = delete;
  virtual ~BoundLoop() = default;

  /// Moves `tasks` to the inbox. The caller then runs a turn or calls request_turn. Thread-safe.
  void deliver_tasks(std::vector<Task>& tasks);
  /// Makes the owner run a turn. Thread-safe.
  void request_turn();
  /// `tasks` is empty, and receives the inbox. Thread-safe.
  void take_tasks(std::vector<Task>& tasks);

  /// Waits for the end of a running turn, and delays the next one until resume_turns. Only the main
  /// loop may call the two.
  void suspend_turns();
  void resume_turns();
  [[nodiscard]] bool is_suspended() const { return is_suspended_; }

  /// Returns the total duration of the turns. Thread-safe.
  [[nodiscard]] Duration get_busy_duration() const { return busy_duration_; }

  [[nodiscard]] virtual LinuxEventLoop& get_event_loop() = 0;

 private:
  friend class LoopThread;

  /// Delivers the tasks that the turn has produced, and appends their loops to `receivers`.
  virtual void finish_turn(std::vector<BoundLoop*>& receivers) = 0;

  /// Returns false if another thread has the loop, or is waiting to suspend it.
  bool try_acquire() { return !is_suspended_ && holder_count_.exchange(1) == 0; }
  void release_loop();
  /// Moves `tasks`, which a turn has left over, to the front of the inbox.
  void restore_tasks(std::vector<Task>& tasks);
  /// Returns when the owner has to run a turn, apart from events that it has not collected.
  [[nodiscard]] TimePoint get_due_time() const;

  // The flags are sequentially consistent. A thread that adds work sets its flag before it reads
  // holder_count_, and the holder clears that before it reads them, so one of the two sees the
  // work.
  /// 0 or 1. Unlike a bool, an int is notified without a write to memory that all atomics share.
  alignas(kCacheLineBytes) std::atomic<int> holder_count_;
  std::atomic<bool> is_suspended_;
  std::atomic<bool> is_turn_requested_;
  std::atomic<bool> has_events_;
  /// The event loop's ready time at the end of the last turn.
  std::atomic<TimePoint> ready_time_ = TimePoint::min();
  std::atomic<Duration> busy_duration_;
  std::atomic<LoopThread*> owner_;

  AdaptiveMutex inbox_mutex_;
  std::vector<Task> inbox_;
};

/// Waits for the descriptors and timers of the loops that it owns, and runs them. It also *borrows*
/// the loops of other threads: to follow a request instead of waking the next loop's owner, and
/// when it has no work while a loop waits for its busy owner.
class LoopThread {
 public:
  /// Totals over all cycles.
  struct CycleSums {
    double seconds = 0;
    double squared_seconds = 0;
  };

  struct Assignment {
    std::vector<BoundLoop*> own_loops;
    /// Those that the thread checks when it has no work.
    std::vector<BoundLoop*> other_loops;

    friend bool operator==(const Assignment&, const Assignment&) = default;
  };

  static Result<std::unique_ptr<LoopThread>> create();

  /// Replaces the thread's loops before its next cycle. Thread-safe.
  void assign_loops(Assignment assignment);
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

  /// A waiting thread is awake, and about to check its loops.
  enum class State : std::uint8_t { kWaiting, kRunning, kSleeping };

  explicit LoopThread(FileDescriptor epoll);

  [[nodiscard]] bool watch_descriptor(int descriptor, epoll_event event) const;
  /// Ends a sleep that would last beyond `time`.
  void wake_before(TimePoint time);
  void adopt_loops();
  /// Returns when the first loop has work, apart from events that have not been collected.
  [[nodiscard]] TimePoint find_ready_time() const;
  /// Returns a loop whose requested turn waits for the end of another one, or null.
  [[nodiscard]] BoundLoop* find_delayed_loop() const;
  [[nodiscard]] bool has_work() const;
  void wait_for_work(TimePoint deadline);
  /// Returns whether a loop has work.
  bool poll_for_work(TimePoint deadline);
  /// Returns whether there were any.
  bool collect_events(bool is_blocking);
  /// Returns whether it ran a turn.
  bool run_passes();
  /// If another thread has an own loop with events, waits for the end of that turn.
  void wait_for_borrowed_loop() const;
  /// Returns whether this thread should run the next turn of `loop`, which has work.
  [[nodiscard]] bool should_run_loop(const BoundLoop& loop) const;
  /// Returns false if another thread has the loop.
  bool run_turn(BoundLoop& loop);

  /// Watches the two below, and the epoll descriptor of each loop.
  FileDescriptor epoll_;
  FileDescriptor timer_;
  FileDescriptor wakeup_event_;

  std::vector<BoundLoop*> loops_;
  std::vector<BoundLoop*> other_loops_;
  /// The loops of the running pass, and of the next one. The latter may have duplicates.
  std::vector<BoundLoop*> pass_loops_;
  std::vector<BoundLoop*> next_pass_loops_;
  /// The tasks of the running turn.
  std::vector<Task> tasks_;
  TimePoint time_;
  TimePoint cycle_start_time_;
  TimePoint next_trim_time_;
  /// Most timers are cancelled, so a pending `timer_` is only ever moved to an earlier time.
  TimePoint expiration_time_ = TimePoint::max();
  PollingPolicy polling_policy_;
  std::atomic<double> cycle_seconds_;
  std::atomic<double> squared_cycle_seconds_;

  alignas(kCacheLineBytes) std::atomic<State> state_;
  /// Valid while the thread sleeps.
  std::atomic<TimePoint> wakeup_time_;
  std::atomic<bool> has_assignment_;
  std::mutex assignment_mutex_;
  Assignment next_assignment_;
};

}  // namespace kobalt
