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

/// A request passes through a connection's loop, the main loop, a disk's loop, and back.
constexpr int kPassesPerCycle = 5;
/// After this much work in a cycle, waking another thread costs less than running its loop.
constexpr Duration kBorrowingDuration = std::chrono::microseconds(150);
/// In an event, instead of the index of a loop.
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
  is_turn_requested_ = true;
}

void BoundLoop::request_turn() {
  // The owner sets its state before it reads this flag, so one of the two sees the other.
  is_turn_requested_ = true;
  if (LoopThread* owner = owner_; owner != nullptr && holder_count_ == 0) {
    owner->wake_before(TimePoint::min());
  }
}

void BoundLoop::take_tasks(std::vector<Task>& tasks) {
  const std::scoped_lock lock(inbox_mutex_);
  inbox_.swap(tasks);
}

void BoundLoop::restore_tasks(std::vector<Task>& tasks) {
  {
    const std::scoped_lock lock(inbox_mutex_);
    std::ranges::move(inbox_, std::back_inserter(tasks));
    inbox_.swap(tasks);
  }
  tasks.clear();
  is_turn_requested_ = true;
}

void BoundLoop::suspend_turns() {
  is_suspended_ = true;
  while (holder_count_.exchange(1) != 0) {
    holder_count_.wait(1);
  }
}

void BoundLoop::resume_turns() {
  is_suspended_ = false;
  release_loop();
  request_turn();
}

void BoundLoop::release_loop() {
  holder_count_ = 0;
  holder_count_.notify_all();
}

