#include "server/disk/request_group.h"

#include <gtest/gtest.h>

namespace kobalt {
namespace {

TEST(RequestGroupTest, RefusesRequestsWhenFull) {
  RequestGroup group;
  for (ChunkIndex index = 0; index < RequestGroup::kMaxCount; ++index) {
    ASSERT_TRUE(group.add_request({.volume_id = 1, .chunk_index = index}, &group));
  }
  EXPECT_FALSE(group.add_request({}, &group));
  const std::span<const BlockAccess> accesses = group.take_accesses();
  ASSERT_EQ(accesses.size(), RequestGroup::kMaxCount);
  EXPECT_EQ(accesses.back().get_key(), (ChunkKey{1, RequestGroup::kMaxCount - 1}));
}

TEST(RequestGroupTest, RefusesRequestsOnceTaken) {
  RequestGroup group;
  ASSERT_TRUE(group.add_request({}, &group));
  EXPECT_EQ(group.take_accesses().size(), 1);
  EXPECT_FALSE(group.add_request({}, nullptr));
  ASSERT_EQ(group.get_operations().size(), 1);
  EXPECT_EQ(group.get_operations().front(), &group);
}

}  // namespace
}  // namespace kobalt
