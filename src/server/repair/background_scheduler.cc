#include "server/repair/background_scheduler.h"

#include <algorithm>

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// The unused time that may be spent in one burst. A busy event loop takes this long per iteration.
constexpr Duration kMaxBurst = 2ms;
/// Bounds the time that one iteration of the event loop spends on background work.
constexpr std::size_t kMaxBlocksPerIteration = 64;
constexpr Duration kMinStall = 500us;
constexpr std::uint64_t kPeerCostFactor = 2;

std::uint64_t get_cost_per_block(Urgency urgency) { return urgency == Urgency::kUrgent ? 1 : 3; }

}  // namespace

void BackgroundScheduler::record_guest_operation(TimePoint arrival_time, std::size_t size_bytes) {
  const auto [stall_start_time, stall_end_time] = last_stall_;
  if (arrival_time > stall_start_time && arrival_time <= stall_end_time + kMinStall) {
    // On average, the request reached its socket in the middle of the stall.
    arrival_time =
        std::min(arrival_time, stall_start_time + (stall_end_time - stall_start_time) / 2);
  }
  const TimePoint now = loop_.get_time();
  controller_.record_guest_operation(now, now - arrival_time, size_bytes);
}

void BackgroundScheduler::submit_work(Urgency urgency, std::size_t block_count, Task task) {
  enqueue_work(urgency, 1, {block_count, std::move(task)});
}

void BackgroundScheduler::submit_peer_work(Urgency urgency, std::size_t block_count, Task task) {
  enqueue_work(urgency, kPeerCostFactor, {block_count, std::move(task)});
}

void BackgroundScheduler::enqueue_work(Urgency urgency, std::uint64_t cost_factor, Work work) {
  if (urgency == Urgency::kGuest) {
    loop_.defer_task(lifetime_.guard(std::move(work.task)));
    return;
  }
  const std::uint64_t cost_per_block = cost_factor * get_cost_per_block(urgency);
  const std::uint64_t finish_time = virtual_time_ + (cost_per_block * work.block_count);
  queue_.emplace(finish_time, std::move(work));
  schedule_work();
}

void BackgroundScheduler::schedule_work() {
  if (!timer_.is_pending() && !queue_.empty()) {
    const TimePoint now = loop_.get_time();
    timer_due_time_ = std::max(next_admission_, now);
    timer_.start(timer_due_time_ - now, [this] { run_due_work(); });
  }
}

void BackgroundScheduler::run_due_work() {
  const TimePoint now = loop_.get_time();
  if (now - timer_due_time_ > kMinStall) {
    last_stall_ = {timer_due_time_, now};
  }
  for (std::size_t block_count = 0;
       !queue_.empty() && next_admission_ <= now && block_count < kMaxBlocksPerIteration;) {
    virtual_time_ = queue_.begin()->first;
    Work work = std::move(queue_.begin()->second);
    queue_.erase(queue_.begin());
    block_count += work.block_count;
    const std::size_t size_bytes = work.block_count * kBlockBytes;
    if (is_enabled_) {
      const std::chrono::duration<double> cost(static_cast<double>(size_bytes) /
                                               controller_.get_bytes_per_second());
      next_admission_ =
          std::max(next_admission_, now - kMaxBurst) + std::chrono::duration_cast<Duration>(cost);
    }
    controller_.record_work(now, size_bytes);
    work.task();
  }
  schedule_work();
}

}  // namespace kobalt
