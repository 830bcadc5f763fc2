#include "client/clone/cached_read.h"

#include <gtest/gtest.h>

#include <cstring>

namespace kobalt {
namespace {

constexpr OriginKey kOrigin{1, 0};

ChunkFragment make_blocks(BlockRange range, char value) {
  ChunkFragment fragment{.extents = {{range, BlockContent::kData, {1, 1}}},
                         .data = Buffer::allocate(range.block_count * kBlockBytes)};
  std::memset(fragment.data.data(), value, fragment.data.size());
  return fragment;
}

/// Returns the first byte of each block, with '.' for zero.
std::string describe_blocks(const ChunkFragment& fragment) {
  std::string text;
  for (std::size_t offset = 0; offset < fragment.data.size(); offset += kBlockBytes) {
    text += std::max(static_cast<char>(fragment.data.data()[offset]), '.');
  }
  return text;
}

TEST(CachedReadTest, OverlappingReadsFetchEachBlockOnce) {
  OriginCache cache(1 << 20);
  CachedRead first(cache, kOrigin, 7, {0, 3}, make_blocks({0, 1}, 'c'));
  CachedRead second(cache, kOrigin, 7, {1, 3}, {});
  EXPECT_EQ(first.claim_missing_blocks(), to_block_mask({1, 2}));
  EXPECT_EQ(second.claim_missing_blocks(), to_block_mask({3, 1}));
  second.add_fetched_blocks(make_blocks({3, 1}, 'p'));
  EXPECT_TRUE(second.claim_missing_blocks().none());
  EXPECT_FALSE(second.is_complete());

  first.add_fetched_blocks(make_blocks({1, 1}, 'o'));
  EXPECT_EQ(describe_blocks(first.take_result()), "co.");
  EXPECT_TRUE(second.claim_missing_blocks().none());
  EXPECT_EQ(describe_blocks(second.take_result()), "o.p");
}

TEST(CachedReadTest, DestructionReleasesClaims) {
  OriginCache cache(1 << 20);
  for (int repetition = 0; repetition < 2; ++repetition) {
    EXPECT_EQ(CachedRead(cache, kOrigin, 0, {0, 2}, {}).claim_missing_blocks(),
              to_block_mask({0, 2}));
  }
}

TEST(CachedReadTest, DoesNotFetchOverwrittenBlocks) {
  OriginCache cache(1 << 20);
  CachedRead read(cache, kOrigin, 0, {0, 3}, make_blocks({1, 1}, 'c'));
  EXPECT_EQ(read.claim_missing_blocks(), BlockMask(0b101));
  read.add_fetched_blocks(make_blocks({0, 3}, 'o'));
  EXPECT_EQ(describe_blocks(read.take_result()), "oco");
}

TEST(CachedReadTest, ReadThatIgnoresAClaimLeavesItToItsHolder) {
  OriginCache cache(1 << 20);
  CachedRead holder(cache, kOrigin, 0, {0, 2}, {});
  EXPECT_EQ(holder.claim_missing_blocks(), BlockMask(0b011));
  CachedRead other(cache, kOrigin, 0, {1, 2}, {});
  EXPECT_EQ(other.claim_missing_blocks(/*ignores_other_claims=*/true), BlockMask(0b110));
  other.add_fetched_blocks(make_blocks({1, 2}, 'o'));
  EXPECT_EQ(describe_blocks(other.take_result()), "oo");
  holder.add_fetched_blocks(make_blocks({0, 2}, 'o'));
  EXPECT_EQ(describe_blocks(holder.take_result()), "oo");
}

TEST(OriginCacheTest, ScanDoesNotEvictFrequentlyReadBlock) {
  OriginCache cache(64 * kBlockBytes);
  std::array<std::byte, kBlockBytes> block{};
  for (std::uint64_t index = 0; index < 1000; ++index) {
    ASSERT_EQ(cache.look_up_block({kOrigin, index}, block.data()), OriginCache::Lookup::kClaimed);
    cache.store_block({kOrigin, index}, block.data());
    ASSERT_EQ(cache.look_up_block({kOrigin, 0}, block.data()), OriginCache::Lookup::kData);
  }
  EXPECT_EQ(cache.look_up_block({kOrigin, 1}, block.data()), OriginCache::Lookup::kClaimed);
}

}  // namespace
}  // namespace kobalt
