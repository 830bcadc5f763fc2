#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "storage/format/layout.h"

namespace kobalt::storage {

/// The allocation bitmap of the data area, with one bit per block.
///
/// A cursor sweeps the *active area* and fills only the longest free runs on its way, so that
/// consecutive allocations are mostly contiguous and the short runs have time to grow together.
/// The active area is twice the allocated space, which keeps a sparse file small and reuses blocks
/// that its file system has already allocated.
class SpaceAllocator {
 public:
  explicit SpaceAllocator(const Geometry& geometry);

  /// Extends the bitmap to the data area of `geometry`.
  void grow_bitmap(const Geometry& geometry);
  /// No block of the tail is allocated from now on. Those that are allocated stay so until freed.
  void exclude_tail();
  [[nodiscard]] bool is_tail_excluded() const { return tail_word_count_ > 0; }

  /// Allocates between 1 and `max_block_count` blocks. Requires a free block.
  BlockRun allocate_run(std::uint64_t max_block_count);
  /// Both accept blocks that are already in the requested state.
  void mark_allocated(BlockRun run);
  void mark_free(BlockRun run);

  [[nodiscard]] std::uint64_t get_allocated_blocks() const { return allocated_blocks_; }
  /// Both omit an excluded tail.
  [[nodiscard]] std::uint64_t get_capacity_blocks() const {
    return word_count_ * Geometry::kBlocksPerWord;
  }
  [[nodiscard]] std::uint64_t get_free_blocks() const {
    return get_capacity_blocks() - (allocated_blocks_ - allocated_tail_blocks_);
  }

  [[nodiscard]] bool is_allocated(BlockAddress address) const;
  /// Returns the first free run in `window`, which is empty if there is none. It omits an excluded
  /// tail.
  [[nodiscard]] BlockRun find_free_run(BlockRun window) const;
  [[nodiscard]] std::uint64_t count_free_blocks(BlockRun window) const;
  /// Calls `function(run)` for each free run in `window`, until it returns false.
  template <typename Function>
  void visit_free_runs(BlockRun window, Function function) const {
    for (BlockRun run = find_free_run(window); run.block_count > 0 && function(run);
         run = find_free_run(
             {run.get_end_address(), window.get_end_address() - run.get_end_address()})) {
    }
  }
  /// Returns the free run of `target.block_count` blocks that is nearest to `target`, and the lower
  /// of two equally near ones. Both runs lie in the extent at `extent_address`.
  [[nodiscard]] std::optional<BlockRun> find_nearest_run(BlockAddress extent_address,
                                                         BlockRun target) const;
  /// Starts to load the bits of an extent into the processor's cache.
  void prefetch_extent(BlockAddress address) const;
  /// Returns a free extent that follows the one returned before, if a search finds one. Its length
  /// is proportional to `block_count`, the size of the write that waits for it.
  std::optional<BlockRun> find_free_extent(std::uint64_t block_count = kExtentBlocks);

  /// Every word from this index on is zero.
  [[nodiscard]] std::uint64_t get_used_word_count() const { return used_word_count_; }
  [[nodiscard]] std::uint64_t get_word(std::uint64_t word_index) const {
    const Region& region = regions_[word_index / kWordsPerRegion];
    return region.words ? (*region.words)[word_index % kWordsPerRegion] : 0;
  }
  void set_word(std::uint64_t word_index, std::uint64_t word);

 private:
  static constexpr std::uint64_t kWordsPerRegion = 512;
  using RegionWords = std::array<std::uint64_t, kWordsPerRegion>;

  struct Region {
    /// Null until a block of the region is allocated.
    std::unique_ptr<RegionWords> words;
    std::uint64_t allocated_blocks = 0;
  };

  void count_allocated_tail_blocks();
  /// Clamps `address` to the blocks that can be allocated, or their end.
  [[nodiscard]] std::uint64_t get_bit(BlockAddress address) const;
  /// Returns the first bit from `bit` on that is set in the words xor `flip_mask`, or else
  /// `end_bit`.
  [[nodiscard]] std::uint64_t find_bit(std::uint64_t bit, std::uint64_t end_bit,
                                       std::uint64_t flip_mask) const;
  [[nodiscard]] std::uint64_t count_active_words() const;
  /// Returns the block that continues the last run, or else the start of a long run after it.
  [[nodiscard]] std::uint64_t find_free_bit(std::uint64_t active_words) const;
  /// Returns the start of the longest free run in the first few words that have at most
  /// `max_allocated` allocated blocks.
  [[nodiscard]] std::optional<std::uint64_t> find_long_run(std::uint64_t first_word,
                                                           std::uint64_t end_word,
                                                           std::uint64_t max_allocated) const;

  BlockAddress first_address_;
  /// The words before an excluded tail.
  std::uint64_t word_count_ = 0;
  std::uint64_t tail_word_count_ = 0;
  std::vector<Region> regions_;
  std::uint64_t allocated_blocks_ = 0;
  std::uint64_t allocated_tail_blocks_ = 0;
  std::uint64_t used_word_count_ = 0;
  std::uint64_t cursor_bit_ = 0;
  std::uint64_t extent_cursor_bit_ = 0;
};

}  // namespace kobalt::storage
