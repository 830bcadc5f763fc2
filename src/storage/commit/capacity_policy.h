#pragma once

#include <algorithm>

#include "storage/commit/store_state.h"
#include "storage/space/space_reclaimer.h"

namespace kobalt::storage {

/// Why space is needed, which decides how much of the reserve may be used.
enum class SpacePurpose : std::uint8_t {
  kDiscard,
  kData,
  kPartialDiscard,
  kCatchUp,
  kRepair,
  kSeal,
  /// For index entries without data, in slots that have no page. They leave pages to the seals.
  kDiscardEntry,
  kCatchUpEntry,
  kIndexPage,
  kPageSplit,
  kArchive
};

/// Divides the data area, the log and the memory of a store, and reports what is left of each.
///
/// A checkpoint must always fit. It may take a fifth of the log, and mutations stop while little
/// more than a quarter is free. In format version 1 that limits the chunk table. In version 2 the
/// rest of a checkpoint *spills* into the data area, where two copies of it count as used.
class CapacityPolicy {
 public:
  /// A device that `is_memory` needs neither cached data nor address hints.
  CapacityPolicy(const StoreState& state, const SpaceReclaimer& reclaimer,
                 const StoreOptions& options, bool is_memory);

  /// Divides StoreOptions::index_cache_bytes. So that writes do not wait until a large overlay has
  /// shrunk, it is full only at its previous limit, which each lower_overlay_limit reduces.
  void set_cache_size(std::uint64_t cache_bytes);
  void lower_overlay_limit() {
    full_excess_entries_ = std::clamp<std::uint64_t>(
        state_.chunks.get_excess_entries().total + max_excess_entries_ / 8, max_excess_entries_,
        full_excess_entries_);
  }

  [[nodiscard]] DiskUsage get_usage() const;
  /// Returns whether the used space may increase by `block_count`.
  [[nodiscard]] bool can_add_blocks(std::uint64_t block_count, SpacePurpose purpose) const;
  /// Returns whether the chunk table may increase by one chunk or layer, or by its pages.
  [[nodiscard]] bool can_extend_table(SpacePurpose purpose) const;
  /// Returns the free blocks that the next checkpoint does not need.
  [[nodiscard]] std::uint64_t get_available_blocks() const;
  /// Returns whether the disk has room to count `block_count` overwrites as new data for a while.
  [[nodiscard]] bool can_leave_unresolved(std::uint64_t block_count) const {
    return !state_.is_version_1() &&
           get_used_blocks() + block_count <= get_percent_of_data_blocks(91);
  }
  /// Returns whether so little space is free that random overwrites leave no long free runs.
  [[nodiscard]] bool is_free_space_fragmented() const {
    return get_used_blocks() >= get_percent_of_data_blocks(70);
  }

  [[nodiscard]] bool is_checkpoint_due() const;
  [[nodiscard]] std::uint64_t estimate_checkpoint_bytes() const;
  /// Returns the blocks that one checkpoint spills, and how many of those are not written yet.
  [[nodiscard]] std::uint64_t count_spilled_blocks() const;
  [[nodiscard]] std::uint64_t count_blocks_to_spill() const;
  /// Returns whether a new checkpoint would free much of the space that the last one occupies.
  [[nodiscard]] bool is_checkpoint_oversized() const;
  /// While true, only a checkpoint may use the log.
  [[nodiscard]] bool is_log_low() const;
  /// Returns the most log bytes that one atomic mutation may have.
  [[nodiscard]] std::uint64_t get_max_mutation_bytes() const;
  [[nodiscard]] bool is_commit_full(std::uint64_t log_bytes, std::uint64_t data_bytes) const {
    return log_bytes >= max_commit_log_bytes_ || data_bytes >= max_commit_data_bytes_;
  }

  /// Index pages are written from the first threshold on, and mutations wait from the second.
  [[nodiscard]] bool is_overlay_large(std::uint64_t flushing_count = 0) const {
    return state_.chunks.get_excess_entries().total >
           max_excess_entries_ - max_excess_entries_ / 8 + flushing_count;
  }
  [[nodiscard]] bool is_overlay_full() const {
    return state_.chunks.get_excess_entries().total > full_excess_entries_;
  }
  /// Returns whether a checkpoint could not hold further entries. The overlay gets so far only if
  /// there is no room for index pages.
  [[nodiscard]] bool is_overlay_exhausted() const;
  /// Returns whether middle layers should move to layer pages. Before that, a migration must have
  /// counted their blocks.
  [[nodiscard]] bool has_too_many_middle_layers() const {
    return state_.status.is_migrated &&
           state_.chunks.get_middle_layers().total > max_middle_layers_;
  }
  /// Pages and address hints get the part of the cache that the overlay, the middle layers and the
  /// data blocks leave.
  [[nodiscard]] std::uint64_t get_page_cache_bytes() const;
  [[nodiscard]] std::uint64_t get_max_cached_blocks() const { return max_cached_blocks_; }
  [[nodiscard]] std::uint64_t get_max_hint_bytes() const { return max_hint_bytes_; }

 private:
  [[nodiscard]] std::uint64_t get_used_blocks() const;
  [[nodiscard]] std::uint64_t get_percent_of_data_blocks(std::uint64_t percent) const {
    return state_.allocator.get_capacity_blocks() * percent / 100;
  }

  const StoreState& state_;
  const SpaceReclaimer& reclaimer_;
  std::uint64_t log_bytes_;
  std::uint64_t checkpoint_interval_bytes_;
  std::uint64_t max_commit_log_bytes_;
  std::uint64_t max_commit_data_bytes_;
  std::uint64_t max_table_bytes_;
  bool is_memory_;
  std::uint64_t max_excess_entries_ = 0;
  /// Exceeds `max_excess_entries_` only after that was reduced.
  std::uint64_t full_excess_entries_ = 0;
  std::uint64_t cache_bytes_ = 0;
  std::uint64_t max_cached_blocks_ = 0;
  std::uint64_t max_hint_bytes_ = 0;
  std::uint64_t max_middle_layers_ = 0;
};

}  // namespace kobalt::storage
