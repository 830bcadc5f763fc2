#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/types.h"

/// The internals of DiskStore. docs/reference/disk-format.md describes the format.
namespace kobalt::storage {

/// The index of a 4 KiB block on the device. 0 means no block, because a superblock is there.
using BlockAddress = std::uint64_t;
/// Counts the log blocks written since the disk was formatted. It does not wrap.
using LogOffset = std::uint64_t;
/// Counts all commits from 1. A LogPosition counts only those that hold a caller's mutation.
using CommitId = std::uint64_t;

struct BlockRun {
  BlockAddress address = 0;
  std::uint64_t block_count = 0;

  [[nodiscard]] BlockAddress get_end_address() const { return address + block_count; }
  [[nodiscard]] bool contains(BlockAddress block) const { return block - address < block_count; }
};

/// An *extent* is a run with room for 1 MiB, and for the new copies of some of those blocks.
inline constexpr std::uint64_t kExtentBlocks = 272;
inline constexpr std::uint64_t kExtentAlignmentBlocks = 16;

/// Appends one block to `runs`, extending the last run if the block follows it.
inline void append_block(std::vector<BlockRun>& runs, BlockAddress address) {
  if (!runs.empty() && runs.back().get_end_address() == address) {
    ++runs.back().block_count;
  } else {
    runs.push_back({address, 1});
  }
}

/// A disk is a header with the two superblocks, a circular log, and the data area, in that order.
struct Geometry {
  static constexpr std::uint64_t kHeaderBlocks = 32;
  static constexpr std::uint64_t kMinLogBlocks = 256;
  static constexpr std::uint64_t kMinDiskBytes = std::uint64_t{8} << 20;
  /// The data area is a whole number of allocation bitmap words.
  static constexpr std::uint64_t kBlocksPerWord = 64;
  /// Format version 2 leaves the *tail* of the data area unused, because other software searches
  /// the last MiB of a device for signatures. The header and the log cover the first MiB.
  static constexpr std::uint64_t kTailBlocks = 256;

  std::uint64_t log_block_count = 0;
  std::uint64_t data_block_count = 0;

  /// Requires `disk_bytes` >= kMinDiskBytes.
  static Geometry compute_for_disk(std::uint64_t disk_bytes, std::uint64_t max_log_bytes) {
    const std::uint64_t log_bytes =
        std::min({disk_bytes / 16, (std::uint64_t{128} << 20) + disk_bytes / 512, max_log_bytes});
    const std::uint64_t log_blocks = std::max(log_bytes / kBlockBytes, kMinLogBlocks);
    return {log_blocks, count_data_blocks(disk_bytes, log_blocks)};
  }
  static std::uint64_t count_data_blocks(std::uint64_t disk_bytes, std::uint64_t log_blocks) {
    const std::uint64_t disk_blocks = disk_bytes / kBlockBytes;
    const std::uint64_t data_blocks =
        disk_blocks - std::min(disk_blocks, kHeaderBlocks + log_blocks);
    return data_blocks - data_blocks % kBlocksPerWord;
  }

  [[nodiscard]] BlockAddress get_log_address(LogOffset offset) const {
    return kHeaderBlocks + offset % log_block_count;
  }
  /// Returns the number of log blocks from `offset` to the point at which the log wraps.
  [[nodiscard]] std::uint64_t count_blocks_before_wrap(LogOffset offset) const {
    return log_block_count - offset % log_block_count;
  }
  [[nodiscard]] std::uint64_t get_log_bytes() const { return log_block_count * kBlockBytes; }
  [[nodiscard]] BlockAddress get_data_address() const { return kHeaderBlocks + log_block_count; }
  [[nodiscard]] BlockAddress get_end_address() const {
    return get_data_address() + data_block_count;
  }
  [[nodiscard]] bool is_in_data_area(BlockRun run) const {
    return run.address >= get_data_address() && run.address < get_end_address() &&
           run.block_count <= get_end_address() - run.address;
  }
};

/// Calls `function(word_index, mask)` for each bitmap word that the bits [first_bit, end_bit)
/// touch.
template <typename Function>
void visit_word_masks(std::uint64_t first_bit, std::uint64_t end_bit, Function function) {
  constexpr std::uint64_t kWordBits = Geometry::kBlocksPerWord;
  while (first_bit < end_bit) {
    const std::uint64_t shift = first_bit % kWordBits;
    const std::uint64_t bit_count = std::min(kWordBits - shift, end_bit - first_bit);
    function(first_bit / kWordBits, (~std::uint64_t{0} >> (kWordBits - bit_count)) << shift);
    first_bit += bit_count;
  }
}

}  // namespace kobalt::storage
