#include "gateway/vhost_user/write_order.h"

#include <algorithm>

namespace kobalt::vhost_user {
namespace {

/// Deferred writes are not charged to the volume's memory.
constexpr std::size_t kMaxDeferredCount = 1024;

}  // namespace

bool WriteOrder::admit_request() {
  if (!has_recovered_ && !is_recovering_()) {
    has_recovered_ = true;
    progress_handler_();
  }
  return has_recovered_ && deferred_count_ < kMaxDeferredCount;
}

std::uint64_t WriteOrder::add_write(ByteRange range, std::deque<std::size_t>& ready_indexes,
                                    std::size_t request_index) {
  const std::ptrdiff_t predecessor_count =
      write_ranges_.may_overlap(range)
          ? std::ranges::count_if(
                writes_, [&](const Write& write) { return has_overlap(write.range, range); })
          : 0;
  write_ranges_.add_range(range);
  writes_.push_back({++last_write_id_, range, predecessor_count, &ready_indexes, request_index});
  if (predecessor_count == 0) {
    ready_indexes.push_back(request_index);
  } else {
    ++deferred_count_;
  }
  return last_write_id_;
}

void WriteOrder::remove_write(std::uint64_t write_id) {
  auto write = std::ranges::lower_bound(writes_, write_id, {}, &Write::write_id);
  const ByteRange range = write->range;
  write_ranges_.remove_range(range);
  for (write = writes_.erase(write); deferred_count_ > 0 && write != writes_.end(); ++write) {
    if (has_overlap(write->range, range) && --write->predecessor_count == 0) {
      --deferred_count_;
      write->ready_indexes->push_back(write->request_index);
      progress_handler_();
    }
  }
}

}  // namespace kobalt::vhost_user
