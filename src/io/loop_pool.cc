#include "io/loop_pool.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <limits>
#include <utility>

#include "base/buffer.h"

namespace kobalt {
namespace {

/// While loops are ready, the descriptors of the others are checked at this interval.
constexpr Duration kCollectionInterval = std::chrono::microseconds(200);
/// In an event, in place of a loop index.
constexpr std::uint64_t kTimerTag = std::numeric_limits<std::uint64_t>::max();

void move_tasks(std::vector<Task>& source, std::vector<Task>& destination) {
  if (destination.empty()) {
    destination.swap(source);
    return;
  }
  std::ranges::move(source, std::back_inserter(destination));
  source.clear();
}

}  // namespace

void PooledLoop::run_exclusively(absl::FunctionRef<void()> function) {
  pool_.run_exclusively(*this, function);
}

Result<std::unique_ptr<LoopPool>> LoopPool::create(std::size_t max_thread_count) {
  return create_epoll().map([&](FileDescriptor epoll) {
    return std::unique_ptr<LoopPool>(new LoopPool(std::move(epoll), max_thread_count));
  });
}

LoopPool::~LoopPool() {
  // The destructor of a returned task may send one.
  main_inbox_.clear();
  for (const auto& remote : remote_loops_) {
    remote->returned_tasks_.clear();
  }
}

Result<PooledLoop*> LoopPool::add_loop() {
  return LinuxEventLoop::create().and_then([this](std::unique_ptr<LinuxEventLoop> loop) {
    const Lock lock(mutex_);
    return watch_loop(*loop, remote_loops_.size() + 1).map([&] {
      auto remote = std::make_unique<PooledLoop>(*this, schedule_.add_loop(), std::move(loop));
      return remote_loops_.emplace_back(std::move(remote)).get();
    });
  });
}

Result<void> LoopPool::run(LinuxEventLoop& main_loop) {
  KOBALT_CHECK(std::exchange(main_loop_, &main_loop) == nullptr);
  return watch_descriptor(timer_.get_number(), {EPOLLIN | EPOLLET, {.u64 = kTimerTag}})
      .and_then([&] { return watch_loop(main_loop, LoopSchedule::kMainLoopIndex); })
      .map([this] {
        run_thread(0);
        helper_threads_.clear();
      });
}

Result<void> LoopPool::watch_loop(LinuxEventLoop& loop, std::size_t loop_index) const {
  return watch_descriptor(loop.get_poller().get_descriptor(), {EPOLLIN, {.u64 = loop_index}});
}

Result<void> LoopPool::watch_descriptor(int descriptor, epoll_event event) const {
  if (::epoll_ctl(epoll_.get_number(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
    return make_system_error(ErrorCode::kUnavailable, "cannot watch a descriptor");
  }
  return {};
}

void LoopPool::run_exclusively(PooledLoop& remote, absl::FunctionRef<void()> function) {
  Lock lock(mutex_);
  if (schedule_.is_suspended(remote.index_)) {
    // Only the main loop suspends others, so this call is nested.
    lock.unlock();
    function();
    return;
  }
  schedule_.set_suspended(remote.index_, true);
  suspension_condition_.wait(lock, [&] { return !schedule_.is_running(remote.index_); });
  std::vector<Task> tasks = std::exchange(remote.inbox_, {});
  lock.unlock();

  move_tasks(remote.sent_tasks_, tasks);
  remote.loop_->run_tasks(tasks);
  function();

  lock.lock();
  schedule_.set_suspended(remote.index_, false);
  finish_remote_turn(remote, remote.loop_->get_ready_time(), LinuxEventLoop::read_clock());
}

void LoopPool::ThreadState::trim_memory_if_due(Lock& lock, TimePoint now) {
  if (now >= next_trim_time) {
    next_trim_time = now + Buffer::kTrimInterval;
    lock.unlock();
    Buffer::trim_pool();
    lock.lock();
  }
}

void LoopPool::run_thread(LoopSchedule::ThreadIndex thread_index) {
  ThreadState thread{.index = thread_index, .busy_start_time = LinuxEventLoop::read_clock()};
  Lock lock(mutex_);
  while (!is_stopping_) {
    const TimePoint now = LinuxEventLoop::read_clock();
    thread.trim_memory_if_due(lock, now);
    if (now >= next_collection_time_ && schedule_.find_ready_time() <= now) {
      collect_events(lock, false);
    } else if (const std::optional<LoopSchedule::Turn> turn =
                   schedule_.start_turn(thread_index, now)) {
      run_turn(lock, thread, *turn, now);
    } else {
      wait_for_work(lock, thread, now);
    }
  }
}

void LoopPool::run_turn(Lock& lock, ThreadState& thread, LoopSchedule::Turn turn, TimePoint now) {
  PooledLoop* remote = turn.loop_index == LoopSchedule::kMainLoopIndex
                           ? nullptr
                           : remote_loops_[turn.loop_index - 1].get();
  LinuxEventLoop& loop = remote != nullptr ? *remote->loop_ : *main_loop_;
  thread.tasks.swap(remote != nullptr ? remote->inbox_ : main_inbox_);
  const bool should_notify = add_thread_if_saturated(thread, now);
  lock.unlock();

  if (should_notify) {
    wakeup_condition_.notify_one();
  }
  loop.run_turn(thread.tasks, turn.has_events);
  const TimePoint ready_time = loop.get_ready_time();
  const TimePoint end_time = LinuxEventLoop::read_clock();

  lock.lock();
  remote != nullptr ? finish_remote_turn(*remote, ready_time, end_time)
                    : finish_main_turn(ready_time, end_time);
}

void LoopPool::finish_main_turn(TimePoint ready_time, TimePoint now) {
  for (const auto& remote : remote_loops_) {
    if (!remote->sent_tasks_.empty()) {
      move_tasks(remote->sent_tasks_, remote->inbox_);
      schedule_.record_tasks(remote->index_, now);
    }
  }
  schedule_.finish_turn(LoopSchedule::kMainLoopIndex,
                        main_inbox_.empty() ? std::max(ready_time, now) : now);
  if (main_loop_->is_stop_requested()) {
    is_stopping_ = true;
    wakeup_condition_.notify_all();
  }
}

void LoopPool::finish_remote_turn(PooledLoop& remote, TimePoint ready_time, TimePoint now) {
  if (!remote.returned_tasks_.empty()) {
    move_tasks(remote.returned_tasks_, main_inbox_);
    schedule_.record_tasks(LoopSchedule::kMainLoopIndex, now);
  }
  schedule_.finish_turn(remote.index_, remote.inbox_.empty() ? std::max(ready_time, now) : now);
  if (schedule_.is_suspended(remote.index_)) {
    suspension_condition_.notify_one();
  }
}

bool LoopPool::add_thread_if_saturated(ThreadState& thread, TimePoint now) {
  if (awake_count_ >= max_thread_count_ || now - thread.busy_start_time < kSaturationTime ||
      is_polling_ || is_stopping_ || schedule_.find_ready_time() > now) {
    return false;
  }
  thread.busy_start_time = now;
  if (awake_count_++ <= helper_threads_.size()) {
    ++pending_wakeup_count_;
    return true;
  }
  helper_threads_.emplace_back([this, index = helper_threads_.size() + 1] {
    ::pthread_setname_np(::pthread_self(), "kobalt-loop");
    run_thread(static_cast<LoopSchedule::ThreadIndex>(index));
  });
  return false;
}

void LoopPool::collect_events(Lock& lock, bool is_blocking) {
  // No other busy thread needs to collect meanwhile, unless this one is preempted.
  next_collection_time_ = LinuxEventLoop::read_clock() + kCollectionInterval;
  lock.unlock();
  std::array<epoll_event, 64> storage;  // NOLINT(*-member-init): few of them are used.
  const std::span<epoll_event> events = wait_for_epoll(epoll_, storage, is_blocking);
  const TimePoint now = LinuxEventLoop::read_clock();
  lock.lock();
  next_collection_time_ = now + kCollectionInterval;
  for (const epoll_event& event : events) {
    if (event.data.u64 == kTimerTag) {
      expiration_time_ = TimePoint::max();
    } else {
      schedule_.record_events(event.data.u64, now);
    }
  }
}

void LoopPool::wait_for_work(Lock& lock, ThreadState& thread, TimePoint now) {
  // The last thread skips this call after a pause, because its wait returns the same events.
  const bool may_be_saturated = awake_count_ > 1 || now >= next_collection_time_;
  if (may_be_saturated && poll_for_work(lock, now)) {
    return;
  }
  if (!is_polling_ && thread.polling_policy.should_poll(now)) {
    is_polling_ = true;
    thread.polling_policy.record_poll(poll_for_work(lock, now + PollingPolicy::kPollDuration));
    is_polling_ = false;
    now = LinuxEventLoop::read_clock();
  }
  if (const TimePoint ready_time = schedule_.find_ready_time(); ready_time > now && !is_stopping_) {
    if (awake_count_ > 1) {
      sleep_until_needed(lock, thread);
    } else {
      if (const TimePoint time = std::min(ready_time, thread.next_trim_time);
          time < expiration_time_) {
        expiration_time_ = time;
        set_expiration_time(timer_.get_number(), time);
      }
      collect_events(lock, true);
    }
  }
  thread.busy_start_time = LinuxEventLoop::read_clock();
}

bool LoopPool::poll_for_work(Lock& lock, TimePoint deadline) {
  while (true) {
    collect_events(lock, false);
    const TimePoint now = LinuxEventLoop::read_clock();
    if (const bool has_work = schedule_.find_ready_time() <= now; has_work || now >= deadline) {
      return has_work;
    }
  }
}

void LoopPool::sleep_until_needed(Lock& lock, ThreadState& thread) {
  --awake_count_;
  lock.unlock();
  Buffer::flush_thread_cache();
  lock.lock();
  const auto is_needed = [this] { return pending_wakeup_count_ > 0 || is_stopping_; };
  while (!wakeup_condition_.wait_for(lock, Buffer::kTrimInterval, is_needed)) {
    thread.trim_memory_if_due(lock, LinuxEventLoop::read_clock());
  }
  pending_wakeup_count_ -= is_stopping_ ? 0 : 1;
}

}  // namespace kobalt
