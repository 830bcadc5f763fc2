#include "client/state/current_replicas.h"

#include <gtest/gtest.h>

namespace kobalt {
namespace {

constexpr ChunkIndex kChunk = 1000;
constexpr BlockRange kWritten{8, 2};
constexpr BlockRange kUnwritten{10, 1};

class CurrentReplicasTest : public testing::Test {
 protected:
  CurrentReplicasTest() {
    ClusterMap map{.epoch = 1, .rows = {{.replicas = {1, 2, 3}}}};
    for (ServerId server_id = 1; server_id <= 4; ++server_id) {
      map.servers[server_id] = make_server(server_id, 1);
    }
    history.install_map(map);
    replica_set = ReplicaSet(history.get_map(), 0);
  }

  static ServerEntry make_server(ServerId server_id, Incarnation incarnation) {
    const std::string name = std::to_string(server_id);
    return {.address = name + ":1", .host = name, .incarnation = incarnation};
  }

  void apply_delta(MapDelta delta) {
    delta.epoch = history.get_epoch() + 1;
    ASSERT_TRUE(history.apply_delta(delta));
    replica_set = ReplicaSet(history.get_map(), 0);
  }

  void change_row(PartitionRow row) {
    row.begin_epoch = row.is_moving() ? history.get_epoch() + 1 : 0;
    apply_delta({.changed_rows = {{0, row}}});
  }

  MemberMask get_readable_members(BlockRange range) {
    return replicas.get_readable_members(kChunk, range, ReplicaSet(history.get_map(), 0));
  }

  void run_check(const std::vector<Digest>& digests) {
    replicas.start_check(kChunk);
    finish_check(digests);
  }

  /// Runs the checks that `read_count` reads ask for, and returns their number.
  int count_checks(int read_count, const std::vector<Digest>& digests) {
    int check_count = 0;
    for (int index = 0; index < read_count; ++index) {
      if (replicas.record_read(kChunk, replica_set, now)) {
        run_check(digests);
        ++check_count;
      }
    }
    return check_count;
  }

  void finish_check(const std::vector<Digest>& digests) {
    DigestTally tally(replica_set);
    for (std::size_t index = 0; index < digests.size(); ++index) {
      tally.record_digest(index, digests[index]);
    }
    replicas.finish_check(kChunk, tally);
  }

  /// Members 0 and 1 acknowledge, and member 2 is pending.
  void record_trailing_write(std::uint64_t sequence) {
    WriteQuorum quorum(replica_set);
    quorum.record_acknowledgement(0);
    quorum.record_acknowledgement(1);
    quorum.record_requests(0b100);
    replicas.record_quorum(kChunk, {kWritten, BlockContent::kData, {1, sequence}}, quorum);
  }

