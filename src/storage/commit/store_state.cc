#include "storage/commit/store_state.h"

namespace kobalt::storage {
namespace {

/// 64 MiB per TB. The allocation bitmap takes another 29, and the promised sum is 100.
constexpr std::uint64_t kDiskBytesPerTableByte = 15'000;
/// The chunks in use may take this fraction of the index cache in addition.
constexpr std::uint64_t kCacheBytesPerObjectByte = 32;

}  // namespace

StoreState::StoreState(const Superblock& initial_superblock, const StoreOptions& options)
    : superblock(initial_superblock),
      log_end(superblock.log_start),
      chunks(superblock.geometry.data_block_count * kBlockBytes / kDiskBytesPerTableByte,
             options.index_cache_bytes / kCacheBytesPerObjectByte),
      allocator(superblock.geometry) {}

void StoreState::set_cache_size(std::uint64_t index_cache_bytes) {
  chunks.set_min_object_bytes(index_cache_bytes / kCacheBytesPerObjectByte);
}

void StoreState::finish_checkpoint() {
  KOBALT_CHECK(checkpoint && checkpoint->start.commit_id == superblock.log_start.commit_id);
  checkpoint.reset();
  absl::erase_if(checkpoint_blocks, [this](const auto& block) {
    const bool is_obsolete = block.second < superblock.log_start.commit_id;
    if (is_obsolete) {
      allocator.mark_free({block.first, 1});
    }
    return is_obsolete;
  });
  published_block_count = checkpoint_blocks.size();
}

void StoreState::exclude_tail_if_possible() {
  constexpr std::uint64_t kMaxUsedPercent = 96;
  const std::uint64_t capacity_blocks =
      superblock.geometry.data_block_count - Geometry::kTailBlocks;
  // A migration stores its progress only while the tail is excluded.
  if (!is_version_1() &&
      (status.is_migrated || status.last_migrated_key != ChunkKey{} ||
       allocator.get_allocated_blocks() <= capacity_blocks * kMaxUsedPercent / 100)) {
    allocator.exclude_tail();
  }
}

}  // namespace kobalt::storage
