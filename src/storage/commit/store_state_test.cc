#include "storage/commit/store_state.h"

#include <absl/base/config.h>
#include <gtest/gtest.h>
#include <malloc.h>

#include "base/random.h"

namespace kobalt::storage {
namespace {

// The allocators of the sanitizers do not implement mallinfo2.
#if !defined(ABSL_HAVE_ADDRESS_SANITIZER) && !defined(ABSL_HAVE_THREAD_SANITIZER)
std::uint64_t get_heap_bytes() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

TEST(StoreStateTest, FullDiskWithSnapshotsTakesAtMost100MiBPerTerabyte) {
  constexpr std::uint64_t kDiskBytes = 100'000'000'000;
  constexpr std::uint64_t kMaxMemoryBytes = 10 << 20;
  constexpr std::uint64_t kBitmapBytes = kDiskBytes / kBlockBytes / 8;
  const StoreOptions options{.index_cache_bytes = 64 << 10};
  StoreState state({.geometry = Geometry::compute_for_disk(kDiskBytes, options.max_log_bytes)},
                   options);
  const std::uint64_t initial_heap_bytes = get_heap_bytes();
  BlockAddress address = 1;
  for (ChunkIndex index = 0; index < kDiskBytes / kChunkBytes; ++index) {
    for (const LayerId layer_id : {0, 1}) {
      const Version version{1, std::uint64_t{index} * 2 + layer_id + 1};
      LayerUpdate layer{.layer_id = layer_id,
                        .highest_version = version,
                        .data_block_count = kBlocksPerChunk / 2,
                        .replaced_slots = SlotMask().set()};
      for (BlockReference& page : layer.pages) {
        ++address;
        page = {address, /*is_hashed=*/true, static_cast<std::uint32_t>(Random::mix_bits(address))};
      }
      state.chunks.limit_memory();
      state.chunks.apply_update({{.key = {1, index},
                                  .partition_id = index % 256,
                                  .digest = Random::mix_bits(address),
                                  .highest_version = version},
                                 layer});
    }
  }
  const std::uint64_t table_bytes = get_heap_bytes() - initial_heap_bytes;
  EXPECT_GT(table_bytes, 0);
  EXPECT_LE(table_bytes + kBitmapBytes, kMaxMemoryBytes);
}
#endif

}  // namespace
}  // namespace kobalt::storage
