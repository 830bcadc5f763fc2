#include <gmock/gmock.h>

#include "client/client_fixture.h"

namespace kobalt {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

using VolumeTest = ClientFixture;

TEST_F(VolumeTest, SplitsUnalignedIoAtBlocksAndChunks) {
  const std::uint64_t offset = kChunkBytes - kBlockBytes - kSectorBytes;
  ASSERT_TRUE(write_pattern(offset, 2 * kBlockBytes + 2 * kSectorBytes, 'a'));
  EXPECT_EQ(read_sectors(offset - kSectorBytes, 20 * kSectorBytes), ".aaaaaaaaaaaaaaaaaa.");
  EXPECT_EQ(read_sectors(offset - kSectorBytes, 2 * kSectorBytes), ".a");
}

TEST_F(VolumeTest, KeepsEveryConcurrentWriteToOneBlock) {
  for (std::uint32_t sector = 0; sector < 8; ++sector) {
    volume->write_data(sector * kSectorBytes,
                       make_pattern(kSectorBytes, static_cast<char>('a' + sector)),
                       [](const Result<void>& result) { EXPECT_TRUE(result); });
  }
  scheduler.run_for(std::chrono::seconds(1));
  EXPECT_EQ(read_sectors(0, kBlockBytes), "abcdefgh");
  EXPECT_EQ(count_requests(kWriteBlocks), kReplicaCount);
}

TEST_F(VolumeTest, SubBlockWriteNeverRevertsConcurrentWholeBlockWrite) {
  volume->write_data(0, make_pattern(kSectorBytes, 's'), [](const Result<void>&) {});
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'w'));
  scheduler.run_for(std::chrono::seconds(1));
  EXPECT_EQ(read_sectors(kSectorBytes, 7 * kSectorBytes), "wwwwwww");

  // The refusals make the sub-block write's read overtake the whole-block write.
  servers[1]->write_error = servers[2]->write_error = servers[3]->write_error = ErrorCode::kIoError;
  volume->write_data(0, make_pattern(kBlockBytes, 'x'), [](const Result<void>&) {});
  volume->write_data(0, make_pattern(kSectorBytes, 't'), [](const Result<void>&) {});
  scheduler.run_for(std::chrono::milliseconds(20));
  servers[1]->write_error = servers[2]->write_error = servers[3]->write_error = std::nullopt;
  scheduler.run_for(std::chrono::seconds(1));
  EXPECT_EQ(read_sectors(0, kBlockBytes), "txxxxxxx");
}

TEST_F(VolumeTest, DiscardZeroesPartialBlocksAndDeallocatesWholeOnes) {
  ASSERT_TRUE(write_pattern(0, 3 * kBlockBytes, 'a'));
  ASSERT_TRUE(wait_for_result<void>([&](auto callback) {
    volume->discard_range(7 * kSectorBytes, 10 * kSectorBytes, callback);
  }));
  EXPECT_EQ(read_sectors(0, 3 * kBlockBytes), "aaaaaaa..........aaaaaaa");
  const auto extents = wait_for_result<std::vector<AllocationExtent>>(
      [&](auto callback) { volume->get_allocation(kSectorBytes, 2 * kChunkBytes, callback); });
  EXPECT_THAT(
      *extents,
      ElementsAre(FieldsAre(kBlockBytes - kSectorBytes, true, true),
                  FieldsAre(kBlockBytes, false, true), FieldsAre(kBlockBytes, true, true),
                  FieldsAre(2 * kChunkBytes + kSectorBytes - 3 * kBlockBytes, false, false)));
}

TEST_F(VolumeTest, BoundsTheConcurrencyOfLargeDiscards) {
  for (std::uint64_t offset = 0; offset < kVolumeBytes; offset += kChunkBytes) {
    ASSERT_TRUE(write_pattern(offset, kBlockBytes, 'a'));
  }
  ASSERT_TRUE(drain_replication());
  servers[1]->request_counts.clear();
  servers[1]->disk_latency = servers[2]->disk_latency = std::chrono::milliseconds(100);
  bool is_complete = false;
  volume->discard_range(0, kVolumeBytes,
                        [&](const Result<void>& result) { is_complete = result.has_value(); });
  scheduler.run_for(std::chrono::milliseconds(50));
  EXPECT_EQ(servers[1]->request_counts[kWriteBlocks], 8);
  EXPECT_TRUE(scheduler.run_until([&] { return is_complete; }));
  EXPECT_EQ(servers[1]->request_counts[kWriteBlocks], 64);
}