TimePoint BoundLoop::get_due_time() const {
  if (holder_count_ != 0 || is_suspended_) {
    return TimePoint::max();
  }
  return is_turn_requested_ ? TimePoint::min() : ready_time_.load();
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

void LoopThread::assign_loops(Assignment assignment) {
  const std::scoped_lock lock(assignment_mutex_);
  if (assignment != next_assignment_) {
    for (BoundLoop* loop : assignment.own_loops) {
      loop->owner_ = this;
    }
    next_assignment_ = std::move(assignment);
    has_assignment_ = true;
    interrupt_wait();
  }
}

void LoopThread::interrupt_wait() { ::eventfd_write(wakeup_event_.get_number(), 1); }

void LoopThread::wake_before(TimePoint time) {
  State expected = State::kSleeping;
  if (state_ == expected && time < wakeup_time_.load() &&
      state_.compare_exchange_strong(expected, State::kWaiting)) {
    interrupt_wait();
  }
}

void LoopThread::adopt_loops() {
  const std::scoped_lock lock(assignment_mutex_);
  has_assignment_ = false;
  for (BoundLoop* loop : std::exchange(loops_, {})) {
    ::epoll_ctl(epoll_.get_number(), EPOLL_CTL_DEL,
                loop->get_event_loop().get_poller().get_descriptor(), nullptr);
  }
  other_loops_ = next_assignment_.other_loops;
  for (BoundLoop* loop : next_assignment_.own_loops) {
    KOBALT_CHECK(watch_descriptor(loop->get_event_loop().get_poller().get_descriptor(),
                                  {EPOLLIN, {.u64 = loops_.size()}}));
    loops_.push_back(loop);
  }
  if (loops_.empty()) {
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
  wait_for_work(loops_.empty() ? deadline : std::min(deadline, next_trim_time_));
  cycle_start_time_ = time_;
  state_.store(State::kRunning, std::memory_order_relaxed);
  const bool has_run = run_passes();
  state_.store(State::kWaiting, std::memory_order_relaxed);
  if (!has_run) {
    wait_for_borrowed_loop();
  }
  const double seconds = std::chrono::duration<double>(time_ - cycle_start_time_).count();
  add_to_total(cycle_seconds_, seconds);
  add_to_total(squared_cycle_seconds_, seconds * seconds);
  return time_;
}

TimePoint LoopThread::find_ready_time() const {
  TimePoint earliest = TimePoint::max();
  for (const BoundLoop* loop : loops_) {
    earliest = std::min(earliest, loop->get_due_time());
  }
  return earliest;
}

BoundLoop* LoopThread::find_delayed_loop() const {
  const auto loop = std::ranges::find_if(other_loops_, [](const BoundLoop* other) {
    const LoopThread* owner = other->owner_;
    return owner != nullptr && owner->state_ == State::kRunning &&
           other->get_due_time() == TimePoint::min();
  });
  return loop != other_loops_.end() ? *loop : nullptr;
}

bool LoopThread::has_work() const {
  return find_ready_time() <= time_ || find_delayed_loop() != nullptr;
}

void LoopThread::wait_for_work(TimePoint deadline) {
  if (has_work()) {
    collect_events(false);
    return;
  }
  if (const Duration duration = polling_policy_.choose_poll_duration(time_);
      duration > Duration::zero()) {
    const bool has_found_work = poll_for_work(std::min(deadline, time_ + duration));
    polling_policy_.record_poll(has_found_work);
    if (has_found_work) {
      return;
    }
  }
  wakeup_time_ = TimePoint::max();
  state_ = State::kSleeping;
  const TimePoint wakeup_time = std::min(find_ready_time(), deadline);
  if (wakeup_time > time_ && wakeup_time < expiration_time_) {
    expiration_time_ = wakeup_time;
    set_expiration_time(timer_.get_number(), wakeup_time);
  }
  wakeup_time_ = expiration_time_;
  collect_events(wakeup_time > time_);
  state_.store(State::kWaiting, std::memory_order_relaxed);
}

bool LoopThread::poll_for_work(TimePoint deadline) {
  while (time_ < deadline) {
    if (collect_events(false) || has_work()) {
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
      loops_[event.data.u64]->has_events_ = true;
      loops_[event.data.u64]->is_turn_requested_ = true;
    }
  }
  return !events.empty();
}

bool LoopThread::run_passes() {
  for (BoundLoop* loop : loops_) {
    if (loop->get_due_time() <= time_) {
      next_pass_loops_.push_back(loop);
    }
  }
  BoundLoop* delayed_loop = next_pass_loops_.empty() ? find_delayed_loop() : nullptr;
  bool has_run = delayed_loop != nullptr && run_turn(*delayed_loop);
  for (int pass = 0; pass < kPassesPerCycle && !next_pass_loops_.empty(); ++pass) {
    pass_loops_.clear();
    for (BoundLoop* loop : next_pass_loops_) {
      if (!should_run_loop(*loop)) {
        loop->request_turn();
      } else if (std::ranges::find(pass_loops_, loop) == pass_loops_.end()) {
        pass_loops_.push_back(loop);
      }
    }
    next_pass_loops_.clear();
    for (BoundLoop* loop : pass_loops_) {
      has_run |= run_turn(*loop);
    }
  }
  for (BoundLoop* loop : next_pass_loops_) {
    loop->request_turn();
  }
  next_pass_loops_.clear();
  return has_run;
}

void LoopThread::wait_for_borrowed_loop() const {
  // epoll reports a loop's events until they are handled, so this thread could not sleep.
  for (const BoundLoop* loop : loops_) {
    if (loop->has_events_) {
      loop->holder_count_.wait(1);
      break;
    }
  }
}

bool LoopThread::should_run_loop(const BoundLoop& loop) const {
  const LoopThread* owner = loop.owner_;
  return owner == this || (owner != nullptr && owner->state_ == State::kSleeping &&
                           time_ - cycle_start_time_ < kBorrowingDuration);
}

bool LoopThread::run_turn(BoundLoop& loop) {
  if (loop.get_due_time() > time_ || !loop.try_acquire()) {
    return false;
  }
  LinuxEventLoop& event_loop = loop.get_event_loop();
  if (event_loop.is_stop_requested()) {
    loop.release_loop();
    return false;
  }
  if (loop.is_turn_requested_ && loop.is_turn_requested_.exchange(false)) {
    loop.take_tasks(tasks_);
  }
  event_loop.run_turn(tasks_, loop.has_events_ && loop.has_events_.exchange(false));
  if (!tasks_.empty()) {
    loop.restore_tasks(tasks_);
  }
  const TimePoint ready_time = event_loop.get_ready_time();
  loop.ready_time_.store(ready_time, std::memory_order_relaxed);
  loop.finish_turn(next_pass_loops_);
  const TimePoint start_time = std::exchange(time_, LinuxEventLoop::read_clock());
  add_to_total(loop.busy_duration_, time_ - start_time);
  loop.release_loop();
  if (loop.is_turn_requested_ || ready_time <= time_) {
    next_pass_loops_.push_back(&loop);
  } else {
    loop.owner_.load()->wake_before(ready_time);
  }
  return true;
}

}  // namespace kobalt
