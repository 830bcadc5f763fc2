#include "io/loop_thread.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <iterator>
#include <limits>
#include <utility>

#include "base/buffer.h"
#include "base/check.h"
#include "io/timer_descriptor.h"

namespace kobalt {
namespace {

/// A request is received in the first pass, executed in the second and answered in the third.
constexpr int kPassesPerCycle = 3;
/// In an event, instead of the index of an entry.
constexpr std::uint64_t kTimerTag = std::numeric_limits<std::uint64_t>::max();
constexpr std::uint64_t kWakeupTag = kTimerTag - 1;

/// Requires that only one thread at a time modifies `total`.
template <typename Value>
void add_to_total(std::atomic<Value>& total, Value value) {
  total.store(total.load(std::memory_order_relaxed) + value, std::memory_order_relaxed);
}

}  // namespace

void BoundLoop::deliver_tasks(std::vector<Task>& tasks) {
  {
    const std::scoped_lock lock(inbox_mutex_);
    if (inbox_.empty()) {
      inbox_.swap(tasks);
    } else {
      std::ranges::move(tasks, std::back_inserter(inbox_));
    }
  }
  tasks.clear();
  request_turn();
}

void BoundLoop::request_turn() {
  // The thread sets is_sleeping_ before it reads this flag, so one of the two sees the other.
  is_turn_requested_ = true;
  if (LoopThread* thread = thread_) {
    thread->wake_if_sleeping();
  }
}

void BoundLoop::take_tasks(std::vector<Task>& tasks) {
  const std::scoped_lock lock(inbox_mutex_);
  inbox_.swap(tasks);
}

void BoundLoop::suspend_turns() {
  is_suspended_ = true;
  turn_mutex_.lock();
}

void BoundLoop::resume_turns() {
  turn_mutex_.unlock();
  is_suspended_ = false;
  is_suspended_.notify_all();
  request_turn();
}

Result<std::unique_ptr<LoopThread>> LoopThread::create() {
  return create_epoll().and_then([](FileDescriptor epoll) -> Result<std::unique_ptr<LoopThread>> {
    std::unique_ptr<LoopThread> thread(new LoopThread(std::move(epoll)));
    // Edge-triggered, so that their counters never have to be read.
    constexpr std::uint32_t kEvents = EPOLLIN | EPOLLET;
    if (!thread->watch_descriptor(thread->timer_.get_number(), {kEvents, {.u64 = kTimerTag}}) ||
        !thread->watch_descriptor(thread->wakeup_event_.get_number(),
                                  {kEvents, {.u64 = kWakeupTag}})) {
      return make_system_error(ErrorCode::kUnavailable, "cannot create a thread's descriptors");
    }
    return thread;
  });
}

LoopThread::LoopThread(FileDescriptor epoll)
    : epoll_(std::move(epoll)),
      timer_(create_timer_descriptor()),
      wakeup_event_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {}

bool LoopThread::watch_descriptor(int descriptor, epoll_event event) const {
  return ::epoll_ctl(epoll_.get_number(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

void LoopThread::assign_loops(std::vector<BoundLoop*> loops) {
  const std::scoped_lock lock(assignment_mutex_);
  if (loops != assigned_loops_) {
    for (BoundLoop* loop : loops) {
      loop->thread_ = this;
    }
    assigned_loops_ = std::move(loops);
    has_assignment_ = true;
    interrupt_wait();
  }
}

void LoopThread::interrupt_wait() { ::eventfd_write(wakeup_event_.get_number(), 1); }

void LoopThread::wake_if_sleeping() {
  if (is_sleeping_ && is_sleeping_.exchange(false)) {
    interrupt_wait();
  }
}

void LoopThread::adopt_loops() {
  const std::scoped_lock lock(assignment_mutex_);
  has_assignment_ = false;
  for (const Entry& entry : std::exchange(entries_, {})) {
    ::epoll_ctl(epoll_.get_number(), EPOLL_CTL_DEL,
                entry.loop->get_event_loop().get_poller().get_descriptor(), nullptr);
    // The loop's next thread has not seen the timers that this one's last turn started.
    entry.loop->request_turn();
  }
  for (BoundLoop* loop : assigned_loops_) {
    KOBALT_CHECK(watch_descriptor(loop->get_event_loop().get_poller().get_descriptor(),
                                  {EPOLLIN, {.u64 = entries_.size()}}));
    entries_.push_back({.loop = loop, .ready_time = TimePoint::min()});
  }
  if (entries_.empty()) {
    Buffer::flush_thread_cache();
  }
}

TimePoint LoopThread::run_cycle(TimePoint deadline) {
  if (has_assignment_) {
    adopt_loops();
  }
  if (time_ >= next_trim_time_) {
    next_trim_time_ = time_ + Buffer::kTrimInterval;
    Buffer::trim_pool();
  }
  wait_for_work(entries_.empty() ? deadline : std::min(deadline, next_trim_time_));
  const TimePoint start_time = time_;
  int pass_count = 0;
  while (pass_count < kPassesPerCycle && run_ready_loops()) {
    ++pass_count;
  }
  const double seconds = std::chrono::duration<double>(time_ - start_time).count();
  add_to_total(cycle_seconds_, seconds);
  add_to_total(squared_cycle_seconds_, seconds * seconds);
  return time_;
}

TimePoint LoopThread::find_ready_time() const {
  TimePoint earliest = TimePoint::max();
  for (const Entry& entry : entries_) {
    earliest = std::min(earliest, entry.loop->is_turn_requested_ ? time_ : entry.ready_time);
  }
  return earliest;
}

void LoopThread::wait_for_work(TimePoint deadline) {
  if (find_ready_time() <= time_) {
    collect_events(false);
    return;
  }
  if (const Duration duration = polling_policy_.choose_poll_duration(time_);
      duration > Duration::zero()) {
    const bool has_work = poll_for_work(std::min(deadline, time_ + duration));
    polling_policy_.record_poll(has_work);
    if (has_work) {
      return;
    }
  }
  is_sleeping_ = true;
  const TimePoint wakeup_time = std::min(find_ready_time(), deadline);
  if (wakeup_time > time_ && wakeup_time < expiration_time_) {
    expiration_time_ = wakeup_time;
    set_expiration_time(timer_.get_number(), wakeup_time);
  }
  collect_events(wakeup_time > time_);
  is_sleeping_.store(false, std::memory_order_relaxed);
}

bool LoopThread::poll_for_work(TimePoint deadline) {
  while (time_ < deadline) {
    if (collect_events(false) || find_ready_time() <= time_) {
      return true;
    }
  }
  return false;
}

bool LoopThread::collect_events(bool is_blocking) {
  std::array<epoll_event, 64> storage;  // NOLINT(*-member-init): few of them are used.
  const std::span<epoll_event> events = wait_for_epoll(epoll_, storage, is_blocking);
  time_ = LinuxEventLoop::read_clock();
  for (const epoll_event& event : events) {
    if (event.data.u64 == kTimerTag) {
      expiration_time_ = TimePoint::max();
    } else if (event.data.u64 != kWakeupTag) {
      entries_[event.data.u64].has_events = true;
      entries_[event.data.u64].ready_time = time_;
    }
  }
  return !events.empty();
}

bool LoopThread::run_ready_loops() {
  bool has_run = false;
  for (Entry& entry : entries_) {
    if (entry.ready_time <= time_ || entry.loop->is_turn_requested_) {
      run_turn(entry);
      has_run = true;
    }
  }
  return has_run;
}

void LoopThread::run_turn(Entry& entry) {
  BoundLoop& loop = *entry.loop;
  // The mutex is not fair, so without this a busy loop could not be suspended.
  if (loop.is_suspended_) {
    loop.is_suspended_.wait(true);
  }
  const std::scoped_lock lock(loop.turn_mutex_);
  LinuxEventLoop& event_loop = loop.get_event_loop();
  if (event_loop.is_stop_requested()) {
    return;
  }
  if (loop.is_turn_requested_ && loop.is_turn_requested_.exchange(false)) {
    loop.take_tasks(tasks_);
  }
  event_loop.run_turn(tasks_, std::exchange(entry.has_events, false));
  entry.ready_time = event_loop.get_ready_time();
  loop.finish_turn();
  const TimePoint start_time = std::exchange(time_, LinuxEventLoop::read_clock());
  add_to_total(loop.busy_duration_, time_ - start_time);
}

}  // namespace kobalt