TEST_F(VolumeTest, DiscardWritesOnlyChunksWithData) {
  ASSERT_TRUE(write_pattern(9 * kChunkBytes, kBlockBytes, 'a'));
  for (int repetition = 0; repetition < 2; ++repetition) {
    ASSERT_TRUE(wait_for_result<void>([&](auto callback) {
      volume->discard_range(kSectorBytes, kVolumeBytes - 2 * kSectorBytes, callback);
    }));
    ASSERT_TRUE(drain_replication());
    EXPECT_EQ(count_requests(kWriteBlocks), 2 * kReplicaCount);
  }
  EXPECT_LE(count_requests(kReadVersions), 8);
  EXPECT_EQ(read_sectors(9 * kChunkBytes, kSectorBytes), ".");
}

TEST_F(VolumeTest, ContinuedAllocationQueryAsksTheServersForOneExtent) {
  ASSERT_TRUE(write_pattern(kBlockBytes, kBlockBytes, 'a'));
  scheduler.run_for(std::chrono::milliseconds(100));
  const auto get_allocation = [&](std::uint64_t offset_bytes) {
    return *wait_for_result<std::vector<AllocationExtent>>([&](auto callback) {
      volume->get_allocation(offset_bytes, kVolumeBytes - offset_bytes, callback);
    });
  };
  EXPECT_EQ(get_allocation(0).size(), 3);
  EXPECT_EQ(count_requests(kReadVersions), 2);
  EXPECT_THAT(get_allocation(kBlockBytes + kSectorBytes),
              ElementsAre(FieldsAre(kBlockBytes - kSectorBytes, true, true)));
  EXPECT_EQ(count_requests(kReadVersions), 4);
  ASSERT_TRUE(write_pattern(2 * kBlockBytes, kBlockBytes, 'a'));
  EXPECT_THAT(get_allocation(2 * kBlockBytes).front(), FieldsAre(kBlockBytes, true, true));
}

TEST_F(VolumeTest, RejectsInvalidRanges) {
  EXPECT_EQ(read_sectors(1, kSectorBytes).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(read_sectors(kVolumeBytes, kSectorBytes).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(read_sectors(0, kMaxIoBytes + kSectorBytes).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(write_pattern(UINT64_MAX - 511, kBlockBytes, 'a').error().code,
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(read_sectors(kVolumeBytes, 0), "");
}

TEST_F(VolumeTest, DetachWaitsForPendingWritesAndRefusesNewOnes) {
  servers[1]->disk_latency = servers[2]->disk_latency = std::chrono::milliseconds(500);
  bool is_written = false;
  volume->write_data(0, make_pattern(kBlockBytes, 'a'),
                     [&](const Result<void>& result) { is_written = result.has_value(); });
  ASSERT_TRUE(detach_volume());
  EXPECT_TRUE(is_written);
  EXPECT_TRUE(monitor.is_clean);
  EXPECT_EQ(write_pattern(0, kBlockBytes, 'b').error().code, ErrorCode::kFailedPrecondition);
}

TEST_F(VolumeTest, DetachWaitsForAnEarlierDrain) {
  servers[1]->disk_latency = std::chrono::milliseconds(500);
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'a'));
  bool is_drained = false;
  volume->drain_replication([&](const Result<void>& result) { is_drained = result.has_value(); });
  ASSERT_TRUE(detach_volume());
  EXPECT_TRUE(is_drained);
}

TEST_F(VolumeTest, CountsTheErrorsOfAFencedVolume) {
  const std::unique_ptr<Volume> successor = attach_volume();
  ASSERT_TRUE(scheduler.run_until([&] { return volume->is_fenced(); }));
  EXPECT_FALSE(read_sectors(0, kSectorBytes));
  EXPECT_FALSE(write_pattern(0, kBlockBytes, 'a'));
  EXPECT_EQ(client.collect_statistics().error_count, 2);
}

TEST_F(VolumeTest, AttachWaitsUntilAnEarlierHolderCannotWriteToAPendingSnapshot) {
  volume.reset();
  monitor.has_unfenced_server = true;
  monitor.volume.set_has_pending_snapshot(true);
  servers[1]->stop_serving();
  servers[2]->stop_serving();
  client.attach_volume("disk", proto::ATTACH_EXCLUSIVE,
                       [&](auto attached) { volume = std::move(attached).value(); });
  scheduler.run_for(std::chrono::seconds(5));
  EXPECT_EQ(volume, nullptr);
  servers[2]->start_serving();
  ASSERT_TRUE(scheduler.run_until([&] { return volume != nullptr; }));
  EXPECT_TRUE(write_pattern(0, kBlockBytes, 'a'));
}

TEST_F(VolumeTest, NewLayerStartsOnlyWhenAnEarlierHolderCannotWriteBelowIt) {
  volume.reset();
  monitor.has_unfenced_server = true;
  servers[3]->stop_serving();
  volume = attach_volume();
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'a'));

  LayerSet layers(0);
  layers.add_range({1, 1});
  *monitor.volume.mutable_layers() = encode_layer_set(layers);
  monitor.volume.set_settings_revision(1);
  scheduler.run_for(FakeMonitor::kLeaseDuration);
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'b'));
  EXPECT_EQ(servers[1]->last_written_layer, 0);

  servers[3]->start_serving();
  scheduler.run_for(std::chrono::seconds(30));
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'c'));
  ASSERT_TRUE(drain_replication());
  EXPECT_EQ(servers[1]->last_written_layer, 1);
}

