#include "server/repair/acknowledged_writes.h"

#include <gtest/gtest.h>

namespace kobalt {
namespace {

constexpr ChunkKey kKey{7, 3};

TEST(AcknowledgedWritesTest, SingleWriteCoversNoOtherVersion) {
  AcknowledgedWrites writes;
  writes.record_write(kKey, {2, 10}, false);
  EXPECT_TRUE(writes.contains(kKey, {2, 10}));
  EXPECT_FALSE(writes.contains(kKey, {2, 9}));
  EXPECT_FALSE(writes.contains(kKey, {2, 11}));
}

TEST(AcknowledgedWritesTest, CoverageIsLimitedToLowerVersionsOfItsChunk) {
  AcknowledgedWrites writes;
  writes.record_write(kKey, {2, 12}, false);
  writes.record_write(kKey, {2, 10}, true);
  writes.record_write(kKey, {2, 5}, false);
  for (const Version version : {Version{1, 99}, {2, 4}, {2, 5}, {2, 10}, {2, 12}}) {
    EXPECT_TRUE(writes.contains(kKey, version));
  }
  EXPECT_FALSE(writes.contains(kKey, {2, 11}));
  EXPECT_FALSE(writes.contains({7, 2}, {2, 5}));
}

}  // namespace
}  // namespace kobalt
