#include "server/partition_map.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"

namespace kobalt {
namespace {

TEST(PartitionMapTest, MatchesAnOrderedMapUnderRandomChanges) {
  constexpr PartitionId kPartitionCount = 200;
  Random random(1);
  PartitionMap<int> values(kPartitionCount);
  std::map<PartitionId, int> expected_values;
  for (int step = 0; step < 5000; ++step) {
    const auto partition_id = static_cast<PartitionId>(random.generate_below(kPartitionCount));
    // The map fills and empties in turn.
    if (step / 1000 % 2 == 0) {
      EXPECT_EQ(values.put_value(partition_id, step), !expected_values.contains(partition_id));
      expected_values[partition_id] = step;
      EXPECT_EQ(*values.find_value(partition_id), step);
    } else {
      values.erase_value(partition_id);
      expected_values.erase(partition_id);
      EXPECT_EQ(values.find_value(partition_id), nullptr);
    }
    std::vector<std::pair<const PartitionId, int>> entries;
    values.visit_range(0, 512, [&](PartitionId id, int value) { entries.emplace_back(id, value); });
    ASSERT_TRUE(std::ranges::equal(entries, expected_values));
    ASSERT_EQ(values.empty(), expected_values.empty());
  }
}

}  // namespace
}  // namespace kobalt
