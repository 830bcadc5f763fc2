#pragma once

#include <cstddef>
#include <mutex>
#include <vector>

#include "base/types.h"

namespace kobalt {

/// Memory that the volumes of all threads borrow. Thread-safe.
///
/// Borrowers that were refused are served in the order of their first attempts, so one that returns
/// memory cannot take it again at once. They keep their position by repeating the attempt.
class MemoryPool {
 public:
  /// A borrower that makes no attempt for this long has stopped waiting.
  static constexpr Duration kWaitTimeout = std::chrono::milliseconds(500);

  explicit MemoryPool(std::size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  /// A loan that `is_guaranteed` is never refused, and may exceed the capacity.
  [[nodiscard]] bool try_borrow(const void* borrower, std::size_t size_bytes, bool is_guaranteed,
                                TimePoint now);
  void return_bytes(std::size_t size_bytes);
  [[nodiscard]] bool has_waiters(TimePoint now);

 private:
  struct Waiter {
    const void* borrower;
    std::size_t size_bytes;
    TimePoint attempt_time;
  };

  void expire_waiters(TimePoint now);

  const std::size_t capacity_bytes_;
  std::mutex mutex_;
  std::size_t lent_bytes_ = 0;
  std::vector<Waiter> waiters_;
};

}  // namespace kobalt
