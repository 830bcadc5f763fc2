#include <gmock/gmock.h>

#include "client/client_fixture.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

class ReplicationTest : public ClientFixture {
 protected:
  /// Stores an interrupted write of the current generation on one server, and attaches again.
  void crash_during_write(ServerId server_id, char value) {
    servers[server_id]->chunks[0].merge_block(
        0, {{volume->get_generation(), 99}, BlockContent::kData, make_pattern(kBlockBytes, value)});
    volume.reset();
    volume = attach_volume();
  }
};

TEST_F(ReplicationTest, FetchesTheMapOnceAfterRefusals) {
  publish_row({.replicas = {2, 3, 4}});
  for (std::uint32_t block = 1; block < 100; ++block) {
    volume->write_data(block * kBlockBytes, make_pattern(kBlockBytes, 'a'),
                       [](const Result<void>& result) { EXPECT_TRUE(result); });
  }
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'a'));
  scheduler.run_for(1s);
  EXPECT_EQ(count_requests(kGetServerMap.id), 1);
  EXPECT_EQ(servers[4]->chunks[0].blocks.size(), 100);
}

TEST_F(ReplicationTest, ActiveClientLearnsFurtherEpochsWithoutARefusal) {
  const auto announce_epoch = [this] {
    publish_delta({});
    std::size_t waiter_count = 0;
    for (const auto& [server_id, server] : servers) {
      for (auto& [known_epoch, responder] : std::exchange(server->epoch_waiters, {})) {
        proto::GetMapReply reply;
        reply.set_map_update(server->map.encode_update(known_epoch));
        responder.send_reply(reply);
        ++waiter_count;
      }
    }
    scheduler.run_for(100ms);
    return waiter_count;
  };
  EXPECT_EQ(announce_epoch(), 0);
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'a'));
  scheduler.run_for(100ms);
  const std::size_t write_count = count_requests(kWriteBlocks);
  for (int count = 0; count < 5; ++count) {
    EXPECT_EQ(announce_epoch(), 1);
    ASSERT_TRUE(write_pattern(0, kBlockBytes, 'b'));
    scheduler.run_for(100ms);
  }
  EXPECT_EQ(count_requests(kWriteBlocks), write_count + (5 * kReplicaCount));
  EXPECT_EQ(count_requests(kGetServerMap.id), 1);
  // A client that sends nothing stops waiting.
  EXPECT_EQ(announce_epoch(), 1);
  EXPECT_EQ(announce_epoch(), 1);
  EXPECT_EQ(announce_epoch(), 0);
}

TEST_F(ReplicationTest, QueuedWritesOfAnEndedEpochAreNotSent) {
  constexpr std::size_t kWriteCount = 64;
  constexpr std::size_t kWriteBytes = 1U << 20;
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'a'));
  publish_delta({});
  std::size_t completed_count = 0;
  for (std::size_t index = 0; index < kWriteCount; ++index) {
    volume->write_data(0, make_pattern(kWriteBytes, 'b'), [&](const Result<void>& result) {
      EXPECT_TRUE(result);
      ++completed_count;
    });
  }
  ASSERT_TRUE(scheduler.run_until([&] { return completed_count == kWriteCount; }));
  ASSERT_TRUE(drain_replication());
  // Each server refuses one window of writes, which is an eighth of them.
  EXPECT_LT(count_requests(kWriteBlocks), kReplicaCount * kWriteCount * 5 / 4);
}

TEST_F(ReplicationTest, DurableWriteIsResentToTheMemberThatChangedEpochFirst) {
  ASSERT_TRUE(servers[3]->map.apply_delta({.epoch = 2}));
  // Delays the refusal until the write has its quorum.
  network.set_host_isolated("server-3", true);
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'a'));
  network.set_host_isolated("server-3", false);
  scheduler.run_for(2s);
  EXPECT_EQ(servers[3]->chunks[0].blocks.size(), 1);
  EXPECT_THAT(servers[3]->hints, testing::IsEmpty());
}

TEST_F(ReplicationTest, FindsTheMapWhenEveryKnownMemberIsSilent) {
  publish_row({.replicas = {2, 3, 4}});
  network.set_host_isolated("server-1", true);
  network.set_host_isolated("server-2", true);
  network.set_host_isolated("server-3", true);
  volume->write_data(0, make_pattern(kBlockBytes, 'a'), [](const Result<void>&) {});
  EXPECT_TRUE(scheduler.run_until([&] { return !servers[4]->chunks.empty(); }));
}

TEST_F(ReplicationTest, PollsOnlyResponsiveServersForTheMap) {
  for (ServerId server_id = 1; server_id <= 3; ++server_id) {
    servers[server_id]->stop_serving();
  }
  volume->write_data(0, make_pattern(kBlockBytes, 'a'), [](const Result<void>&) {});
  scheduler.run_for(1s);
  EXPECT_GE(servers[4]->request_counts[kGetServerMap.id], 25);
}

