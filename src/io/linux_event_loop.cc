#include "io/linux_event_loop.h"

#include <algorithm>
#include <random>
#include <utility>

#include "base/buffer.h"
#include "io/busy_time.h"
#include "io/disk_ring.h"

namespace kobalt {
namespace {

/// How long one iteration keeps running queued completions that queue further ones.
constexpr Duration kCompletionBudget = std::chrono::microseconds(200);
/// How long one turn keeps running the tasks of other loops.
constexpr Duration kTaskBudget = std::chrono::microseconds(250);
constexpr int kTasksPerClockRead = 4;
/// A timer this late suggests a pause, during which the replies that it awaits may have arrived.
constexpr Duration kLateTimerDelay = std::chrono::milliseconds(1);

std::uint64_t generate_seed() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

TimePoint add_saturating(TimePoint time, Duration delay) {
  return time + std::clamp(delay, Duration::zero(), TimePoint::max() - time);
}

}  // namespace

Result<std::unique_ptr<LinuxEventLoop>> LinuxEventLoop::create() {
  Result<FileDescriptor> epoll = create_epoll();
  if (!epoll) {
    return forward_error(epoll);
  }
  std::unique_ptr<LinuxEventLoop> loop(new LinuxEventLoop(std::move(*epoll)));
  return loop->timers_.open_descriptor()
      .and_then([&] { return loop->post_notifier_.open_descriptor(); })
      .map([&] { return std::move(loop); });
}

LinuxEventLoop::LinuxEventLoop(FileDescriptor epoll)
    : poller_(std::move(epoll)),
      timers_(poller_),
      random_(generate_seed()),
      post_notifier_(poller_, [this] { run_posted_tasks(); }) {}

LinuxEventLoop::~LinuxEventLoop() = default;

void LinuxEventLoop::run() {
  start_running();
  finish_iteration();
  while (!is_stop_requested_) {
    run_iteration(TimePoint::max());
  }
  is_running_ = is_stop_requested_ = false;
}

void LinuxEventLoop::run_once(Duration max_wait) {
  start_running();
  // That work may produce the result that the caller is waiting for.
  const bool had_ready_work = has_ready_work();
  finish_iteration();
  run_iteration(had_ready_work ? time_ : add_saturating(time_, max_wait));
  timers_.request_wakeup(get_ready_time());
  is_running_ = false;
}

void LinuxEventLoop::run_turn(std::vector<Task>& tasks, bool has_events) {
  KOBALT_CHECK(!std::exchange(is_running_, true));
  if (!has_events) {
    update_time();
  }
  if (has_events || timers_.get_earliest_deadline() <= time_ - kLateTimerDelay) {
    poller_.collect_events(false);
    update_time();
    poller_.dispatch_events();
  }
  run_first_tasks(tasks);
  timers_.run_due_timers(time_);
  finish_iteration();
  is_running_ = false;
}

TimePoint LinuxEventLoop::get_ready_time() const {
  return has_ready_work() ? time_ : timers_.get_earliest_deadline();
}

void LinuxEventLoop::post_task(Task task) {
  const std::scoped_lock lock(post_mutex_);
  posted_tasks_.push_back(std::move(task));
  if (posted_tasks_.size() == 1) {
    post_notifier_.request_run();
  }
}

TimePoint LinuxEventLoop::read_clock() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
}

TimePoint LinuxEventLoop::get_time() const { return is_running_ ? time_ : read_clock(); }

EventLoop::TimerId LinuxEventLoop::start_timer(Duration delay, Task task) {
  return timers_.add_timer(add_saturating(get_time(), delay), std::move(task));
}

void LinuxEventLoop::run_in_background(Task work, Task completion) {
  const std::uint64_t background_id = ++last_background_id_;
  background_completions_.emplace(background_id, std::move(completion));
  workers_.submit_work([this, background_id, work = std::move(work)]() mutable {
    std::exchange(work, nullptr)();
    post_task([this, background_id] { background_completions_.extract(background_id).mapped()(); });
  });
}

Result<DiskRing*> LinuxEventLoop::get_disk_ring() {
  if (disk_ring_ == nullptr) {
    auto ring = std::make_unique<DiskRing>(poller_);
    if (Result<void> opened = ring->open_ring(); !opened) {
      return forward_error(opened);
    }
    disk_ring_ = std::move(ring);
  }
  return disk_ring_.get();
}

void LinuxEventLoop::start_running() {
  KOBALT_CHECK(!std::exchange(is_running_, true));
  update_time();
  if (!std::exchange(is_trimming_memory_, true)) {
    trim_memory();
  }
}

void LinuxEventLoop::run_iteration(TimePoint wait_deadline) {
  wait_for_events(has_ready_work() ? time_
                                   : std::min(wait_deadline, timers_.get_earliest_deadline()));
  update_time();
  BusyTime::get_for_this_thread().record_wakeup(time_);
  // Events come first, so that a late loop does not time out a request whose reply has arrived.
  poller_.dispatch_events();
  timers_.run_due_timers(time_);
  finish_iteration();
}

void LinuxEventLoop::wait_for_events(TimePoint deadline) {
  update_time();
  BusyTime::get_for_this_thread().record_wait(time_);
  if (deadline <= time_) {
    poller_.collect_events(false);
    return;
  }
  if (const Duration duration = polling_policy_.choose_poll_duration(time_);
      duration > Duration::zero()) {
    const TimePoint poll_deadline = std::min(deadline, time_ + duration);
    for (; time_ < poll_deadline; update_time()) {
      if (poller_.collect_events(false)) {
        polling_policy_.record_poll(true);
        return;
      }
    }
    if (deadline <= time_) {
      return;
    }
    polling_policy_.record_poll(false);
  }
  timers_.prepare_wait(deadline, time_);
  // A disk completion interrupts the wait, and becomes an event only when the call returns.
  if (!poller_.collect_events(true)) {
    poller_.collect_events(false);
  }
}

void LinuxEventLoop::finish_iteration() {
  const TimePoint completion_deadline = time_ + kCompletionBudget;
  for (bool has_budget = true;; has_budget = time_ < completion_deadline) {
    while (!deferred_tasks_.empty()) {
      run_tasks(deferred_tasks_);
    }
    if (completions_.empty() || !has_budget) {
      break;
    }
    update_time();
    run_tasks(completions_);
  }
  poller_.run_flushes();
}

void LinuxEventLoop::run_tasks(std::vector<Task>& tasks) {
  running_tasks_.swap(tasks);
  for (Task& task : running_tasks_) {
    std::exchange(task, nullptr)();
  }
  running_tasks_.clear();
}

void LinuxEventLoop::run_first_tasks(std::vector<Task>& tasks) {
  const TimePoint deadline = time_ + kTaskBudget;
  auto task = tasks.begin();
  while (task != tasks.end()) {
    std::exchange(*task++, nullptr)();
    if ((task - tasks.begin()) % kTasksPerClockRead == 0 && read_clock() >= deadline) {
      break;
    }
  }
  tasks.erase(tasks.begin(), task);
}

void LinuxEventLoop::run_posted_tasks() {
  std::vector<Task> tasks;
  {
    const std::scoped_lock lock(post_mutex_);
    tasks.swap(posted_tasks_);
  }
  update_time();
  run_tasks(tasks);
}

void LinuxEventLoop::trim_memory() {
  Buffer::trim_pool();
  start_timer(Buffer::kTrimInterval, [this] { trim_memory(); });
}

bool LinuxEventLoop::has_ready_work() const {
  return !deferred_tasks_.empty() || !completions_.empty() || poller_.has_scheduled_flushes();
}

}  // namespace kobalt
