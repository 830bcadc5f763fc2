#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "base/byte_range.h"
#include "base/overlap_filter.h"
#include "io/event_loop.h"

namespace kobalt {

/// The ordering rule of every protocol: a write that is repeated after a restart, or may be,
/// precedes each later write that overlaps it. It would otherwise revert that write. So the later
/// one is *deferred* until the client has the earlier one's reply.
///
/// After a restart, a protocol adds the repeated writes before any new one.
class WriteOrder {
 public:
  using WriteId = std::uint64_t;

  /// Runs `start_handler`, possibly inside this call, once the earlier writes that overlap `range`
  /// have been removed. The handler may be empty, and must not call this object.
  WriteId add_write(ByteRange range, Task start_handler = nullptr);
  /// Returns whether it has run a start handler.
  bool remove_write(WriteId write_id);

  /// Whether add_write would defer a write of `range`.
  [[nodiscard]] bool must_defer(ByteRange range) const { return count_overlaps(range) > 0; }
  [[nodiscard]] std::size_t get_deferred_count() const { return start_handlers_.size(); }

 private:
  struct Write {
    WriteId write_id;
    ByteRange range;
    /// The number of earlier writes that overlap this one.
    std::ptrdiff_t predecessor_count;
  };

  [[nodiscard]] std::ptrdiff_t count_overlaps(ByteRange range) const;

  /// Sorted by id.
  std::vector<Write> writes_;
  OverlapFilter write_ranges_;
  WriteId last_write_id_ = 0;
  /// Those of the deferred writes.
  absl::flat_hash_map<WriteId, Task> start_handlers_;
};

}  // namespace kobalt
