#include "base/overlap_filter.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace kobalt {
namespace {

/// Returns the indexes of the first and the last block. An empty range has the block of its offset,
/// because has_overlap is true if it lies inside another range.
std::pair<std::uint64_t, std::uint64_t> get_block_indexes(ByteRange range) {
  const std::uint64_t first_index = range.offset_bytes / kBlockBytes;
  const std::uint64_t last_offset_bytes =
      range.offset_bytes % kBlockBytes + std::max<std::uint64_t>(range.size_bytes, 1) - 1;
  return {first_index, first_index + last_offset_bytes / kBlockBytes};
}

}  // namespace

void OverlapFilter::add_range(ByteRange range) {
  if (range.size_bytes > kMaxIndexedBytes) {
    ++unindexed_count_;
    return;
  }
  for (auto [index, last_index] = get_block_indexes(range); index <= last_index; ++index) {
    ++range_counts_[index];
  }
}

void OverlapFilter::remove_range(ByteRange range) {
  if (range.size_bytes > kMaxIndexedBytes) {
    KOBALT_CHECK(unindexed_count_ > 0);
    --unindexed_count_;
    return;
  }
  for (auto [index, last_index] = get_block_indexes(range); index <= last_index; ++index) {
    const auto entry = range_counts_.find(index);
    KOBALT_CHECK(entry != range_counts_.end());
    if (--entry->second == 0) {
      range_counts_.erase(entry);
    }
  }
}

bool OverlapFilter::may_overlap(ByteRange range) const {
  if (unindexed_count_ > 0 || range.size_bytes > kMaxIndexedBytes) {
    return true;
  }
  for (auto [index, last_index] = get_block_indexes(range); index <= last_index; ++index) {
    if (range_counts_.contains(index)) {
      return true;
    }
  }
  return false;
}

}  // namespace kobalt