TEST_F(ReplicationTest, MovingPartitionNeedsMajorityOfTarget) {
  publish_row({.replicas = {1, 2, 3}, .target = {2, 3, 4}, .begin_epoch = 2});
  servers[3]->write_error = servers[4]->write_error = ErrorCode::kRecovering;
  bool is_written = false;
  volume->write_data(0, make_pattern(kBlockBytes, 'a'),
                     [&](const Result<void>& result) { is_written = result.has_value(); });
  scheduler.run_for(20ms);
  EXPECT_FALSE(is_written);
  servers[4]->write_error.reset();
  EXPECT_TRUE(scheduler.run_until([&] { return is_written; }, 5ms));
  EXPECT_EQ(servers[4]->chunks[0].blocks[0].version, servers[1]->chunks[0].blocks[0].version);
}

TEST_F(ReplicationTest, ReadWaitsForTheUnacknowledgedWriteThatItSees) {
  servers[2]->write_error = servers[3]->write_error = ErrorCode::kRecovering;
  volume->write_data(0, make_pattern(kBlockBytes, 'a'), [](const Result<void>&) {});
  scheduler.run_for(5ms);
  servers[3]->stop_serving();
  bool is_read = false;
  volume->read_data(0, kBlockBytes, [&](const Result<Buffer>&) { is_read = true; });
  scheduler.run_for(1s);
  EXPECT_FALSE(is_read);
  servers[2]->write_error.reset();
  EXPECT_TRUE(scheduler.run_until([&] { return is_read; }));
}

TEST_F(ReplicationTest, ReadsAroundBadCopiesAndNeverReturnsOlderData) {
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'a'));
  ASSERT_TRUE(drain_replication());
  servers[1]->corrupts_transfers = true;
  EXPECT_EQ(read_sectors(0, kSectorBytes), "a");
  servers[1]->corrupts_transfers = false;

  servers[3]->write_error = ErrorCode::kIoError;
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'b'));
  servers[1]->chunks[0].blocks[0].content = BlockContent::kUnknown;
  EXPECT_EQ(read_sectors(0, kSectorBytes), "b");
  servers[2]->chunks[0].blocks[0].content = BlockContent::kUnknown;
  EXPECT_EQ(read_sectors(0, kSectorBytes).error().code, ErrorCode::kCorrupted);
}

TEST_F(ReplicationTest, RefusedGenerationFencesPermanently) {
  servers[1]->highest_generation = servers[2]->highest_generation = 2;
  EXPECT_EQ(write_pattern(0, kBlockBytes, 'a').error().code, ErrorCode::kFenced);
  servers[1]->highest_generation = servers[2]->highest_generation = 1;
  EXPECT_EQ(read_sectors(0, kSectorBytes).error().code, ErrorCode::kFenced);
}

TEST_F(ReplicationTest, VersionOfLaterGenerationFences) {
  for (const auto& [server_id, server] : servers) {
    server->chunks[0].seal = {2, 1};
  }
  EXPECT_EQ(read_sectors(0, kSectorBytes).error().code, ErrorCode::kFenced);
}

TEST_F(ReplicationTest, LeaseRenewalFencesIdleAttachment) {
  const std::unique_ptr<Volume> successor = attach_volume();
  EXPECT_TRUE(scheduler.run_until([&] { return volume->is_fenced(); }, 5s));
  EXPECT_FALSE(successor->is_fenced());
}

TEST_F(ReplicationTest, CleanVolumeIsReadWithoutDigests) {
  EXPECT_EQ(read_sectors(0, kSectorBytes), ".");
  EXPECT_EQ(count_requests(kGetChunkDigests.id), 0);
}

TEST_F(ReplicationTest, SweepReconcilesEqualReplicasInOneBatchWithoutSeals) {
  volume = attach_volume();
  ASSERT_TRUE(detach_volume());
  EXPECT_TRUE(monitor.is_clean);
  EXPECT_EQ(count_requests(kGetChunkDigests.id), 3);
  EXPECT_EQ(count_requests(kSealChunk.id), 0);
}

TEST_F(ReplicationTest, SweepForSnapshotSealsInOneBatchWithoutAbsentMember) {
  servers[3]->stop_serving();
  monitor.volume.set_has_pending_snapshot(true);
  volume = attach_volume();
  ASSERT_TRUE(detach_volume());
  EXPECT_TRUE(monitor.is_clean);
  EXPECT_EQ(count_requests(kSealChunks.id), 2);
  EXPECT_EQ(count_requests(kSealChunk.id), 0);
}

