#include "placement/map_codec.h"

#include <gtest/gtest.h>

namespace kobalt {
namespace {

ClusterMap make_map() {
  return {.epoch = 1ULL << 40U,
          .servers = {{1, {"10.0.0.1:1", "a", "r1", "s1", 7, 2}},
                      {2, {.rack = "r2"}},
                      {300, {.host = "c", .site = "s2"}},
                      {65535, {.weight = 0xffffffff}}},
          .rows = {{},
                   {.replicas = {65535, 1, 300}},
                   {.replicas = {2}, .target = {2, 300, 65535}, .begin_epoch = 3}}};
}

MapDelta make_delta() {
  const ClusterMap map = make_map();
  return {.epoch = map.epoch,
          .changed_servers = map.servers,
          .removed_servers = {9, 4},
          .changed_rows = {{0, map.rows[2]}, {70000, map.rows[1]}}};
}

TEST(MapCodecTest, RoundTripsMapAndDelta) {
  EXPECT_EQ(decode_map(encode_map(make_map())).value(), make_map());
  EXPECT_EQ(decode_map(encode_map({})).value(), ClusterMap{});
  EXPECT_EQ(decode_delta(encode_delta(make_delta())).value(), make_delta());
  EXPECT_EQ(decode_delta(encode_delta({})).value(), MapDelta{});
}

TEST(MapCodecTest, RejectsEveryTruncationAndChangedByte) {
  const std::string encoding = encode_map(make_map());
  for (std::size_t index = 0; index < encoding.size(); ++index) {
    EXPECT_FALSE(decode_map(encoding.substr(0, index)));
    std::string corrupted = encoding;
    corrupted[index] = static_cast<char>(corrupted[index] ^ 1);
    EXPECT_FALSE(decode_map(corrupted)) << index;
  }
}

TEST(MapCodecTest, RejectsOtherFormatAndUnknownMember) {
  EXPECT_FALSE(decode_map(encode_delta(make_delta())));
  ClusterMap map = make_map();
  map.servers.erase(300);
  EXPECT_FALSE(decode_map(encode_map(map)));
}

TEST(ClusterMapTest, SpreadsConsecutiveChunksEvenly) {
  const ClusterMap map{.rows = std::vector<PartitionRow>(16)};
  std::vector<int> chunk_counts(map.rows.size());
  for (ChunkIndex chunk_index = 0; chunk_index < 16000; ++chunk_index) {
    ++chunk_counts[map.locate_chunk(1, chunk_index)];
  }
  for (const int chunk_count : chunk_counts) {
    EXPECT_NEAR(chunk_count, 1000, 150);
  }
}

TEST(ClusterMapTest, LocatesChunksAsEarlierVersionsDid) {
  const ClusterMap map{.rows = std::vector<PartitionRow>(kDefaultPartitionCount)};
  EXPECT_EQ(map.locate_chunk(1, 0), 8209);
  EXPECT_EQ(map.locate_chunk(150000, 524287), 35838);
}

}  // namespace
}  // namespace kobalt