  ClusterModel cluster{{}, 0};
  MapHistory& history = cluster.get_map_history();
  ReplicaSet replica_set;
  CurrentReplicas replicas{cluster, 1};
  TimePoint now{std::chrono::hours(1)};
};

TEST_F(CurrentReplicasTest, OnlyHoldersOfTheAgreedDigestAreCurrent) {
  replicas.start_check(kChunk);
  finish_check({1, 2, 3});
  EXPECT_EQ(get_readable_members(kWritten), 0b000);
  replicas.start_check(kChunk);
  finish_check({1, 2, 2});
  EXPECT_EQ(get_readable_members(kWritten), 0b110);
}

TEST_F(CurrentReplicasTest, TrailingWriteExcludesItsBlocksUntilAcknowledged) {
  replicas.start_check(kChunk);
  record_trailing_write(1);
  finish_check({1, 1, 1});
  EXPECT_EQ(get_readable_members(kWritten), 0b011);
  EXPECT_EQ(get_readable_members(kUnwritten), 0b111);
  replicas.record_trailing_acknowledgement(kChunk, {1, 1}, 3);
  replicas.finish_write(kChunk, {1, 1});
  EXPECT_EQ(get_readable_members(kWritten), 0b111);
}

TEST_F(CurrentReplicasTest, WriteMissedDuringCheckDisqualifies) {
  replicas.start_check(kChunk);
  record_trailing_write(1);
  replicas.finish_write(kChunk, {1, 1});
  finish_check({1, 1, 1});
  EXPECT_EQ(get_readable_members(kUnwritten), 0b011);
}

TEST_F(CurrentReplicasTest, TooManyTrailingWritesDisqualify) {
  replicas.start_check(kChunk);
  finish_check({1, 1, 1});
  for (std::size_t sequence = 0; sequence <= CurrentReplicas::kMaxTrailingWriteCount; ++sequence) {
    record_trailing_write(sequence);
  }
  EXPECT_EQ(get_readable_members(kUnwritten), 0b011);
}

TEST_F(CurrentReplicasTest, ReturnToEarlierEpochDisqualifiesEveryReplica) {
  const ClusterMap earlier_map = history.get_map();
  ASSERT_TRUE(history.apply_delta({.epoch = 2}));
  replicas.start_check(kChunk);
  finish_check({1, 1, 1});
  history.install_map(earlier_map);
  EXPECT_EQ(get_readable_members(kWritten), 0b000);
}

TEST_F(CurrentReplicasTest, SkippedEpochVoidsRunningCheck) {
  replicas.start_check(kChunk);
  ClusterMap map = history.get_map();
  map.epoch = 3;
  history.install_map(map);
  finish_check({1, 1, 1});
  EXPECT_EQ(get_readable_members(kWritten), 0b000);
}

TEST_F(CurrentReplicasTest, SurvivorsStayCurrentAcrossAMoveThatReordersThem) {
  run_check({1, 1, 1});
  change_row({.replicas = {1, 2, 3}, .target = {4, 3, 2}});
  change_row({.replicas = {4, 3, 2}});
  EXPECT_EQ(get_readable_members(kWritten), 0b110);
}

TEST_F(CurrentReplicasTest, TrailingWriteFollowsItsServerToAnotherIndex) {
  run_check({1, 1, 1});
  record_trailing_write(1);
  change_row({.replicas = {1, 2, 3}, .target = {3, 2, 4}});
  change_row({.replicas = {3, 2, 4}});
  EXPECT_EQ(get_readable_members(kWritten), 0b010);
  EXPECT_EQ(get_readable_members(kUnwritten), 0b011);
  replicas.finish_write(kChunk, {1, 1});
  EXPECT_EQ(get_readable_members(kUnwritten), 0b010);
}

TEST_F(CurrentReplicasTest, MemberThatLeavesAndRejoinsIsNotCurrent) {
  change_row({.replicas = {1, 2, 3}, .target = {1, 2, 4}});
  run_check({1, 1, 1, 1});
  change_row({.replicas = {1, 2, 3}});
  change_row({.replicas = {1, 2, 3}, .target = {1, 2, 4}});
  EXPECT_EQ(get_readable_members(kWritten), 0b0111);
}

TEST_F(CurrentReplicasTest, ThreeRowChangesWithoutAnAccessDisqualifyEveryReplica) {
  run_check({1, 1, 1});
  change_row({.replicas = {1, 2, 3}, .target = {1, 2, 4}});
  change_row({.replicas = {1, 2, 4}});
  change_row({.replicas = {1, 2, 4}, .target = {1, 2, 3}});
  EXPECT_EQ(get_readable_members(kWritten), 0b0000);
}

TEST_F(CurrentReplicasTest, AcceptedLossDisqualifiesEveryReplica) {
  run_check({1, 1, 1});
  change_row({.replicas = {1, 2, 3}, .forced_epoch = 2});
  EXPECT_EQ(get_readable_members(kWritten), 0b000);
}

TEST_F(CurrentReplicasTest, RestartDisqualifiesOnlyThatServer) {
  run_check({1, 1, 1});
  apply_delta({.changed_servers = {{2, make_server(2, 2)}}});
  EXPECT_EQ(get_readable_members(kWritten), 0b101);
}

TEST_F(CurrentReplicasTest, ReplicasStayCurrentOverThousandsOfEpochs) {
  run_check({1, 1, 2});
  for (int index = 0; index < 3000; ++index) {
    apply_delta({});
    if (index % 700 == 0) {
      EXPECT_EQ(get_readable_members(kWritten), 0b011);
    }
  }
  EXPECT_EQ(get_readable_members(kWritten), 0b011);
}

TEST_F(CurrentReplicasTest, MemberThatAcknowledgesARefusedWriteLaterStaysCurrent) {
  run_check({1, 1, 1});
  WriteQuorum quorum(replica_set);
  quorum.record_failure(0, ErrorCode::kStaleSenderEpoch);
  quorum.record_acknowledgement(1);
  quorum.record_acknowledgement(2);
  replicas.record_quorum(kChunk, {kWritten, BlockContent::kData, {1, 1}}, quorum);
  EXPECT_EQ(get_readable_members(kWritten), 0b110);
  replicas.record_trailing_acknowledgement(kChunk, {1, 1}, 1);
  replicas.finish_write(kChunk, {1, 1});
  EXPECT_EQ(get_readable_members(kWritten), 0b111);
}

TEST_F(CurrentReplicasTest, MemberThatIsDownCausesNoFurtherCheck) {
  cluster.get_health(3).record_failure({}, ErrorCode::kUnavailable, now);
  EXPECT_EQ(count_checks(10'000, {1, 1}), 1);
}

TEST_F(CurrentReplicasTest, ChecksOfAnOutdatedMemberBecomeRareAndStillFindItsRepair) {
  EXPECT_LE(count_checks(10'000, {1, 1, 2}), 7);
  EXPECT_EQ(count_checks(10'000, {1, 1, 1}), 1);
  EXPECT_EQ(get_readable_members(kWritten), 0b111);
}

}  // namespace
}  // namespace kobalt
