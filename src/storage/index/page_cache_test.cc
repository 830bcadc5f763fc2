#include "storage/index/page_cache.h"

#include <gtest/gtest.h>

namespace kobalt::storage {
namespace {

TEST(PageCacheTest, FindsPagesOfAllShardsAfterEvictions) {
  constexpr Geometry kGeometry{.log_block_count = 256, .data_block_count = 1 << 20};
  constexpr BlockAddress kEndAddress = 3000;
  PageCache cache(kGeometry, 100 << 20);
  for (BlockAddress address = 1; address < kEndAddress; ++address) {
    cache.insert_page({{address, true, 7}, Page::Entries{{.sequence = address}}});
  }
  for (BlockAddress address = 3; address < kEndAddress; address += 3) {
    cache.evict_page(address);
  }
  for (BlockAddress address = 1; address < kEndAddress; ++address) {
    const Page* page = cache.find_page({address, true, 7});
    ASSERT_EQ(page != nullptr, address % 3 != 0);
    ASSERT_EQ(cache.is_cached(address), page != nullptr);
    if (page != nullptr) {
      EXPECT_EQ(std::get<Page::Entries>(page->content).front().sequence, address);
    }
  }
}

}  // namespace
}  // namespace kobalt::storage
