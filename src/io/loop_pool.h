#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "io/linux_event_loop.h"
#include "io/loop_placement.h"
#include "io/loop_thread.h"
#include "io/remote_loop.h"
#include "io/spare_core_detector.h"

namespace kobalt {

class LoopPool;

/// A remote loop of a LoopPool. Tasks are handed over at the end of the sender's iteration.
class PooledLoop final : public RemoteLoop, private BoundLoop {
 public:
  PooledLoop(LoopPool& pool, std::unique_ptr<LinuxEventLoop> loop)
      : pool_(pool), loop_(std::move(loop)) {}

  [[nodiscard]] LinuxEventLoop& get_loop() override { return *loop_; }
  void send_task(Task task) override;
  void return_task(Task task) override { returned_tasks_.push_back(std::move(task)); }
  void run_exclusively(absl::FunctionRef<void()> function) override;

 private:
  friend class LoopPool;

  [[nodiscard]] LinuxEventLoop& get_event_loop() override { return *loop_; }
  void finish_turn(std::vector<BoundLoop*>& receivers) override;

  alignas(kCacheLineBytes) LoopPool& pool_;
  std::unique_ptr<LinuxEventLoop> loop_;
  /// Belongs to the main loop.
  alignas(kCacheLineBytes) std::vector<Task> sent_tasks_;
  /// Belongs to this loop.
  alignas(kCacheLineBytes) std::vector<Task> returned_tasks_;
};

/// Runs a main loop and its remote loops on as few threads as their load needs. A LoopPlacement
/// chooses each loop's owner, and the other threads may borrow it. So no loop's objects may depend
/// on thread-local state. journal/server-threads.md has the measurements.
class LoopPool {
 public:
  /// With `should_pin_threads`, each thread calls pin_thread with its index.
  static Result<std::unique_ptr<LoopPool>> create(std::size_t max_thread_count,
                                                  bool should_pin_threads = false);
  /// Drops the tasks that have not run.
  ~LoopPool();

  /// Returns a loop that lives as long as the pool. Call it on the main loop, or before run.
  Result<PooledLoop*> add_loop();

  /// Runs the loops until `main_loop` is stopped. The calling thread counts as one of the pool's,
  /// and owns the main loop. Call it once. Before and afterwards, it may act as the main loop.
  void run(LinuxEventLoop& main_loop);

  /// Returns the number of threads that have loops. Thread-safe.
  [[nodiscard]] std::size_t get_thread_count() const { return thread_count_; }

 private:
  friend class PooledLoop;

  struct MainLoop final : BoundLoop {
    [[nodiscard]] LinuxEventLoop& get_event_loop() override { return *loop; }
    void finish_turn(std::vector<BoundLoop*>& receivers) override;

    alignas(kCacheLineBytes) LinuxEventLoop* loop = nullptr;
    /// Includes every loop that has sent tasks.
    std::vector<PooledLoop*> destinations;
    /// The thread that has called run.
    LoopThread* first_thread = nullptr;
    std::atomic<bool> is_stopped;
  };

  struct Thread {
    std::unique_ptr<LoopThread> runner;
    /// Not joinable for thread 0, and until the thread is first needed.
    std::jthread handle;
    // At the previous measurement.
    LoopThread::CycleSums cycle_sums;
    Duration cycle_duration{};

    /// Covers the time since the previous call. Without cycles, it repeats their last duration.
    LoopPlacement::ThreadSample take_sample(Duration elapsed);
  };

  LoopPool(std::size_t max_thread_count, bool should_pin_threads);

  /// The main loop has index 0.
  BoundLoop& get_bound_loop(std::size_t loop_index);
  void sample_load(TimePoint now, Duration elapsed);
  void apply_placement();
  void run_helper_thread(std::size_t thread_index, const std::stop_token& stop_token);

  MainLoop main_;
  bool should_pin_threads_;
  SpareCoreDetector spare_cores_;
  std::atomic<std::size_t> thread_count_ = 1;
  /// Guards the members below, because any thread may run the main loop and so call add_loop.
  std::mutex mutex_;
  LoopPlacement placement_;
  std::vector<std::unique_ptr<PooledLoop>> remote_loops_;
  /// By loop index, at the previous sample.
  std::vector<Duration> busy_durations_ = std::vector<Duration>(1);
  std::vector<Thread> threads_;
};

}  // namespace kobalt
