#include "storage/space/space_allocator.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "base/random.h"
#include "storage/format/log_record.h"

namespace kobalt::storage {
namespace {

TEST(SpaceAllocatorTest, AllocatesEveryBlockOnceUnderRandomFrees) {
  constexpr Geometry kGeometry{.log_block_count = 256, .data_block_count = 64 * 1100};
  SpaceAllocator allocator(kGeometry);
  Random random(1);
  std::set<BlockAddress> allocated;
  for (int round = 0; round < 20; ++round) {
    while (allocator.get_free_blocks() > 0) {
      const BlockRun run = allocator.allocate_run(random.generate_between(1, 100));
      ASSERT_TRUE(run.block_count > 0 && kGeometry.is_in_data_area(run));
      for (BlockAddress address = run.address; address < run.get_end_address(); ++address) {
        ASSERT_TRUE(allocated.insert(address).second);
      }
    }
    ASSERT_EQ(allocated.size(), kGeometry.data_block_count);
    for (int count = 1 << (round % 16); count > 0; --count) {
      const BlockAddress address =
          kGeometry.get_data_address() + random.generate_below(kGeometry.data_block_count);
      allocator.mark_free({address, 1});
      allocated.erase(address);
    }
  }
}

TEST(SpaceAllocatorTest, SkipsSmallGapsAndStaysWithinTwiceAllocatedSpace) {
  constexpr Geometry kGeometry{.log_block_count = 256, .data_block_count = 1 << 24};
  constexpr std::uint64_t kColdBlocks = 1 << 16;
  SpaceAllocator allocator(kGeometry);
  allocator.mark_allocated({kGeometry.get_data_address(), kColdBlocks});
  for (std::uint64_t offset = 0; offset < kColdBlocks; offset += 16) {
    allocator.mark_free({kGeometry.get_data_address() + offset, 1});
  }
  for (int count = 0; count < 10000; ++count) {
    const BlockRun run = allocator.allocate_run(64);
    ASSERT_GT(run.address, kGeometry.get_data_address() + kColdBlocks - 1);
    ASSERT_LT(run.address, kGeometry.get_data_address() + 2 * kColdBlocks);
    allocator.mark_free(run);
  }
}

TEST(SpaceAllocatorTest, AllocationsStayContiguousAfterRandomOverwritesOfHalfFullDisk) {
  constexpr Geometry kGeometry{.log_block_count = 256, .data_block_count = 1 << 18};
  SpaceAllocator allocator(kGeometry);
  std::vector<BlockAddress> addresses(kGeometry.data_block_count / 2);
  std::ranges::generate(addresses, [&] { return allocator.allocate_run(1).address; });
  Random random(1);
  std::size_t run_count = 0;
  BlockAddress last_address = 0;
  for (int pass = 0; pass < 5; ++pass) {
    run_count = 0;
    for (std::size_t count = 0; count < addresses.size(); ++count) {
      const BlockAddress address = allocator.allocate_run(1).address;
      run_count += address != std::exchange(last_address, address) + 1 ? 1 : 0;
      allocator.mark_free(
          {std::exchange(addresses[random.generate_below(addresses.size())], address), 1});
    }
  }
  EXPECT_LT(run_count, addresses.size() / 6);
}

TEST(SpaceAllocatorTest, NearestRunEqualsResultOfExhaustiveSearch) {
  constexpr Geometry kGeometry{.log_block_count = 256, .data_block_count = 64 * 8};
  Random random(1);
  for (int round = 0; round < 3000; ++round) {
    SpaceAllocator allocator(kGeometry);
    for (std::uint64_t count = random.generate_below(2U << (round % 10)); count > 0; --count) {
      allocator.mark_allocated({kGeometry.get_data_address() + random.generate_below(510), 3});
    }
    // Some extents begin before the data area, and some end after it.
    const BlockAddress extent_address =
        kGeometry.get_data_address() + random.generate_below(24) * kExtentAlignmentBlocks - 32;
    const std::uint64_t block_count = random.generate_between(1, 1U << random.generate_below(9));
    const BlockAddress end_address = extent_address + kExtentBlocks - block_count + 1;
    const BlockAddress target = random.generate_between(extent_address, end_address - 1);

    const auto get_distance = [&](BlockAddress address) {
      return std::max(address, target) - std::min(address, target);
    };
    BlockAddress expected_address = 0;
    for (BlockAddress address = extent_address; address < end_address; ++address) {
      if (allocator.count_free_blocks({address, block_count}) == block_count &&
          (expected_address == 0 || get_distance(address) < get_distance(expected_address))) {
        expected_address = address;
      }
    }
    const auto run = allocator.find_nearest_run(extent_address, {target, block_count});
    ASSERT_EQ(run.value_or(BlockRun{}).address, expected_address) << "round=" << round;
  }
}

TEST(SpaceAllocatorTest, AddressesBeyond32BitsSurviveLogRecord) {
  const Geometry geometry = Geometry::compute_for_disk(std::uint64_t{40} << 40, 1 << 30);
  const BlockAddress address = geometry.get_end_address() - 1;
  SpaceAllocator allocator(geometry);
  allocator.mark_allocated({address, 1});

  ChunkRecord record{.update = {.layer = LayerUpdate{.replaced_slots = 1,
                                                     .pages = {BlockReference{address, true, 7}}}}};
  LogPayload payload;
  encode_record(record, payload);
  ASSERT_TRUE(decode_records(payload, geometry, [&](const LogRecord& decoded) {
    allocator.mark_free({std::get<ChunkRecord>(decoded).update.layer->pages[0].address, 1});
  }));
  EXPECT_EQ(allocator.get_allocated_blocks(), 0);
}

}  // namespace
}  // namespace kobalt::storage
