#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/units.h"
#include "gateway/block/memory_pool.h"
#include "io/timer.h"

namespace kobalt {

/// The memory of one volume: a reserve that no other volume can take, and loans from a pool.
///
/// Stalled or rate-limited volumes may never return their loans. So an account without a loan gets
/// one charge of any size, even if the pool is exhausted.
class MemoryAccount {
 public:
  static constexpr std::size_t kReserveBytes = 2 * kMiB;
  static constexpr std::size_t kMaxBytes = 256 * kMiB;

  /// `pool` outlives the account.
  MemoryAccount(EventLoop& loop, MemoryPool& pool) : loop_(loop), pool_(pool) {}
  MemoryAccount(const MemoryAccount&) = delete;
  MemoryAccount& operator=(const MemoryAccount&) = delete;
  ~MemoryAccount() { pool_.return_bytes(borrowed_bytes_); }

  /// After a refusal, try again with a MemoryRetryTimer.
  [[nodiscard]] bool try_charge(std::size_t size_bytes);
  void release_bytes(std::size_t size_bytes);

  /// Returns whether anybody waits for memory that this account holds.
  [[nodiscard]] bool is_contended() const;

 private:
  EventLoop& loop_;
  MemoryPool& pool_;
  std::size_t used_bytes_ = 0;
  std::size_t borrowed_bytes_ = 0;
  TimePoint refusal_time_ = TimePoint::min();
};

/// Paces the attempts after a refused charge. Memory is returned on other threads too, so waiters
/// poll for it.
class MemoryRetryTimer {
 public:
  explicit MemoryRetryTimer(EventLoop& loop) : timer_(loop) {}

  void schedule_retry(Task retry) {
    if (!timer_.is_pending()) {
      timer_.start(delay_, std::move(retry));
      delay_ = std::min(2 * delay_, kMaxDelay);
    }
  }
  void record_success() { delay_ = kMinDelay; }

 private:
  static constexpr Duration kMinDelay = std::chrono::milliseconds(1);
  static constexpr Duration kMaxDelay = MemoryPool::kWaitTimeout / 8;

  Timer timer_;
  Duration delay_ = kMinDelay;
};

}  // namespace kobalt
