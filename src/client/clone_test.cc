#include "client/client_fixture.h"

namespace kobalt {
namespace {

using std::chrono::milliseconds;

/// The origin has 'o' in its first two blocks.
class CloneTest : public ClientFixture {
 protected:
  static constexpr VolumeId kOriginId = 2;

  CloneTest() {
    KOBALT_CHECK(detach_volume());
    proto::Origin& origin = *monitor.volume.add_origins();
    origin.set_volume_id(kOriginId);
    *origin.mutable_layers() = monitor.volume.layers();
    for (const auto& [server_id, server] : servers) {
      server->origin_volume_id = kOriginId;
      for (const std::uint16_t block_index : {0, 1}) {
        server->origin_chunk.merge_block(
            block_index, {{1, 1}, BlockContent::kData, make_pattern(kBlockBytes, 'o')});
      }
    }
    volume = attach_volume();
  }

  /// The next attachment does not know that the clone has the block.
  void write_first_block_and_reattach() {
    ASSERT_TRUE(write_pattern(0, kBlockBytes, 'c'));
    ASSERT_TRUE(detach_volume());
    volume = attach_volume();
  }

  std::size_t count_origin_reads() {
    std::size_t read_count = 0;
    for (const auto& [server_id, server] : servers) {
      read_count += server->origin_read_count;
    }
    return read_count;
  }
};

TEST_F(CloneTest, ReadsUnwrittenBlockInOneRoundTrip) {
  constexpr Duration kDiskLatency = milliseconds(20);
  for (const auto& [server_id, server] : servers) {
    server->disk_latency = kDiskLatency;
  }
  ASSERT_EQ(read_sectors(0, kSectorBytes), "o");
  const TimePoint start_time = process.loop.get_time();
  EXPECT_EQ(read_sectors(kBlockBytes, kSectorBytes), "o");
  EXPECT_LT(process.loop.get_time() - start_time, 2 * kDiskLatency);
}

TEST_F(CloneTest, OwnBlockOverridesPrefetchedBlock) {
  write_first_block_and_reattach();
  EXPECT_EQ(read_sectors(kBlockBytes - kSectorBytes, 2 * kSectorBytes), "co");
}

TEST_F(CloneTest, ReadOfOwnBlockDoesNotWaitForUnavailableOrigin) {
  write_first_block_and_reattach();
  for (const auto& [server_id, server] : servers) {
    server->unavailable_volume_id = kOriginId;
  }
  EXPECT_EQ(read_sectors(0, kSectorBytes), "c");
  volume.reset();
  scheduler.run_for(std::chrono::seconds(1));
}

TEST_F(CloneTest, DoesNotPrefetchInChunkWithOwnBlocks) {
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'c'));
  EXPECT_EQ(read_sectors(0, kSectorBytes), "c");
  EXPECT_EQ(count_origin_reads(), 0);
}

}  // namespace
}  // namespace kobalt