TEST_F(ReplicationTest, SweepComparesOnlyListedChunks) {
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'a'));
  monitor.volume.set_size_bytes(std::uint64_t{10000} * kChunkBytes);
  volume = attach_volume();
  ASSERT_TRUE(detach_volume());
  EXPECT_TRUE(monitor.is_clean);
  EXPECT_EQ(servers[1]->chunks.size(), 1);
}

TEST_F(ReplicationTest, ReturnsToTheEpochOfTheServersButNotBeforeItsFirst) {
  ASSERT_TRUE(servers[1]->map.apply_delta({.epoch = 2}));
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'a'));
  scheduler.run_for(1ms);
  servers[1]->stop_serving();
  const Duration start_time = scheduler.get_time();
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'b'));
  EXPECT_GT(scheduler.get_time() - start_time, 10ms) << "the client never had the new epoch";
  EXPECT_LT(scheduler.get_time() - start_time, 100ms);

  ASSERT_TRUE(monitor.map.apply_delta({.epoch = 2}));
  volume = attach_volume();
  bool is_written = false;
  volume->write_data(0, make_pattern(kBlockBytes, 'c'),
                     [&](const Result<void>& result) { is_written = result.has_value(); });
  scheduler.run_for(1s);
  EXPECT_FALSE(is_written);
  ASSERT_TRUE(servers[2]->map.apply_delta({.epoch = 2}));
  ASSERT_TRUE(servers[3]->map.apply_delta({.epoch = 2}));
  EXPECT_TRUE(scheduler.run_until([&] { return is_written; }, 1s));
}

TEST_F(ReplicationTest, BusyMemberGetsDurableWriteAgain) {
  servers[3]->write_error = ErrorCode::kOverloaded;
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'a'));
  scheduler.run_for(500ms);
  EXPECT_LT(servers[3]->request_counts[kWriteBlocks], 100);
  servers[3]->write_error.reset();
  ASSERT_TRUE(drain_replication());
  EXPECT_EQ(servers[3]->chunks[0].blocks.size(), 1);
  EXPECT_EQ(servers[1]->request_counts[kWriteBlocks], 1);
}

TEST_F(ReplicationTest, InterruptedWriteNeverSurfacesAfterRead) {
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'a'));
  ASSERT_TRUE(drain_replication());
  servers[1]->stop_serving();
  crash_during_write(1, 'b');
  EXPECT_EQ(read_sectors(0, kSectorBytes), "a");
  servers[1]->start_serving();
  servers[2]->stop_serving();
  EXPECT_EQ(read_sectors(0, kSectorBytes), "a");
}

TEST_F(ReplicationTest, MergesBeforeSealingWhenNoQuorumAgrees) {
  servers[3]->stop_serving();
  crash_during_write(1, 'b');
  EXPECT_EQ(read_sectors(0, kSectorBytes), "b");
  EXPECT_EQ(servers[2]->chunks[0].compute_digest(), servers[1]->chunks[0].compute_digest());
  EXPECT_EQ(servers[2]->chunks[0].seal.generation, 2);

  ASSERT_TRUE(detach_volume());
  EXPECT_FALSE(monitor.is_clean) << "the other chunks were not reconciled";
  EXPECT_EQ(servers[1]->request_counts[kSealChunk.id], 1);
}

TEST_F(ReplicationTest, AbandonedWriteIsSealedOut) {
  servers[2]->write_error = servers[3]->write_error = ErrorCode::kNoSpace;
  EXPECT_EQ(write_pattern(0, kBlockBytes, 'a').error().code, ErrorCode::kNoSpace);
  EXPECT_EQ(read_sectors(0, kSectorBytes), ".");
  servers[2]->stop_serving();
  EXPECT_EQ(read_sectors(0, kSectorBytes), ".");
  ASSERT_TRUE(detach_volume());
  EXPECT_TRUE(monitor.is_clean);
}

TEST_F(ReplicationTest, WriteFailsWhenTheAlternativeToFullMemberStaysUnavailable) {
  servers[2]->write_error = ErrorCode::kNoSpace;
  servers[3]->write_error = ErrorCode::kRecovering;
  EXPECT_EQ(write_pattern(0, kBlockBytes, 'a').error().code, ErrorCode::kNoSpace);
}

TEST_F(ReplicationTest, ReconciliationWithoutSpaceToMergeHoldsReadsAndReleasesWrites) {
  servers[3]->stop_serving();
  servers[2]->write_error = ErrorCode::kNoSpace;
  crash_during_write(1, 'b');
  std::optional<Result<Buffer>> read;
  volume->read_data(0, kSectorBytes, [&](Result<Buffer> result) { read = std::move(result); });
  EXPECT_EQ(write_pattern(kBlockBytes, kBlockBytes, 'c').error().code, ErrorCode::kNoSpace);
  scheduler.run_for(60s);
  EXPECT_FALSE(read.has_value());
  servers[2]->write_error.reset();
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'c'));
  EXPECT_EQ(read_sectors(0, kSectorBytes), "c");
  EXPECT_TRUE(read.has_value() && read->has_value());
}

