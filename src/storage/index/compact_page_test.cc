#include "storage/index/compact_page.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace kobalt::storage {
namespace {

constexpr BlockReference kReference{77, true, 5};

/// `gap_probability` applies to absent blocks, and to ranges without data.
IndexPage generate_page(Random& random, double gap_probability, double far_probability,
                        std::uint64_t spread) {
  IndexPage page;
  page.fill(kUnusedEntry);
  const BlockAddress home = random.generate_below(std::uint64_t{1} << 30);
  std::uint32_t block = kBlocksPerSlot;
  for (std::size_t index = 0; index < page.size() && block < kBlocksPerChunk - 16; ++index) {
    block += random.generate_bool(gap_probability) ? random.generate_between(1, 7) : 0;
    IndexEntry& entry = page[index];
    entry = {.sequence = random.generate_between(1, 1 << 30), .generation = 3};
    if (random.generate_bool(gap_probability)) {
      entry.kind = random.choose_value({EntryKind::kZero, EntryKind::kUnknown});
      entry.range = make_range(block, block + random.generate_between(1, 8));
    } else {
      entry.kind = EntryKind::kData;
      entry.range = make_range(block, block + 1);
      entry.address = random.generate_bool(far_probability)
                          ? random.generate_below(std::uint64_t{1} << 41)
                          : home + block + random.generate_below(spread);
      entry.checksum = static_cast<std::uint32_t>(random.generate_below(UINT32_MAX));
      entry.set_hash(static_cast<std::uint32_t>(random.generate_between(1, UINT32_MAX)));
    }
    block = entry.range.get_end_block();
  }
  return page;
}

TEST(CompactPageTest, ReturnsEveryEntryExceptItsVersion) {
  Random random(1);
  for (int round = 0; round < 500; ++round) {
    const IndexPage page =
        generate_page(random, random.choose_value({0.0, 0.05, 0.5, 1.0}),
                      random.choose_value({0.0, 0.1, 1.0}), random.choose_value({1, 40, 600}));
    const CompactPage compact_page = CompactPage::encode_page(kReference, page).value();
    for (std::uint32_t block = 0; block < kBlocksPerChunk; ++block) {
      const std::span<const IndexEntry> rest = skip_entries_before(get_used_entries(page), block);
      const IndexEntry expected =
          !rest.empty() && rest.front().range.first_block <= block ? rest.front() : IndexEntry{};
      const IndexEntry entry = compact_page.get_entry(block);
      ASSERT_EQ(entry.kind, expected.kind);
      ASSERT_EQ(BlockAddress{entry.address}, BlockAddress{expected.address});
      ASSERT_EQ(entry.checksum, combine_check_values(expected.get_hash(), expected.checksum));
      ASSERT_LE(entry.get_version(), expected.get_version());
    }
  }
}

TEST(CompactPageTest, BlocksAtHomeTakeLittleMoreThanTheirCheckValues) {
  Random random(1);
  const auto measure_bytes_per_block = [&](std::uint64_t spread) {
    const IndexPage page = generate_page(random, 0, 0, spread);
    return 1.0 * CompactPage::encode_page(kReference, page).value().get_size_bytes() / page.size();
  };
  EXPECT_LT(measure_bytes_per_block(1), 4.5);
  EXPECT_LT(measure_bytes_per_block(40), 5.4);
}

TEST(CompactPageTest, ReplacesEntriesThatFitItsLayout) {
  Random random(1);
  IndexPage page = generate_page(random, 0, 0.1, 40);
  int replaced_count = 0;
  for (int round = 0; round < 200; ++round) {
    CompactPage compact_page = CompactPage::encode_page(kReference, page).value();
    IndexEntry& changed = page[random.generate_below(page.size())];
    changed.address = page[random.generate_below(page.size())].address;
    changed.sequence /= 2;
    ++changed.checksum;
    if (!compact_page.replace_entries({78, true, 6}, {&changed, 1})) {
      continue;
    }
    ++replaced_count;
    EXPECT_EQ(compact_page.get_page_checksum(), 6);
    for (const IndexEntry& expected : page) {
      const IndexEntry entry = compact_page.get_entry(expected.range.first_block);
      ASSERT_EQ(BlockAddress{entry.address}, BlockAddress{expected.address});
      ASSERT_EQ(entry.checksum, combine_check_values(expected.get_hash(), expected.checksum));
      ASSERT_LE(entry.get_version(), expected.get_version());
    }
  }
  EXPECT_GT(replaced_count, 50);
  EXPECT_LT(replaced_count, 200);
}

TEST(CompactPageTest, RefusesBlockWithoutHash) {
  Random random(1);
  IndexPage page = generate_page(random, 0, 0, 1);
  page[9].set_hash(0);
  EXPECT_FALSE(CompactPage::encode_page(kReference, page));
}

}  // namespace
}  // namespace kobalt::storage
