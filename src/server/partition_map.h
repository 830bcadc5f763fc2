#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/types.h"

namespace kobalt {

/// A map from partition ids to values. Every operation takes a short, bounded time, also when the
/// map grows, and neighbouring ids share cache lines. An epoch changes a range of ids.
template <typename Value>
class PartitionMap {
 public:
  /// Every id must be below `partition_count`.
  explicit PartitionMap(std::size_t partition_count) : pages_((partition_count / kPageSize) + 1) {}

  [[nodiscard]] bool empty() const { return size_ == 0; }

  /// The next change of the map invalidates the result.
  [[nodiscard]] const Value* find_value(PartitionId partition_id) const {
    const Page& page = pages_[partition_id / kPageSize];
    return page.contains(partition_id) ? &page.values[page.get_index(partition_id)] : nullptr;
  }

  /// Returns whether the id is new.
  bool put_value(PartitionId partition_id, const Value& value) {
    Page& page = pages_[partition_id / kPageSize];
    if (page.contains(partition_id)) {
      page.values[page.get_index(partition_id)] = value;
      return false;
    }
    page.values.insert(page.values.begin() + page.get_index(partition_id), value);
    page.mask |= get_bit(partition_id);
    ++size_;
    return true;
  }

  void erase_value(PartitionId partition_id) {
    Page& page = pages_[partition_id / kPageSize];
    if (!page.contains(partition_id)) {
      return;
    }
    page.values.erase(page.values.begin() + page.get_index(partition_id));
    page.mask &= ~get_bit(partition_id);
    --size_;
    if (page.mask == 0) {
      page.values.shrink_to_fit();
    }
  }

  /// Calls `visitor(partition_id, value)` for the ids from `first_id` to before `end_id`, in order.
  /// Both are multiples of 64.
  template <typename Visitor>
  void visit_range(std::size_t first_id, std::size_t end_id, Visitor visitor) const {
    for (std::size_t index = first_id / kPageSize;
         index < end_id / kPageSize && index < pages_.size(); ++index) {
      std::uint64_t mask = pages_[index].mask;
      for (const Value& value : pages_[index].values) {
        visitor(static_cast<PartitionId>((index * kPageSize) + std::countr_zero(mask)), value);
        mask &= mask - 1;
      }
    }
  }

 private:
  static constexpr std::size_t kPageSize = 64;

  static std::uint64_t get_bit(PartitionId partition_id) {
    return std::uint64_t{1} << (partition_id % kPageSize);
  }

  struct Page {
    std::uint64_t mask = 0;
    /// One per bit of `mask`, in the order of the bits.
    std::vector<Value> values;

    [[nodiscard]] bool contains(PartitionId partition_id) const {
      return (mask & get_bit(partition_id)) != 0;
    }
    [[nodiscard]] int get_index(PartitionId partition_id) const {
      return std::popcount(mask & (get_bit(partition_id) - 1));
    }
  };

  std::vector<Page> pages_;
  std::size_t size_ = 0;
};

}  // namespace kobalt
