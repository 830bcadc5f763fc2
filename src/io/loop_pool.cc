#include "io/loop_pool.h"

#include <pthread.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "io/cpu_affinity.h"

namespace kobalt {
namespace {

using Seconds = std::chrono::duration<double>;

/// The kernel reports idle time in steps of 10 ms.
constexpr Duration kIdleSampleInterval = std::chrono::milliseconds(40);

}  // namespace

void PooledLoop::send_task(Task task) {
  if (sent_tasks_.empty()) {
    pool_.main_.destinations.push_back(this);
  }
  sent_tasks_.push_back(std::move(task));
}

void PooledLoop::run_exclusively(absl::FunctionRef<void()> function) {
  if (is_suspended()) {
    // Only the main loop suspends others, so this call is nested.
    function();
    return;
  }
  suspend_turns();
  deliver_tasks(sent_tasks_);
  std::vector<Task> tasks;
  take_tasks(tasks);
  loop_->run_tasks(tasks);
  function();
  if (!returned_tasks_.empty()) {
    pool_.main_.deliver_tasks(returned_tasks_);
  }
  resume_turns();
}

void PooledLoop::finish_turn(std::vector<BoundLoop*>& receivers) {
  if (!returned_tasks_.empty()) {
    pool_.main_.deliver_tasks(returned_tasks_);
    receivers.push_back(&pool_.main_);
  }
}

void LoopPool::MainLoop::finish_turn(std::vector<BoundLoop*>& receivers) {
  for (PooledLoop* remote : destinations) {
    remote->deliver_tasks(remote->sent_tasks_);
    receivers.push_back(remote);
  }
  destinations.clear();
  if (loop->is_stop_requested()) {
    is_stopped = true;
    first_thread->interrupt_wait();
  }
}

Result<std::unique_ptr<LoopPool>> LoopPool::create(std::size_t max_thread_count,
                                                   bool should_pin_threads) {
  std::unique_ptr<LoopPool> pool(new LoopPool(max_thread_count, should_pin_threads));
  // A busy process may have no descriptors left when it needs a further thread.
  while (pool->threads_.size() < max_thread_count) {
    Result<std::unique_ptr<LoopThread>> runner = LoopThread::create();
    if (!runner) {
      return forward_error(runner);
    }
    pool->threads_.push_back({.runner = std::move(*runner)});
  }
  return pool;
}

LoopPool::LoopPool(std::size_t max_thread_count, bool should_pin_threads)
    : should_pin_threads_(should_pin_threads),
      spare_cores_(kIdleSampleInterval),
      placement_(max_thread_count) {}

LoopPool::~LoopPool() {
  // The destructor of a returned task may send one.
  std::vector<Task> tasks;
  main_.take_tasks(tasks);
  tasks.clear();
  for (const auto& remote : remote_loops_) {
    remote->returned_tasks_.clear();
    remote->take_tasks(tasks);
    tasks.clear();
  }
}

Result<PooledLoop*> LoopPool::add_loop() {
  return LinuxEventLoop::create().map([this](std::unique_ptr<LinuxEventLoop> loop) {
    const std::scoped_lock lock(mutex_);
    remote_loops_.push_back(std::make_unique<PooledLoop>(*this, std::move(loop)));
    busy_durations_.emplace_back();
    placement_.add_loop();
    if (main_.loop != nullptr) {
      apply_placement();
    }
    return remote_loops_.back().get();
  });
}

void LoopPool::run(LinuxEventLoop& main_loop) {
  KOBALT_CHECK(std::exchange(main_.loop, &main_loop) == nullptr);
  if (should_pin_threads_) {
    pin_thread(0);
  }
  LoopThread& runner = *threads_[0].runner;
  main_.first_thread = &runner;
  main_.is_stopped = main_loop.is_stop_requested();
  {
    const std::scoped_lock lock(mutex_);
    apply_placement();
  }
  TimePoint sample_time = LinuxEventLoop::read_clock();
  while (!main_.is_stopped) {
    // A pool on one thread has nothing to merge, so only its work makes a sample due.
    const TimePoint due_time = sample_time + LoopPlacement::kSampleInterval;
    const TimePoint now = runner.run_cycle(get_thread_count() > 1 ? due_time : TimePoint::max());
    const Seconds work(runner.get_cycle_sums().seconds - threads_[0].cycle_sums.seconds);
    if (now >= due_time && (get_thread_count() > 1 || 2 * work >= LoopPlacement::kSampleInterval)) {
      sample_load(now, now - std::exchange(sample_time, now));
    }
  }
  for (Thread& thread : threads_) {
    thread.handle.request_stop();
    thread.runner->interrupt_wait();
    thread.handle = {};
  }
  main_.loop = nullptr;
}

BoundLoop& LoopPool::get_bound_loop(std::size_t loop_index) {
  if (loop_index == 0) {
    return main_;
  }
  return *remote_loops_[loop_index - 1];
}

LoopPlacement::ThreadSample LoopPool::Thread::take_sample(Duration elapsed) {
  const LoopThread::CycleSums sums = runner->get_cycle_sums();
  const double seconds = sums.seconds - cycle_sums.seconds;
  if (seconds > 0) {
    // Weighted by duration, because a request is more likely to arrive during a long cycle.
    const Seconds mean((sums.squared_seconds - cycle_sums.squared_seconds) / seconds);
    cycle_duration = std::chrono::duration_cast<Duration>(mean);
    cycle_sums = sums;
  }
  return {.load = Seconds(seconds) / elapsed, .cycle_duration = cycle_duration};
}

void LoopPool::sample_load(TimePoint now, Duration elapsed) {
  const std::scoped_lock lock(mutex_);
  std::vector<LoopPlacement::ThreadSample> thread_samples;
  thread_samples.reserve(threads_.size());
  for (Thread& thread : threads_) {
    thread_samples.push_back(thread.take_sample(elapsed));
  }
  thread_samples.resize(get_thread_count());
  std::vector<double> loop_loads(busy_durations_.size());
  for (std::size_t index = 0; index < loop_loads.size(); ++index) {
    const Duration total = get_bound_loop(index).get_busy_duration();
    loop_loads[index] = Seconds(total - std::exchange(busy_durations_[index], total)) / elapsed;
  }
  const std::size_t previous_thread_count = get_thread_count();
  if (placement_.record_sample(loop_loads, thread_samples, spare_cores_.has_spare_cores(now))) {
    apply_placement();
  }
  if (get_thread_count() > previous_thread_count) {
    // The last measurement does not cover the new threads.
    spare_cores_.restart_measurement(now);
  }
}

void LoopPool::apply_placement() {
  thread_count_ = placement_.get_thread_count();
  for (std::size_t index = 0; index < threads_.size(); ++index) {
    LoopThread::Assignment assignment;
    for (std::size_t loop = 0; loop < busy_durations_.size() && index < thread_count_; ++loop) {
      (placement_.get_thread_index(loop) == index ? assignment.own_loops : assignment.other_loops)
          .push_back(&get_bound_loop(loop));
    }
    Thread& thread = threads_[index];
    thread.runner->assign_loops(std::move(assignment));
    if (index > 0 && index < get_thread_count() && !thread.handle.joinable()) {
      thread.handle = std::jthread(
          [this, index](const std::stop_token& token) { run_helper_thread(index, token); });
    }
  }
}

void LoopPool::run_helper_thread(std::size_t thread_index, const std::stop_token& stop_token) {
  ::pthread_setname_np(::pthread_self(), "kobalt-loop");
  if (should_pin_threads_) {
    pin_thread(thread_index);
  }
  LoopThread& runner = *threads_[thread_index].runner;
  while (!stop_token.stop_requested()) {
    runner.run_cycle(TimePoint::max());
  }
}

}  // namespace kobalt
