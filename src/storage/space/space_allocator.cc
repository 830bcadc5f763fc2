#include "storage/space/space_allocator.h"

#include <absl/numeric/int128.h>

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace kobalt::storage {
namespace {

constexpr std::uint64_t kWordBits = Geometry::kBlocksPerWord;
constexpr std::uint64_t kMinActiveWords = 32;
/// Lets some stripes that are still nearly empty have a home on a nearly empty disk.
constexpr std::uint64_t kExtraExtentWords = 128;
constexpr std::uint64_t kExtentSearchStepsPerBlock = 32;
constexpr std::uint64_t kMinExtentSearchSteps = 128;
constexpr std::uint64_t kMaxExtentSearchSteps = 2048;
/// Comparing more words finds runs that are barely longer (journal/storage-engine.md).
constexpr std::uint64_t kCandidateWords = 8;

std::uint64_t count_set_bits(std::uint64_t word) { return std::popcount(word); }

/// The bitmap words that an extent can touch.
using ExtentMask = std::array<std::uint64_t, kExtentBlocks / kWordBits + 2>;
constexpr std::uint64_t kExtentMaskBits = std::tuple_size_v<ExtentMask> * kWordBits;

/// Clears each bit at which fewer than `run_length` set bits start.
void keep_run_starts(ExtentMask& mask, std::uint64_t run_length) {
  for (std::uint64_t length = 1, shift = 0; length < run_length; length += shift) {
    shift = std::min({length, run_length - length, kWordBits - 1});
    for (std::size_t index = 0; index < mask.size(); ++index) {
      const std::uint64_t next_word = index + 1 < mask.size() ? mask[index + 1] : 0;
      mask[index] &= (mask[index] >> shift) | (next_word << (kWordBits - shift));
    }
  }
}

/// Returns the set bit that is nearest to `bit`, and the lower of two equally near ones.
std::optional<std::uint64_t> find_nearest_bit(const ExtentMask& mask, std::uint64_t bit) {
  const std::uint64_t upper_bits = ~std::uint64_t{0} << (bit % kWordBits);
  std::size_t lower_index = bit / kWordBits;
  std::size_t upper_index = lower_index;
  std::uint64_t lower_word = mask[lower_index] & ~upper_bits;
  std::uint64_t upper_word = mask[upper_index] & upper_bits;
  while (lower_word == 0 && lower_index > 0) {
    lower_word = mask[--lower_index];
  }
  while (upper_word == 0 && upper_index + 1 < mask.size()) {
    upper_word = mask[++upper_index];
  }
  if (lower_word == 0 && upper_word == 0) {
    return std::nullopt;
  }
  const std::uint64_t lower_bit = lower_index * kWordBits + std::bit_width(lower_word) - 1;
  const std::uint64_t upper_bit = upper_index * kWordBits + std::countr_zero(upper_word);
  return upper_word == 0 || (lower_word != 0 && bit - lower_bit <= upper_bit - bit) ? lower_bit
                                                                                    : upper_bit;
}

}  // namespace

SpaceAllocator::SpaceAllocator(const Geometry& geometry)
    : first_address_(geometry.get_data_address()) {
  grow_bitmap(geometry);
}

void SpaceAllocator::grow_bitmap(const Geometry& geometry) {
  const std::uint64_t total_word_count = geometry.data_block_count / kWordBits;
  KOBALT_CHECK(total_word_count >= word_count_ + tail_word_count_);
  word_count_ = total_word_count - tail_word_count_;
  regions_.resize((total_word_count + kWordsPerRegion - 1) / kWordsPerRegion);
  count_allocated_tail_blocks();
}

void SpaceAllocator::exclude_tail() {
  if (!is_tail_excluded()) {
    tail_word_count_ = Geometry::kTailBlocks / kWordBits;
    word_count_ -= tail_word_count_;
    count_allocated_tail_blocks();
  }
}

void SpaceAllocator::count_allocated_tail_blocks() {
  allocated_tail_blocks_ = 0;
  for (std::uint64_t index = word_count_; index < word_count_ + tail_word_count_; ++index) {
    allocated_tail_blocks_ += count_set_bits(get_word(index));
  }
}

BlockRun SpaceAllocator::allocate_run(std::uint64_t max_block_count) {
  KOBALT_CHECK(get_free_blocks() > 0);
  const std::uint64_t active_words = count_active_words();
  const std::uint64_t first_bit = find_free_bit(active_words);
  const std::uint64_t limit_bit = std::min(first_bit + max_block_count, active_words * kWordBits);
  cursor_bit_ = find_bit(first_bit, limit_bit, 0);

  const BlockRun run{first_address_ + first_bit, cursor_bit_ - first_bit};
  mark_allocated(run);
  return run;
}

std::uint64_t SpaceAllocator::find_bit(std::uint64_t bit, std::uint64_t end_bit,
                                       std::uint64_t flip_mask) const {
  for (; bit < end_bit; bit += kWordBits - bit % kWordBits) {
    if (const std::uint64_t bits = (get_word(bit / kWordBits) ^ flip_mask) >> (bit % kWordBits);
        bits != 0) {
      return std::min(bit + std::countr_zero(bits), end_bit);
    }
  }
  return end_bit;
}

bool SpaceAllocator::is_allocated(BlockAddress address) const {
  const std::uint64_t bit = address - first_address_;
  return find_bit(bit, bit + 1, 0) == bit;
}

std::uint64_t SpaceAllocator::get_bit(BlockAddress address) const {
  return std::clamp(address, first_address_, first_address_ + get_capacity_blocks()) -
         first_address_;
}

BlockRun SpaceAllocator::find_free_run(BlockRun window) const {
  const std::uint64_t end_bit = get_bit(window.get_end_address());
  const std::uint64_t first_bit = find_bit(get_bit(window.address), end_bit, ~std::uint64_t{0});
  return {first_address_ + first_bit, find_bit(first_bit, end_bit, 0) - first_bit};
}

std::uint64_t SpaceAllocator::count_free_blocks(BlockRun window) const {
  std::uint64_t block_count = 0;
  visit_word_masks(get_bit(window.address), get_bit(window.get_end_address()),
                   [&](std::uint64_t index, std::uint64_t mask) {
                     block_count += count_set_bits(~get_word(index) & mask);
                   });
  return block_count;
}

std::optional<BlockRun> SpaceAllocator::find_nearest_run(BlockAddress extent_address,
                                                         BlockRun target) const {
  const std::uint64_t first_bit = get_bit(extent_address);
  const std::uint64_t first_word = first_bit / kWordBits;
  ExtentMask starts{};
  visit_word_masks(first_bit, get_bit(extent_address + kExtentBlocks),
                   [&](std::uint64_t index, std::uint64_t mask) {
                     starts[index - first_word] = ~get_word(index) & mask;
                   });
  keep_run_starts(starts, target.block_count);
  const BlockAddress first_word_address = first_address_ + first_word * kWordBits;
  const std::optional<std::uint64_t> bit = find_nearest_bit(
      starts, std::min(get_bit(target.address) - first_word * kWordBits, kExtentMaskBits - 1));
  return bit ? std::optional(BlockRun{first_word_address + *bit, target.block_count})
             : std::nullopt;
}

void SpaceAllocator::prefetch_extent(BlockAddress address) const {
  for (const BlockAddress block : {address, address + kExtentBlocks - 1}) {
    const std::uint64_t index = std::min(get_bit(block) / kWordBits, word_count_ - 1);
    if (const Region& region = regions_[index / kWordsPerRegion]; region.words) {
      __builtin_prefetch(&(*region.words)[index % kWordsPerRegion]);
    }
  }
}

std::optional<BlockRun> SpaceAllocator::find_free_extent(std::uint64_t block_count) {
  const std::uint64_t max_step_count = std::clamp(block_count * kExtentSearchStepsPerBlock,
                                                  kMinExtentSearchSteps, kMaxExtentSearchSteps);
  const std::uint64_t end_word =
      std::min(2 * allocated_blocks_ / kWordBits + kExtraExtentWords, word_count_);
  for (std::uint64_t step = 0; step < std::min(max_step_count, end_word); ++step) {
    extent_cursor_bit_ =
        extent_cursor_bit_ + kExtentBlocks <= end_word * kWordBits ? extent_cursor_bit_ : 0;
    const std::uint64_t word_index = extent_cursor_bit_ / kWordBits;
    // An extent that starts in this word or the next two covers that one.
    if (get_word(word_index + 3) != 0) {
      extent_cursor_bit_ = (word_index + 3) * kWordBits;
      continue;
    }
    const BlockAddress address =
        (first_address_ + extent_cursor_bit_ + kExtentAlignmentBlocks - 1) /
        kExtentAlignmentBlocks * kExtentAlignmentBlocks;
    const BlockRun run = find_free_run({address, kExtentBlocks});
    if (run.block_count == kExtentBlocks) {
      extent_cursor_bit_ = run.get_end_address() - first_address_;
      return run;
    }
    extent_cursor_bit_ += kExtentAlignmentBlocks;
  }
  return std::nullopt;
}

void SpaceAllocator::mark_allocated(BlockRun run) {
  visit_word_masks(
      run.address - first_address_, run.get_end_address() - first_address_,
      [this](std::uint64_t index, std::uint64_t mask) { set_word(index, get_word(index) | mask); });
}

void SpaceAllocator::mark_free(BlockRun run) {
  visit_word_masks(run.address - first_address_, run.get_end_address() - first_address_,
                   [this](std::uint64_t index, std::uint64_t mask) {
                     set_word(index, get_word(index) & ~mask);
                   });
}

void SpaceAllocator::set_word(std::uint64_t word_index, std::uint64_t word) {
  const std::uint64_t old_word = get_word(word_index);
  if (word == old_word) {
    return;
  }
  Region& region = regions_[word_index / kWordsPerRegion];
  if (!region.words) {
    region.words = std::make_unique<RegionWords>();
  }
  (*region.words)[word_index % kWordsPerRegion] = word;
  // Unsigned arithmetic also covers a negative difference.
  const std::uint64_t difference = count_set_bits(word) - count_set_bits(old_word);
  region.allocated_blocks += difference;
  allocated_blocks_ += difference;
  allocated_tail_blocks_ += word_index >= word_count_ ? difference : 0;
  used_word_count_ = std::max(used_word_count_, word_index + 1);
}

std::uint64_t SpaceAllocator::count_active_words() const {
  return std::min(std::max(2 * allocated_blocks_ / kWordBits + kMinActiveWords, used_word_count_),
                  word_count_);
}

std::uint64_t SpaceAllocator::find_free_bit(std::uint64_t active_words) const {
  std::uint64_t word_index = cursor_bit_ / kWordBits;
  if (cursor_bit_ != 0 && word_index < active_words &&
      ((get_word(word_index) >> (cursor_bit_ % kWordBits)) & 1) == 0) {
    return cursor_bit_;
  }

  // Some region, and some word of it, has no more than the average, so the loop ends.
  const std::uint64_t max_allocated =
      std::min((allocated_blocks_ + active_words - 1) / active_words, kWordBits - 1);
  for (word_index = (cursor_bit_ + kWordBits - 1) / kWordBits;;) {
    word_index = word_index < active_words ? word_index : 0;
    const std::uint64_t region_start = word_index - word_index % kWordsPerRegion;
    const std::uint64_t region_words = std::min(kWordsPerRegion, active_words - region_start);
    std::uint64_t region_allocated = regions_[word_index / kWordsPerRegion].allocated_blocks;
    // The count of the last region includes the tail.
    region_allocated -=
        region_words < kWordsPerRegion ? std::min(region_allocated, allocated_tail_blocks_) : 0;
    // The cursor stays in a region that it has entered, whose count includes what it has filled.
    if (word_index != region_start || region_allocated <= region_words * max_allocated ||
        (max_allocated == kWordBits - 1 && region_allocated < region_words * kWordBits)) {
      if (const auto bit = find_long_run(word_index, region_start + region_words, max_allocated)) {
        return *bit;
      }
    }
    word_index = region_start + region_words;
  }
}

std::optional<std::uint64_t> SpaceAllocator::find_long_run(std::uint64_t first_word,
                                                           std::uint64_t end_word,
                                                           std::uint64_t max_allocated) const {
  std::optional<std::uint64_t> best_bit;
  std::uint64_t best_length = 0;
  for (std::uint64_t index = first_word, candidate_count = 0;
       index < end_word && candidate_count < kCandidateWords && best_length < kWordBits; ++index) {
    const std::uint64_t word = get_word(index);
    if (count_set_bits(word) > max_allocated) {
      continue;
    }
    ++candidate_count;
    // A bit of `starts` is set if `length` free blocks start there.
    absl::uint128 starts =
        absl::MakeUint128(index + 1 < end_word ? ~get_word(index + 1) : 0, ~word);
    for (std::uint64_t length = 1; absl::Uint128Low64(starts) != 0 && length <= kWordBits;
         ++length, starts &= starts >> 1) {
      if (length > best_length) {
        best_length = length;
        best_bit = index * kWordBits + std::countr_zero(absl::Uint128Low64(starts));
      }
    }
  }
  return best_bit;
}

}  // namespace kobalt::storage
