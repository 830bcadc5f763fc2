#pragma once

#include <array>
#include <atomic>
#include <span>

#include "storage/disk_store.h"

namespace kobalt {

/// Describes the requests that follow one request to a store on another thread, so that this thread
/// can prefetch their memory together. One thread adds requests, and another takes them.
class RequestGroup {  // NOLINT(*-member-init): `count_` limits the access to the arrays.
 public:
  static constexpr std::size_t kMaxCount = 12;

  /// Returns false if the group is full or taken. It may return true for a request that a
  /// concurrent take_accesses omits.
  bool add_request(const BlockAccess& access, const void* operation) {
    const std::size_t count = count_.load(std::memory_order_relaxed);
    if (count == kMaxCount || is_taken_.load(std::memory_order_relaxed)) {
      return false;
    }
    accesses_[count] = access;
    operations_[count] = operation;
    count_.store(count + 1, std::memory_order_release);
    return true;
  }

  std::span<const BlockAccess> take_accesses() {
    is_taken_.store(true, std::memory_order_relaxed);
    return {accesses_.data(), count_.load(std::memory_order_acquire)};
  }

  /// The addresses are only for prefetching, because the operations may have ended.
  [[nodiscard]] std::span<const void* const> get_operations() const {
    return {operations_.data(), count_.load(std::memory_order_acquire)};
  }

 private:
  std::atomic<std::size_t> count_ = 0;
  std::atomic<bool> is_taken_ = false;
  std::array<const void*, kMaxCount> operations_;
  std::array<BlockAccess, kMaxCount> accesses_;
};

}  // namespace kobalt
