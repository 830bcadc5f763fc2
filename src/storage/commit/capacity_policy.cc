#include "storage/commit/capacity_policy.h"

#include <algorithm>
#include <array>

namespace kobalt::storage {
namespace {

constexpr std::uint64_t kFullPercent = 92;

struct PurposeLimits {
  std::uint64_t data_per_mille;
  std::uint64_t table_percent;
};

/// By SpacePurpose. The last 2% of the data area holds the new copies of blocks that are being
/// overwritten. Discards must leave room for data in a chunk table of fixed size.
constexpr std::array<PurposeLimits, 11> kPurposeLimits = {{{940, 75},
                                                           {930, 88},
                                                           {935, 88},
                                                           {938, 88},
                                                           {950, 94},
                                                           {955, 94},
                                                           {960, 100},
                                                           {963, 100},
                                                           {970, 100},
                                                           {975, 100},
                                                           {980, 100}}};

constexpr std::uint64_t kMaxCommitLogBytes = 256 << 10;
/// With the largest mutation, covers how far a commit and the overlay can exceed their limits.
constexpr std::uint64_t kLogMarginBytes = 128 << 10;
constexpr std::uint64_t kMaxMutationBytes = 2 << 20;
/// An overlay entry with the average unused capacity of its vector.
constexpr std::uint64_t kEntryMemoryBytes = sizeof(IndexEntry) * 9 / 8;
constexpr std::uint64_t kLayerMemoryBytes = sizeof(Layer) + sizeof(PresenceMask);
/// The references to a larger checkpoint would not fit in the log's reserve.
constexpr std::uint64_t kMaxSpilledLogSizes = 8;

const PurposeLimits& get_limits(SpacePurpose purpose) {
  return kPurposeLimits.at(static_cast<std::size_t>(purpose));
}

std::uint64_t subtract_or_zero(std::uint64_t minuend, std::uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

/// A quarter of the checkpoint.
std::uint64_t get_max_overlay_bytes(std::uint64_t log_bytes) { return log_bytes / 5 / 4; }

}  // namespace

CapacityPolicy::CapacityPolicy(const StoreState& state, const SpaceReclaimer& reclaimer,
                               const StoreOptions& options, bool is_memory)
    : state_(state),
      reclaimer_(reclaimer),
      log_bytes_(state.superblock.geometry.get_log_bytes()),
      checkpoint_interval_bytes_(options.checkpoint_interval_bytes),
      max_commit_log_bytes_(std::min(log_bytes_ / 128, kMaxCommitLogBytes)),
      max_commit_data_bytes_(std::max<std::uint64_t>(options.max_commit_data_bytes, 1)),
      is_memory_(is_memory) {
  const std::uint64_t checkpoint_bytes = log_bytes_ / 5;
  const std::uint64_t bitmap_bytes = state.superblock.geometry.data_block_count / 8;
  max_table_bytes_ =
      subtract_or_zero(checkpoint_bytes, get_max_overlay_bytes(log_bytes_) + bitmap_bytes);
  set_cache_size(options.index_cache_bytes);
}

void CapacityPolicy::set_cache_size(std::uint64_t cache_bytes) {
  cache_bytes_ = cache_bytes;
  max_cached_blocks_ = is_memory_ ? 0 : cache_bytes * 3 / 16 / kBlockBytes;
  max_hint_bytes_ = is_memory_ ? 0 : cache_bytes * 3 / 16;
  max_middle_layers_ = cache_bytes / 8 / kLayerMemoryBytes;
  max_excess_entries_ = std::min(get_max_overlay_bytes(log_bytes_) / sizeof(IndexEntry),
                                 cache_bytes * (is_memory_ ? 12 : 7) / 16 / kEntryMemoryBytes);
  full_excess_entries_ = std::max(full_excess_entries_, max_excess_entries_);
}

std::uint64_t CapacityPolicy::get_page_cache_bytes() const {
  const std::uint64_t overlay_bytes =
      std::min<std::uint64_t>(state_.chunks.get_excess_entries().total, max_excess_entries_) *
      kEntryMemoryBytes;
  const std::uint64_t layer_bytes =
      std::min(state_.chunks.get_middle_layers().total, max_middle_layers_) * kLayerMemoryBytes;
  return cache_bytes_ - overlay_bytes - layer_bytes - max_cached_blocks_ * kBlockBytes;
}

DiskUsage CapacityPolicy::get_usage() const {
  return {
      .capacity_bytes = state_.allocator.get_capacity_blocks() * kBlockBytes,
      .used_bytes = get_used_blocks() * kBlockBytes,
      .is_full = !can_add_blocks(1, SpacePurpose::kData) || !can_extend_table(SpacePurpose::kData)};
}

bool CapacityPolicy::can_add_blocks(std::uint64_t block_count, SpacePurpose purpose) const {
  if (purpose == SpacePurpose::kData &&
      get_used_blocks() >= get_percent_of_data_blocks(kFullPercent)) {
    return false;
  }
  return get_used_blocks() + block_count <=
         state_.allocator.get_capacity_blocks() * get_limits(purpose).data_per_mille / 1000;
}

bool CapacityPolicy::can_extend_table(SpacePurpose purpose) const {
  const std::uint64_t max_bytes =
      state_.is_version_1() ? max_table_bytes_ : kMaxSpilledLogSizes * log_bytes_;
  return state_.chunks.get_record_bytes(state_.superblock.format) <
             max_bytes * get_limits(purpose).table_percent / 100 &&
         (count_spilled_blocks() == 0 || can_add_blocks(0, purpose));
}

std::uint64_t CapacityPolicy::get_used_blocks() const {
  const std::uint64_t spilled_blocks = count_spilled_blocks();
  const std::uint64_t reserved_blocks =
      spilled_blocks == 0 ? 0
                          : count_blocks_to_spill() +
                                subtract_or_zero(spilled_blocks, state_.published_block_count);
  return state_.allocator.get_allocated_blocks() - reclaimer_.get_retired_blocks() +
         reserved_blocks;
}

std::uint64_t CapacityPolicy::get_available_blocks() const {
  return subtract_or_zero(state_.allocator.get_free_blocks(), count_blocks_to_spill());
}

std::uint64_t CapacityPolicy::estimate_checkpoint_bytes() const {
  return state_.chunks.get_record_bytes(state_.superblock.format) +
         state_.chunks.get_excess_entries().total * sizeof(IndexEntry) +
         state_.superblock.geometry.data_block_count / 8;
}

std::uint64_t CapacityPolicy::count_spilled_blocks() const {
  const std::uint64_t size_bytes = subtract_or_zero(estimate_checkpoint_bytes(), log_bytes_ / 5);
  // A piece has at least 16 blocks, and pads its last one.
  return state_.is_version_1() || size_bytes == 0 ? 0 : size_bytes * 17 / 16 / kBlockBytes + 1;
}

std::uint64_t CapacityPolicy::count_blocks_to_spill() const {
  return subtract_or_zero(count_spilled_blocks(),
                          state_.checkpoint_blocks.size() - state_.published_block_count);
}

bool CapacityPolicy::is_checkpoint_oversized() const {
  constexpr std::uint64_t kMarginBlocks = 256;
  const std::uint64_t spilled_blocks = count_spilled_blocks();
  return state_.published_block_count >
         (spilled_blocks == 0 ? 0 : 2 * spilled_blocks + kMarginBlocks);
}

bool CapacityPolicy::is_checkpoint_due() const {
  // A checkpoint occupies up to 1.5 times its size, and replay reads at most that and this.
  const std::uint64_t threshold_bytes =
      std::max(checkpoint_interval_bytes_, 2 * estimate_checkpoint_bytes());
  return state_.get_live_log_bytes() > std::min(threshold_bytes, log_bytes_ / 3);
}

bool CapacityPolicy::is_log_low() const {
  return log_bytes_ - state_.get_live_log_bytes() <
         log_bytes_ / 4 + 4 * max_commit_log_bytes_ + get_max_mutation_bytes() + kLogMarginBytes;
}

std::uint64_t CapacityPolicy::get_max_mutation_bytes() const {
  return std::min((64 << 10) + log_bytes_ / 64, kMaxMutationBytes);
}

bool CapacityPolicy::is_overlay_exhausted() const {
  return state_.chunks.get_excess_entries().total * sizeof(IndexEntry) > log_bytes_ / 16;
}

}  // namespace kobalt::storage
