#include "client/client_fixture.h"

namespace kobalt {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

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

  /// Adds the origin's block 2, and leaves the only good copy of block 1 on a stopped server.
  void make_second_origin_block_unavailable() {
    for (const auto& [server_id, server] : servers) {
      server->origin_chunk.merge_block(
          2, {{1, 1}, BlockContent::kData, make_pattern(kBlockBytes, 'p')});
      server->origin_chunk.blocks[1].content = BlockContent::kUnknown;
    }
    servers[3]->stop_serving();
  }

  void start_flatten() {
    monitor.volume.set_is_flattening(true);
    monitor.volume.set_settings_revision(monitor.volume.settings_revision() + 1);
  }

  /// Keeps one write of the first sector of `block_index` pending until the flatten has ended.
  void repeat_sector_write(std::uint64_t block_index) {
    volume->write_data(block_index * kBlockBytes, make_pattern(kSectorBytes, 's'),
                       [=, this](const Result<void>& result) {
                         EXPECT_TRUE(result);
                         if (!monitor.is_flattened) {
                           repeat_sector_write(block_index);
                         }
                       });
  }

  /// Returns "pending" if the read has not ended after 3 s.
  std::string read_sectors_with_timeout(std::uint64_t offset_bytes, std::uint32_t size_bytes) {
    const auto has_ended = std::make_shared<bool>();
    volume->read_data(offset_bytes, size_bytes,
                      [has_ended](const Result<Buffer>& /*data*/) { *has_ended = true; });
    scheduler.run_for(seconds(3));
    return *has_ended ? read_sectors(offset_bytes, size_bytes).value_or("error") : "pending";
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

TEST_F(CloneTest, ReadsAroundOverwrittenBlockWithOneRequest) {
  ASSERT_TRUE(write_pattern(kBlockBytes, kBlockBytes, 'c'));
  EXPECT_EQ(read_sectors(0, 3 * kBlockBytes), "oooooooocccccccc........");
  EXPECT_EQ(count_origin_reads(), 1);
}

TEST_F(CloneTest, ReadDoesNotWaitForOverwrittenOriginBlock) {
  ASSERT_TRUE(write_pattern(kBlockBytes, kBlockBytes, 'c'));
  make_second_origin_block_unavailable();
  EXPECT_EQ(read_sectors_with_timeout(0, 3 * kBlockBytes), "ooooooooccccccccpppppppp");
}

TEST_F(CloneTest, ReadDoesNotWaitForTheClaimOfAStalledRead) {
  make_second_origin_block_unavailable();
  EXPECT_EQ(read_sectors_with_timeout(0, 3 * kBlockBytes), "pending");
  EXPECT_EQ(read_sectors_with_timeout(2 * kBlockBytes, kBlockBytes), "pppppppp");
}

TEST_F(CloneTest, FlattenEndsOnceTheUnavailableOriginBlockIsOverwritten) {
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'c'));
  make_second_origin_block_unavailable();
  start_flatten();
  scheduler.run_for(seconds(20));
  EXPECT_FALSE(monitor.is_flattened);
  ASSERT_TRUE(write_pattern(kBlockBytes, kBlockBytes, 'd'));
  scheduler.run_for(seconds(70));
  ASSERT_TRUE(monitor.is_flattened);
  EXPECT_EQ(read_sectors(0, 3 * kBlockBytes), "ccccccccddddddddpppppppp");
}

TEST_F(CloneTest, FlattenDoesNotStarveBehindSectorWrites) {
  constexpr Duration kDiskLatency = milliseconds(100);
  for (const auto& [server_id, server] : servers) {
    server->disk_latency = kDiskLatency;
  }
  for (const std::uint64_t block_index : {1, 2, 3, 500, 501, 1023}) {
    repeat_sector_write(block_index);
    scheduler.run_for(kDiskLatency / 3);
  }
  start_flatten();
  scheduler.run_for(seconds(10));
  ASSERT_TRUE(monitor.is_flattened);
  EXPECT_EQ(read_sectors(0, 3 * kBlockBytes), "oooooooosooooooos.......");
}

}  // namespace
}  // namespace kobalt
