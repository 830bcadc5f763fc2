#include "base/overlap_filter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "base/random.h"

namespace kobalt {
namespace {

constexpr ByteRange kBlock{8 * kBlockBytes, kBlockBytes};

TEST(OverlapFilterTest, ExcludesAdjacentBlocks) {
  OverlapFilter filter;
  filter.add_range(kBlock);
  EXPECT_TRUE(filter.may_overlap(kBlock));
  EXPECT_FALSE(filter.may_overlap({7 * kBlockBytes, kBlockBytes}));
  EXPECT_FALSE(filter.may_overlap({9 * kBlockBytes, kBlockBytes}));
}

TEST(OverlapFilterTest, KeepsRangeUntilEachCopyIsRemoved) {
  for (const ByteRange range : {kBlock, ByteRange{0, kChunkBytes}}) {
    OverlapFilter filter;
    filter.add_range(range);
    filter.add_range(range);
    filter.remove_range(range);
    EXPECT_TRUE(filter.may_overlap(kBlock));
    filter.remove_range(range);
    EXPECT_FALSE(filter.may_overlap(kBlock));
  }
}

TEST(OverlapFilterTest, MissesNoOverlapOfRandomRanges) {
  Random random(1);
  const auto generate_range = [&] {
    const std::uint64_t max_sector_count = random.generate_uint64() % 8 == 0 ? 160 : 12;
    return ByteRange{random.generate_uint64() % 512 * kSectorBytes,
                     random.generate_uint64() % max_sector_count * kSectorBytes};
  };
  OverlapFilter filter;
  std::vector<ByteRange> ranges(4);
  for (ByteRange& range : ranges) {
    filter.add_range(range = generate_range());
  }
  for (std::size_t step = 0; step < 100'000; ++step) {
    const ByteRange next = generate_range();
    if (std::ranges::any_of(ranges, [&](ByteRange range) { return has_overlap(range, next); })) {
      ASSERT_TRUE(filter.may_overlap(next)) << "step=" << step;
    }
    filter.remove_range(std::exchange(ranges[step % ranges.size()], next));
    filter.add_range(next);
  }
}

}  // namespace
}  // namespace kobalt
