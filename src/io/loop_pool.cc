#include "io/loop_pool.h"

#include <pthread.h>

#include <utility>

#include "base/check.h"
#include "io/cpu_affinity.h"

namespace kobalt {
namespace {

using Seconds = std::chrono::duration<double>;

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
  finish_turn();
  resume_turns();
}

void PooledLoop::finish_turn() {
  if (!returned_tasks_.empty()) {
    pool_.main_.deliver_tasks(returned_tasks_);
  }
}

void LoopPool::MainLoop::finish_turn() {
  for (PooledLoop* remote : destinations) {
    remote->deliver_tasks(remote->sent_tasks_);
  }
  destinations.clear();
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
  apply_placement();
  LoopThread& runner = *threads_[0].runner;
  TimePoint sample_time = LinuxEventLoop::read_clock();
  while (!main_loop.is_stop_requested()) {
    // A pool on one thread has nothing to merge, so only its work makes a sample due.
    const TimePoint due_time = sample_time + LoopPlacement::kSampleInterval;
    const TimePoint now = runner.run_cycle(get_thread_count() > 1 ? due_time : TimePoint::max());
    const Seconds work(runner.get_cycle_sums().seconds - threads_[0].cycle_sums.seconds);
    if (now >= due_time && (get_thread_count() > 1 || 2 * work >= LoopPlacement::kSampleInterval)) {
      sample_load(now - std::exchange(sample_time, now));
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

Duration LoopPool::Thread::measure_cycle_duration() {
  const LoopThread::CycleSums sums = runner->get_cycle_sums();
  const double seconds = sums.seconds - cycle_sums.seconds;
  if (seconds > 0) {
    // Weighted by duration, because a request is more likely to arrive during a long cycle.
    const Seconds mean((sums.squared_seconds - cycle_sums.squared_seconds) / seconds);
    cycle_duration = std::chrono::duration_cast<Duration>(mean);
    cycle_sums = sums;
  }
  return cycle_duration;
}

void LoopPool::sample_load(Duration elapsed) {
  std::vector<Duration> cycle_durations(get_thread_count());
  for (std::size_t index = 0; index < cycle_durations.size(); ++index) {
    cycle_durations[index] = threads_[index].measure_cycle_duration();
  }
  std::vector<double> loop_loads(busy_durations_.size());
  for (std::size_t index = 0; index < loop_loads.size(); ++index) {
    const Duration total = get_bound_loop(index).get_busy_duration();
    loop_loads[index] = Seconds(total - std::exchange(busy_durations_[index], total)) / elapsed;
  }
  if (placement_.record_sample(loop_loads, cycle_durations)) {
    apply_placement();
  }
}

void LoopPool::apply_placement() {
  std::vector<std::vector<BoundLoop*>> loops(threads_.size());
  for (std::size_t index = 1; index < busy_durations_.size(); ++index) {
    loops[placement_.get_thread_index(index)].push_back(&get_bound_loop(index));
  }
  // It follows the others, so that one turn handles the tasks of them all.
  loops[0].push_back(&main_);
  for (std::size_t index = 0; index < threads_.size(); ++index) {
    Thread& thread = threads_[index];
    thread.runner->assign_loops(std::move(loops[index]));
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
