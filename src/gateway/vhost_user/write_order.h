#pragma once

#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include "base/byte_range.h"
#include "base/overlap_filter.h"
#include "io/event_loop.h"

namespace kobalt::vhost_user {

/// Orders the overlapping writes of one front end's queues. The next gateway repeats a write whose
/// completion is not published, which must not revert a later one. So that later one is *deferred*.
class WriteOrder {
 public:
  /// `is_recovering` returns whether a queue may still take a write that an earlier gateway has
  /// started. `progress_handler` runs when a queue may have new work.
  WriteOrder(absl::AnyInvocable<bool()> is_recovering, Task progress_handler)
      : is_recovering_(std::move(is_recovering)), progress_handler_(std::move(progress_handler)) {}

  /// Admits no new request until `is_recovering` has returned false.
  void begin_recovery() { has_recovered_ = false; }
  /// Returns whether a queue may take a request that has never started.
  [[nodiscard]] bool admit_request();

  /// Appends `request_index` to `ready_indexes` once the earlier writes that overlap `range` have
  /// been removed. Returns the write's id.
  std::uint64_t add_write(ByteRange range, std::deque<std::size_t>& ready_indexes,
                          std::size_t request_index);
  /// Requires a write that is not deferred.
  void remove_write(std::uint64_t write_id);

 private:
  struct Write {
    std::uint64_t write_id;
    ByteRange range;
    /// The number of earlier writes that overlap this one.
    std::ptrdiff_t predecessor_count;
    std::deque<std::size_t>* ready_indexes;
    std::size_t request_index;
  };

  absl::AnyInvocable<bool()> is_recovering_;
  Task progress_handler_;
  bool has_recovered_ = false;
  /// Sorted by id.
  std::vector<Write> writes_;
  OverlapFilter write_ranges_;
  std::uint64_t last_write_id_ = 0;
  std::size_t deferred_count_ = 0;
};

}  // namespace kobalt::vhost_user