// HANG-324.
TEST_F(ReplicationTest, MergeWithoutSpacePausesUntilTheAbsentMemberReturns) {
  servers[3]->stop_serving();
  servers[2]->write_error = ErrorCode::kNoSpace;
  crash_during_write(1, 'b');
  bool is_read = false;
  volume->read_data(0, kSectorBytes,
                    [&](const Result<Buffer>& data) { is_read = data.has_value(); });
  scheduler.run_for(20s);
  const std::size_t merge_count = servers[2]->request_counts[kMergeChunk.id];
  scheduler.run_for(20s);
  EXPECT_LE(servers[2]->request_counts[kMergeChunk.id] - merge_count, 11);

  servers[3]->start_serving();
  scheduler.run_for(1s);
  EXPECT_TRUE(is_read);
}

// HANG-232.
TEST_F(ReplicationTest, ChunkWithoutSpaceToMergeServesTheBlocksThatAQuorumHas) {
  ASSERT_TRUE(write_pattern(3 * kBlockBytes, kBlockBytes, 'a'));
  ASSERT_TRUE(drain_replication());
  servers[1]->write_error = ErrorCode::kNoSpace;
  ASSERT_TRUE(write_pattern(2 * kBlockBytes, kBlockBytes, 'b'));
  servers[2]->write_error = servers[3]->write_error = ErrorCode::kNoSpace;
  crash_during_write(3, 'c');

  EXPECT_EQ(read_sectors(kBlockBytes, kSectorBytes), ".");
  EXPECT_EQ(read_sectors(2 * kBlockBytes, kSectorBytes), "b");
  EXPECT_EQ(read_sectors(3 * kBlockBytes, kSectorBytes), "a");
  std::optional<Result<Buffer>> read;
  volume->read_data(0, kSectorBytes, [&](Result<Buffer> result) { read = std::move(result); });
  scheduler.run_for(60s);
  EXPECT_EQ(get_error_code(read.value()), ErrorCode::kNoSpace) << "one member has the block";

  servers[3]->stop_serving();
  servers[1]->write_error = servers[2]->write_error = std::nullopt;
  EXPECT_EQ(read_sectors(2 * kBlockBytes, kSectorBytes), "b");
  EXPECT_EQ(read_sectors(0, kSectorBytes), ".");
}

TEST_F(ReplicationTest, AbandonedWriteLeavesOtherBlocksReadableWithoutSeal) {
  ASSERT_TRUE(write_pattern(kBlockBytes, kBlockBytes, 'a'));
  ASSERT_TRUE(drain_replication());
  servers[3]->stop_serving();
  servers[2]->write_error = ErrorCode::kNoSpace;
  ASSERT_FALSE(write_pattern(0, kBlockBytes, 'b'));
  EXPECT_EQ(read_sectors(kBlockBytes, kSectorBytes), "a");
  scheduler.schedule_event(30s, [this] { servers[3]->start_serving(); });
  EXPECT_EQ(read_sectors(0, kSectorBytes), ".");
}

TEST_F(ReplicationTest, ReadThatSawAbandonedWriteStartsOver) {
  servers[2]->write_error = servers[3]->write_error = ErrorCode::kRecovering;
  volume->write_data(0, make_pattern(kBlockBytes, 'a'), [](const Result<void>&) {});
  scheduler.run_for(5ms);
  // Pending requests make the read select server 1, which holds the write.
  servers[3]->process.loop.set_paused(true);
  scheduler.run_for(5ms);
  scheduler.schedule_event(50ms, [this] {
    servers[2]->write_error = servers[3]->write_error = ErrorCode::kNoSpace;
    servers[3]->process.loop.set_paused(false);
  });
  EXPECT_EQ(read_sectors(0, kSectorBytes), ".");
}

TEST_F(ReplicationTest, ReturningServerGetsItsPositionAndHints) {
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'a'));
  ASSERT_TRUE(drain_replication());
  servers[3]->stop_serving();
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'b'));
  scheduler.run_for(10s);
  servers[3]->start_serving();
  scheduler.run_for(2s);
  EXPECT_EQ(servers[3]->reported_position, 1);
  EXPECT_THAT(servers[3]->hints, testing::ElementsAre(0));
  EXPECT_THAT(servers[1]->hints, testing::IsEmpty());
}

}  // namespace
}  // namespace kobalt
