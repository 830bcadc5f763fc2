#include "base/buffer.h"

#include <absl/base/config.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <thread>
#include <vector>

#include "base/types.h"

namespace kobalt {
namespace {

TEST(BufferTest, AlignsEveryAllocationOfAtLeastOneBlock) {
  for (const std::size_t size_bytes :
       {kBlockBytes, kBlockBytes + 1, kChunkBytes, kChunkBytes + 1}) {
    const Buffer buffer = Buffer::allocate(size_bytes);
    EXPECT_EQ(buffer.size(), size_bytes);
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(buffer.data()) % kBlockBytes, 0);
  }
}

TEST(BufferTest, KeepsAllocationWhileSliceExists) {
  const Buffer slice = Buffer::copy_from(to_byte_span("first second")).slice(6, 6);
  const Buffer other = Buffer::copy_from(to_byte_span("xxxxxxxxxxxx"));
  Buffer::trim_pool();
  Buffer::trim_pool();
  EXPECT_EQ(to_string_view(slice.get_span()), "second");
}

TEST(BufferTest, ZeroesReusedMemory) {
  std::ranges::fill(Buffer::allocate(kBlockBytes).get_span(), std::byte{1});
  EXPECT_EQ(std::ranges::count(Buffer::allocate_zeroed(kBlockBytes).get_span(), std::byte{0}),
            kBlockBytes);
}

TEST(BufferTest, OutlivesTheThreadThatAllocatedIt) {
  Buffer buffer;
  std::thread([&] {
    thread_local Buffer destroyed_after_the_pool;
    destroyed_after_the_pool = Buffer::allocate(1);
    buffer = Buffer::copy_from(to_byte_span("text"));
  }).join();
  EXPECT_EQ(to_string_view(buffer.get_span()), "text");
}

TEST(BufferTest, AllocationsFromHugePagesAreDisjointAndOutliveTheirThread) {
  std::vector<Buffer> buffers;
  std::thread([&] {
    Buffer::enable_huge_pages();
    for (std::size_t index = 0; index < 60; ++index) {
      Buffer::allocate(3 * kBlockBytes);
      buffers.push_back(Buffer::allocate(kBlockBytes << (index % 12)));
      std::ranges::fill(buffers.back().get_span(), static_cast<std::byte>(index));
      Buffer::trim_pool();
    }
  }).join();
  for (std::size_t index = 0; index < buffers.size(); ++index) {
    const Buffer buffer = std::move(buffers[index]);
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(buffer.data()) % kBlockBytes, 0);
    EXPECT_EQ(std::ranges::count(buffer.get_span(), static_cast<std::byte>(index)), buffer.size());
  }
}

TEST(BufferDeathTest, AbortsOnSliceOutOfRange) {
  EXPECT_DEATH(static_cast<void>(Buffer::allocate(8).slice(4, 5)), "invariant violated");
}

#ifdef ABSL_HAVE_ADDRESS_SANITIZER
TEST(BufferDeathTest, HidesNoInvalidAccessFromAddressSanitizer) {
  const auto access_after_reuse = [] {
    Buffer::enable_huge_pages();
    volatile std::byte* released = Buffer::allocate(kBlockBytes).data();
    const Buffer successor = Buffer::allocate(kBlockBytes);
    *released = {};
  };
  EXPECT_DEATH(access_after_reuse(), "heap-use-after-free");
  const Buffer buffer = Buffer::allocate(100);
  volatile std::byte* end = buffer.data() + buffer.size();
  EXPECT_DEATH(*end = {}, "heap-buffer-overflow");
}
#else
TEST(BufferTest, ReusesMemoryThatExceedsTheCacheOfAnotherThread) {
  Buffer cached = Buffer::allocate(kChunkBytes);
  Buffer excess = Buffer::allocate(kChunkBytes);
  const std::byte* const address = excess.data();
  cached = {};
  excess = {};
  std::thread([&] { EXPECT_EQ(Buffer::allocate(kChunkBytes).data(), address); }).join();
}

TEST(BufferTest, ReusesTheFlushedCacheOfAnotherThread) {
  Buffer::trim_pool();
  Buffer::trim_pool();
  const std::byte* const address = Buffer::allocate(kBlockBytes).data();
  Buffer::flush_thread_cache();
  std::thread([&] { EXPECT_EQ(Buffer::allocate(kBlockBytes).data(), address); }).join();
}

TEST(BufferTest, TrimKeepsUnusedBlocksOfMappedSlabReusable) {
  std::thread([] {
    // Removes the blocks from the heap that earlier tests have left in the shared pool.
    Buffer::trim_pool();
    Buffer::trim_pool();
    Buffer::enable_huge_pages();
    const Buffer cached_block = Buffer::allocate(2 * kBlockBytes);
    const std::byte* const released_address = Buffer::allocate(2 * kBlockBytes).data();
    Buffer::trim_pool();
    Buffer::trim_pool();
    EXPECT_EQ(Buffer::allocate(2 * kBlockBytes).data(), released_address);
  }).join();
}
#endif

}  // namespace
}  // namespace kobalt
