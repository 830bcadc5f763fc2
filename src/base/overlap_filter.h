#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>

#include "base/byte_range.h"

namespace kobalt {

/// A multiset of byte ranges that rules out most overlaps in constant time, so that a deep queue of
/// small writes is not searched for each new one.
class OverlapFilter {
 public:
  /// A larger range counts as overlapping every other.
  static constexpr std::uint64_t kMaxIndexedBytes = 16 * kBlockBytes;

  void add_range(ByteRange range);
  /// Requires that `range` was added.
  void remove_range(ByteRange range);
  /// Returns false only if has_overlap is false for `range` and each range of the set.
  [[nodiscard]] bool may_overlap(ByteRange range) const;

 private:
  /// The number of indexed ranges that touch a block, by block index.
  absl::flat_hash_map<std::uint64_t, std::size_t> range_counts_;
  std::size_t unindexed_count_ = 0;
};

}  // namespace kobalt
