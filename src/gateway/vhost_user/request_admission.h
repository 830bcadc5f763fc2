#pragma once

#include <cstddef>
#include <utility>

#include "gateway/block/write_order.h"

namespace kobalt::vhost_user {

/// Decides when the queues of one front end take new requests. The next gateway repeats each write
/// whose completion is not published, so all writes are in one WriteOrder, the repeated ones first.
class RequestAdmission {
 public:
  /// `is_recovering` returns whether a queue may still take a write that an earlier gateway has
  /// started. `progress_handler` runs when a queue may have new work.
  RequestAdmission(absl::AnyInvocable<bool()> is_recovering, Task progress_handler)
      : is_recovering_(std::move(is_recovering)), progress_handler_(std::move(progress_handler)) {}

  /// Admits no new request until `is_recovering` has returned false.
  void begin_recovery() { has_recovered_ = false; }
  /// Returns whether a queue may take a request that has never started.
  [[nodiscard]] bool admit_request() {
    if (!has_recovered_ && !is_recovering_()) {
      has_recovered_ = true;
      progress_handler_();
    }
    return has_recovered_ && write_order_.get_deferred_count() < kMaxDeferredCount;
  }

  WriteOrder::WriteId add_write(ByteRange range, Task start_handler) {
    return write_order_.add_write(range, std::move(start_handler));
  }
  void remove_write(WriteOrder::WriteId write_id) {
    if (write_order_.remove_write(write_id)) {
      progress_handler_();
    }
  }

 private:
  /// Deferred writes are not charged to the volume's memory.
  static constexpr std::size_t kMaxDeferredCount = 1024;

  absl::AnyInvocable<bool()> is_recovering_;
  Task progress_handler_;
  bool has_recovered_ = false;
  WriteOrder write_order_;
};

}  // namespace kobalt::vhost_user
