#include "gateway/block/memory_pool.h"

namespace kobalt {

bool MemoryPool::try_borrow(const void* borrower, std::size_t size_bytes, bool is_guaranteed,
                            TimePoint now) {
  const std::scoped_lock lock(mutex_);
  expire_waiters(now);
  std::size_t required_bytes = size_bytes;
  auto waiter = waiters_.begin();
  for (; waiter != waiters_.end() && waiter->borrower != borrower; ++waiter) {
    required_bytes += waiter->size_bytes;
  }
  if (waiter != waiters_.end()) {
    waiter = waiters_.erase(waiter);
  }
  if (!is_guaranteed && lent_bytes_ + required_bytes > capacity_bytes_) {
    waiters_.insert(waiter, {borrower, size_bytes, now});
    return false;
  }
  lent_bytes_ += size_bytes;
  return true;
}

void MemoryPool::return_bytes(std::size_t size_bytes) {
  const std::scoped_lock lock(mutex_);
  lent_bytes_ -= size_bytes;
}

bool MemoryPool::has_waiters(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  expire_waiters(now);
  return !waiters_.empty();
}

void MemoryPool::expire_waiters(TimePoint now) {
  std::erase_if(waiters_,
                [now](const Waiter& waiter) { return now > waiter.attempt_time + kWaitTimeout; });
}

}  // namespace kobalt
