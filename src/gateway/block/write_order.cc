#include "gateway/block/write_order.h"

#include <algorithm>
#include <utility>

namespace kobalt {

std::ptrdiff_t WriteOrder::count_overlaps(ByteRange range) const {
  if (writes_.empty() || !write_ranges_.may_overlap(range)) {
    return 0;
  }
  return std::ranges::count_if(writes_,
                               [&](const Write& write) { return has_overlap(write.range, range); });
}

WriteOrder::WriteId WriteOrder::add_write(ByteRange range, Task start_handler) {
  const std::ptrdiff_t predecessor_count = count_overlaps(range);
  write_ranges_.add_range(range);
  writes_.push_back({++last_write_id_, range, predecessor_count});
  if (predecessor_count > 0) {
    start_handlers_.emplace(last_write_id_, std::move(start_handler));
  } else if (start_handler) {
    start_handler();
  }
  return last_write_id_;
}

bool WriteOrder::remove_write(WriteId write_id) {
  auto write = std::ranges::lower_bound(writes_, write_id, {}, &Write::write_id);
  const ByteRange range = write->range;
  write_ranges_.remove_range(range);
  if (write->predecessor_count > 0) {
    start_handlers_.erase(write_id);
  }
  bool has_started = false;
  for (write = writes_.erase(write); !start_handlers_.empty() && write != writes_.end(); ++write) {
    if (has_overlap(write->range, range) && --write->predecessor_count == 0) {
      if (auto handler = start_handlers_.extract(write->write_id); handler.mapped()) {
        handler.mapped()();
        has_started = true;
      }
    }
  }
  return has_started;
}

}  // namespace kobalt