TEST_F(VolumeTest, GrowsOnlyWhenTheLayerOfAPendingSnapshotHasEnded) {
  volume.reset();
  monitor.has_unfenced_server = true;
  servers[3]->stop_serving();
  volume = attach_volume();
  servers[2]->stop_serving();
  const std::uint64_t size_bytes = monitor.volume.size_bytes();
  monitor.volume.set_has_pending_snapshot(true);
  monitor.volume.set_size_bytes(2 * size_bytes);
  monitor.volume.set_settings_revision(1);
  scheduler.run_for(FakeMonitor::kLeaseDuration);
  EXPECT_EQ(volume->get_size_bytes(), size_bytes);

  servers[2]->start_serving();
  servers[3]->start_serving();
  scheduler.run_for(std::chrono::seconds(30));
  EXPECT_EQ(volume->get_size_bytes(), 2 * size_bytes);
}

TEST_F(VolumeTest, DetachDoesNotWaitForAStalledFlatten) {
  ASSERT_TRUE(detach_volume());
  proto::Origin& origin = *monitor.volume.add_origins();
  origin.set_volume_id(2);
  origin.set_name("template@base");
  *origin.mutable_layers() = encode_layer_set(LayerSet(0));
  monitor.volume.set_is_flattening(true);
  servers[1]->stop_serving();
  servers[2]->stop_serving();
  volume = attach_volume();

  bool is_detached = false;
  volume->detach_volume([&](const Result<void>& result) { is_detached = result.has_value(); });
  scheduler.run_for(std::chrono::seconds(5));
  EXPECT_TRUE(is_detached);
}

TEST_F(VolumeTest, DetachMayBeRepeatedAfterMonitorOutage) {
  network.set_host_isolated("monitor", true);
  ASSERT_FALSE(detach_volume());
  network.unblock_all_links();
  EXPECT_TRUE(detach_volume());
  EXPECT_TRUE(monitor.is_clean);
}

TEST_F(VolumeTest, DestructionDropsPendingCallbacks) {
  volume->write_data(0, make_pattern(kSectorBytes, 'a'), [](const Result<void>&) { FAIL(); });
  volume->write_data(kBlockBytes, make_pattern(kBlockBytes, 'a'),
                     [](const Result<void>&) { FAIL(); });
  volume->read_data(1, 1, [](const Result<Buffer>&) { FAIL(); });
  volume.reset();
  scheduler.run_for(std::chrono::seconds(5));
  EXPECT_EQ(count_requests(kWriteBlocks), 3);
}

TEST_F(VolumeTest, DiscardThatWaitsForASharedOriginEndsWithItsVolume) {
  proto::Origin& origin = *monitor.volume.add_origins();
  origin.set_volume_id(2);
  *origin.mutable_layers() = monitor.volume.layers();
  for (const auto& [server_id, server] : servers) {
    server->unavailable_volume_id = origin.volume_id();
  }
  const std::unique_ptr<Volume> sibling = attach_volume();
  monitor.is_clean = true;
  volume = attach_volume();
  int piece_count = 0;
  const auto begin_piece = [&](ByteRange /*piece*/) {
    ++piece_count;
    return DiscardObserver::Action::kSkip;
  };
  volume->discard_observed_range({0, kBlockBytes}, {begin_piece}, [](const Result<void>&) {});
  scheduler.run_for(std::chrono::milliseconds(20));
  volume.reset();
  scheduler.run_for(std::chrono::seconds(1));
  EXPECT_EQ(piece_count, 0);
}

}  // namespace
}  // namespace kobalt
